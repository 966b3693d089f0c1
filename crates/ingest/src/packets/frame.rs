//! A VDIF frame in a datagram.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{Bytes, BytesMut};
use kahn_journal::Station;
use kahn_journal::assembler::{Frame, Rate};
use kahn_vdif::{FrameHeader, strip_vtp, unix_second_near};
use kahn_vdif::{REAL_MARGIN, Sample, Sideband, real_to_complex};

use super::bundles::{Bundle, Bundles};

/// Frames with fewer complex samples would cost more to hold than their samples do, and the hole of a lost one could
/// pass for samples. So they are joined.
const FEWEST_SAMPLES: usize = 64;
/// Keeps every position within 64 bits.
pub const HIGHEST_SAMPLE_RATE: u32 = 1_000_000_000;

/// What packets must agree with.
#[derive(Clone, Copy)]
pub struct Expected {
    pub rate: Rate,
    pub sideband: Option<Sideband>,
    /// A Unix second within a year of theirs, which matters from 2032 on.
    pub near: u64,
}

/// The station that a packet claims to be from, even if it is refused.
pub fn station_of(packet: &[u8]) -> Option<Station> {
    FrameHeader::parse(strip_vtp(packet)).ok().map(|header| header.station)
}

/// What is kept from one packet to the next.
#[derive(Default)]
pub struct Room {
    /// The samples' memory is used again, while it is still cached, if the last frame is gone.
    samples: BytesMut,
    bundles: Bundles,
}

impl Room {
    pub fn copy(&mut self, samples: &[u8]) -> Bytes {
        reclaim(&mut self.samples, samples.len());
        self.samples.extend_from_slice(samples);
        self.samples.split().freeze()
    }
}

fn reclaim(room: &mut BytesMut, length: usize) {
    if !room.try_reclaim(length) || room.capacity() > length {
        *room = BytesMut::with_capacity(length);
    }
}

/// A short frame gives nothing until it completes a longer one.
pub fn parse(
    packet: &[u8],
    sender: SocketAddr,
    Expected { rate: Rate(sample_rate), sideband, near }: Expected,
    Room { samples: room, bundles }: &mut Room,
) -> Result<Option<Frame>> {
    let packet = strip_vtp(packet);
    let header = FrameHeader::of_packet(packet)?;
    let format = header.format;
    ensure!(
        format.channels == 1,
        "it has {format}, and not one channel; an array file's `spectra` takes more"
    );
    ensure!(header.thread == 0, "it is of thread {}, and only thread 0 is captured", header.thread);
    let per_complex = if format.complex { 1 } else { 2 };
    let stated = header.sample_rate().map_or(sample_rate.into(), |rate| rate / per_complex as u64);
    ensure!(stated == u64::from(sample_rate), "it has {stated} complex samples a second, not {sample_rate}");
    ensure!(
        sideband.zip(header.sideband()).is_none_or(|(wanted, stated)| wanted == stated),
        "its sideband is not the observation's"
    );
    let stored = format.samples()?;
    ensure!(stored >= 4 * per_complex, "it has no whole word of samples");
    let count = stored / per_complex;
    header.first_in_second(count, stated)?;

    // A second's last bundle takes the frames that are left over.
    let (usual, all) = (FEWEST_SAMPLES.div_ceil(count), sample_rate as usize / count);
    let start = (header.number as usize / usual).min((all / usual).saturating_sub(1)) * usual;
    let frames = if start + 2 * usual > all { all - start } else { usual };
    let second = unix_second_near(header.epoch, header.second, near);
    let position =
        Rate(sample_rate).bytes(Duration::from_secs(second)) + (start * count * size_of::<Sample>()) as u64;
    let mut joined = None;
    if frames > 1 {
        let bundle = Bundle {
            station: header.station,
            sender,
            position,
            frames,
            format: (stored, format.bits, format.complex),
        };
        joined = bundles.add(bundle, header.number as usize - start, |out| format.unpack(packet, 0, 0, out));
        if joined.is_none() {
            return Ok(None);
        }
    }
    let unpack = |out: &mut [Sample]| match &joined {
        Some(samples) => out.copy_from_slice(samples),
        None => format.unpack(packet, 0, 0, out),
    };

    let length = frames * count * size_of::<Sample>();
    reclaim(room, length);
    room.resize(length, 0);
    let out = bytemuck::cast_slice_mut(room);
    if format.complex {
        unpack(out);
    } else {
        // It is converted by itself, so that every listener gets the same bytes whatever else it has lost.
        let mut real = vec![Sample::default(); frames * stored + 2 * REAL_MARGIN];
        unpack(&mut real[REAL_MARGIN..][..frames * stored]);
        real_to_complex(&real, format.bits, position / size_of::<Sample>() as u64, out);
    }
    Ok(Some(Frame { station: header.station, position, samples: room.split().freeze() }))
}

#[cfg(test)]
mod tests {
    use kahn_vdif::Framer;

    use super::*;

    const SENDER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    fn parse(packet: &[u8], expected: Expected) -> Result<Frame> {
        let frame = super::parse(packet, SENDER, expected, &mut Room::default())?;
        frame.ok_or_else(|| anyhow::anyhow!("it is too short by itself"))
    }

    fn at(rate: u32) -> Expected {
        Expected { rate: Rate(rate), sideband: None, near: 0 }
    }

    fn packet() -> Vec<u8> {
        let mut packet = Vec::new();
        Framer::new(2_500_000).unwrap().write(&[Sample { re: -3, im: 4 }; 4000], &mut packet).unwrap();
        packet
    }

    #[test]
    fn a_frame_is_placed_by_its_time() {
        let mut packet = packet();
        // Second 2 and frame 3 of the half-year that starts on 2026-07-01.
        (packet[0], packet[4], packet[7]) = (2, 3, 53);
        let frame = parse(&packet, at(2_500_000)).unwrap();
        assert_eq!(frame.position, (1_782_864_000 + 2) * 5_000_000 + 3 * 8000);
        let prefixed = parse(&[&[9; 8], &packet[..]].concat(), at(2_500_000)).unwrap();
        assert_eq!((prefixed.position, &prefixed.samples), (frame.position, &frame.samples));
        assert_eq!(frame.samples, [253, 4].repeat(4000));
        assert!(parse(&packet, at(2_000_000)).is_err() && parse(&packet[..8000], at(2_500_000)).is_err());
    }

    #[test]
    fn real_frames_become_the_complex_samples_of_their_band() {
        let mut header = FrameHeader::parse(&packet()).unwrap();
        header.format.complex = false;
        // A tone 1.75 MHz above the band's lower edge is 0.5 MHz above its middle.
        let wave = |hertz: f64, seconds: f64| (std::f64::consts::TAU * hertz * seconds).sin_cos();
        let mut error = 0.0;
        for number in 0..3 {
            let (mut packet, first) = (Vec::new(), f64::from(number) * 0.0016);
            FrameHeader { number, ..header }.encode(&mut packet);
            packet
                .extend((0..8000).map(|n| (128.5 + 50.0 * wave(1.75e6, first + f64::from(n) / 5e6).1) as u8));
            let frame = parse(&packet, at(2_500_000)).unwrap();
            assert_eq!((frame.position % 5_000_000, frame.samples.len()), (8000 * u64::from(number), 8000));
            for (sample, n) in bytemuck::cast_slice::<_, Sample>(&frame.samples).iter().zip(0..) {
                let (im, re) = wave(0.5e6, first + f64::from(n) / 2.5e6);
                error +=
                    (f64::from(sample.re) - 50.0 * re).powi(2) + (f64::from(sample.im) - 50.0 * im).powi(2);
            }
        }
        assert!(error / (12_000.0 * 2500.0) < 3e-4, "{error}");
    }

    #[test]
    fn short_real_frames_are_kept() {
        for samples in [128, 800] {
            let (mut header, mut packet) = (FrameHeader::parse(&packet()).unwrap(), Vec::new());
            (header.format.complex, header.format.frame_bytes) = (false, 32 + samples);
            header.encode(&mut packet);
            packet.extend((0..samples).map(|n| [178, 128, 78, 128][n % 4]));
            let frame = parse(&packet, at(2_500_000)).unwrap();
            let middle = bytemuck::cast_slice::<_, Sample>(&frame.samples)[samples / 4];
            assert_eq!((frame.samples.len(), middle.re.abs()), (samples, 50));
        }
    }

    #[test]
    fn the_shortest_frames_are_joined_in_any_order_and_a_lost_one_costs_only_its_bundle() {
        const RATE: usize = 3000;
        for (complex, bytes) in [(true, 8), (true, 24), (true, 120), (false, 8), (false, 120)] {
            let (mut header, mut random) =
                (FrameHeader::parse(&packet()).unwrap(), fastrand::Rng::with_seed(1));
            (header.format.complex, header.format.frame_bytes, header.extended) =
                (complex, 32 + bytes, [0; 4]);
            let codes = Vec::from_iter((0..2 * RATE).map(|_| random.u8(100..156)));
            let mut hear = |lost: usize| {
                let mut numbers = Vec::from_iter((0..2 * RATE / bytes).filter(|&number| number != lost));
                random.shuffle(&mut numbers);
                let (mut room, mut heard) = (Room::default(), vec![None; 2 * RATE]);
                for number in numbers.into_iter().flat_map(|number| [number; 2]) {
                    let mut packet = Vec::new();
                    FrameHeader { number: number as u32, ..header }.encode(&mut packet);
                    packet.extend(&codes[number * bytes..][..bytes]);
                    if let Some(frame) = super::parse(&packet, SENDER, at(RATE as u32), &mut room).unwrap() {
                        assert!(frame.samples.len() >= 2 * FEWEST_SAMPLES);
                        let places = &mut heard[frame.position as usize % (2 * RATE)..];
                        places.iter_mut().zip(frame.samples).for_each(|(place, byte)| *place = Some(byte));
                    }
                }
                heard
            };
            let (whole, lossy) = (hear(usize::MAX), hear(7));
            // A real part is every second real sample, with its sign turned in every second pair.
            let is_right = |(at, byte): (usize, &Option<u8>)| match (complex, at % 4) {
                (true, _) | (false, 0) => *byte == Some(codes[at] ^ 128),
                _ => byte.is_some(),
            };
            assert!(whole.iter().enumerate().all(is_right), "{complex}, {bytes}");
            let lost = Vec::from_iter((0..2 * RATE).filter(|&at| lossy[at] != whole[at]));
            assert!(
                lost.contains(&(7 * bytes))
                    && (128..256).contains(&lost.len())
                    && lost.iter().all(|&at| lossy[at].is_none())
            );
        }
    }

    #[test]
    fn damaged_packets_never_panic_or_swell() {
        let (mut random, clean, mut taken) = (fastrand::Rng::with_seed(1), packet(), 0);
        for _ in 0..200_000 {
            let mut packet = clean.clone();
            if random.bool() {
                packet.truncate(random.usize(..400));
                let words = (packet.len() as u32 / 8).to_le_bytes();
                packet.iter_mut().skip(8).zip(&words[..3]).for_each(|(byte, word)| *byte = *word);
            }
            for _ in 0..random.usize(..6) {
                packet.get_mut(random.usize(..32)).into_iter().for_each(|byte| *byte = random.u8(..));
            }
            let rate = random.choice([1, 2_500_000, HIGHEST_SAMPLE_RATE]).unwrap();
            if let Ok(frame) = parse(&packet, at(rate)) {
                assert!(frame.samples.len() <= 8 * packet.len());
                taken += 1;
            }
        }
        assert!(taken > 10_000);
    }
}
