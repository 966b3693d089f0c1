//! Which of a lane's shards has the next turn.
//!
//! A thread takes a shard out of the schedule to work on it, and that is the shard's lock. The schedule's own
//! lock is never held while a kind's code runs, so a stage that blocks holds up only its own shard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use kahn_process::engine::{JobRun, ScopeOwner};
use kahn_protocol::limits;
use kahn_protocol::lives::Tenure;
use kahn_protocol::time::{MILLISECOND, NEVER, Time};

use super::hosted::{Hosted, Mail};

const NO_PROCESS: u32 = u32::MAX;
/// While the worker's listener misses frames, a lane that has worked this long without a break takes one.
const LONGEST_STINT: Time = 30 * MILLISECOND;
const WORK_PER_BREAK: Time = 15;

/// A process's id. Its lane writes it for every burst, so it shares no cache line with another lane's.
#[repr(align(128))]
pub(super) struct Entered(pub AtomicU32);

pub(super) struct Entry {
    /// `None` while a thread has it.
    hosted: Option<Box<Hosted>>,
    inbox: Vec<Mail>,
    /// When it next needs a turn, if no mail comes.
    due: Time,
    /// Its time on the lane. The least goes first.
    used: Time,
    /// The process whose code the thread that has it last entered.
    process: Arc<Entered>,
    /// The process that was in that code at the last look, and when to name it.
    suspect: Option<(u32, Time)>,
    /// The one that has been named, until it returns.
    named: Option<u32>,
    /// It is here, so that it ends with the run even if a thread that is stuck has the shard.
    _scope: ScopeOwner,
}

/// A shard that a thread has taken, and must put back.
pub(super) struct Taken {
    pub run: Tenure,
    pub hosted: Box<Hosted>,
    pub mail: Vec<Mail>,
    pub process: Arc<Entered>,
}

#[derive(Default)]
pub(super) struct Schedule {
    entries: BTreeMap<Tenure, Entry>,
    /// Dropping a shard runs its kinds' code, so that too waits for the lane's own thread.
    pub stopped: Vec<Entry>,
    /// What the last shard to be chosen had used. One that has slept is credited with no less.
    least_used: Time,
    breaks: Breaks,
}

/// Leaves a machine some idle time while it catches up, since one that has none drops antennas' packets.
#[derive(Default)]
struct Breaks {
    worked: Time,
    until: Time,
}

impl Breaks {
    fn is_on(&mut self, now: Time, is_needed: impl FnOnce() -> bool) -> bool {
        if self.worked >= LONGEST_STINT {
            let length = std::mem::take(&mut self.worked).min(10 * LONGEST_STINT) / WORK_PER_BREAK;
            self.until = if is_needed() { now + length } else { 0 };
        }
        now < self.until
    }
}

impl Entry {
    fn new(hosted: Box<Hosted>, _scope: ScopeOwner) -> Self {
        let (hosted, process) = (Some(hosted), Arc::new(Entered(AtomicU32::new(NO_PROCESS))));
        Self { hosted, inbox: vec![], due: 0, used: 0, process, suspect: None, named: None, _scope }
    }

    fn take(&mut self, run: Tenure) -> Option<Taken> {
        let hosted = self.hosted.take()?;
        self.process.0.store(NO_PROCESS, Relaxed);
        Some(Taken { run, hosted, mail: std::mem::take(&mut self.inbox), process: self.process.clone() })
    }

    fn due(&self) -> Time {
        match self.hosted {
            None => NEVER,
            Some(_) if self.inbox.is_empty() => self.due,
            Some(_) => 0,
        }
    }
}

impl Schedule {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn has(&self, run: Tenure) -> bool {
        self.entries.contains_key(&run)
    }

    /// Whether any shard but the one that holds the lane's thread up needs that thread.
    pub fn is_awaited(&self) -> bool {
        let is_free = |entry: &Entry| entry.hosted.as_ref().is_some_and(|hosted| !hosted.is_firing);
        !self.stopped.is_empty() || self.entries.values().any(is_free)
    }

    /// Returns mail whose shard has stopped.
    pub fn post(&mut self, mail: Mail) -> Option<Mail> {
        match mail {
            Mail::Start(run, seed, workers, store) => {
                let (job, is_inherited) = (seed.plan.folder.clone(), store.has_inherited(&seed.plan.folder));
                let owner = ScopeOwner::new(JobRun {
                    job,
                    number: run.run,
                    store: store.names(),
                    is_inherited,
                    is_restored: store.is_restored(),
                });
                let hosted = Box::new(Hosted::new(run, seed, workers, owner.scope()));
                self.stopped.extend(self.entries.insert(run, Entry::new(hosted, owner)));
            }
            Mail::Stop(run) => self.stopped.extend(self.entries.remove(&run)),
            Mail::Order(run, _) | Mail::Message(run, _) | Mail::Fired(run, ..) => {
                match self.entries.get_mut(&run) {
                    Some(entry) => entry.inbox.push(mail),
                    None => return Some(mail),
                }
            }
        }
        None
    }

    /// When the lane next has something to do.
    pub fn due(&self) -> Time {
        let first = if self.stopped.is_empty() { NEVER } else { 0 };
        self.entries.values().map(|entry| entry.due().max(self.breaks.until)).fold(first, Time::min)
    }

    /// Of the shards that need a turn, the one that has had least of the lane.
    pub fn take_next(&mut self, now: Time) -> Option<Taken> {
        if self.breaks.is_on(now, kahn_ingest::is_missing_frames) {
            return None;
        }
        let due = self.entries.iter_mut().filter(|(_, entry)| entry.due() <= now);
        let Some((&run, entry)) = due.min_by_key(|(_, entry)| entry.used) else {
            self.breaks.worked = 0;
            return None;
        };
        self.least_used = self.least_used.max(entry.used);
        entry.used = self.least_used;
        entry.take(run)
    }

    /// The shards that have been built, and that have mail or an alarm by this time.
    pub fn take_built(&mut self, by: Time) -> Vec<Taken> {
        let is_built = |entry: &Entry| entry.hosted.as_ref().is_some_and(|hosted| hosted.shard.is_some());
        let due = self.entries.iter_mut().filter(|(_, entry)| is_built(entry) && entry.due() <= by);
        due.filter_map(|(&run, entry)| entry.take(run)).collect()
    }

    /// Returns the shard if its run has stopped meanwhile.
    pub fn put_back(&mut self, run: Tenure, hosted: Box<Hosted>, due: Time) -> Option<Box<Hosted>> {
        let Some(entry) = self.entries.get_mut(&run) else { return Some(hosted) };
        (entry.hosted, entry.due, entry.suspect) = (Some(hosted), due, None);
        None
    }

    /// As [`Schedule::put_back`], for a thread that may not drop a shard. What it did may have left work to do.
    pub fn hand_back(&mut self, Taken { run, hosted, .. }: Taken) {
        let stopped = self.put_back(run, hosted, 0);
        self.stopped.extend(stopped.map(|hosted| Entry::new(hosted, ScopeOwner::default())));
    }

    pub fn charge(&mut self, run: Tenure, time: Time) {
        self.breaks.worked += time;
        if let Some(entry) = self.entries.get_mut(&run) {
            entry.used += time;
        }
    }

    /// Each process whose code has newly kept its shard too long (`true`), or has returned after that (`false`).
    pub fn take_hung(&mut self, now: Time) -> Vec<(Tenure, u32, bool)> {
        let mut hung = vec![];
        for (&run, entry) in &mut self.entries {
            let process = if entry.hosted.is_some() { NO_PROCESS } else { entry.process.0.load(Relaxed) };
            if let Some(named) =
                entry.named.take_if(|named| entry.suspect != Some((process, NEVER)) || *named != process)
            {
                hung.push((run, named, false));
            }
            match &mut entry.suspect {
                Some((suspect, name_at)) if *suspect == process => {
                    if now >= *name_at && process != NO_PROCESS {
                        *name_at = NEVER;
                        entry.named = Some(process);
                        hung.push((run, process, true));
                    }
                }
                suspect => *suspect = Some((process, now + limits::HUNG)),
            }
        }
        hung
    }
}

#[test]
fn a_lane_that_is_always_busy_rests_a_sixteenth_of_the_time_but_only_if_frames_are_missed() {
    for (is_needed, rested) in [(true, 100), (false, 0)] {
        let mut breaks = Breaks::default();
        let rests = |&now: &Time| {
            let is_on = breaks.is_on(now * MILLISECOND, || is_needed);
            breaks.worked += if is_on { 0 } else { MILLISECOND };
            is_on
        };
        assert_eq!((0..1600).filter(rests).count(), rested);
    }
}
