//! The one verdict on a job, which the page, `kahn status` and the metrics all give.
//!
//! The design is explained in `journal/decisions/the-verdict-from-what-is-saved.md`.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use kahn_client::{NO_WORKER, Status};
use kahn_ingest::Progress;
use kahn_process::view::Weight;
use kahn_protocol::holdup::Holdups;
use kahn_protocol::ledger::{Cause, Job, JobState, Reason, SinkWait};
use kahn_protocol::limits::{STALL, STORE_OVERDUE};
use kahn_protocol::usage::{Saving, Usage};
use serde::Serialize;

use crate::lateness::{BEHIND_SECONDS, Lateness};
use crate::limit::limit;
use crate::troubles::listed;
use crate::{Alarms, Behind, Lag, Loss, Outline, Timetable, describe_weight};

const MOST_NAMED: usize = 3;

/// How a job is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// It has yet to start, to start again on other workers, or to get its first input.
    Waiting,
    /// It runs, all has been checked, and all is well.
    Healthy,
    /// It runs, and nothing is known to be wrong, but not all could be checked.
    Unchecked,
    /// It keeps up, but one of its views raises an alarm, or finds that most of its data has no weight.
    BadData,
    /// It is behind, and gaining.
    CatchingUp,
    /// It is behind, and not gaining.
    FallingBehind,
    /// Its live sources are getting gaps, or the disks for them are all but full.
    LosingInput,
    /// It runs, but some of it doesn't move.
    Stalled,
    /// It is paused, or has ended early.
    Stopped,
    /// It has done all of its work.
    Finished,
}

impl Health {
    pub(crate) const ALL: [Self; 10] = {
        use Health::*;
        [
            Waiting,
            Healthy,
            Unchecked,
            BadData,
            CatchingUp,
            FallingBehind,
            LosingInput,
            Stalled,
            Stopped,
            Finished,
        ]
    };
}

/// How a job is doing, and why.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// The worst that holds.
    pub health: Health,
    /// All that is wrong, worst first, and then all that could not be checked.
    pub reasons: Vec<String>,
}

/// What is known of a job at one moment, beside its status.
#[derive(Clone, Default)]
pub struct Sample {
    /// In Unix seconds.
    pub time: f64,
    /// Set while the leader runs it.
    pub usage: Option<Usage>,
    /// Set if it has live sources, and their journal could be read.
    pub journal: Option<BTreeMap<String, Progress>>,
    /// How far behind it is.
    pub lag: Lag,
    /// What it has lately waited for. Unlike the counters, this is set while a wait pauses it too.
    pub holdups: Option<Holdups>,
    /// For how many seconds its oldest unsaved output has waited then.
    pub unsaved_seconds: f64,
    /// What its views make of its data, unless they could not be asked in time.
    pub alarms: Option<Alarms>,
    /// Set if the log could not be read, so that the job's record is an old one.
    pub log_trouble: Option<String>,
    /// When its live input began, in Unix seconds, if that is not when the job did.
    pub input_start: Option<f64>,
    /// How many holders of the journal don't answer, if its sources read from holders.
    pub holders_down: usize,
    /// Its sources of which no listener answers.
    pub unheard: Vec<String>,
    /// How long the fullest of their disks would last.
    pub disk_seconds_left: Option<u64>,
    /// When its views expect its output.
    pub timetable: Option<Arc<Timetable>>,
    /// Its stages and antennas, if its network could be read.
    pub outline: Option<Arc<Outline>>,
    /// When its record was read, in Unix seconds.
    pub log_time: f64,
}

impl Sample {
    /// Takes the job's counters if the leader has any, and its journal if it has one.
    pub fn new(
        time: f64,
        job: &Job,
        mut usage: Option<Usage>,
        journal: Option<BTreeMap<String, Progress>>,
    ) -> Self {
        let holdups = usage.as_mut().and_then(|usage| Some(*usage.holdups.take()?));
        let saving = usage.as_ref().and_then(|usage| usage.saving.as_ref());
        let unsaved_seconds = saving.map_or(0.0, |saving| saving.wait as f64 / 1e9);
        let usage = usage.filter(|_| job.state == JobState::Running);
        let lag = Lag::of(job, usage.as_ref(), journal.as_ref());
        Self { time, lag, usage, holdups, unsaved_seconds, journal, ..Self::default() }
    }

    /// Whether a verdict needs an earlier sample. The leader keeps the trend of a lag that sinks measure, and holders that
    /// of antennas' gaps.
    pub fn needs_trend(&self, job: &Job) -> bool {
        self.may_be_losing() || Behind::measured(job, self).is_none() && self.may_be_late(job)
    }

    /// What the array file calls a source's antenna, if it has one.
    pub fn antenna(&self, source: &str) -> Option<&String> {
        self.outline.as_ref()?.antennas.get(source)
    }

    fn name(&self, source: &str) -> String {
        self.antenna(source).cloned().unwrap_or_else(|| format!("`{source}`"))
    }

    /// Whether only a second reading can tell that it is losing input.
    fn may_be_losing(&self) -> bool {
        let lossy = || self.sources().filter(|source| source.gap_bytes > 0 && !source.ended);
        let recent = || lossy().map(|source| source.recent_gaps.unwrap_or_default());
        recent().all(|(gaps, _)| gaps == 0) && recent().any(|(_, length)| length == 0)
    }

    fn may_be_late(&self, job: &Job) -> bool {
        if let Some(behind) = Behind::measured(job, self) {
            return behind.seconds > BEHIND_SECONDS;
        }
        let lateness = Lateness::of(job, self, self);
        lateness.total(self) + self.store_wait() > BEHIND_SECONDS || lateness.needs_rate(self)
    }

    pub(crate) fn saving(&self) -> Option<&Saving> {
        self.usage.as_ref()?.saving.as_deref()
    }

    /// For how many seconds its oldest unsaved output has waited.
    pub(crate) fn store_wait(&self) -> f64 {
        self.saving().map_or(0.0, |saving| saving.wait as f64 / 1e9)
    }

    /// How much of its latest data has weight, if a view says.
    pub fn weight(&self) -> Option<&Weight> {
        self.alarms.as_ref()?.weight.as_ref()
    }

    /// The cause of a stall at a feed that has sent part of a token, with how much. Workers see only whole ones.
    pub fn trickle(&self, job: &Job) -> Option<String> {
        let source = sink_wait(job)?.quiet_source.as_ref()?;
        let (id, _) = job.submission.live_sources.iter().find(|(_, name)| name == source)?;
        let token = self.usage.as_ref().filter(|_| self.input_start.is_none())?.next_tokens.get(id)?;
        let sent = self.journal.as_ref()?.get(source)?.durable.checked_sub(token.start)?;
        let size = token.end - token.start;
        (1..size).contains(&sent).then(|| {
            format!("the source `{source}` has only {sent} of the {size} bytes that its `size` makes a token")
        })
    }

    pub(crate) fn sources(&self) -> impl Iterator<Item = &Progress> {
        self.journal.iter().flat_map(BTreeMap::values)
    }

    /// How fast a sum over the live sources has risen, if the journal was read both times.
    pub(crate) fn rate_since(&self, earlier: &Self, bytes: fn(&Progress) -> u64) -> Option<f64> {
        let total =
            |sample: &Self| sample.journal.is_some().then(|| sample.sources().map(bytes).sum::<u64>());
        let risen = total(self)?.saturating_sub(total(earlier)?);
        (self.time > earlier.time).then(|| risen as f64 / (self.time - earlier.time))
    }
}

type Finding = (Health, String);

impl Verdict {
    /// `earlier` is a sample of some seconds ago, which tells which way the job is going.
    pub fn of(job: &Job, status: &Status, now: &Sample, earlier: Option<&Sample>) -> Self {
        let cause = || Vec::from_iter(status.cause.map(String::from));
        let (health, reasons) = match Health::from(status.state) {
            Health::Healthy if awaits_input(job, status, now) => {
                (Health::Waiting, vec!["no input has come yet".into()])
            }
            Health::Healthy => {
                let findings = [
                    lack_of_listeners(now),
                    deadlock(status),
                    stall(job, status, now),
                    loss(now, earlier),
                    full_disk(now),
                    lateness(job, now, earlier),
                    weightlessness(now),
                ];
                let raised = now.alarms.iter().flat_map(|alarms| &alarms.raised);
                let alarms = raised.map(|alarm| (Health::BadData, alarm.clone()));
                let doubts = doubts(job, now, earlier).into_iter().map(|doubt| (Health::Unchecked, doubt));
                let (healths, reasons): (Vec<_>, _) = findings
                    .into_iter()
                    .flatten()
                    .chain(alarms)
                    .chain(doubts)
                    .chain(crawl(job, status, now))
                    .unzip();
                (healths.first().copied().unwrap_or(Health::Healthy), reasons)
            }
            Health::Stopped if is_behind_its_store(job, status) => {
                let late = Behind::of(job, now, None).map(|it| format!("{:.0} s behind, ", it.seconds));
                // A read from a holder that is paused is overdue too.
                let is_input = now.input_start.is_some() && now.unsaved_seconds < STORE_OVERDUE as f64 / 2e9;
                let limit = limit(now).filter(|_| is_input).unwrap_or("the store".into());
                let late = (Health::FallingBehind, format!("{}limited by {limit}", late.unwrap_or_default()));
                let (healths, reasons): (Vec<_>, Vec<_>) = full_disk(now).into_iter().chain([late]).unzip();
                (healths[0], [reasons, cause()].concat())
            }
            Health::Stopped if is_restarting(job, status) => match lateness(job, now, None) {
                Some((health, late)) => (health, [vec![late], cause()].concat()),
                None => (Health::Waiting, cause()),
            },
            health => (health, cause()),
        };
        // A night that waits for its lost listeners is soon paused, and goes on losing their samples.
        let is_paused = status.state == JobState::Paused && status.cause != Some(NO_WORKER);
        match lack_of_listeners(now).filter(|_| is_paused) {
            Some((health, loss)) => Self { health, reasons: [vec![loss], reasons].concat() },
            None => Self { health, reasons },
        }
    }
}

/// As far as the state alone tells.
impl From<JobState> for Health {
    fn from(state: JobState) -> Self {
        match state {
            JobState::Waiting => Self::Waiting,
            JobState::Running => Self::Healthy,
            JobState::Finished => Self::Finished,
            _ => Self::Stopped,
        }
    }
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&crate::metrics::spelling(self).replace('_', " "))
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let colon = if self.reasons.is_empty() { "" } else { ": " };
        write!(formatter, "{}{colon}{}", self.health, self.reasons.join("; "))
    }
}

/// Every reading that a verdict rests on, and is missing.
fn doubts(job: &Job, now: &Sample, earlier: Option<&Sample>) -> Vec<String> {
    let Sample { usage, journal, alarms, log_trouble, .. } = now;
    let lacking = [
        (usage.is_none(), "the leader has given no counters, so its pace is not known"),
        (
            journal.is_none() && !job.submission.live_sources.is_empty(),
            "its live input could not be looked at",
        ),
        (now.sources().any(|source| source.is_unknown), "the holders of its live input don't answer"),
        (alarms.is_none(), "its latest output could not be read in time"),
        (
            now.may_be_losing() && earlier.is_none_or(|earlier| earlier.journal.is_none()),
            "it has had gaps, and a second reading must tell whether they go on",
        ),
        (
            earlier.is_none_or(|earlier| earlier.usage.is_none())
                && now.may_be_late(job)
                && lateness(job, now, None).is_none(),
            "it has a backlog, and a second reading must tell whether that makes it late",
        ),
    ];
    let log = log_trouble.iter().map(|trouble| format!("the log could not be read: {trouble}"));
    let lacking = lacking.into_iter().filter(|(is_so, _)| *is_so).map(|(_, doubt)| doubt.into());
    log.chain(lacking).chain(alarms.iter().flat_map(|alarms| alarms.errors.clone())).collect()
}

/// A job that follows no clock has no lag, so only its output shows that it is getting anywhere.
fn crawl(job: &Job, status: &Status, now: &Sample) -> Option<Finding> {
    let still = now.saving().filter(|_| !job.may_follow_clock() && status.stall.is_none())?.still;
    let seconds = still as f64 / 1e9;
    (still > STALL).then(|| {
        let reason = format!("it has saved nothing for {seconds:.0} s, though its processes are moving: they are slow, or its output is rare");
        (Health::Unchecked, reason)
    })
}

fn awaits_input(job: &Job, status: &Status, now: &Sample) -> bool {
    let is_empty =
        now.journal.is_some() && now.sources().all(|source| source.durable == 0 && !source.is_unknown);
    is_empty && job.journal_trouble.is_none() && deadlock(status).is_none()
}

/// Whether it is paused, and yet has not stopped, so that its lag is wanted.
pub fn is_only_delayed(job: &Job, status: &Status) -> bool {
    is_restarting(job, status) || is_behind_its_store(job, status)
}

/// A slow store pauses a job for each object that takes seconds. One that has stopped fails the put in the end.
fn is_behind_its_store(job: &Job, status: &Status) -> bool {
    let is_own_cause = |cause: &&Cause| status.cause == Some(&cause.words);
    job.state == JobState::Paused
        && job.may_follow_clock()
        && job.cause.as_ref().filter(is_own_cause).is_some_and(|cause| cause.reason == Reason::StoreSlow)
}

/// A move or a recovery pauses a job too, but has not stopped it unless that lasts as long as a stall.
fn is_restarting(job: &Job, status: &Status) -> bool {
    job.state == JobState::Paused
        && job.pause.is_none()
        && status.stall.is_some_and(|pause| pause.seconds < STALL as f64 / 1e9)
}

fn deadlock(status: &Status) -> Option<Finding> {
    let stuck = status.sinks.values().filter(|sink| sink.stuck).count();
    let sinks = status.sinks.len();
    (stuck > 0).then(|| (Health::Stalled, format!("a deadlock has stopped {stuck} of {sinks} sinks")))
}

fn stall(job: &Job, status: &Status, now: &Sample) -> Option<Finding> {
    let of_journal = job.journal_trouble.as_ref().map(|trouble| trouble.cause.clone());
    let of_sink = status.stall.map(|stall| {
        let (seconds, wait) = (stall.seconds, sink_wait(job));
        let cause = now.trickle(job).or(wait.map(SinkWait::to_string)).unwrap_or(stall.cause.into());
        // Holders turn an antenna's silence into gaps, so its source is quiet only while they release nothing.
        match now.holders_down {
            down @ 1.. if wait.is_some_and(|wait| wait.quiet_source.is_some()) => {
                format!(
                    "for {seconds:.0} s, the journal has released no input, with {down} of its holders down"
                )
            }
            _ => format!("for {seconds:.0} s, {cause}"),
        }
    });
    Some((Health::Stalled, of_journal.or(of_sink)?))
}

/// The longest wait of a running job's sinks, if one is stalled.
fn sink_wait(job: &Job) -> Option<&SinkWait> {
    let stall = job.stall.as_ref().filter(|_| job.state == JobState::Running)?;
    if let Reason::SinkWaits(wait) = &stall.cause.reason { Some(wait) } else { None }
}

/// The stall that follows is the lesser evil.
fn lack_of_listeners(now: &Sample) -> Option<Finding> {
    let is_open =
        |source: &&String| now.journal.as_ref().and_then(|it| it.get(*source)).is_none_or(|it| !it.ended);
    let sources = listed(now.unheard.iter().filter(is_open).map(|source| now.name(source)))?;
    Some((Health::LosingInput, format!("no listener answers for {sources}")))
}

fn loss(now: &Sample, earlier: Option<&Sample>) -> Option<Finding> {
    let losses = Loss::all(now, earlier);
    let losing =
        Vec::from_iter(losses.iter().filter_map(|loss| Some((now.name(&loss.source), loss.losing()?))));
    let describe = |(name, part): &(String, f64)| match part {
        1.0.. => format!("{name} is silent"),
        ..0.001 => format!("{name} loses under 0.1%"),
        _ => format!("{name} loses {:.1}%", 100.0 * part),
    };
    let silent = losing.iter().filter(|(_, part)| *part >= 1.0).count();
    let named = Vec::from_iter(losing.iter().take(MOST_NAMED).map(describe)).join(", ");
    let reason = match losing.len() {
        0 => return None,
        _ if silent == now.sources().count() => "no input: every source is silent".into(),
        1..=MOST_NAMED => named,
        count => format!("{named}, and {} more have gaps", count - MOST_NAMED),
    };
    Some((Health::LosingInput, reason))
}

/// A disk that would not last through a lag which still counts as keeping up.
fn full_disk(now: &Sample) -> Option<Finding> {
    let seconds = now.disk_seconds_left.filter(|&seconds| seconds as f64 <= BEHIND_SECONDS)?;
    let reason = format!("the fullest disk has room for {seconds} s of input, and what doesn't fit is lost");
    now.sources().any(|source| !source.ended).then_some((Health::LosingInput, reason))
}

fn weightlessness(now: &Sample) -> Option<Finding> {
    let weight = now.weight().filter(|weight| weight.share < Weight::LEAST)?;
    Some((Health::BadData, describe_weight(weight)))
}

fn lateness(job: &Job, now: &Sample, earlier: Option<&Sample>) -> Option<Finding> {
    let Behind { seconds, gain } = Behind::of(job, now, earlier).filter(|it| it.seconds > BEHIND_SECONDS)?;
    let late = format!("{seconds:.0} s behind");
    if let Some(gain) = gain.filter(|&gain| gain > 0.0) {
        return Some((Health::CatchingUp, format!("{late}, and level in about {:.0} s", seconds / gain)));
    }
    // The store is to blame for half of the lag, or for enough by itself.
    let store = (now.store_wait() > BEHIND_SECONDS.min(seconds / 2.0)).then(|| "the store".into());
    let limit = store.or_else(|| limit(now));
    Some((Health::FallingBehind, limit.map_or(late.clone(), |limit| format!("{late}, limited by {limit}"))))
}
