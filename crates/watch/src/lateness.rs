//! How many seconds a job's saved output is behind its clock or its live input.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::ledger::Job;
use kahn_protocol::usage::{StageId, Usage};
use petgraph::algo::kosaraju_scc;
use petgraph::graphmap::DiGraphMap;
use petgraph::visit::DfsPostOrder;

use crate::Sample;
use crate::lag::checkpointed;

/// A job that is no further behind than this keeps up.
pub const BEHIND_SECONDS: f64 = 10.0;
/// A job that has read all but one part in so many of a feed is judged by the feed's average.
const UNREAD_SHARE: u64 = 50;
/// So is one with only this much unread, which counters that are a second old may show of any slow feed.
const FEW_BYTES: u64 = 64 << 10;

/// The time from a sample to its saved output.
#[derive(Clone, Copy)]
pub struct Behind {
    /// How long that now is.
    pub seconds: f64,
    /// How much it falls in a second, if that is known.
    pub gain: Option<f64>,
}

impl Behind {
    /// `None` if neither a clock nor live input drives the job, or nothing tells how far it has come.
    pub fn of(job: &Job, now: &Sample, earlier: Option<&Sample>) -> Option<Self> {
        Self::measured(job, now).or_else(|| Self::reckoned(job, now, earlier))
    }

    /// From the lengths of the sinks, which leave out no wait on the way.
    pub(crate) fn measured(job: &Job, now: &Sample) -> Option<Self> {
        let timetable = now.timetable.as_ref().filter(|_| now.log_trouble.is_none())?;
        let saved = |sink| Some(job.sinks[&sink].position.bytes);
        let seconds = timetable.behind(job, now.input_start, now.log_time, saved)?;
        let gain = now.saving().filter(|saving| saving.span > 0).and_then(|saving| {
            let (span, saved) = (saving.span as f64 / 1e9, |sink| saving.earlier_saved.get(&sink).copied());
            Some((timetable.behind(job, now.input_start, now.log_time - span, saved)? - seconds) / span)
        });
        Some(Self { seconds, gain })
    }

    /// The sum of the waits at the sources, in the queues and for the store.
    fn reckoned(job: &Job, now: &Sample, earlier: Option<&Sample>) -> Option<Self> {
        let is_paced = now.usage.is_some() && (job.is_paced || now.lag.lag_seconds.is_some());
        // Before its job starts, only two readings tell a feed's rate.
        (is_paced || now.journal.is_some() && (job.origin.is_some() || earlier.is_some())).then_some(())?;
        let lateness = Lateness::of(job, now, earlier.unwrap_or(&Sample::default()));
        let unwritten = lateness.total(now);
        let by_store =
            now.saving().map_or(0.0, |it| (it.earlier_wait as f64 - it.wait as f64) / it.span.max(1) as f64);
        let earlier = earlier.filter(|earlier| earlier.usage.is_some());
        let gain = earlier.map(|it| (lateness.total(it) - unwritten) / (now.time - it.time) + by_store);
        Some(Self { seconds: unwritten + now.store_wait(), gain })
    }
}

/// The rates that turn a job's waiting bytes into seconds. Two samples are compared at the same ones.
pub struct Lateness<'a> {
    job: &'a Job,
    /// By live source, in the job's order.
    intakes: Vec<f64>,
    /// Whether those come from two readings.
    has_rate: bool,
    /// The links that a clock or live input drives, and whether all of a link's backlogs count. If its readers wait for
    /// another such link, its backlog is kept by design, or else that other path shows the lag.
    links: BTreeMap<(StageId, StageId), bool>,
}

impl<'a> Lateness<'a> {
    pub fn of(job: &'a Job, now: &Sample, earlier: &Sample) -> Self {
        let age = now.input_start.or(job.origin).map_or(0.0, |start| now.time - start).max(1.0);
        // A feed need not have begun with its job, and may come in bursts. So its average and its present rate can each
        // be too high, and the lower is taken, unless all that is unread has come since the earlier sample.
        let has_rate = now.input_start.is_none() && earlier.journal.is_some() && now.time > earlier.time;
        let intake = |((_, name), unread): (&(_, String), u64)| {
            let average = (durable(now, name) as f64 / age).max(1.0);
            let risen = durable(now, name).saturating_sub(durable(earlier, name));
            match risen as f64 / (now.time - earlier.time) {
                _ if !has_rate || risen == 0 => average,
                present if unread <= risen => present,
                present => present.min(average),
            }
        };
        let mut links = BTreeMap::new();
        if let Some(usage) = &now.usage {
            let timed = timed_stages(usage);
            let awaited = earlier.usage.as_ref().map(|before| [usage, before].map(|it| awaited(it, &timed)));
            for (&from, stage) in usage.stages.iter().filter(|(id, _)| timed.contains(id)) {
                let awaits_no_other = |to| {
                    awaited.as_ref().is_some_and(|both| {
                        both.iter().flat_map(|it| it.get(to)).flatten().all(|&it| it == (from, false))
                    })
                };
                links.extend(stage.outputs.keys().map(|to| ((from, *to), awaits_no_other(to))));
            }
        }
        Self {
            job,
            intakes: job.submission.live_sources.iter().zip(unread(job, now)).map(intake).collect(),
            has_rate,
            links,
        }
    }

    /// Whether so much of a feed is unread that only its rate can tell how late the job is.
    pub fn needs_rate(&self, sample: &Sample) -> bool {
        let is_open =
            |name: &str| sample.journal.as_ref().and_then(|it| it.get(name)).is_some_and(|it| !it.ended);
        let mut unread = unread(self.job, sample).zip(&self.job.submission.live_sources);
        sample.input_start.is_none()
            && unread.any(|(unread, (_, name))| {
                is_open(name) && unread > FEW_BYTES.max(durable(sample, name) / UNREAD_SHARE)
            })
    }

    /// The latest source's lag, and the longest wait in the queues after it.
    pub fn total(&self, sample: &Sample) -> f64 {
        let sources =
            unread(self.job, sample).zip(&self.intakes).map(|(unread, intake)| unread as f64 / intake);
        let stream_seconds = self.stream_seconds(sample);
        let waits = self.links.iter().filter_map(|(&(from, to), &counts_whole)| {
            let queues = sample.usage.as_ref()?.stages.get(&from)?.outputs.get(&to)?;
            Some((
                from,
                to,
                if counts_whole { queues.backlog } else { queues.busy_backlog }.wait(stream_seconds),
            ))
        });
        sources.chain(sample.lag.lag_seconds).fold(0.0, f64::max) + longest_chain(waits)
    }

    /// The most time that the job's input so far may stand for. A feed can have begun before its job.
    fn stream_seconds(&self, sample: &Sample) -> f64 {
        let age = sample.input_start.or(self.job.origin).map_or(0.0, |start| sample.time - start);
        let feeds = self.job.submission.live_sources.iter().filter(|_| sample.input_start.is_none());
        let seconds = |((_, name), intake): (&(_, String), &f64)| match self.has_rate {
            true => durable(sample, name) as f64 / intake,
            false => f64::MAX,
        };
        feeds.zip(&self.intakes).map(seconds).fold(age, f64::max)
    }
}

/// For each stage, the timed ones that some of its processes wait for, and whether they have several inputs from it.
/// A loop that waits for nothing but itself is only slow.
fn awaited(usage: &Usage, timed: &BTreeSet<StageId>) -> BTreeMap<StageId, Vec<(StageId, bool)>> {
    let links =
        usage.stages.iter().flat_map(|(&from, stage)| stage.outputs.keys().map(move |&to| (from, to)));
    let loops = kosaraju_scc(&DiGraphMap::<_, ()>::from_edges(links)).into_iter().enumerate();
    let loop_of =
        BTreeMap::from_iter(loops.flat_map(|(index, all)| all.into_iter().map(move |id| (id, index))));
    let stages = usage.stages.iter().filter(|(id, _)| timed.contains(id));
    let links =
        stages.flat_map(|(&from, stage)| stage.outputs.iter().map(move |(&to, queues)| (from, to, queues)));
    let waits = Vec::from_iter(links.filter(|(.., queues)| queues.empty > 0));
    let entries = waits.iter().filter(|(from, to, _)| loop_of[from] != loop_of[to]);
    let held_from_outside = BTreeSet::from_iter(entries.map(|(_, to, _)| loop_of[to]));
    let mut awaited = BTreeMap::<_, Vec<_>>::new();
    for (from, to, queues) in waits.into_iter().filter(|(_, to, _)| held_from_outside.contains(&loop_of[to]))
    {
        awaited.entry(to).or_default().push((from, queues.joined > 0));
    }
    awaited
}

/// The greatest sum of waits along a chain of links. One that feeds back ends its chain.
fn longest_chain(waits: impl IntoIterator<Item = (StageId, StageId, f64)>) -> f64 {
    let (graph, mut onwards) = (DiGraphMap::<_, f64>::from_edges(waits), BTreeMap::new());
    let mut search = DfsPostOrder::empty(&graph);
    for start in graph.nodes() {
        search.move_to(start);
        while let Some(stage) = search.next(&graph) {
            let chains = graph.edges(stage).map(|(_, to, wait)| wait + onwards.get(&to).unwrap_or(&0.0));
            onwards.insert(stage, chains.fold(0.0, f64::max));
        }
    }
    onwards.into_values().fold(0.0, f64::max)
}

/// The paced and live sources, and all after them. Any other stage runs ahead until its queues are full.
fn timed_stages(usage: &Usage) -> BTreeSet<StageId> {
    let sources = usage.stages.iter().filter(|(_, it)| it.is_paced || it.fed_bytes.is_some());
    let (mut waiting, mut timed) = (Vec::from_iter(sources.map(|(&id, _)| id)), BTreeSet::new());
    while let Some(id) = waiting.pop() {
        if timed.insert(id) {
            waiting.extend(usage.stages.get(&id).iter().flat_map(|stage| stage.outputs.keys()));
        }
    }
    timed
}

fn unread(job: &Job, sample: &Sample) -> impl Iterator<Item = u64> {
    let offsets = checkpointed(job);
    job.submission.live_sources.iter().map(move |(id, name)| {
        let read = match sample.usage.as_ref().filter(|usage| usage.shards > 0) {
            Some(usage) => usage.next_tokens.get(id).map_or(u64::MAX, |token| token.end),
            None => offsets.get(id).copied().unwrap_or(0),
        };
        durable(sample, name).saturating_sub(read)
    })
}

fn durable(sample: &Sample, source: &str) -> u64 {
    sample.journal.as_ref().and_then(|journal| journal.get(source)).map_or(0, |progress| progress.durable)
}

#[cfg(test)]
mod tests {
    use super::longest_chain;

    #[test]
    fn waits_add_up_along_a_chain_and_not_across_branches_or_round_a_loop() {
        assert_eq!(longest_chain([(2, 3, 9.0), (0, 1, 9.0), (1, 2, 0.0), (3, 4, 9.0)]), 27.0);
        assert_eq!(longest_chain([(0, 1, 6.0), (0, 2, 7.0), (1, 3, 2.0), (2, 3, 0.0)]), 8.0);
        assert_eq!(longest_chain([(0, 1, 1.0), (1, 2, 2.0), (2, 1, 4.0), (2, 2, 3.0)]), 7.0);
    }
}
