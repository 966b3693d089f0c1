//! A queue may grow to give a replay the room that the job had before a recovery.

use kahn_network::{ChannelId, GraphChannel};
use kahn_protocol::finding::Grew;
use kahn_protocol::ledger::RunId;
use kahn_shard::WaitView;

use super::Checker;
use super::picture::Channel;

impl Checker<'_> {
    /// What to count a growth as, if a replay needs it, or else why none does.
    pub(super) fn judge_regrowth(&self, run: RunId, grew: &Grew) -> Result<&'static str, &'static str> {
        let (graph, present) = (self.graphs[&run], &self.runs[&run].channels);
        let earlier = |id| self.earlier_channels(run, id);
        let had_written = |id| earlier(id).map(|(it, _)| it.ends[0].pushed).max().unwrap_or(0);
        let received = present[grew.channel as usize].received_before_rise;
        let last = graph.process(*grew.cycle.last().expect("a growth has a cause"));
        let room = earlier(grew.channel).map(|(it, _)| it.most_room).max().unwrap_or(0);
        if !last.inputs.is_empty() {
            Err("its waits end at no source")
        } else if last.outputs.iter().any(|&id| present[id as usize].ends[0].pushed < had_written(id)) {
            Err("its source had yet to repeat what it had given")
        } else if !earlier(grew.channel)
            .any(|(it, went_on)| it.ends[0].pushed + u64::from(went_on) > received)
        {
            Err("its writer had got no further before a recovery")
        } else if grew.to > room + graph.channel(grew.channel).sizes.heaviest() {
            Ok("growths: for a replay, beyond the room that the queue had")
        } else {
            Ok("growths: for a replay")
        }
    }

    /// The same port's channel in each earlier run and epoch, and whether its writer had gone on from its last token.
    fn earlier_channels(&self, run: RunId, id: ChannelId) -> impl Iterator<Item = (&Channel, bool)> {
        let graph = self.graphs[&run];
        let GraphChannel { writer, writer_port, .. } = *graph.channel(id);
        let earlier = self.runs.range(..run).map(|(_, it)| it).chain(self.pasts.until(run));
        earlier.filter_map(move |it| {
            let writer = it.graph.find(&graph.process(writer).name)?;
            let id = *it.graph.process(writer).outputs.get(writer_port as usize)?;
            Some((&it.channels[id as usize], it.processes[writer as usize].wait != WaitView::Write(id)))
        })
    }
}
