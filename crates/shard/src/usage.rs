//! The counters that a shard reports once a second. They are summed by stage before they leave it, so what
//! they cost a worker or the leader doesn't depend on the number of processes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kahn_process::engine::Queue;
use kahn_protocol::time::{SECOND, Time};
use kahn_protocol::usage::{Backlog, KindUsage, StageId, StageUsage, Usage};

use crate::channels::{Channels, Far};
use crate::processes::{Process, Processes, Tally, Wait};

/// A reader that has not blocked for so long is not keeping its backlog by design.
const BUSY_AFTER: Time = 5 * SECOND;

type Stages = BTreeMap<StageId, StageUsage>;

/// Times each queue's reader over the tokens that were waiting for it at one moment, and then over the next such.
#[derive(Default)]
pub(crate) struct Paces(Vec<Lap>);

struct Lap {
    since: Time,
    tokens: Range<u64>,
}

impl Paces {
    fn measure(&mut self, channels: &Channels, now: Time) -> Vec<Backlog> {
        let lap = |queue: &Queue| Lap { since: now, tokens: queue.head()..queue.pushed() };
        if self.0.is_empty() {
            self.0 = channels.queues().iter().map(lap).collect();
        }
        let measure = |(queue, own): (&Queue, &mut Lap)| {
            let (waiting, taken) = (queue.len() as f32, queue.head().saturating_sub(own.tokens.start));
            let seconds = (now - own.since) as f32 / SECOND as f32 * waiting / taken.max(1) as f32;
            if queue.head() >= own.tokens.end {
                *own = lap(queue);
            }
            Backlog { part: waiting / queue.pushed().max(1) as f32, seconds }
        };
        channels.queues().iter().zip(&mut self.0).map(measure).collect()
    }
}

/// `age` is the job's.
pub(crate) fn count(
    processes: &Processes,
    channels: &Channels,
    paces: &mut Paces,
    now: Time,
    age: Duration,
) -> Usage {
    let mut usage = Usage { shards: 1, token_bytes: channels.token_bytes(), ..Usage::default() };
    for &Tally { stage, firings, nanoseconds, .. } in processes.tallies() {
        usage.stages.insert(stage, StageUsage { firings, nanoseconds, ..StageUsage::default() });
    }
    count_processes(processes, channels, age, &mut usage.stages);
    let kinds = count_queues(processes, channels, paces.measure(channels, now), &mut usage);
    for (tally, queues) in processes.tallies().iter().zip(kinds) {
        let lag_nanoseconds = usage.stages[&tally.stage].lag_nanoseconds.unwrap_or(0);
        let (firings, nanoseconds) = (tally.firings, tally.nanoseconds);
        let kind = KindUsage { firings, nanoseconds, lag_nanoseconds, ..queues };
        usage.kinds.entry(tally.kind.clone()).or_default().add(&kind);
    }
    usage
}

fn count_processes(processes: &Processes, channels: &Channels, age: Duration, stages: &mut Stages) {
    for process in processes.iter() {
        let stage = stages.entry(processes.tallies()[process.tally].stage).or_default();
        match process.wait {
            Wait::Read(_) => stage.reading += 1,
            Wait::Write(queue) if channels[queue].is_channel() => {
                stage.writing += 1;
                stage.outputs.entry(channels[queue].stages.1).or_default().full += 1;
            }
            Wait::Write(_) | Wait::Saving => stage.saving += 1,
            Wait::Over(_) => stage.ended += 1,
            Wait::Ready | Wait::Firing | Wait::Timer => {}
        }
        if process.ports.inputs.is_empty() {
            stage.lag_nanoseconds = stage.lag_nanoseconds.max(process.lag(age));
            stage.is_paced |= process.ports.due().is_some();
        }
        if let Wait::Read(queue) = process.wait
            && let end = &channels[queue]
            && end.is_channel()
        {
            let link = stages.entry(end.stages.0).or_default().outputs.entry(end.stages.1).or_default();
            link.empty += 1;
            link.joined +=
                u32::from(process.inputs().any(|it| it != queue && channels[it].stages == end.stages));
        }
    }
}

fn is_busy(process: &Process) -> bool {
    matches!(process.wait, Wait::Ready | Wait::Firing) && process.since >= process.blocked_since + BUSY_AFTER
}

/// Also returns the sums of the queues that each tally's processes write.
fn count_queues(
    processes: &Processes,
    channels: &Channels,
    backlogs: Vec<Backlog>,
    usage: &mut Usage,
) -> Vec<KindUsage> {
    let mut kinds = vec![KindUsage::default(); processes.tallies().len()];
    for ((end, queue), backlog) in channels.iter().zip(backlogs) {
        let mut own = KindUsage { queued_bytes: queue.weight(), ..KindUsage::default() };
        let token_bytes = end.footprint.sizes.heaviest();
        if let Some(writer) = end.writer {
            own.written_bytes = queue.written_weight();
            own.capacity_bytes = (end.share + end.far_share()).max(token_bytes);
            kinds[processes[writer].tally].add(&own);
        }
        let stage = usage.stages.entry(end.stages.0).or_default();
        if end.is_channel() {
            let queues = stage.outputs.entry(end.stages.1).or_default();
            queues.written_bytes += own.written_bytes;
            queues.queued_bytes += own.queued_bytes;
            queues.capacity_bytes += own.capacity_bytes;
            queues.backlog = queues.backlog.max(backlog);
            if end.reader.is_some_and(|reader| is_busy(&processes[reader])) {
                queues.busy_backlog = queues.busy_backlog.max(backlog);
            }
        } else if let Some(sink) = end.sink() {
            usage.written.insert(processes[end.owner()].id, sink.written.bytes);
        } else if matches!(end.far, Far::Journal(_)) {
            let source = &processes[end.owner()];
            let position = source.ports.source_position(channels.queues());
            if !matches!(source.wait, Wait::Over(_)) {
                let start = position.saturating_mul(token_bytes);
                usage.next_tokens.insert(source.id, start..start.saturating_add(token_bytes));
            }
            *stage.fed_bytes.get_or_insert(0) += position * token_bytes;
        }
    }
    kinds
}
