//! Whether tokens that the old network has written would be misread in the new one.
//!
//! A channel behind a join has tokens of several types, so each is followed back to the output that made it.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::guarded;
use kahn_process::{Declaration, Element, OutputDeclaration, Size};

use super::{Difference, Version};

/// What `layout_of` in the Python package sums for a row of bytes.
const PLAIN_BYTES: &[u8] = b"uint8 (-1,)";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Side {
    Old,
    New,
}

/// What an output declares of its tokens. Plain bytes have no element.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Layout {
    /// As [`kahn_network::GraphChannel::element`].
    element: Option<u32>,
    /// As [`OutputDeclaration::layout`].
    detail: Option<u32>,
}

impl Layout {
    /// Whether it is of a type that has no name, such as records, and not plain bytes.
    fn is_unnamed(self) -> bool {
        self.element.is_none() && self.detail.is_some_and(|it| it != crc32fast::hash(PLAIN_BYTES))
    }

    fn contradicts(self, other: Self) -> bool {
        let is_only_named = |it: Self| it.element.is_some() && it.detail.is_none();
        let pairs = [self.element.zip(other.element), self.detail.zip(other.detail)];
        pairs.into_iter().flatten().any(|(own, other)| own != other)
            || is_only_named(self) && other.is_unnamed()
            || is_only_named(other) && self.is_unnamed()
    }
}

/// Keeps what it has found, since a channel's tokens may be in many pieces.
pub(super) struct Layouts<'a> {
    difference: &'a Difference<'a>,
    successors: BTreeMap<ChannelId, ChannelId>,
    declarations: BTreeMap<(Side, ProcessId), Option<Declaration>>,
    verdicts: BTreeMap<[ChannelId; 2], bool>,
}

impl<'a> Layouts<'a> {
    pub fn new(difference: &'a Difference<'a>) -> Self {
        let (declarations, verdicts) = Default::default();
        Self { difference, successors: difference.successors(), declarations, verdicts }
    }

    /// Whether an old channel may have tokens that are of another type than a new one's.
    pub fn differ(&mut self, old: ChannelId, new: ChannelId) -> bool {
        let channel = self.version(Side::New).graph.channel(new);
        if self.version(Side::Old).graph.channel(old).has_other_type_than(channel) {
            return true;
        } else if !self.difference.affected.contains(&channel.writer)
            && self.successors.get(&old) == Some(&new)
        {
            return false;
        } else if let Some(&verdict) = self.verdicts.get(&[old, new]) {
            return verdict;
        }
        let (was, is) = (self.makers(Side::Old, old), self.makers(Side::New, new));
        let known = BTreeSet::from_iter(is.values().copied().filter(|&it| it != Layout::default()));
        let verdict = was.into_iter().any(|(maker, layout)| {
            match self.successors.get(&maker).and_then(|successor| is.get(successor)) {
                Some(&now) => layout.contradicts(now) || self.gains_a_type(maker, [layout, now]),
                None => !known.is_empty() && known.iter().all(|&other| layout.contradicts(other)),
            }
        });
        self.verdicts.insert([old, new], verdict);
        verdict
    }

    /// What this build declares for a process, if it can.
    pub fn declaration(&mut self, side: Side, id: ProcessId) -> Option<&Declaration> {
        let process = self.version(side).graph.process(id);
        let kind = self.difference.registry.get(&process.kind)?;
        let declare = || guarded(|| (kind.declare)(&process.params, process.port_counts())).ok();
        self.declarations.entry((side, id)).or_insert_with(declare).as_ref()
    }

    fn version(&self, side: Side) -> Version<'a> {
        match side {
            Side::Old => self.difference.old,
            Side::New => self.difference.new,
        }
    }

    fn stays_as_it_is(&self, old: ProcessId) -> bool {
        self.difference.after[old as usize].is_some_and(|new| !self.difference.changed.contains(&new))
    }

    /// Whether an old channel's plain bytes are now given a type by the same kind. Another kind may name what they always were.
    fn gains_a_type(&self, old: ChannelId, [was, is]: [Layout; 2]) -> bool {
        let kind = |side: Side, channel| {
            let Version { graph, submission } = self.version(side);
            submission.kinds.get_key_value(&graph.process(graph.channel(channel).writer).kind)
        };
        was.element.is_none()
            && is.element.is_some()
            && kind(Side::Old, old) == kind(Side::New, self.successors[&old])
    }

    /// This channel, and those whose tokens are passed on to it, each with what its own writer declares.
    fn makers(&mut self, side: Side, last: ChannelId) -> BTreeMap<ChannelId, Layout> {
        let (graph, mut found, mut pending) = (self.version(side).graph, BTreeMap::new(), vec![last]);
        while let Some(id) = pending.pop() {
            if found.contains_key(&id) {
                continue;
            }
            let (channel, output) = (graph.channel(id), self.output(side, id));
            let writer = graph.process(channel.writer);
            // Only the stored graph knows what another build has declared.
            let [then, now] = [side, Side::New].map(|side| {
                let submission = self.version(side).submission;
                (submission.kinds.get(&writer.kind), submission.code.get(&writer.kind))
            });
            let is_of_this_build = then == now || now.0.is_none() && then.1.is_none();
            let layout = match output.as_ref().filter(|_| is_of_this_build) {
                Some(output) => Layout {
                    element: (output.element != u8::TYPE).then(|| crc32fast::hash(output.element.as_bytes())),
                    detail: output.layout.or_else(|| {
                        let is_at_stake = side == Side::Old && !self.stays_as_it_is(channel.writer);
                        let find = || {
                            self.difference.registry.find_layout(&writer.kind, &writer.params, output.name)
                        };
                        is_at_stake.then(find).flatten()
                    }),
                },
                None => Layout { element: channel.element, detail: None },
            };
            if let Some(OutputDeclaration { size: Size::LikeInputs { first }, element: u8::TYPE, .. }) =
                output
                && !layout.is_unnamed()
            {
                pending.extend(writer.inputs.iter().skip(first));
            }
            found.insert(id, layout);
        }
        found
    }

    fn output(&mut self, side: Side, channel: ChannelId) -> Option<OutputDeclaration> {
        let channel = self.version(side).graph.channel(channel);
        let has_port = |output: &&OutputDeclaration| {
            (output.first..output.first + output.row.unwrap_or(1)).contains(&(channel.writer_port as usize))
        };
        self.declaration(side, channel.writer)?.outputs.iter().find(has_port).cloned()
    }
}
