//! What each process and channel of a shard has cost, which the leader asks for to balance the job.

use kahn_protocol::load::{Load, ProcessLoad};
use kahn_protocol::time::{MILLISECOND, Time};

use crate::Shard;
use crate::channels::Far;
use crate::processes::{Process, Wait};

/// A paced source that is further behind its clock is being held up.
const LATE: Time = 250 * MILLISECOND;

pub(crate) fn measure(shard: &Shard) -> Load {
    let (now, elapsed) = (shard.now, shard.running_time());
    let mut processes: Vec<_> = shard
        .processes
        .iter()
        .map(|process| (process.id, ProcessLoad { queued: process.undeclared_bytes(), ..process.load }))
        .collect();
    if let Some(firing) = shard.processes.firing() {
        processes[firing.index()].1.nanoseconds += now - shard.processes[firing].since;
    }
    let mut written = vec![];
    let queues = shard.channels.indexes().zip(shard.channels.iter());
    for (index, (end, queue)) in queues.filter(|(_, (end, _))| end.is_channel()) {
        processes[end.owner().index()].1.queued += queue.weight() + shard.spills.stored(index);
        written.extend(end.writer.map(|_| (end.channel, queue.written_weight())));
    }
    let is_late = |process: &Process| match process.inputs().next().map(|queue| &shard.channels[queue].far) {
        None => Some(process.lag(shard.job_age())? > LATE),
        Some(Far::Journal(_)) => Some(matches!(process.wait, Wait::Write(_))),
        Some(_) => None,
    };
    let is_late = shard.processes.iter().filter_map(is_late).max();
    let busy = elapsed.saturating_sub(shard.agenda.idle_time(now));
    let own = shard.slot.worker;
    let unserved = shard.channels.unserved().filter(|&seat| seat != own);
    Load {
        slot: shard.slot,
        elapsed,
        busy,
        is_late,
        processes,
        written,
        unserved: unserved
            .chain(shard.floors.is_before_a_sinks_end(&shard.processes).then_some(own))
            .collect(),
    }
}
