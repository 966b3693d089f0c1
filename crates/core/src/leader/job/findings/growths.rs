//! Turning growths into events. A prediction can bring ten thousand at once, which all name the same cycle.

use std::sync::Arc;

use kahn_network::ProcessId;
use kahn_protocol::finding::Grew;
use kahn_protocol::ledger::{Event, EventKind};
use kahn_protocol::time::milliseconds;

use super::describe::Describer;

/// Until they are taken, the events share their cycles' names.
pub(super) fn events(
    time: f64,
    describe: &Describer,
    growths: Vec<Grew>,
) -> impl Iterator<Item = Event> + use<> {
    let mut last: (Vec<ProcessId>, Arc<Vec<String>>) = Default::default();
    let name = |Grew { channel, from, to, reason, has_spilled, stalled, cycle }| {
        // A large stated capacity gets its memory only as it is needed, which is no growth.
        let stated = describe.graph.channel(channel).capacity.unwrap_or(0);
        if cycle != last.0 {
            let names = Arc::new(describe.names(&cycle));
            last = (cycle, names);
        }
        let channel = describe.graph.channel_name(channel).into_boxed_str();
        (to > stated || has_spilled)
            .then(|| (channel, from.max(stated), to, reason, has_spilled, stalled, last.1.clone()))
    };
    let named: Vec<_> = growths.into_iter().filter_map(name).collect();
    named.into_iter().flat_map(move |(channel, from, to, reason, has_spilled, stalled, cycle)| {
        let (channel, stalled_ms, cycle) =
            (String::from(channel), milliseconds(stalled), Arc::unwrap_or_clone(cycle));
        let spill = has_spilled.then(|| EventKind::Spill { channel: channel.clone(), cycle: cycle.clone() });
        let growth = (to > from).then_some(EventKind::Grow { channel, from, to, reason, stalled_ms, cycle });
        growth.into_iter().chain(spill).map(move |kind| Event { time, kind })
    })
}
