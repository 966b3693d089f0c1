//! How a [copy](crate::copying) gets its input: it *fetches* the tokens that a writer has kept for the logged life.
//!
//! A writer holds one request at a time and knows nothing else of a copy. So none waits for it, or must hear that it is gone.

use kahn_process::engine::Batch;
use kahn_protocol::lives::Life;

use super::attach::Gone;
use super::credit::always_admitted;
use super::sending::MESSAGE_WEIGHT;
use super::{Channels, Far};
use crate::index::QueueIndex;
use crate::message::{ChannelMessage, Fetch, Fetched, Message};
use crate::outbox::Outbox;

impl Channels {
    /// Whether this is a copy, and the queue's other end is in another seat.
    pub fn is_copied(&self, index: QueueIndex) -> bool {
        self.copy.is_some() && self[index].far_place().is_some_and(|far| far.slot.worker != self.slot.worker)
    }

    /// For a reader's end: asks for more, if there is room for a fair amount and no request is out.
    pub(super) fn fetch(&mut self, index: QueueIndex, outbox: &mut Outbox) {
        let (end, queue) = (&mut self.ends[index], &self.queues[index]);
        let (Far::Writer(inbound), Some(copy)) = (&mut end.far, self.copy) else {
            panic!("a copy's reader fetches")
        };
        let room = end.share.saturating_sub(queue.weight());
        let least = end.footprint.sizes.heaviest().max(end.share.min(MESSAGE_WEIGHT) / 2);
        if (room >= least || queue.pushed() < always_admitted(queue))
            && std::mem::take(&mut inbound.may_fetch)
        {
            let fetch = Fetch { copy, from: queue.pushed(), weight: room.min(MESSAGE_WEIGHT) };
            inbound.expect(fetch.weight.max(end.footprint.sizes.heaviest()).min(room));
            self.tell(index, ChannelMessage::Fetch(fetch.into()), outbox);
        }
    }

    /// No answer is to come: it has had one, or the writer is new to it.
    pub(super) fn fetch_again(&mut self, index: QueueIndex) {
        let Far::Writer(inbound) = &mut self.ends[index].far else { panic!("a reader's end fetches") };
        inbound.may_fetch = true;
        self.owe_credit(index);
    }

    pub fn take_fetched(&mut self, index: QueueIndex, Fetched { first, batch, sum, ending }: Fetched) {
        if self.ends[index].closed {
            return;
        }
        assert_eq!(first, self.queues[index].pushed(), "a request has one answer");
        self.fetch_again(index);
        if let Some(sum) = sum {
            self.rebase(index, sum.wrapping_sub(self.sum_entered(index)));
        }
        self.take_tokens(index, batch);
        ending.into_iter().for_each(|ending| self.end(index, ending));
    }

    /// A request of a copy that has been given up may come after one of the next.
    pub fn take_fetch(&mut self, index: QueueIndex, fetch: Box<Fetch>) {
        let asked = &mut self.outbound(index).fetch;
        if asked.as_ref().is_none_or(|asked| asked.copy.number <= fetch.copy.number) {
            *asked = Some(fetch);
        }
    }

    /// For a writer's end: answers the request that it holds, once it can.
    #[inline]
    pub fn answer_fetch(&mut self, index: QueueIndex, outbox: &mut Outbox) {
        let Some(&Fetch { copy, from, weight }) = self.outbound(index).fetch.as_deref() else { return };
        let Some(answer) = self.fetchable(index, from, weight).transpose() else { return };
        self.outbound(index).fetch = None;
        self.tell_copy(
            index,
            copy,
            answer.map_or(ChannelMessage::Unkept, |it| ChannelMessage::Fetched(it.into())),
            outbox,
        );
    }

    fn tell_copy(&mut self, index: QueueIndex, copy: Life, message: ChannelMessage, outbox: &mut Outbox) {
        let reader = self.outbound(index).reader;
        outbox.tell_copy(copy, reader.slot, Message::Channel(reader.index, message));
    }

    #[cold]
    fn fetchable(&self, index: QueueIndex, from: u64, mut weight: u64) -> anyhow::Result<Option<Fetched>> {
        let (kept, queue) = (self.kept(index), &self.queues[index]);
        if self[index].closed || !self.keeps || from < kept.first_promised() {
            return Err(Gone.into());
        }
        let mut batch = Batch::default();
        while let Some(more) = kept.copy_next(&self.codecs, queue, from + batch.len(), weight)?
            && let heavy = queue.weigh_all(&more)
            && (heavy <= weight || batch.is_empty())
        {
            weight = weight.saturating_sub(heavy);
            batch.extend(more.runs());
        }
        let ending = queue.ending().filter(|_| from + batch.len() == queue.pushed());
        if batch.is_empty() && ending.is_none() || !self.has_agreed_sum(index) {
            return Ok(None);
        }
        Ok(Some(Fetched { first: from, sum: self.sum_to_agree_on(index, from)?, batch, ending }))
    }

    /// For a copy's writer: drops its tokens as far as the logged life has sent them. They are summed and kept.
    pub fn follow(&mut self, index: QueueIndex, sent: u64) {
        self.outbound(index).followed = sent;
    }
}
