//! A stand-in for antennas: VDIF over UDP in real time, through a network that loses, repeats and reorders.

use std::collections::{BTreeMap, VecDeque};
use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use kahn_vdif::Sample;
use kahn_vdif::{FrameHeader, Framer, unix_second};
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::SndBufForce;
use socket2::SockRef;

use crate::Refused;

const LAST_EPOCH: u8 = 63;
const REORDER_BY: Duration = Duration::from_millis(50);
/// Uniform noise of this amplitude has about the deviation of a real antenna's.
const NOISE_AMPLITUDE: i16 = 28;
const BUFFER_BYTES: usize = 8 << 20;
/// A sender that was held up sends so much at once, and the rest at this speed. A longer burst would overflow its
/// own machine's queues, and be lost to every listener.
const LONGEST_BURST: Duration = Duration::from_millis(20);
const CATCH_UP_SPEED: f64 = 1.5;
/// Frames this late are soon of no use, so they go as fast as they can.
const DESPERATE_AFTER: Duration = Duration::from_millis(500);

/// Fills a buffer with an antenna's samples from this one on. It is asked for them in order.
pub type Signal = Box<dyn FnMut(u64, &mut [Sample]) -> Result<()> + Send>;

/// One antenna to imitate.
pub struct Antenna {
    /// Its VDIF station number.
    pub station: u16,
    /// Each packet goes to each of these.
    pub to: Vec<SocketAddr>,
    /// What it plays. Without one it gives seeded noise.
    pub signal: Option<Signal>,
    /// Gets its samples, with zeros for the frames that were lost on the way to every address. That is
    /// what a capture should journal.
    pub record: Box<dyn Write + Send>,
}

/// How antennas send.
#[derive(Clone, Debug, Default)]
pub struct Antennas {
    /// The Unix second of the first sample; by default the next. Frames from before now are left out.
    pub start: Option<u64>,
    /// Samples a second, of each antenna.
    pub sample_rate: u32,
    /// How many samples each sends, rounded up to whole frames. The record has exactly this many.
    pub samples: u64,
    /// Chooses the noise and the faults.
    pub seed: u64,
    /// The chance that a packet to one address is lost.
    pub loss: f64,
    /// The chance that it comes twice.
    pub repeat: f64,
    /// The chance that later ones overtake it.
    pub reorder: f64,
}

impl Antennas {
    /// Follows this machine's clock, and blocks until all is sent.
    pub fn send(&self, mut antennas: Vec<Antenna>) -> Result<()> {
        let chances = [self.loss, self.repeat, self.reorder];
        ensure!(
            chances.iter().all(|chance| (0.0..=1.0).contains(chance)),
            Refused("a chance is from 0 to 1".into())
        );
        let mut framer = Framer::new(self.sample_rate).map_err(|error| Refused(error.to_string()))?;
        let mut network = Network::new(self, antennas.iter().flat_map(|antenna| &antenna.to))?;
        let noise = |antenna: &Antenna| Rng::with_seed(self.seed ^ u64::from(antenna.station) << 48);
        let mut noises: Vec<_> = antennas.iter().map(noise).collect();
        let mut samples = vec![Sample::default(); framer.frame_samples()];
        let (frame_samples, rate) = (samples.len() as u64, u64::from(self.sample_rate));
        let seconds = |samples: u64| Duration::from_secs_f64(samples as f64 / rate as f64);

        let (date, began) = (SystemTime::UNIX_EPOCH.elapsed()?, Instant::now());
        let first_second = self.start.unwrap_or(date.as_secs() + 1);
        let start = Duration::from_secs(first_second);
        let missed = (date.saturating_sub(start).as_secs_f64() * rate as f64) as u64;
        let epoch = (0..=LAST_EPOCH).rfind(|&epoch| unix_second(epoch, 0) <= first_second);
        let epoch = epoch.context("this machine's clock is before 2000")?;
        let (mut packet, mut head, mut turn) = (Vec::new(), Vec::new(), began);
        for first in (missed.next_multiple_of(frame_samples)..self.samples).step_by(samples.len()) {
            let (due, now) = (began + (start + seconds(first)).saturating_sub(date), Instant::now());
            turn = (turn + seconds(frame_samples).div_f64(CATCH_UP_SPEED)).max(now - LONGEST_BURST).max(due);
            turn = turn.min(due + DESPERATE_AFTER);
            std::thread::sleep(turn.saturating_duration_since(now));
            network.send_delayed(due);
            let second = (first_second - unix_second(epoch, 0) + first / rate) as u32;
            let number = (first % rate / frame_samples) as u32;
            for (antenna, random) in antennas.iter_mut().zip(&mut noises) {
                match &mut antenna.signal {
                    Some(signal) => signal(first, &mut samples)?,
                    None => fill_with_noise(&mut samples, random),
                }
                packet.clear();
                framer.write(&samples, &mut packet)?;
                head.clear();
                FrameHeader {
                    epoch,
                    second,
                    number,
                    station: antenna.station,
                    ..FrameHeader::parse(&packet)?
                }
                .encode(&mut head);
                packet[..head.len()].copy_from_slice(&head);
                if !network.send(&packet, &antenna.to, due) {
                    samples.fill(Sample::default());
                }
                let recorded = &samples[..frame_samples.min(self.samples - first) as usize];
                antenna
                    .record
                    .write_all(bytemuck::cast_slice(recorded))
                    .context("cannot write the record")?;
            }
        }
        network.send_delayed(Instant::now() + 2 * REORDER_BY);
        antennas.iter_mut().try_for_each(|antenna| antenna.record.flush().context("cannot write the record"))
    }
}

fn fill_with_noise(samples: &mut [Sample], random: &mut Rng) {
    let parts: &mut [u8] = bytemuck::cast_slice_mut(samples);
    random.fill(parts);
    parts.iter_mut().for_each(|part| *part = ((i16::from(*part as i8) * NOISE_AMPLITUDE + 64) >> 7) as u8);
}

struct Network<'a> {
    faults: &'a Antennas,
    random: Rng,
    /// One for each address, so that an unreachable one holds up no other.
    sockets: BTreeMap<SocketAddr, UdpSocket>,
    delayed: VecDeque<(Instant, SocketAddr, Vec<u8>)>,
    complaints: crate::Complaints,
}

impl<'a> Network<'a> {
    fn new<'b>(faults: &'a Antennas, addresses: impl Iterator<Item = &'b SocketAddr>) -> Result<Self> {
        let open = |&to: &SocketAddr| {
            let socket = match to {
                SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
                SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
            }?;
            // Only a privileged process may pass `net.core.wmem_max`.
            if setsockopt(&socket, SndBufForce, &BUFFER_BYTES).is_err() {
                SockRef::from(&socket).set_send_buffer_size(BUFFER_BYTES)?;
            }
            socket.set_nonblocking(true).map(|()| (to, socket))
        };
        let sockets = addresses.map(open).collect::<Result<_, _>>()?;
        let (random, complaints) = (Rng::with_seed(!faults.seed), crate::Complaints::default());
        Ok(Self { faults, random, sockets, delayed: VecDeque::new(), complaints })
    }

    /// Returns whether the packet is on its way to any address.
    fn send(&mut self, packet: &[u8], to: &[SocketAddr], now: Instant) -> bool {
        let mut is_sent = false;
        for &address in to {
            if self.random.f64() < self.faults.loss {
                continue;
            }
            let is_reordered = self.random.f64() < self.faults.reorder;
            if is_reordered || self.random.f64() < self.faults.repeat {
                self.delayed.push_back((now + REORDER_BY, address, packet.to_vec()));
            }
            is_sent |= is_reordered || self.transmit(address, packet);
        }
        is_sent
    }

    fn send_delayed(&mut self, now: Instant) {
        while let Some((_, address, packet)) = self.delayed.pop_front_if(|(due, ..)| *due <= now) {
            self.transmit(address, &packet);
        }
    }

    /// Like an antenna, it carries on whatever happens to a packet.
    fn transmit(&mut self, to: SocketAddr, packet: &[u8]) -> bool {
        let sent = self.sockets[&to].send_to(packet, to);
        sent.inspect_err(|error| self.complaints.make(format_args!("cannot send to {to}: {error}"))).is_ok()
    }
}
