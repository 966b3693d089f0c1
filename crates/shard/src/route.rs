//! Passing the news of one part to the others: a queue has tokens or room, a process waits or has ended.

use kahn_process::engine::{Ending, prefetch};
use kahn_protocol::directive::Notice;
use kahn_protocol::planted::Planted;

use crate::channels::{Far, Gone};
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::{ChannelMessage, CheckpointMessage, Letter, Message};
use crate::processes::Wait;
use crate::snapshots::{Context, Effect, Snapshots};
use crate::staging::Waiter;
use crate::{Phase, Shard};

impl Shard {
    /// Prepares for a message that it is about to [receive](Shard::receive), with others.
    pub fn expect(&self, letter: &Letter) {
        if let Message::Channel(queue, _) = letter.message {
            self.prefetch((queue as usize).into());
        }
    }

    #[inline]
    pub(crate) fn prefetch(&self, queue: QueueIndex) {
        prefetch(&self.channels[queue]);
        prefetch(self.channels.queue(queue));
    }

    pub(crate) fn receive_on_channel(&mut self, queue: QueueIndex, message: ChannelMessage) {
        match message {
            ChannelMessage::Tokens(batch) => {
                self.channels.take_tokens(queue, batch);
                self.note_tokens(queue);
            }
            ChannelMessage::Packed(packed) => match self.channels.take_packed(queue, *packed) {
                Ok(()) => self.note_tokens(queue),
                Err(error) => self.fail(self.channels[queue].owner(), &error),
            },
            ChannelMessage::Fetch(_) if matches!(self.phase, Phase::Failed) => {}
            ChannelMessage::Fetch(fetch) => {
                self.channels.take_fetch(queue, fetch);
                self.channels.answer_fetch(queue, &mut self.outbox);
            }
            ChannelMessage::Fetched(fetched) => {
                self.channels.take_fetched(queue, *fetched);
                self.note_tokens(queue);
            }
            ChannelMessage::Unkept => self.outbox.notify(Notice::Unfed),
            ChannelMessage::Window(window) => self.channels.take_window(queue, window),
            ChannelMessage::Rebase(more) => self.channels.rebase(queue, more),
            ChannelMessage::Release(below) => self.channels.take_release(queue, below),
            ChannelMessage::Attach(attach, keeps) => {
                // It may overtake the leader's order.
                if !keeps {
                    self.channels.keep_nothing();
                }
                self.watch_writer(queue);
                match self.channels.take_attach(queue, attach.0, attach.1) {
                    Ok(()) => self.note_credit(queue),
                    Err(gone) => self.fail_to_send(queue, &gone.into()),
                }
                self.snapshots.consider(self.channels[queue].owner());
            }
            ChannelMessage::End(ending) => {
                self.channels.end(queue, ending);
                self.note_tokens(queue);
            }
            ChannelMessage::Credit(credit) => {
                self.channels.take_credit(queue, credit);
                self.note_credit(queue);
            }
            ChannelMessage::Want(tokens) => self.take_want(queue, tokens),
            ChannelMessage::Chase { chase, unsent, share } => self.take_chase(queue, *chase, unsent, share),
            ChannelMessage::Grow(chase) => self.grow_for_replay(*chase),
            ChannelMessage::Close => {
                self.channels.take_close(queue);
                if Planted::CloseReleases.is_on() {
                    self.channels.take_release(queue, u64::MAX);
                }
                let useless = self.close(queue);
                self.end_processes(useless.into_iter().collect());
                self.spur(self.channels[queue].owner());
            }
            ChannelMessage::Rewindable => {
                self.older.note_rewindable(queue, &self.processes, &self.channels, &mut self.outbox)
            }
            ChannelMessage::Rewind(rewind) => _ = self.older.note_asked(queue, rewind),
            // Kept tokens may be dropped at any time, so no checkpoint counts on them.
            ChannelMessage::Checkpoint(.., number, CheckpointMessage::SaveRest)
                if self.channels.sends_again(queue) =>
            {
                self.outbox.notify(Notice::Spoiled(number))
            }
            ChannelMessage::Checkpoint(number, message) => {
                self.with_snapshots(|snapshots, cx| snapshots.receive(cx, queue, number, message))
            }
        }
    }

    pub(crate) fn note_credit(&mut self, queue: QueueIndex) {
        self.note_tokens(queue);
        self.note_room(queue);
        self.spur(self.channels[queue].owner());
    }

    #[cold]
    fn fail_to_send(&mut self, queue: QueueIndex, error: &anyhow::Error) {
        match error.is::<Gone>() {
            true => self.halt(Notice::TokensGone(self.channels[queue].channel)),
            false => self.fail(self.channels[queue].owner(), error),
        }
    }

    /// A queue has more tokens, or has ended.
    #[inline]
    pub(crate) fn note_tokens(&mut self, index: QueueIndex) {
        match self.channels.has_diverged(index, &mut self.outbox) {
            Ok(false) => {}
            Ok(true) => {
                let writer = self.channels[index].writer.expect("a replay is checked where it is written");
                return self.halt(Notice::Diverged(self.processes[writer].id));
            }
            Err(error) => return self.fail_to_send(index, &error),
        }
        if self.channels.is_due_to_close(index) {
            let useless = self.close(index);
            return self.end_processes(useless.into_iter().collect());
        }
        self.channels.note_fill(index);
        let (end, queue) = (&self.channels[index], self.channels.queue(index));
        let Some(reader) = end.reader else {
            return match end.far {
                Far::Store(_) => self.stage_output(index),
                _ => self.send_tokens(index),
            };
        };
        let is_next = match self.processes[reader].wait {
            Wait::Read(awaited) => {
                awaited == index && (queue.pushed() >= queue.wanted() || queue.ending().is_some())
            }
            Wait::Timer if self.processes[reader].is_apart() => {
                self.widen_for_attempts(index);
                false
            }
            wait => wait == Wait::Ready && end.writer != Some(reader),
        };
        if is_next {
            self.wake(reader);
        }
        self.save_tokens(index);
    }

    /// A queue may have more room.
    #[inline]
    pub(crate) fn note_room(&mut self, queue: QueueIndex) {
        let Some(writer) = self.channels[queue].writer else { return self.channels.owe_credit(queue) };
        if self.processes[writer].wait == Wait::Write(queue)
            && !self.channels.is_overfull(queue)
            && !self.block_if_overfull(writer)
        {
            self.wake_later(writer);
        }
    }

    fn send_tokens(&mut self, queue: QueueIndex) {
        if matches!(self.phase, Phase::Failed)
            || self.snapshots.holds_tokens(queue, self.channels.queue(queue))
        {
            return;
        }
        let has_sent = match self.channels.send_tokens(self.now, queue, &mut self.outbox) {
            Ok(has_sent) => has_sent,
            Err(error) => return self.fail_to_send(queue, &error),
        };
        self.channels.answer_fetch(queue, &mut self.outbox);
        self.save_tokens(queue);
        if self.snapshots.owes_marker(queue) {
            self.with_snapshots(|snapshots, cx| snapshots.send_marker(cx, queue, false));
        }
        if has_sent {
            self.watch_writer(queue);
        }
    }

    fn stage_output(&mut self, queue: QueueIndex) {
        let sink = self.processes[self.channels[queue].owner()].id;
        if self.channels.stage_output(queue, sink, &mut self.staging, &mut self.outbox).is_err() {
            self.halt(Notice::Diverged(sink));
        }
    }

    #[inline]
    pub(crate) fn save_tokens(&mut self, queue: QueueIndex) {
        if self.snapshots.is_active() {
            self.with_snapshots(|snapshots, cx| snapshots.save_tokens(cx, queue));
        }
    }

    /// Serves those who waited for staging room, longest first.
    pub(crate) fn resume_staging(&mut self) {
        self.snapshots.resume_copies();
        while let Some(waiter) = self.staging.next_admitted() {
            match waiter {
                Waiter::Output(queue) => {
                    self.channels.admit_output(queue);
                    self.stage_output(queue);
                    self.note_room(queue);
                    let sink = self.channels[queue].owner();
                    self.with_snapshots(|snapshots, _| snapshots.resume(sink));
                    self.snapshots.consider(sink);
                }
                Waiter::Tokens(queue) => {
                    self.with_snapshots(|snapshots, cx| snapshots.resume_saving(cx, queue))
                }
                Waiter::Snapshot(process) => self.with_snapshots(|snapshots, _| snapshots.resume(process)),
            }
        }
    }

    /// Calls the checkpoint's part, and then sets going whatever that has stopped holding up.
    pub(crate) fn with_snapshots<T>(&mut self, call: impl FnOnce(&mut Snapshots, &mut Context) -> T) -> T {
        let Self {
            now,
            processes,
            channels,
            capacity,
            staging,
            alarms,
            outbox,
            snapshots,
            older,
            floors,
            spills,
            ..
        } = self;
        let result = call(
            snapshots,
            &mut Context {
                now: *now,
                processes,
                channels,
                capacity,
                staging,
                older,
                floors,
                spills,
                alarms,
                outbox,
            },
        );
        while let Some(effect) = self.snapshots.pop_effect() {
            match effect {
                Effect::ReleaseQueue(queue) if self.channels[queue].reader.is_none() => {
                    self.send_tokens(queue);
                    self.note_room(queue);
                }
                Effect::ReleaseQueue(queue) => self.release(self.channels[queue].owner()),
                Effect::ReleaseProcess(process) => self.release(process),
                Effect::SumReadsFrom(queue, first) => self.channels.sum_reads_from(queue, first),
            }
        }
        result
    }

    pub(crate) fn release(&mut self, process: ProcessIndex) {
        if self.processes[process].wait == Wait::Saving {
            self.wake_later(process);
        }
    }

    /// Makes a process the next to run.
    #[inline]
    pub(crate) fn wake(&mut self, process: ProcessIndex) {
        self.processes.make_ready(process, self.now);
        self.agenda.add_next(process);
    }

    /// Lets a process run when the others have had their turn.
    #[inline]
    pub(crate) fn wake_later(&mut self, process: ProcessIndex) {
        self.processes.make_ready(process, self.now);
        self.agenda.add_later(process);
    }

    #[inline]
    pub(crate) fn block(&mut self, process: ProcessIndex, wait: Wait) {
        self.processes.block(process, wait, self.now);
        self.watch(process);
        if matches!(wait, Wait::Read(_) | Wait::Write(_)) {
            self.spur(process);
        }
    }

    #[inline]
    pub(crate) fn block_if_overfull(&mut self, process: ProcessIndex) -> bool {
        let overfull = self.processes.first_overfull(process, |queue| self.channels.is_overfull(queue));
        let Some(queue) = overfull else { return false };
        self.block(process, Wait::Write(queue));
        self.channels[queue].reader.inspect(|&reader| self.agenda.note_full_input(reader));
        true
    }

    /// Ends processes, or leaves them stuck, and then any whose every reader is over. One that is still open
    /// must be synced first, so it is left for the shard's own thread.
    pub(crate) fn end_processes(&mut self, mut pending: Vec<(ProcessIndex, Ending)>) {
        // Those given go first, so that none of them is taken for useless and given the wrong ending.
        let (mut useless, mut over) = (vec![], vec![]);
        while let Some((index, ending)) = pending.pop().or_else(|| useless.pop()) {
            if self.processes[index].is_open() {
                self.closing.push((index, ending));
            } else if self.processes[index].ending().is_none() {
                self.processes.set_over(index, ending, self.now);
                over.push(self.processes[index].id);
                for port in 0..self.processes[index].ports.inputs.len() {
                    useless.extend(self.close(self.processes[index].input(port)));
                }
                for port in 0..self.processes[index].ports.outputs.len() {
                    let queue = self.processes[index].output(port);
                    self.channels.end(queue, ending);
                    self.note_tokens(queue);
                }
                self.snapshots.consider(index);
            }
        }
        self.outbox.report_over(over);
    }

    /// Drops a queue's tokens, now and for ever. Returns its writer if that is left with no reader at all.
    fn close(&mut self, queue: QueueIndex) -> Option<(ProcessIndex, Ending)> {
        // Another shard's message may overtake the order that says which are guarded.
        let is_guarded = !matches!(self.phase, Phase::Running { .. })
            || self.channels.keeps()
            || self.channels[queue].writer.is_some_and(|writer| self.processes[writer].is_guarded);
        if self.channels[queue].closed || is_guarded && self.channels.close_after_replay(queue) {
            return None;
        }
        self.with_snapshots(|snapshots, cx| snapshots.close(cx, queue));
        self.end_spill(queue);
        self.channels.close(queue, &mut self.outbox);
        self.capacity.shrink(&mut self.channels, queue, 0);
        let writer = self.channels[queue].writer?;
        self.note_room(queue);
        self.processes.close_output(writer).then_some((writer, Ending::Stuck))
    }
}
