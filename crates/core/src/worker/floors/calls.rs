//! How floors travel between workers.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kahn_protocol::budget::Staged;
use kahn_protocol::control::Control;
use kahn_protocol::floors::{Fragment, Refusal, Transfer};
use kahn_protocol::limits::LONGEST_SILENCE;
use kahn_protocol::lives::Tenure;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::Time;

use super::floor::{CHUNK_BYTES, Entry};
use crate::io::{Action, Io, Link};

/// Messages are this short, so that the copies made to send one are small, and heartbeats get their turn.
const MESSAGE_BYTES: usize = 256 << 10;

pub(super) type Entries = Vec<Arc<Entry>>;

/// A copy that this worker has sent, or a floor that it has asked for.
struct Call {
    run: Tenure,
    link: Link,
    heard_at: Time,
    /// The link shares these bytes until it has sent them.
    _sent: Entries,
    outcome: Option<Result<Entries, Refusal>>,
}

/// The entries that have come for a call, and the start of the next.
#[derive(Default)]
struct Arrival {
    entries: Entries,
    chunks: Vec<Bytes>,
    charges: Vec<Arc<Staged>>,
}

#[derive(Default)]
pub(super) struct Calls {
    calls: BTreeMap<u64, Call>,
    /// `None` if there was no memory for some of it.
    arriving: BTreeMap<(Link, u64), Option<Arrival>>,
    dialed: BTreeMap<Contact, Link>,
}

impl Calls {
    /// Sends these entries and then a message, which is made from the call's number. Returns that.
    pub fn call(
        &mut self,
        io: &mut Io,
        (run, to): (Tenure, Contact),
        sent: Entries,
        message: impl FnOnce(u64) -> Transfer,
    ) -> u64 {
        let (link, number) = (*self.dialed.entry(to).or_insert_with(|| io.dial(to)), io.number());
        send_entries(io, link, number, &sent);
        io.send(link, Control::Transfer(message(number)));
        self.calls.insert(number, Call { run, link, heard_at: io.now, _sent: sent, outcome: None });
        number
    }

    /// Sends a message that has no answer, if there is a link.
    pub fn tell(&self, io: &mut Io, to: Contact, message: Transfer) {
        if let Some(&link) = self.dialed.get(&to) {
            io.send(link, Control::Transfer(message));
        }
    }

    /// How a call has ended, once it has.
    pub fn poll(&mut self, io: &mut Io, number: u64) -> Option<Result<Entries, Refusal>> {
        let call = &self.calls[&number];
        if call.outcome.is_none() && io.now >= call.heard_at + LONGEST_SILENCE {
            self.hang_up(io, call.link, Refusal::Unreachable);
        }
        let outcome = self.calls.get_mut(&number)?.outcome.take()?;
        self.calls.remove(&number);
        Some(outcome)
    }

    pub fn forget(&mut self, number: u64) {
        self.calls.remove(&number);
    }

    /// Forgets a run's calls. The links stay, for the next run.
    pub fn end_run(&mut self, run: Tenure) {
        self.calls.retain(|_, call| call.run != run);
        self.arriving
            .retain(|(link, number), _| matches!(link, Link::Accepted(_)) || self.calls.contains_key(number));
    }

    pub fn take_fragments(
        &mut self,
        now: Time,
        (link, number): (Link, u64),
        fragments: Vec<Fragment>,
        charge: impl Fn(u64) -> Option<Staged>,
    ) {
        if !matches!(link, Link::Accepted(_)) {
            let Some(call) = self.calls.get_mut(&number) else { return };
            call.heard_at = now;
        }
        let arriving = self.arriving.entry((link, number)).or_insert(Some(Arrival::default()));
        for Fragment { bytes, ends } in fragments {
            let Some((arrival, charge)) = arriving.as_mut().zip(charge(bytes.len() as u64 + CHUNK_BYTES))
            else {
                return *arriving = None;
            };
            arrival.chunks.push(bytes);
            arrival.charges.push(charge.into());
            if let Some(label) = ends {
                let (chunks, _charges) =
                    (std::mem::take(&mut arrival.chunks), std::mem::take(&mut arrival.charges));
                arrival.entries.push(Entry { label, chunks, _charges }.into());
            }
        }
    }

    /// All that has come for a call.
    pub fn take_arrived(&mut self, link: Link, number: u64) -> Result<Entries, Refusal> {
        let arrival = self.arriving.remove(&(link, number)).unwrap_or(Some(Arrival::default()));
        arrival.map(|arrival| arrival.entries).ok_or(Refusal::NoMemory)
    }

    pub fn take_answer(&mut self, link: Link, number: u64, answer: Result<(), Refusal>) {
        let arrived = self.take_arrived(link, number);
        if let Some(call) = self.calls.get_mut(&number) {
            call.outcome = Some(answer.and(arrived));
        }
    }

    /// Gives all its memory back.
    pub fn drop_all(&mut self, io: &mut Io) {
        self.arriving.values_mut().for_each(|arrival| *arrival = None);
        while let Some((_, &link)) = self.dialed.first_key_value() {
            self.hang_up(io, link, Refusal::NoMemory);
        }
    }

    fn hang_up(&mut self, io: &mut Io, link: Link, why: Refusal) {
        io.act(Action::HangUp(link));
        self.closed(link, why);
    }

    /// Returns whether it had dialled the link.
    pub fn closed(&mut self, link: Link, why: Refusal) -> bool {
        self.arriving.retain(|&(on, _), _| on != link);
        for call in self.calls.values_mut().filter(|call| call.link == link) {
            call._sent.clear();
            call.outcome.get_or_insert(Err(why));
        }
        self.dialed.extract_if(.., |_, &mut dialed| dialed == link).count() > 0
    }
}

fn fragments(entry: &Entry) -> Vec<Fragment> {
    let mut fragments = vec![];
    for mut chunk in entry.chunks.iter().cloned() {
        while !chunk.is_empty() {
            fragments.push(Fragment { bytes: chunk.split_to(chunk.len().min(MESSAGE_BYTES)), ends: None });
        }
    }
    fragments.last_mut().expect("an item has bytes").ends = Some(entry.label.clone());
    fragments
}

pub(super) fn send_entries<'a>(
    io: &mut Io,
    link: Link,
    number: u64,
    entries: impl IntoIterator<Item = &'a Arc<Entry>>,
) {
    let mut fragments = entries.into_iter().flat_map(|entry| fragments(entry)).peekable();
    while fragments.peek().is_some() {
        let (mut message, mut bytes) = (vec![], 0);
        while let Some(fragment) = fragments.next_if(|_| bytes < MESSAGE_BYTES) {
            bytes += fragment.bytes.len() + CHUNK_BYTES as usize;
            message.push(fragment);
        }
        io.send(link, Control::Transfer(Transfer::Fragments(number, message)));
    }
}
