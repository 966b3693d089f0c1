//! Connections, which behave like TCP: packets arrive in order and wait out a partition, until a path has
//! been dead too long. A break loses whatever is on its way, and each side learns of it in its own time.

use std::collections::{BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};

use kahn_core::io::{Closing, Input, Link};
use kahn_network::placement::Slot;
use kahn_protocol::control::Control;
use kahn_protocol::limits::{CONNECT_TIMEOUT, DIAL_TIMEOUT, LONGEST_SILENCE, PATH_TIMEOUT};
use kahn_protocol::lives::Tenure;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use kahn_shard::Letter;

use super::lane::Mail;
use super::{Event, World};
use crate::spread;

pub(super) const SLOWEST_OPENING: Time = 15 * SECOND;

enum Packet {
    Open,
    Control(Control),
    Message(Tenure, u32, Letter),
    Close,
}

/// Side 0 has dialled.
pub(super) struct Connection {
    to: Contact,
    machines: [usize; 2],
    workers: [Option<usize>; 2],
    /// `None` if it is for shards' messages.
    links: Option<[Link; 2]>,
    /// What each side has sent, and when each packet is due.
    packets: [VecDeque<(Time, Packet)>; 2],
    /// The runs that have sent on it.
    users: BTreeSet<Tenure>,
    is_broken: bool,
    is_known_broken: bool,
}

impl Connection {
    fn patience(&self, is_opening: bool) -> Time {
        match (is_opening, self.links) {
            (true, Some(_)) => CONNECT_TIMEOUT,
            (true, None) => DIAL_TIMEOUT,
            (false, _) => PATH_TIMEOUT,
        }
    }
}

fn machine_at(address: SocketAddr) -> usize {
    let IpAddr::V4(address) = address.ip() else { unreachable!() };
    (address.to_bits() & 0xffff) as usize
}

impl World<'_> {
    fn open(&mut self, worker: usize, to: Contact, link: Option<Link>) -> usize {
        let (index, machine) = (self.connections.len(), self.worker(worker).machine);
        self.connections.push(Connection {
            to,
            machines: [machine, machine_at(to.address)],
            workers: [Some(worker), None],
            links: link.map(|link| [link, Link::Accepted(index as u64)]),
            packets: Default::default(),
            users: BTreeSet::new(),
            is_broken: false,
            is_known_broken: false,
        });
        self.transmit(index, 0, Packet::Open);
        index
    }

    pub(super) fn dial(&mut self, worker: usize, link: Link, to: Contact) {
        let connection = self.open(worker, to, Some(link));
        self.worker(worker).links.insert(link, (connection, 0));
    }

    pub(super) fn send_control(&mut self, worker: usize, link: Link, message: Control) {
        if let Some(&(connection, side)) = self.worker(worker).links.get(&link) {
            self.tally.add("directives", matches!(message, Control::Direct(..)).into());
            // No leader can know of a death at once, so a run may be given to a worker that has just died.
            let far = self.connections[connection].workers[1 - side];
            if let Control::Prepare(plan) = &message
                && let Some(died_at) = far.and_then(|far| self.deaths.get(&far))
                && self.now < died_at + LONGEST_SILENCE
            {
                self.availability.doom(plan.run, self.now);
                self.tally.add("runs given to a dead worker", 1);
            }
            self.transmit(connection, side, Packet::Control(message));
        }
    }

    pub(super) fn hang_up(&mut self, worker: usize, link: Link) {
        if let Some((connection, side)) = self.worker(worker).links.remove(&link) {
            self.transmit(connection, side, Packet::Close);
        }
    }

    pub(super) fn connection_to(&mut self, worker: usize, to: Contact) -> usize {
        let known = self.worker(worker).peers.get(&to).copied();
        let connection = known.filter(|&known| !self.connections[known].is_known_broken);
        let connection = connection.unwrap_or_else(|| self.open(worker, to, None));
        self.worker(worker).peers.insert(to, connection);
        connection
    }

    pub(super) fn send_message(
        &mut self,
        index: usize,
        (run, receiver): (Option<Tenure>, Tenure),
        slot: Slot,
        message: Letter,
    ) {
        let connection = &mut self.connections[index];
        if let (true, Some(sender), Some(run)) = (connection.is_known_broken, connection.workers[0], run) {
            let peer = connection.to.id;
            return self.give(sender, Input::PeerLost(run, peer));
        }
        connection.users.extend(run);
        self.transmit(index, 0, Packet::Message(receiver, slot.thread, message));
    }

    pub(super) fn message_delay(&mut self) -> Time {
        let is_slow = self.now < self.mishaps.slow_until && self.random.u32(..4) == 0;
        spread(&mut self.random, 20 * MICROSECOND, if is_slow { SECOND } else { self.scenario.message_time })
    }

    fn transmit(&mut self, index: usize, side: usize, mut packet: Packet) {
        let mut due = self.now + self.message_delay();
        if let Packet::Message(_, _, letter) = &mut packet
            && let Some(batch) = letter.message.batch_mut()
        {
            due += self.squeeze(self.connections[index].machines, batch.payload_bytes()) - self.now;
        }
        if matches!(packet, Packet::Open) && self.now < self.mishaps.slow_paths_until {
            due += spread(&mut self.random, 10 * MILLISECOND, SLOWEST_OPENING);
        }
        let due = self.due_by_relay(index, self.connections[index].machines, due);
        let connection = &mut self.connections[index];
        if !connection.is_broken {
            connection.packets[side].push_back((due, packet));
            if connection.packets[side].len() == 1 {
                self.schedule(due, Event::Arrive { connection: index, side });
            }
        }
    }

    pub(super) fn arrive(&mut self, index: usize, side: usize) {
        let again = Event::Arrive { connection: index, side };
        while let Some((due, packet)) = self.connections[index].packets[side].front() {
            let (machines, is_opening) = (self.connections[index].machines, matches!(packet, Packet::Open));
            let is_cut = |side: usize| self.mishaps.is_cut(self.now, machines[side], machines[1 - side]);
            if self.now < *due {
                return self.schedule(*due, again);
            } else if !(is_cut(side) || is_opening && is_cut(1)) {
                let (_, packet) = self.connections[index].packets[side].pop_front().expect("one is due");
                self.deliver(index, 1 - side, packet);
            } else if self.now > due + self.connections[index].patience(is_opening) {
                return self.break_connection(index, Closing::TimedOut);
            } else {
                let retransmission = self.random.u64(50 * MILLISECOND..200 * MILLISECOND);
                return self.schedule(self.now + retransmission, again);
            }
        }
    }

    fn deliver(&mut self, index: usize, side: usize, packet: Packet) {
        let Connection { to, machines, workers, links, .. } = self.connections[index];
        let is_opening = matches!(packet, Packet::Open);
        let receiver = if is_opening { self.machines[machines[1]].worker } else { workers[side] };
        let is_listening = |&receiver: &usize| {
            self.workers[receiver]
                .as_ref()
                .is_some_and(|worker| !is_opening || worker.contact.address == to.address)
        };
        let Some(receiver) = receiver.filter(is_listening) else {
            return self.break_connection(index, if is_opening { Closing::Refused } else { Closing::Ended });
        };
        match (packet, links.map(|links| links[side])) {
            (Packet::Open, None) if self.worker(receiver).contact != to => {
                self.break_connection(index, Closing::Ended)
            }
            (Packet::Open, link) => {
                self.connections[index].workers[1] = Some(receiver);
                self.worker(receiver).links.extend(link.map(|link| (link, (index, 1))));
            }
            (Packet::Control(message), Some(link)) => self.give(receiver, Input::Received(link, message)),
            (Packet::Message(run, thread, message), _) => {
                self.post(receiver, thread, Mail::Message(run, message))
            }
            (Packet::Close, Some(link)) => {
                self.give(receiver, Input::Closed { link, how: Closing::Ended });
                self.break_connection(index, Closing::Ended);
            }
            (_, None) => self.break_connection(index, Closing::Ended),
        }
    }

    /// The system closes a dead worker's sockets, after what it had sent or instead.
    pub(super) fn close_sockets(&mut self, worker: usize) {
        for index in 0..self.connections.len() {
            let connection = &mut self.connections[index];
            if let Some(side) = connection.workers.iter().position(|&end| end == Some(worker)) {
                let packets = &mut connection.packets[side];
                packets.truncate(self.random.usize(1..=packets.len().max(1)));
                self.transmit(index, side, Packet::Close);
            }
        }
    }

    pub(super) fn break_any_connection(&mut self) {
        let open: Vec<usize> =
            (0..self.connections.len()).filter(|&index| !self.connections[index].is_broken).collect();
        self.random.choice(open).into_iter().for_each(|index| self.break_connection(index, Closing::Ended));
    }

    fn break_connection(&mut self, index: usize, how: Closing) {
        let connection = &mut self.connections[index];
        (connection.is_broken, connection.packets) = (true, Default::default());
        for side in 0..2 {
            let time = self.now + self.message_delay();
            self.schedule(time, Event::Broken { connection: index, side, how });
        }
    }

    pub(super) fn notice_break(&mut self, index: usize, side: usize, how: Closing) {
        let connection = &mut self.connections[index];
        match (connection.workers[side], connection.links) {
            (Some(worker), Some(links)) => self.give(worker, Input::Closed { link: links[side], how }),
            (Some(worker), None) if side == 0 => {
                connection.is_known_broken = true;
                let peer = connection.to.id;
                for run in std::mem::take(&mut connection.users) {
                    let own = self.worker_ids[worker];
                    self.checker(run.run).halt(run.run, [own, peer]);
                    self.give(worker, Input::PeerLost(run, peer));
                }
            }
            _ => {}
        }
    }
}
