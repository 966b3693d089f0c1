//! What a shard has to say.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_network::placement::Slot;
use kahn_protocol::directive::Notice;
use kahn_protocol::lives::{Epoch, Life, Seat};
use kahn_protocol::time::Time;

use crate::flush::Flush;
use crate::message::{ChannelMessage, Letter, Message, Report};

/// What a shard has to say, for its driver to deliver in order.
pub struct Outbox {
    /// To other shards. Those for one worker are together, and should go in one write.
    pub messages: Vec<(Slot, Letter)>,
    /// To shards of copies, each of which is the answer to a request. They may be lost.
    pub to_copies: Vec<(Life, Slot, Letter)>,
    /// To its worker.
    pub reports: Vec<Report>,
    /// To its worker's disk.
    pub disk: Vec<crate::DiskRequest>,
    /// Every message passes through here first.
    pub(crate) held: Flush,
    sender: (Seat, Epoch),
    /// For the seats whose lives cannot take messages yet. They have given no credit, so this is little.
    parked: BTreeMap<Seat, Vec<(Slot, Letter)>>,
}

impl Outbox {
    pub(crate) fn new(sender: (Seat, Epoch), held: Flush) -> Self {
        Self {
            messages: vec![],
            to_copies: vec![],
            reports: vec![],
            disk: vec![],
            held,
            sender,
            parked: BTreeMap::new(),
        }
    }

    pub(crate) fn release(&mut self, now: Time, until: Time, is_idle: bool, is_copy: bool) {
        let (seat, life) = self.sender;
        self.held.release(now, until, is_idle, |(to, message)| {
            if !is_copy
                || to.worker == seat
                || matches!(message, Message::Channel(_, ChannelMessage::Fetch(_)))
            {
                let letters = self.parked.get_mut(&to.worker).unwrap_or(&mut self.messages);
                letters.push((to, Letter { seat, life, message }))
            }
        });
    }

    pub(crate) fn tell_copy(&mut self, copy: Life, to: Slot, message: Message) {
        let (seat, life) = self.sender;
        self.to_copies.push((copy, to, Letter { seat, life, message }));
    }

    /// Drops the letters for lives that are over, and from now on parks only those for the seats that are `restoring`.
    pub(crate) fn follow_lives(&mut self, now: Time, is_new: impl Fn(Seat) -> bool, restoring: &[Seat]) {
        self.held.forget(now, &is_new);
        self.parked.retain(|&seat, _| !is_new(seat));
        let ready = self.parked.extract_if(.., |seat, _| !restoring.contains(seat));
        self.messages.extend(ready.flat_map(|(_, letters)| letters));
        restoring.iter().for_each(|&seat| _ = self.parked.entry(seat).or_default());
    }

    pub(crate) fn notify(&mut self, notice: Notice) {
        self.reports.push(Report::Notice(notice));
    }

    /// Processes that end one after another share a notice.
    pub(crate) fn report_over(&mut self, mut over: Vec<ProcessId>) {
        match self.reports.last_mut() {
            _ if over.is_empty() => {}
            Some(Report::Notice(Notice::Over(earlier))) => earlier.append(&mut over),
            _ => self.notify(Notice::Over(over)),
        }
    }
}
