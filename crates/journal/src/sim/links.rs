//! Links of limited capacity, which the antennas' packets share with the holders' calls. Only samples take room.

use std::sync::Weak;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::milliseconds;
use super::world::{APART, Sim};
use crate::message::Record;
use crate::{Reply, Request};

/// A packet that would wait for longer is dropped.
const QUEUE: Duration = Duration::from_millis(400);
const PACKET_BYTES: usize = 8;
const LONGEST_RESEND_MS: u64 = 200;

/// One direction of a machine's link.
#[derive(Default)]
pub struct Link {
    /// In bytes a second, if it is limited.
    pub capacity: Option<f64>,
    busy_until: Option<Instant>,
}

impl Link {
    /// How long a packet takes, unless it is dropped.
    pub fn pass(&mut self, bytes: usize) -> Option<Duration> {
        let (Some(capacity), now) = (self.capacity, Instant::now()) else { return Some(Duration::ZERO) };
        let start = Some(self.busy_until.map_or(now, |it| it.max(now))).filter(|&it| it <= now + QUEUE)?;
        Some(*self.busy_until.insert(start + Duration::from_secs_f64(bytes as f64 / capacity)) - now)
    }
}

/// What the machines have asked of each other, of the log and of their disks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Offered {
    pub calls: u64,
    pub sent_bytes: u64,
    pub written_bytes: u64,
}

fn bytes_of(records: &[Record]) -> usize {
    records.iter().map(|it| it.supply.bytes() as usize).sum()
}

impl Request {
    pub(super) fn sample_bytes(&self) -> usize {
        if let Self::Seal { records, .. } = self { bytes_of(records) } else { 0 }
    }
}

impl Reply {
    pub(super) fn sample_bytes(&self) -> usize {
        match self {
            Self::Parts(parts) => parts.iter().flatten().map(|it| it.len()).sum(),
            Self::Record(record) => bytes_of(std::slice::from_ref(record)),
            Self::Block { content: Some(content), .. } => content.samples.len(),
            _ => 0,
        }
    }
}

impl Sim {
    /// Takes a message through both machines' links, and sends dropped packets again while its `caller` waits.
    pub async fn carry(&self, from: usize, to: usize, bytes: usize, caller: &Weak<()>) -> Option<()> {
        if from == to || from == APART || to == APART {
            return Some(());
        }
        self.lock().offered.sent_bytes += bytes as u64;
        for (machine, way) in [(from, 1), (to, 0)] {
            let mut left = bytes;
            let last = loop {
                let packet = left.min(PACKET_BYTES);
                let time = self.lock().machines[machine].links[way].pass(packet);
                match time {
                    Some(time) if packet == left => break time,
                    Some(_) => left -= packet,
                    None => {
                        let pause = self.lock().random.u64(1..LONGEST_RESEND_MS);
                        sleep(milliseconds(pause)).await;
                        caller.upgrade()?;
                    }
                }
            };
            if !last.is_zero() {
                sleep(last).await;
            }
        }
        Some(())
    }
}
