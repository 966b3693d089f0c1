//! Loops in which a stopped job's live input may go round again after its source has ended.
//!
//! Positions do not tell which of a loop's tokens are live, so all count until it has drained.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_protocol::directive::Standing;

use super::loops::loops_of;

pub(super) type Standings = BTreeMap<ProcessId, Standing>;

/// Whether all that a process has read is written whenever it waits for a token.
pub(super) fn holds_none(graph: &Graph, id: ProcessId) -> bool {
    let process = graph.process(id);
    process.inputs.len() == 1 || ["gather", "select", "switch"].contains(&&*process.kind)
}

pub(super) struct Laps {
    /// Where the live input enters.
    entry: ProcessId,
    /// A channel by which it comes back there.
    pub feedback: ChannelId,
    channels: BTreeSet<ChannelId>,
}

impl Laps {
    /// The loops by their entries, given the order in which live input first reaches the processes.
    pub fn find(graph: &Graph, order: &[ProcessId]) -> BTreeMap<ProcessId, Self> {
        let mut to_come = BTreeSet::from_iter(order.iter().copied());
        let loops = Vec::from_iter(loops_of(graph));
        let by_member =
            BTreeMap::from_iter(loops.iter().flat_map(|all| all.iter().map(move |&id| (id, all))));
        let is_of = |id, kinds: &[&str]| kinds.contains(&&*graph.process(id).kind);
        let entered_at = |&entry: &ProcessId| {
            let mut inputs = graph.process(entry).inputs.iter().copied();
            let feedback = inputs.find(|&input| to_come.contains(&graph.channel(input).writer));
            // These end with their live input.
            let feedback = feedback.filter(|_| !is_of(entry, &["switch", "zip"]));
            let feedback = to_come.remove(&entry).then_some(feedback)??;
            let members = *by_member.get(&entry)?;
            let inputs = members.iter().flat_map(|&id| graph.process(id).inputs.iter().copied());
            let channels: BTreeSet<_> =
                inputs.filter(|&input| members.contains(&graph.channel(input).writer)).collect();
            // These make a delay line, which sends out on the first lap whatever it sends round, and never drains.
            let is_line = |&id: &ProcessId| {
                is_of(id, &["add", "fork", "gather", "map"])
                    || is_of(id, &["zip"]) && !folds(graph, id, &channels)
                    || is_of(id, &["merge", "select"]) && id == entry
            };
            (!members.iter().all(is_line)).then_some((entry, Self { entry, feedback, channels }))
        };
        order.iter().filter_map(entered_at).collect()
    }

    /// The tokens in its queues, or `None` if nothing more will come round.
    pub fn backlog(&self, graph: &Graph, last: &Standings, found: &Standings) -> Option<u64> {
        let queued = self.channels.iter().map(|&channel| counts(graph, found, channel));
        (!self.has_drained(graph, last, found))
            .then(|| queued.map(|(written, read)| written.saturating_sub(read)).sum())
    }

    /// Whether the entry waits, and all that it depends on in the loop, at queues that two surveys have found empty.
    fn has_drained(&self, graph: &Graph, last: &Standings, found: &Standings) -> bool {
        let (mut pending, mut seen) = (vec![self.entry], BTreeSet::new());
        while let Some(id) = pending.pop() {
            if found[&id].is_over || !seen.insert(id) {
                continue;
            }
            let inputs = &graph.process(id).inputs;
            let needed = match found[&id].awaited_input {
                Some(port) if self.channels.contains(&inputs[port]) => &inputs[port..=port],
                Some(_) if holds_none(graph, id) => &inputs[..],
                _ => return false,
            };
            for &input in needed.iter().filter(|input| self.channels.contains(input)) {
                let (written, read) = counts(graph, found, input);
                if read < written || (written, read) != counts(graph, last, input) {
                    return false;
                }
                pending.push(graph.channel(input).writer);
            }
        }
        true
    }
}

/// Whether a zip makes one token of several from one of these channels.
fn folds(graph: &Graph, zip: ProcessId, channels: &BTreeSet<ChannelId>) -> bool {
    let zip = graph.process(zip);
    let counts = zip.params.get("counts").and_then(|counts| counts.as_array()).into_iter().flatten();
    zip.inputs.iter().zip(counts).any(|(input, count)| channels.contains(input) && *count != 1)
}

/// The tokens written to a channel, and those read from it.
fn counts(graph: &Graph, found: &Standings, channel: ChannelId) -> (u64, u64) {
    let channel = graph.channel(channel);
    let written = found[&channel.writer].written[channel.writer_port as usize];
    (written, found[&channel.reader].read[channel.reader_port as usize])
}

#[cfg(test)]
mod tests {
    use std::fmt::Write;
    use std::time::{Duration, Instant};

    use kahn_network::{Format, Network};

    use super::*;

    /// The leader does nothing else meanwhile.
    #[test]
    fn very_many_loops_are_found_at_once() {
        const LOOPS: usize = 10_000;
        let mut processes = format!("in = {{ kind = 'count' }}\nentry_{LOOPS} = {{ kind = 'sink' }}\n");
        let mut channels = "{ from = 'in', to = 'entry_0' },".to_string();
        for n in 0..LOOPS {
            for (name, kind) in [("entry", "gather"), ("split", "fork"), ("again", "slice")] {
                writeln!(processes, "{name}_{n} = {{ kind = '{kind}' }}").unwrap();
            }
            for (from, to) in [
                (format!("entry_{n}"), format!("split_{n}")),
                (format!("split_{n}.0"), format!("entry_{}", n + 1)),
                (format!("split_{n}.1"), format!("again_{n}")),
                (format!("again_{n}"), format!("entry_{n}.1")),
            ] {
                writeln!(channels, "{{ from = '{from}', to = '{to}' }},").unwrap();
            }
        }
        let network = format!("name = 'loops'\nchannels = [{channels}]\n[processes]\n{processes}");
        let graph = Network::parse(&network, Format::Toml, &kahn_kinds::registry()).unwrap().1;
        let ids = BTreeMap::from_iter(graph.processes.iter().map(|process| process.name.clone()).zip(0..));
        let names = (0..LOOPS).flat_map(|n| ["entry", "split", "again"].map(|name| format!("{name}_{n}")));
        let order = Vec::from_iter(names.map(|name| ids[&name]));

        let start = Instant::now();
        let loops = Laps::find(&graph, &order);
        assert!(start.elapsed() < Duration::from_secs(5));
        assert_eq!(loops.values().filter(|laps| laps.channels.len() == 3).count(), LOOPS);
    }
}
