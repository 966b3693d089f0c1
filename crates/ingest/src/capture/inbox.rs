//! Receiving packets, on a thread that waits for nothing else.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use anyhow::Result;
use kahn_journal::assembler::{Assembler, Dropped, Moment, Rate, Statement};

use super::Capture;
use crate::Complaints;
use crate::catalog::Routes;
use crate::losses::LossTally;
use crate::packets::{self, Expected, Socket, moment};

const TICK: Duration = Duration::from_millis(20);
const SILENCE: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Inbox(Arc<Shared>);

struct Shared {
    assembler: Mutex<Assembler>,
    /// The assembler has been given every packet that came before this.
    read_to: Mutex<Duration>,
    heard_at: Mutex<Option<Duration>>,
    origin: OnceLock<u64>,
}

impl Inbox {
    /// Receives until the last clone is dropped.
    pub fn listen(capture: &Capture, routes: &Routes, losses: LossTally) -> Result<Self> {
        let mut socket = Socket::bind(capture.listen, &capture.senders)?;
        let (rate, stations) = (Rate(capture.sample_rate), capture.stations.len() as u64);
        if let Some(advice) = socket.advice(stations * rate.bytes(Duration::from_secs(1))) {
            tracing::warn!("{advice}");
        }
        let numbers = capture.stations.keys().copied();
        let mut assembler = Assembler::new(rate, numbers, capture.lateness, capture.memory / stations);
        for &station in capture.stations.keys() {
            assembler.follow(station, Statement::default(), routes.get(&(capture.post(), station)).copied());
        }
        capture.remeasure.iter().for_each(|&station| assembler.vouch_for(station));
        if let Some(start) = capture.start {
            assembler.start_at(rate.bytes(Duration::from_secs(start)));
        }
        let now = moment().now;
        let inbox = Self(
            Shared {
                assembler: assembler.into(),
                read_to: now.into(),
                heard_at: None.into(),
                origin: OnceLock::new(),
            }
            .into(),
        );
        let weak = Arc::downgrade(&inbox.0);
        let complaints = Complaints::default();
        let mut receiver = Receiver {
            capture: capture.clone(),
            losses,
            complaints,
            overruns: Default::default(),
            room: Default::default(),
            heard_at: now,
            ticked_at: now,
        };
        std::thread::Builder::new().name("capture".into()).spawn(move || {
            loop {
                Socket::wait([&socket], TICK);
                let Some(inbox) = weak.upgrade().map(Self) else { return };
                receiver.receive(&mut socket, &inbox);
            }
        })?;
        Ok(inbox)
    }

    pub fn lock(&self) -> MutexGuard<'_, Assembler> {
        self.0.assembler.lock().expect("no holder panics")
    }

    /// For how much longer than usual packets may have waited in the socket, as after a pause.
    pub fn arrears(&self) -> Duration {
        moment().now.saturating_sub(*self.0.read_to.lock().expect("no holder panics") + 2 * TICK)
    }

    /// Takes the position at which the job's journal begins.
    pub fn start_at(&self, origin: u64) {
        self.lock().start_at(*self.0.origin.get_or_init(|| origin));
    }

    /// The positions of a station that the journal is known to have.
    pub fn journalled(&self, station: u16) -> Option<Range<u64>> {
        Some(*self.0.origin.get()?..self.lock().stream(station)?.journalled()?)
    }

    /// Lets go of the frames that the peer says are journalled, if it speaks of the same journal.
    pub fn release(&self, station: u16, told: Range<u64>) {
        if self.journalled(station).is_some_and(|known| known.start == told.start && known.end < told.end) {
            self.lock().stream_mut(station).release(told.end);
        }
    }

    /// Whether a frame has come within this long.
    pub fn has_heard(&self, within: Duration) -> bool {
        self.0.heard_at.lock().expect("no holder panics").is_some_and(|at| moment().now < at + within)
    }
}

struct Receiver {
    capture: Capture,
    losses: LossTally,
    complaints: Complaints,
    overruns: packets::Overruns,
    room: packets::Room,
    heard_at: Duration,
    ticked_at: Duration,
}

impl Receiver {
    fn receive(&mut self, socket: &mut Socket, inbox: &Inbox) {
        if let Err(error) = socket.receive(|packet, sender, moment| self.take(inbox, packet, sender, moment))
        {
            self.complaints.make(format_args!("cannot receive packets: {error}"));
        }
        let moment = socket.read_to();
        if moment.now < self.ticked_at + TICK {
            return;
        }
        self.ticked_at = moment.now;
        socket.rejoin(moment.now).into_iter().for_each(|why| self.complaints.make(format_args!("{why:#}")));
        let dropped = inbox.lock().tick(moment);
        *inbox.0.read_to.lock().expect("no holder panics") = moment.now;
        dropped.into_iter().for_each(|why| self.lose(format!("dropped a packet: {why}")));
        if moment.now.checked_sub(self.heard_at) >= Some(SILENCE) {
            let Capture { listen, .. } = self.capture;
            tracing::warn!(
                "no packet has come to {listen} lately: check where the antennas send, and the firewall"
            );
            self.heard_at = moment.now + 60 * SILENCE;
        }
    }

    fn take(&mut self, inbox: &Inbox, packet: &[u8], sender: SocketAddr, Moment { now, date }: Moment) {
        self.heard_at = now;
        let cause = |why: &dyn std::fmt::Display| format!("dropped a packet from {sender}: {why:#}");
        if !self.capture.senders.iter().any(|listed| listed.to_canonical() == sender.ip()) {
            return self.complaints.make(cause(&"that is not a listed sender"));
        }
        let Capture { sample_rate, sideband, start, .. } = self.capture;
        let frame = packets::parse(
            packet,
            sender,
            Expected { rate: Rate(sample_rate), sideband, near: start.unwrap_or(date.as_secs()) },
            &mut self.room,
        );
        let Some(frame) = frame.transpose() else { return };
        let frame = self.overruns.vet(frame, sender, now, Rate(sample_rate));
        if frame.is_ok() {
            *inbox.0.heard_at.lock().expect("no holder panics") = Some(now);
        }
        match frame.map(|frame| inbox.lock().hear(frame, sender, now)) {
            Ok(Ok(())) => {}
            Ok(Err(why @ Dropped::Unknown(_))) => self.complaints.make(cause(&why)),
            Ok(Err(why @ Dropped::Doubted { station, .. })) => self.lose(format!(
                "{}. If its clock is right, restart this capture with `--remeasure {station}`",
                cause(&why)
            )),
            Ok(Err(why)) => self.lose(cause(&why)),
            Err(why) => self.lose(cause(&why)),
        }
    }

    fn lose(&mut self, cause: String) {
        self.complaints.make(&cause);
        self.losses.add_packet(cause);
    }
}
