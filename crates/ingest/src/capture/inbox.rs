//! Receiving packets, on a thread that waits for nothing else.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::Capture;
use super::clock::Clock;
use super::held::Held;
use super::packet::{self, bytes_per_second};
use crate::Complaints;

/// The kernel grants at most `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 64 << 20;
const LONGEST_PACKET: usize = 1 << 16;
/// How soon the thread notices that the capture has been dropped.
const WAKE_EVERY: Duration = Duration::from_millis(50);

pub struct Received {
    pub streams: BTreeMap<u16, Held>,
    pub clock: Clock,
}

impl Received {
    /// # Panics
    /// If the station is not one of the capture's.
    pub fn of(&mut self, station: u16) -> &mut Held {
        self.streams.get_mut(&station).expect("the station is captured")
    }
}

#[derive(Clone)]
pub struct Inbox(Arc<Mutex<Received>>);

impl Inbox {
    /// Receives until the last clone is dropped.
    pub fn listen(capture: &Capture) -> Result<Self> {
        let socket = UdpSocket::bind(capture.listen)?;
        socket.set_read_timeout(Some(WAKE_EVERY))?;
        let options = socket2::SockRef::from(&socket);
        options.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        let (granted, stations) = (options.recv_buffer_size()? as u64, capture.stations.len() as u64);
        let rate = bytes_per_second(capture.sample_rate);
        if granted < stations * rate / 10 {
            tracing::warn!(
                "the socket holds only {granted} bytes, so packets may be lost: raise net.core.rmem_max"
            );
        }
        let streams = capture.stations.keys().map(|&station| (station, Held::new(capture.memory / stations)));
        let received = Received { streams: streams.collect(), clock: Clock::new(rate, Instant::now()) };
        let inbox = Self(Arc::new(Mutex::new(received)));
        let (weak, capture) = (Arc::downgrade(&inbox.0), capture.clone());
        std::thread::Builder::new().name("capture".into()).spawn(move || {
            let (mut packet, mut complaints) = (vec![0; LONGEST_PACKET], Complaints::default());
            loop {
                let arrival = socket.recv_from(&mut packet);
                let Some(inbox) = weak.upgrade().map(Self) else { return };
                let taken = match arrival {
                    Ok((length, sender)) => inbox
                        .take(&capture, &packet[..length], sender)
                        .map_err(|error| error.context(format!("dropped a packet from {sender}"))),
                    Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                        Ok(())
                    }
                    Err(error) => Err(error.into()),
                };
                taken.unwrap_or_else(|error| complaints.make(format_args!("{error:#}")));
            }
        })?;
        Ok(inbox)
    }

    pub fn lock(&self) -> MutexGuard<'_, Received> {
        self.0.lock().expect("no holder panics")
    }

    fn take(&self, capture: &Capture, packet: &[u8], sender: SocketAddr) -> Result<()> {
        let is_listed =
            capture.senders.iter().any(|listed| listed.to_canonical() == sender.ip().to_canonical());
        ensure!(is_listed, "that is not a listed sender");
        let frame = packet::parse(packet, capture.sample_rate)?;
        let (station, Received { streams, clock }) = (frame.station, &mut *self.lock());
        let held =
            streams.get_mut(&station).with_context(|| format!("station {station} is not captured here"))?;
        clock.hear(frame.position, Instant::now());
        let fits = held.insert(frame.position, frame.samples);
        ensure!(fits, "the memory for station {station} is full of samples that wait for the journal");
        Ok(())
    }
}
