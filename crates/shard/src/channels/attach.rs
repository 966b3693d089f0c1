//! How the two ends of a channel between shards find each other: when a run starts, and again when either has a new life.
//!
//! The reader says what it has had, and the writer sends nothing before that. A writer that is behind passes over what it
//! writes again (`replay`), and one that is ahead sends what it has kept (`kept`). A reader that has ended attaches too,
//! or a `stop` or a `set` could fall before what it had read.

use kahn_process::engine::Ending;
use kahn_protocol::directive::Behind;
use kahn_protocol::planted::Planted;
use kahn_protocol::time::Time;

use super::credit::Inbound;
use super::kept::Kept;
use super::{Channels, Far};
use crate::flush::Urgency;
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::{Attach, ChannelMessage, Credit};
use crate::outbox::Outbox;

/// A reader needs tokens that its writer no longer has.
#[derive(Debug)]
pub(crate) struct Gone;

impl std::fmt::Display for Gone {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("its kept tokens have been dropped")
    }
}

impl std::error::Error for Gone {}

impl Channels {
    /// Sets out from what has been restored.
    pub fn begin(&mut self, runs_users_code: impl Fn(ProcessIndex) -> bool) {
        for index in self.indexes() {
            self.begin_sums(index, self.ends[index].writer.is_some_and(&runs_users_code));
            if let Far::Reader(outbound) = &mut self.ends[index].far {
                outbound.kept = Kept::starting_at(self.queues[index].head());
            }
        }
    }

    /// Whether the run keeps tokens.
    pub fn keeps(&self) -> bool {
        self.keeps
    }

    /// For a run that turns out to need no floors, before any token has moved.
    pub fn keep_nothing(&mut self) {
        if std::mem::take(&mut self.keeps) {
            self.indexes().for_each(|index| self.end_running_sum(index));
        }
    }

    /// For a reader's end: its floor owes the tokens below this index, since they were there at the start.
    pub fn began_with(&self, index: QueueIndex) -> u64 {
        self.ends[index].replay.began.below
    }

    /// Tells a writer that knows nothing of this end where it stands.
    pub fn attach(&mut self, index: QueueIndex, outbox: &mut Outbox) {
        if self.is_copied(index) {
            return self.fetch_again(index);
        }
        let (sum_entered, sum_read) = (self.sum_entered(index), self.reader_checksum(index));
        let (end, queue) = (&mut self.ends[index], &self.queues[index]);
        let Far::Writer(inbound) = &mut end.far else { panic!("a reader's end attaches") };
        let had = if end.closed { inbound.had_at_close } else { Some((queue.pushed(), queue.ending())) };
        let (released, is_closed) = (inbound.released, end.closed);
        let read = Some((end.closed_at, None)).filter(|_| end.closed_at < u64::MAX);
        if let Some((received, ending)) = had.or(read) {
            let credit = inbound.first_credit(queue, end.share, !is_closed && ending.is_none());
            let attach = Attach {
                received,
                checksum: had.and(Some(sum_entered)).or(sum_read),
                is_unknown: end.replay.lacks_readers_sum,
                has_ended: ending == Some(Ending::Ended),
                is_final: had.is_none() || released == u64::MAX,
            };
            self.tell(index, ChannelMessage::Attach(Box::new((attach, credit)), self.keeps), outbox);
        }
        // A writer that was stuck for lack of readers need not be so again.
        if is_closed || matches!(had, Some((_, Some(Ending::Stuck)))) {
            self.tell(index, ChannelMessage::Close, outbox);
        }
        let released = if Planted::AttachReleases.is_on() { self.queues[index].head() } else { released };
        if released > 0 {
            self.tell(index, ChannelMessage::Release(released), outbox);
        }
    }

    pub fn take_attach(&mut self, index: QueueIndex, attach: Attach, credit: Credit) -> Result<(), Gone> {
        let is_news = self.awaits_reader(index) && self.queues[index].head() <= attach.received;
        let outbound = self.outbound(index);
        if attach.is_final && !is_news {
            return Ok(());
        }
        // Even if it is refused, since more credit may follow.
        let window = outbound.attach(attach, credit);
        if !attach.is_final && attach.received < outbound.kept.first_promised() {
            return Err(Gone);
        } else if window > credit.window {
            self.owed_credit.push(index);
        }
        self.ends[index].replay.until = Some(attach);
        Ok(())
    }

    /// Whether a queue's writer has yet to learn where its reader, in another shard, stands.
    pub fn awaits_reader(&self, index: QueueIndex) -> bool {
        let end = &self.ends[index];
        !end.closed && matches!(&end.far, Far::Reader(outbound) if outbound.credit.is_none())
    }

    /// What one end of some channel has yet to do again, which the other has seen it do.
    pub fn behind(&self) -> Behind {
        let behind = |index| match &self[index].far {
            _ if self.reader_ahead_by(index) > 0 => Behind::Writing,
            Far::Reader(outbound) if outbound.awaits_close => Behind::Ending,
            _ => Behind::Nothing,
        };
        self.indexes().map(behind).max().unwrap_or_default()
    }

    /// Lets the writer of a reader's end drop the tokens below this index. Only a floor that its keeper has may do that.
    pub fn release(&mut self, now: Time, index: QueueIndex, below: u64, outbox: &mut Outbox) {
        if let Far::Writer(Inbound { writer, released, .. }) = &mut self.ends[index].far
            && below > *released
        {
            *released = below;
            outbox.held.hold(index, *writer, ChannelMessage::Release(below));
            outbox.held.schedule(now, index, Urgency::Later);
        }
    }
}
