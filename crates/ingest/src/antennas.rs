//! A stand-in for antennas: VDIF over UDP in real time, through a network that loses, repeats and reorders.

use std::collections::VecDeque;
use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use kahn_recordings::vdif::{FrameHeader, Framer, unix_second};
use kahn_recordings::{Position, Reader, Sample};

use crate::Refused;

const LAST_EPOCH: u8 = 63;
const REORDER_BY: Duration = Duration::from_millis(50);
/// Uniform noise of this amplitude has about the deviation of a real antenna's.
const NOISE_AMPLITUDE: i16 = 28;

/// One antenna to imitate.
pub struct Antenna {
    /// Its VDIF station number.
    pub station: u16,
    /// What it plays. Without one it gives seeded noise.
    pub recording: Option<Reader>,
    /// Gets its samples, with zeros for the frames that were lost on the way to every address. That is
    /// what a capture should journal.
    pub record: Box<dyn Write + Send>,
}

/// How antennas send.
#[derive(Clone, Debug)]
pub struct Antennas {
    /// Each packet goes to each of these.
    pub to: Vec<SocketAddr>,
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
    /// Starts with the next whole second of this machine's clock, and blocks until all is sent.
    pub fn send(&self, mut antennas: Vec<Antenna>) -> Result<()> {
        let chances = [self.loss, self.repeat, self.reorder];
        ensure!(
            chances.iter().all(|chance| (0.0..=1.0).contains(chance)),
            Refused("a chance is from 0 to 1".into())
        );
        let mut framer = Framer::new(self.sample_rate).map_err(|error| Refused(error.to_string()))?;
        let mut network = Network::new(self)?;
        let mut sources: Vec<_> = antennas
            .iter()
            .map(|antenna| {
                (Position::default(), Rng::with_seed(self.seed ^ u64::from(antenna.station) << 48))
            })
            .collect();
        let mut samples = vec![Sample::default(); framer.frame_samples()];
        let frame_samples = samples.len() as u64;

        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let start = Instant::now() + Duration::from_secs(1) - Duration::new(0, now.subsec_nanos());
        let first_second = now.as_secs() + 1;
        let epoch = (0..=LAST_EPOCH).rfind(|&epoch| unix_second(epoch, 0) <= first_second);
        let epoch = epoch.context("this machine's clock is before 2000")?;
        let (mut frame, mut packet, rate) = (Vec::new(), Vec::new(), u64::from(self.sample_rate));
        for first in (0..self.samples).step_by(samples.len()) {
            let due = start + Duration::from_secs_f64(first as f64 / rate as f64);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            network.send_delayed(due);
            for (antenna, (position, random)) in antennas.iter_mut().zip(&mut sources) {
                match &antenna.recording {
                    Some(recording) => recording.read(position, &mut samples)?,
                    None => fill_with_noise(&mut samples, random),
                }
                frame.clear();
                framer.write(&samples, &mut frame)?;
                let second = (first_second - unix_second(epoch, 0) + first / rate) as u32;
                let (number, station) = ((first % rate / frame_samples) as u32, antenna.station);
                packet.clear();
                FrameHeader { epoch, second, number, station, ..FrameHeader::parse(&frame)? }
                    .encode(&mut packet);
                packet.extend_from_slice(&frame[packet.len()..]);
                if !network.send(&packet, due) {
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
    sockets: Vec<UdpSocket>,
    delayed: VecDeque<(Instant, usize, Vec<u8>)>,
    complaints: crate::Complaints,
}

impl<'a> Network<'a> {
    fn new(faults: &'a Antennas) -> Result<Self> {
        let open = |to: &SocketAddr| {
            let socket = match to {
                SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
                SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
            }?;
            socket.set_nonblocking(true).map(|()| socket)
        };
        let sockets = faults.to.iter().map(open).collect::<Result<_, _>>()?;
        let (random, complaints) = (Rng::with_seed(!faults.seed), crate::Complaints::default());
        Ok(Self { faults, random, sockets, delayed: VecDeque::new(), complaints })
    }

    /// Returns whether the packet is on its way to any address.
    fn send(&mut self, packet: &[u8], now: Instant) -> bool {
        let mut is_sent = false;
        for address in 0..self.sockets.len() {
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
    fn transmit(&mut self, address: usize, packet: &[u8]) -> bool {
        let to = self.faults.to[address];
        let sent = self.sockets[address].send_to(packet, to);
        sent.inspect_err(|error| self.complaints.make(format_args!("cannot send to {to}: {error}"))).is_ok()
    }
}
