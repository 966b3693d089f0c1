//! No job is rolled back or left idle without a cause, and an outage is logged at its real length.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use kahn_network::ProcessId;
use kahn_protocol::ledger::{
    self, Change, EventKind, Job, JobChange, JobState, Reason, Record, RunChange, RunId,
};
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::Checker;
use crate::Tally;
use crate::scenario::AMPLE_MEMORY;

/// A fault can still end a run this long after it has healed, by a timeout that it started.
const AFTERMATH: Time = 20 * SECOND;
const ADOPTION_LIMIT: Time = 2 * SECOND;
/// Time for workers to find their leader after a fault, and for it to try a job again.
const REJOINING_LIMIT: Time = 8 * SECOND;
/// A worker waits 3 s for memory that the leader took it to have, and may do so once for each job.
const IDLE_LIMIT: Time = 4 * SECOND;

impl Checker<'_> {
    /// A piece of a checkpoint has reached its shard.
    pub fn note_restoring(&mut self, now: Time) {
        self.going_at = now;
    }

    /// With memory for all, every job gets going after a fault, whatever the others do.
    pub fn audit_start(&mut self, now: Time, calm_since: Time, is_draining: bool) {
        if self.is_going()
            || is_draining
            || self.job().state.has_stopped()
            || self.least_memory < AMPLE_MEMORY
        {
            self.going_at = now;
        }
        // A long firing holds its thread, and so the next run's shard on it.
        let due_at = self.going_at.max(calm_since + REJOINING_LIMIT).max(self.naps.end) + IDLE_LIMIT;
        assert!(now < due_at, "the job does not get going: {}", self.describe());
    }
}

/// By job and sink: when each piece of output reached the log, and its offset.
pub type Saves = BTreeMap<(usize, ProcessId), Vec<(Time, u64)>>;

/// Watches all jobs together.
#[derive(Default)]
pub struct Availability {
    /// By job: until then, its run may fail.
    excused_until: BTreeMap<usize, Time>,
    /// The runs that were given to a worker whose death no leader could know yet, and until when each may be lost.
    doomed: BTreeMap<RunId, Time>,
    /// The leaders that died with a part of each job. The next can log that only once the store gives it the graph.
    seated_leaders: BTreeSet<(usize, SocketAddr)>,
    /// By job: when the store answers each read of its graph that it holds up.
    late_graphs: BTreeMap<usize, Vec<Time>>,
    /// By then, a new leader must have adopted a run.
    adoption_due: Option<Time>,
    /// Every worker has just been dead for this long, while a job was running.
    blackout: Option<Time>,
    has_clock_jumped: bool,
    /// When a job last ran, or none could.
    busy_at: Time,
    pub saves: Saves,
}

impl Availability {
    /// A fault that may end these jobs' runs lasts until then.
    pub fn excuse(&mut self, jobs: impl IntoIterator<Item = usize>, until: Time) {
        for job in jobs {
            let excused_until = self.excused_until.entry(job).or_default();
            *excused_until = (until + AFTERMATH).max(*excused_until);
        }
        (self.adoption_due, self.blackout) = (None, None);
    }

    /// This run alone may be lost, and only as soon as after any other fault.
    pub fn doom(&mut self, run: RunId, now: Time) {
        self.doomed.entry(run).or_insert(now + AFTERMATH);
    }

    pub fn note_seated_leaders_death(&mut self, job: usize, address: SocketAddr) {
        self.seated_leaders.insert((job, address));
    }

    pub fn note_late_graph(&mut self, job: usize, answered_at: Time) {
        self.late_graphs.entry(job).or_default().push(answered_at);
    }

    /// Something may slow the next leader down.
    pub fn note_delay(&mut self) {
        self.adoption_due = None;
    }

    /// A leader that ran no process has died, while all else was well.
    pub fn expect_adoption(&mut self, now: Time) {
        self.adoption_due = Some(now + ADOPTION_LIMIT);
    }

    pub fn note_blackout(&mut self, length: Time) {
        self.blackout = Some(length);
    }

    pub fn note_clock_jump(&mut self) {
        self.has_clock_jumped = true;
    }

    pub fn read_record(&mut self, now: Time, record: &[u8], checkers: &[Checker], tally: &mut Tally) {
        for change in ledger::decode::<Record>(record).expect("a record can be read").changes {
            let Change::Job(job, JobChange::InRun(run, change)) = change else { continue };
            let job: usize = job.parse().expect("a job is named by its index");
            if let RunChange::Stop { state: JobState::Failed, .. } = change {
                let is_own = checkers[job].job().checkpoint.as_ref().is_some_and(|last| last.run == run);
                tally.add("jobs failed at a checkpoint of their last run", is_own.into());
            }
            match change {
                RunChange::Running { .. } | RunChange::Stop { .. } => {
                    tally.add("leaders replaced within 2 s", self.adoption_due.take().is_some().into())
                }
                RunChange::Save(output) => output.segments.iter().for_each(|segment| {
                    self.saves.entry((job, segment.sink)).or_default().push((now, segment.from.bytes))
                }),
                RunChange::Event(event) => {
                    self.read_event(now, event.kind, (job, run, &checkers[job]), tally)
                }
                _ => {}
            }
        }
    }

    fn read_event(
        &mut self,
        now: Time,
        event: EventKind,
        (job, run, checker): (usize, RunId, &Checker),
        tally: &mut Tally,
    ) {
        match event {
            EventKind::Failure { cause, fatal: false } => {
                let is_for_memory = checker.lacks_memory_for(now, &cause);
                let is_in_time = |until: Time| now < until && self.adoption_due.is_none();
                let is_excused = self.excused_until.get(&job).copied().is_some_and(is_in_time);
                // A loss is logged in the run that follows it.
                let lost = checker.begun.iter().rfind(|&&earlier| earlier < run);
                let is_doomed = lost.and_then(|lost| self.doomed.remove(lost)).is_some_and(is_in_time);
                let mut graphs = self.late_graphs.get(&job).into_iter().flatten();
                let is_leaders = matches!(cause.reason, Reason::WorkerLost(at) if self.seated_leaders.remove(&(job, at)))
                    && graphs.any(|&at| at <= now && is_in_time(at + ADOPTION_LIMIT));
                assert!(
                    is_for_memory || is_excused || is_leaders || is_doomed,
                    "a run is lost for nothing: {cause}"
                );
                tally.add("failures", 1);
                tally.add("runs lost only to an earlier death", (is_doomed && !is_excused).into());
                tally.add("turns given up for memory", (cause.reason == Reason::NoRoomToGrow).into());
            }
            EventKind::Recovery { paused_ms, .. } => {
                if let Some(length) = self.blackout.take().filter(|_| !self.has_clock_jumped) {
                    let logged = (paused_ms + 1.0) as Time * MILLISECOND;
                    assert!(logged >= length, "an outage of {length} ns is logged as {paused_ms} ms");
                    tally.add("outages measured", 1);
                }
            }
            _ => {}
        }
    }

    /// Each job comes with whether it is on its workers. After a fault, every machine has a worker again.
    /// While a worker drains, `staying` says how many others there are.
    pub fn audit<'a>(
        &mut self,
        now: Time,
        calm_since: Time,
        staying: Option<usize>,
        jobs: impl Iterator<Item = (&'a Job, bool)>,
    ) {
        assert!(self.adoption_due.is_none_or(|due| now < due), "no leader has adopted the run");
        let live: Vec<_> = jobs.filter(|(job, _)| !job.state.has_stopped()).collect();
        if now < calm_since + REJOINING_LIMIT
            || live.is_empty()
            || live.iter().any(|(_, is_placed)| *is_placed)
        {
            self.busy_at = now;
        }
        let causes = || Vec::from_iter(live.iter().map(|(job, _)| &job.cause));
        assert!(
            now < self.busy_at + IDLE_LIMIT * live.len().max(1) as Time,
            "every worker is left idle: {:?}",
            causes()
        );
        for (job, _) in live.iter().filter(|(job, is_placed)| !is_placed && job.state != JobState::Running) {
            let Some(cause) = &job.cause else { continue };
            let Reason::TooFewWorkers(workers) = cause.reason else { continue };
            // One that drains takes no new run, and stays until its last job has taken a checkpoint.
            assert!(
                staying == Some(workers) || now < calm_since + REJOINING_LIMIT,
                "a job lacks workers that are well: {cause}"
            );
        }
    }
}
