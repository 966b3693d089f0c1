//! Which life of each other seat a shard deals with, and what it does when that changes.
//!
//! Only the leader tells of a new life, and of when that can take messages. Its own may come sooner, and wait for the news.

use kahn_protocol::directive::Notice;
use kahn_protocol::legacy::Farewell;
use kahn_protocol::lives::{Lives, Seat};
use kahn_protocol::planted::Planted;

use crate::channels::Far;
use crate::message::{ChannelMessage, Letter, Message};
use crate::{Phase, Shard};

#[derive(Default)]
pub(crate) struct Neighbours {
    lives: Lives,
    /// From lives that it has not been told of. They have had no credit, so this is little.
    early: Vec<Letter>,
}

fn is_let_through(message: &Message) -> bool {
    match message {
        Message::Channel(_, ChannelMessage::Credit(_)) => Planted::AnyCredit.is_on(),
        Message::Channel(_, ChannelMessage::Tokens(_)) => Planted::AnyTokens.is_on(),
        _ => false,
    }
}

impl Shard {
    pub(crate) fn open_letter(&mut self, letter: Letter) {
        let known = self.neighbours.lives.of(letter.seat);
        let is_heard = match letter.message {
            Message::Channel(_, ChannelMessage::Fetch(_)) => letter.life > known,
            Message::Channel(_, ChannelMessage::Fetched(_) | ChannelMessage::Unkept) => {
                letter.life == known && self.channels.copy.is_some()
            }
            _ => letter.life == known && self.channels.copy.is_none(),
        };
        if is_heard
            || letter.life < known && is_let_through(&letter.message)
            || letter.seat == self.slot.worker
        {
            match letter.message {
                Message::Channel(queue, message) => self.receive_on_channel((queue as usize).into(), message),
                Message::Detector(message) => self.detection.detector.receive(message),
            }
        } else if letter.life > known || letter.life == known && self.channels.copy.is_some() {
            self.neighbours.early.push(letter);
        }
    }

    /// See [`Directive::Retire`](kahn_protocol::directive::Directive::Retire). The next life might not come to an ending
    /// that is in no floor, so that one is lost with this.
    pub(crate) fn retire(&mut self) {
        let is_sound = matches!(self.phase, Phase::Running { .. })
            && self.floors.have_all_endings(&self.processes, &self.channels);
        let saved = is_sound.then(|| self.with_snapshots(|snapshots, cx| snapshots.bequeath(cx))).flatten();
        let farewell = saved.map(|saved| Farewell { survey: self.survey(false, true, &[]), saved }.into());
        self.halt(Notice::Retired(farewell));
    }

    /// A later life sends nothing until it knows the others, since a worker may have another seat's first life.
    pub(crate) fn await_lives(&mut self) {
        let seats = self.channels.iter().filter_map(|(end, _)| Some(end.far_place()?.slot.worker));
        let others = Vec::from_iter(seats.filter(|&seat| seat != self.slot.worker));
        self.outbox.follow_lives(self.now, |_| false, &others);
    }

    pub(crate) fn take_lives(&mut self, lives: Lives, restoring: &[Seat]) {
        let before = std::mem::replace(&mut self.neighbours.lives, lives.clone());
        let own = self.slot.worker;
        let takes_over = self.channels.copy.take_if(|copy| copy.number == lives.of(own)).is_some();
        if takes_over {
            self.detection.life = lives.since(own);
            // A queue that stood still in the copy may not have in the job.
            self.channels.indexes().for_each(|queue| self.channels.note_moved(queue, self.now));
        }
        let is_new = |seat| seat != own && (takes_over || lives.of(seat) > before.of(seat));
        self.outbox.follow_lives(self.now, is_new, restoring);
        if lives == before {
            return;
        }
        self.detection.detector.enter(lives.epoch());
        self.snapshots.has_lives = true;
        for queue in self.channels.indexes() {
            if !self.channels[queue].far_place().is_some_and(|far| is_new(far.slot.worker)) {
                continue;
            }
            if matches!(self.channels[queue].far, Far::Reader(_)) {
                self.channels.detach(queue);
            } else if self.channels[queue].closed || matches!(self.phase, Phase::Running { .. }) {
                self.channels.attach(queue, &mut self.outbox);
            }
            self.older.meet_again(queue, &self.channels, &mut self.outbox);
            self.with_snapshots(|snapshots, cx| snapshots.meet_again(cx, queue));
        }
        std::mem::take(&mut self.neighbours.early).into_iter().for_each(|letter| self.open_letter(letter));
    }
}
