//! The parts that a worker holds, its own and its copies, and how they travel between workers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_protocol::budget::{Budget, Staged};
use kahn_protocol::control::Control;
use kahn_protocol::ledger::RunId;
use kahn_protocol::light::{Fragment, Item, Kept, PartId, PartSummary, Transfer};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};

use crate::io::{Action, Io, Link};

/// Messages are this short, so that the copies made to send one are small, and heartbeats get their turn.
const MESSAGE_BYTES: usize = 256 << 10;
/// What a fragment costs besides its bytes.
pub(super) const FRAGMENT_BYTES: u64 = 128;
/// A call fails once the other worker has been silent for this long.
const CALL_TIMEOUT: Time = 8 * SECOND;
/// Memory that was given up is not taken again for this long, so that the queue that wanted it gets it.
const ABSTENTION: Time = 10 * SECOND;

/// Fragments, with the charges for their memory.
#[derive(Default)]
pub(super) struct Contents {
    pub fragments: Vec<Fragment>,
    pub charges: Vec<Arc<Staged>>,
}

impl Contents {
    pub fn push(&mut self, process: ProcessId, item: Item, chunks: impl IntoIterator<Item = Bytes>) {
        let first = self.fragments.len();
        for mut chunk in chunks {
            while !chunk.is_empty() {
                let bytes = chunk.split_to(chunk.len().min(MESSAGE_BYTES));
                self.fragments.push(Fragment { process, bytes, ends: None });
            }
        }
        self.fragments[first..].last_mut().expect("an item has bytes").ends = Some(item);
    }

    pub fn bytes(&self) -> u64 {
        self.fragments.iter().map(|fragment| fragment.bytes.len() as u64).sum()
    }
}

/// A copy that this worker has sent, or a part that it has asked for.
struct Call {
    run: RunId,
    link: Link,
    heard_at: Time,
    /// The link shares these bytes until it has sent them.
    _sent: Option<Arc<Contents>>,
    outcome: Option<Result<Contents, Failed>>,
}

/// Why a call has failed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Failed {
    /// One of the two workers is short of memory.
    NoMemory,
    /// The other cannot be reached, or lacks the part.
    Unavailable,
}

pub(crate) struct Parts {
    budget: Arc<Budget>,
    held: BTreeMap<PartId, (PartSummary, Arc<Contents>)>,
    /// What has come of each call. `None` if there was no memory for some of it.
    arriving: BTreeMap<(Link, u64), Option<Contents>>,
    calls: BTreeMap<u64, Call>,
    dialed: BTreeMap<Contact, Link>,
    /// The parts that the leader takes to be here.
    told: BTreeSet<PartId>,
    must_tell: bool,
    abstains_until: Time,
}

impl Parts {
    pub fn new(budget: Arc<Budget>) -> Self {
        let (held, arriving, calls, dialed, told) = Default::default();
        Self { budget, held, arriving, calls, dialed, told, must_tell: false, abstains_until: 0 }
    }

    pub(super) fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    pub(super) fn is_abstaining(&self, now: Time) -> bool {
        now < self.abstains_until
    }

    pub(super) fn get(&self, id: PartId) -> Option<Arc<Contents>> {
        self.held.get(&id).map(|(_, contents)| contents.clone())
    }

    /// All the parts, for a new leader.
    pub fn rejoin(&mut self) -> Vec<PartSummary> {
        (self.told, self.must_tell) = (self.held.keys().copied().collect(), false);
        self.held.values().map(|(summary, _)| summary.clone()).collect()
    }

    /// What has changed since the leader was told. The loss of a part that it doesn't need can wait for other news.
    pub fn take_changes(&mut self) -> Option<Control> {
        if !std::mem::take(&mut self.must_tell) {
            return None;
        }
        let lost = self.told.extract_if(.., |id| !self.held.contains_key(id)).collect();
        let gained = self.held.values().filter(|(summary, _)| self.told.insert(summary.id));
        Some(Control::Holds(gained.map(|(summary, _)| summary.clone()).collect(), lost))
    }

    /// Drops the parts of a run's checkpoints before `number`, but for those that are kept.
    pub(super) fn supersede(&mut self, run: RunId, number: u64, kept: Kept) {
        self.held.retain(|id, _| id.run != run || id.number >= number || kept.contains(&id.number));
    }

    pub fn drop_parts(&mut self, ids: &[PartId]) {
        self.held.retain(|id, _| !ids.contains(id));
    }

    /// Gives all its memory back.
    pub fn drop_all(&mut self, io: &mut Io) {
        tracing::info!("light checkpoints are dropped, as memory is short");
        self.must_tell |= !self.held.is_empty();
        self.held.clear();
        self.arriving.values_mut().for_each(|contents| *contents = None);
        self.abstains_until = io.now + ABSTENTION;
        while let Some((_, &link)) = self.dialed.first_key_value() {
            self.hang_up(io, link, Failed::NoMemory);
        }
    }

    /// Keeps this worker's own part, and sends a copy. Returns the call's number.
    pub(super) fn share(
        &mut self,
        io: &mut Io,
        (summary, contents): (PartSummary, Contents),
        partner: Contact,
        kept: Kept,
    ) -> u64 {
        let contents = Arc::new(contents);
        let (number, link) = self.call(io, summary.id.run, partner, Some(contents.clone()));
        send_fragments(io, link, number, contents.fragments.iter());
        io.send(link, Control::Transfer(Transfer::Keep(number, summary.clone(), kept)));
        self.keep(summary, contents);
        number
    }

    /// Asks for some processes' share of a part. Returns the call's number.
    pub(super) fn fetch(
        &mut self,
        io: &mut Io,
        run: RunId,
        holder: Contact,
        id: PartId,
        processes: Vec<ProcessId>,
    ) -> u64 {
        let (number, link) = self.call(io, run, holder, None);
        io.send(link, Control::Transfer(Transfer::Want(number, id, processes)));
        number
    }

    fn call(&mut self, io: &mut Io, run: RunId, to: Contact, sent: Option<Arc<Contents>>) -> (u64, Link) {
        let (link, number) = (*self.dialed.entry(to).or_insert_with(|| io.dial(to)), io.number());
        self.calls.insert(number, Call { run, link, heard_at: io.now, _sent: sent, outcome: None });
        (number, link)
    }

    /// How a call has ended, once it has.
    pub(super) fn poll(&mut self, io: &mut Io, number: u64) -> Option<Result<Contents, Failed>> {
        let call = &self.calls[&number];
        if call.outcome.is_none() && io.now >= call.heard_at + CALL_TIMEOUT {
            self.hang_up(io, call.link, Failed::Unavailable);
        }
        let outcome = self.calls.get_mut(&number)?.outcome.take()?;
        self.calls.remove(&number);
        Some(outcome)
    }

    /// Forgets a run's calls. The links stay, for the next run.
    pub fn end_run(&mut self, run: RunId) {
        self.calls.retain(|_, call| call.run != run);
        self.arriving
            .retain(|(link, number), _| matches!(link, Link::Accepted(_)) || self.calls.contains_key(number));
    }

    fn keep(&mut self, summary: PartSummary, contents: Arc<Contents>) {
        self.held.insert(summary.id, (summary, contents));
        self.must_tell = true;
    }

    pub fn receive(&mut self, io: &mut Io, link: Link, message: Transfer) {
        let reply = |io: &mut Io, message| io.send(link, Control::Transfer(message));
        match message {
            Transfer::Fragments(number, fragments) => self.take_fragments(io.now, link, number, fragments),
            Transfer::Keep(number, summary, kept) => {
                self.supersede(summary.id.run, summary.id.number, kept);
                let Some(contents) = self.arriving.remove(&(link, number)).flatten() else {
                    return reply(io, Transfer::Refused(number));
                };
                self.keep(summary, Arc::new(contents));
                reply(io, Transfer::Done(number));
            }
            Transfer::Want(number, id, processes) => {
                let Some(contents) = self.get(id) else {
                    let answer =
                        if self.is_abstaining(io.now) { Transfer::Refused } else { Transfer::Missing };
                    return reply(io, answer(number));
                };
                let wanted = BTreeSet::from_iter(processes);
                let fragments = contents.fragments.iter().filter(|each| wanted.contains(&each.process));
                send_fragments(io, link, number, fragments);
                reply(io, Transfer::Done(number));
            }
            Transfer::Done(number) | Transfer::Refused(number) | Transfer::Missing(number) => {
                let contents = self.arriving.remove(&(link, number)).unwrap_or(Some(Contents::default()));
                if let Some(call) = self.calls.get_mut(&number) {
                    call.outcome = Some(match message {
                        Transfer::Done(_) => contents.ok_or(Failed::NoMemory),
                        Transfer::Refused(_) => Err(Failed::NoMemory),
                        _ => Err(Failed::Unavailable),
                    });
                }
            }
        }
    }

    fn take_fragments(&mut self, now: Time, link: Link, number: u64, fragments: Vec<Fragment>) {
        let is_copy = matches!(link, Link::Accepted(_));
        if !is_copy {
            let Some(call) = self.calls.get_mut(&number) else { return };
            call.heard_at = now;
        }
        let bytes = fragments.iter().map(|fragment| fragment.bytes.len() as u64 + FRAGMENT_BYTES).sum();
        let charge = match is_copy {
            true if self.is_abstaining(now) => None,
            true => self.budget.stage_light(bytes),
            false => self.budget.stage_fetched_light(bytes),
        };
        let arriving = self.arriving.entry((link, number)).or_insert(Some(Contents::default()));
        match (&mut *arriving, charge) {
            (Some(contents), Some(charge)) => {
                contents.fragments.extend(fragments);
                contents.charges.push(charge.into());
            }
            _ => *arriving = None,
        }
    }

    fn hang_up(&mut self, io: &mut Io, link: Link, why: Failed) {
        io.act(Action::HangUp(link));
        self.end_calls(link, why);
    }

    /// Returns whether it had dialled the link.
    pub fn closed(&mut self, link: Link) -> bool {
        self.end_calls(link, Failed::Unavailable)
    }

    fn end_calls(&mut self, link: Link, why: Failed) -> bool {
        self.arriving.retain(|&(on, _), _| on != link);
        for call in self.calls.values_mut().filter(|call| call.link == link) {
            call._sent = None;
            call.outcome.get_or_insert(Err(why));
        }
        self.dialed.extract_if(.., |_, &mut dialed| dialed == link).count() > 0
    }
}

fn send_fragments<'a>(io: &mut Io, link: Link, number: u64, fragments: impl Iterator<Item = &'a Fragment>) {
    let mut fragments = fragments.peekable();
    while fragments.peek().is_some() {
        let (mut message, mut bytes) = (vec![], 0);
        while let Some(fragment) = fragments.next_if(|_| bytes < MESSAGE_BYTES) {
            bytes += fragment.bytes.len() + FRAGMENT_BYTES as usize;
            message.push(fragment.clone());
        }
        io.send(link, Control::Transfer(Transfer::Fragments(number, message)));
    }
}
