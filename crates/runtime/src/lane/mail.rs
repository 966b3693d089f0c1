//! Getting mail to a lane's shards, and what they say to its destination.

use std::collections::BTreeMap;
use std::sync::Arc;

use kahn_core::io::Input;
use kahn_protocol::ledger::RunId;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::Clock;
use kahn_shard::{Message, Order, ShardSeed};

use super::gather::Parcels;
use super::{Hosted, Lane, Lanes, Shards, Stage, lock};

pub(crate) enum Mail {
    Start(RunId, Box<ShardSeed>, Arc<[Contact]>),
    Order(RunId, Order),
    Message(RunId, Message),
    Stop(RunId),
}

impl Lanes {
    /// Leaves mail for a lane's own thread, or for the next look of the watch.
    pub fn post(&self, thread: u32, mail: impl IntoIterator<Item = Mail>) {
        let Some(lane) = self.lanes.get(thread as usize) else { return };
        lock(&lane.inbox).extend(mail);
        lane.wake();
    }

    /// Leaves mail, and deals with it at once for any lane that is in a long firing.
    pub fn deliver(&self, mut mail: Vec<(u32, Mail)>) {
        while let Some(&(thread, _)) = mail.first() {
            self.post(thread, mail.extract_if(.., |(to, _)| *to == thread).map(|(_, mail)| mail));
            self.lanes.get(thread as usize).into_iter().for_each(|lane| self.stand_in(lane));
        }
    }

    /// Returns whether there was any.
    pub(super) fn open_mail(&self, lane: &Lane, shards: &mut Shards) -> bool {
        let (inbox, now) = (std::mem::take(&mut *lock(&lane.inbox)), self.clock.now());
        let had_mail = !inbox.is_empty();
        for mail in inbox {
            match mail {
                Mail::Start(run, seed, workers) => {
                    let (index, connections) = (seed.plan.seat.worker, BTreeMap::new());
                    shards.insert(
                        run,
                        Hosted {
                            stage: Stage::Building(Some(seed), vec![]),
                            is_busy: false,
                            index,
                            workers,
                            connections,
                            gathered: Default::default(),
                        },
                    );
                }
                Mail::Stop(run) => {
                    drop(shards.remove(&run));
                    crate::memory::hand_over();
                }
                Mail::Order(run, _) | Mail::Message(run, _) => {
                    match (shards.get_mut(&run).map(|hosted| &mut hosted.stage), mail) {
                        (Some(Stage::Building(_, waiting)), mail) => waiting.push(mail),
                        (Some(Stage::Built(shard)), Mail::Order(_, order)) => shard.obey(now, order),
                        (Some(Stage::Built(shard)), Mail::Message(_, message)) => shard.receive(now, message),
                        _ => {}
                    }
                }
            }
        }
        had_mail
    }

    /// Delivers a shard's outbox. The lane's lock is held, which keeps its messages in order.
    pub(super) fn send(&self, run: RunId, hosted: &mut Hosted, is_idle: bool) {
        let Hosted { stage, index, workers, connections, gathered, .. } = hosted;
        let Stage::Built(shard) = stage else { return };
        let (thread, outbox) = (shard.seat().thread, shard.outbox());
        let mut by_worker = Parcels::new();
        for (seat, message) in outbox.messages.drain(..) {
            by_worker.entry(seat.worker).or_default().push((seat.thread, message));
        }
        for (worker, mut messages) in gathered.pass(self.clock.now(), is_idle, by_worker) {
            if worker == *index {
                while let Some(&(thread, _)) = messages.first() {
                    let own = messages.extract_if(.., |(to, _)| *to == thread);
                    self.post(thread, own.map(|(_, message)| Mail::Message(run, message)));
                }
                continue;
            }
            let connection =
                connections.entry(worker).or_insert_with(|| self.peers.connection(run, workers, worker));
            connection.send(run, messages);
        }
        outbox.reports.drain(..).for_each(|report| self.inputs.give(Input::Report(run, thread, report)));
    }
}
