//! Putting together one run's part of a light checkpoint.

use std::collections::BTreeMap;

use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::budget::Staged;
use kahn_protocol::checkpoint::{Piece, TokenSpan};
use kahn_protocol::control::{LightPart, News};
use kahn_protocol::directive::Notice;
use kahn_protocol::ledger::{RunId, Segment, SinkPosition};
use kahn_protocol::light::{Item, Kept, PartId, PartSummary};
use kahn_protocol::plan::{Contact, WorkerPlan};
use kahn_protocol::time::{MILLISECOND, Time};
use kahn_shard::Output;

use super::parts::{Contents, Parts};
use super::unsaved::Unsaved;
use crate::io::Io;

#[derive(Default)]
struct Open {
    number: u64,
    kept: Kept,
    partner: Option<Contact>,
    began: Time,
    unfinished_shards: usize,
    contents: Contents,
    processes: Vec<(ProcessId, u32)>,
    tokens: BTreeMap<(ProcessId, ChannelId), u64>,
    written: Vec<(ProcessId, SinkPosition)>,
    fed: Vec<(ProcessId, u64)>,
}

impl Open {
    /// Says what a whole part is made of, and which process it waited for.
    fn log(&self, now: Time) {
        let bytes_of = |is_output: bool| -> usize {
            let items = self.contents.fragments.split_inclusive(|fragment| fragment.ends.is_some());
            let items =
                items.filter(|item| matches!(item[item.len() - 1].ends, Some(Item::Output(_))) == is_output);
            items.flatten().map(|fragment| fragment.bytes.len()).sum()
        };
        tracing::debug!(
            number = self.number,
            ms = (now - self.began) / MILLISECOND,
            last_process = self.processes.last().map(|&(process, _)| process),
            pieces = bytes_of(false),
            tokens = self.tokens.values().sum::<u64>(),
            most_tokens_for = self.tokens.iter().max_by_key(|&(_, weight)| weight).map(|(&(id, _), _)| id),
            output = bytes_of(true),
            "a part is whole"
        );
    }
}

pub(in crate::worker) struct Taking {
    run: RunId,
    worker: u32,
    shards: usize,
    unsaved: Unsaved,
    open: Option<Open>,
    /// The call that carries the copy, and what the leader is told after it.
    copying: Option<(u64, LightPart)>,
}

impl Taking {
    pub fn new(plan: &WorkerPlan) -> Self {
        Self {
            run: plan.run,
            worker: plan.index,
            shards: plan.shards.len(),
            unsaved: Unsaved::new(plan),
            open: None,
            copying: None,
        }
    }

    pub fn begin(&mut self, io: &Io, parts: &mut Parts, number: u64, kept: Kept, partner: Option<Contact>) {
        parts.supersede(self.run, number, kept);
        self.unsaved.is_kept = !parts.is_abstaining(io.now);
        let (began, unfinished_shards) = (io.now, self.shards);
        self.open = Some(Open { number, kept, partner, began, unfinished_shards, ..Open::default() });
    }

    pub fn abandon(&mut self, number: u64) {
        self.open.take_if(|open| open.number == number);
    }

    /// Gives its memory back. The checkpoint under way is spoiled.
    pub fn drop_all(&mut self) {
        self.unsaved.drop_all();
    }

    pub fn note_written(&mut self, parts: &Parts, output: &Output) {
        self.unsaved.note_written(parts.budget(), output);
    }

    pub fn note_saved(&mut self, segment: &Segment) {
        self.unsaved.note_saved(segment.sink, segment.to);
    }

    pub fn add_piece(
        &mut self,
        number: u64,
        (process, thread): (ProcessId, u32),
        tokens: Option<TokenSpan>,
        piece: &Piece,
        staged: Staged,
    ) {
        let Some(open) = self.open.as_mut().filter(|open| open.number == number) else { return };
        if let Piece::Snapshot(snapshot) = piece {
            open.processes.push((process, thread));
            open.written.push((process, snapshot.written));
        }
        if let Some(tokens) = tokens {
            *open.tokens.entry((process, tokens.channel)).or_default() += tokens.weight;
        }
        open.contents.push(process, Item::Piece, piece.encode());
        open.contents.charges.push(staged.into());
    }

    pub fn finish_shard(&mut self, number: u64, fed: Vec<(ProcessId, u64)>) {
        if let Some(open) = self.open.as_mut().filter(|open| open.number == number) {
            open.unfinished_shards -= 1;
            open.fed.extend(fed);
        }
    }

    /// Sends the copy once the part is whole. Returns news for the leader, if there is any.
    pub fn advance(&mut self, io: &mut Io, parts: &mut Parts) -> Option<News> {
        let spoiled = |number| News::Notice(Notice::LightSpoiled(number));
        if let Some(outcome) = self.copying.as_ref().and_then(|&(call, _)| parts.poll(io, call)) {
            let (_, part) = self.copying.take()?;
            return Some(if outcome.is_ok() { News::LightPart(part) } else { spoiled(part.number) });
        }
        let is_whole = |open: &Open| open.unfinished_shards == 0 && self.copying.is_none();
        let mut open = self.open.take_if(|open| is_whole(open) || !self.unsaved.is_kept)?;
        let Open { contents, written, .. } = &mut open;
        let has_output = self.unsaved.is_kept
            && written.iter().all(|&(process, written)| self.unsaved.add_to(contents, process, written));
        let Some(partner) = open.partner.filter(|_| has_output) else { return Some(spoiled(open.number)) };
        open.log(io.now);
        let summary = PartSummary {
            id: PartId { run: self.run, number: open.number, worker: self.worker },
            processes: open.processes,
            tokens: open.tokens.into_iter().map(|((id, channel), weight)| (id, channel, weight)).collect(),
        };
        let part = LightPart { number: open.number, bytes: open.contents.bytes(), fed: open.fed };
        self.copying = Some((parts.share(io, (summary, open.contents), partner, open.kept), part));
        None
    }
}
