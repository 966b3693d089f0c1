use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use kahn_vdif::{FrameFormat, FrameHeader, Sample};

use super::*;

const SYNC: u32 = 1_798_761_600;
const SPECTRA: u64 = 256;

/// What the F-engines send: never a saturated value that has no code, and often zero.
fn value(bits: usize, input: u64, channel: u64, spectrum: u64) -> Sample {
    let (mut random, most) =
        (Rng::with_seed(input << 40 | channel << 20 | spectrum), if bits == 4 { 7 } else { 127 });
    let most = if random.bool() { most } else { 1 };
    Sample { re: random.i8(-most..=most), im: random.i8(-most - i8::from(most == 7)..=most) }
}

/// A datagram, and the input, channel and spectrum of each of its values.
type Sent = (Vec<u8>, Vec<[u64; 3]>);

fn sent(spectra: &Spectra, mut datagram: Vec<u8>, places: Vec<[u64; 3]>) -> Sent {
    for &[input, channel, spectrum] in &places {
        let Sample { re, im } = value(spectra.bits, input, channel, spectrum);
        match (spectra.coding, spectra.bits) {
            (Coding::Signed, 4) => datagram.push((re << 4 | im & 15) as u8),
            (Coding::Signed, _) => datagram.extend([re as u8, im as u8]),
            (Coding::Offset, 4) => datagram.push(((im + 8) as u8) << 4 | (re + 8) as u8),
            (Coding::Offset, _) => datagram.extend([re as u8 ^ 128, im as u8 ^ 128]),
        }
    }
    (datagram, places)
}

/// Channels 0 to 63 of the first inputs.
fn packets(spectra: &Spectra) -> Vec<Sent> {
    let mut all = Vec::new();
    for (time, part) in (0..SPECTRA).flat_map(|time| (0..4).map(move |part| (time, part))) {
        let (header, places): (_, Vec<_>) = match spectra.format.as_str() {
            "snap2" => {
                let (channel, input) = (part % 2 * 32, part / 2 * 20);
                let words =
                    [time, u64::from(SYNC) << 32 | 20 << 16 | 40, 32 << 48 | 64 << 32, channel << 32 | input];
                let places = (0..640).map(|at| [input + at % 20, channel + at / 20, time]);
                (words.map(u64::to_be_bytes).concat(), places.collect())
            }
            "spead" if time % 4 == 0 => {
                // Heaps of 32 channels by 16 spectra, in four packets.
                let (channel, input, first, both) =
                    (part % 2 * 32, part / 2 * 2, time / 16 * 16, spectra.bits as u64 / 2);
                let offset = time % 16 * 32;
                let items = [(2, 512 * both), (3, offset * both), (4, 128 * both), (0x1600, first * 128)];
                let items = items.into_iter().chain([(0x4101, input / 2), (0x4103, channel)]);
                let items = items.map(|(id, it): (u64, u64)| 1 << 63 | id << 48 | it).chain([0x4300 << 48]);
                let places = (2 * offset..2 * offset + 256)
                    .map(|at| [input + at % 2, channel + at / 32, first + at / 2 % 16]);
                (
                    [0x5304_0206_0000_0007].into_iter().chain(items).flat_map(u64::to_be_bytes).collect(),
                    places.collect(),
                )
            }
            "vdif" if time % 5 == 0 => {
                let (bits, mut bytes) = (spectra.bits, Vec::new());
                let format = FrameFormat {
                    frame_bytes: 32 + 80 * bits,
                    legacy: false,
                    channels: 64,
                    bits,
                    complex: true,
                };
                let (number, thread, station) = (time as u32 / 5, part as u16 % 2, part as u16 / 2);
                let (invalid, second, version, extended) = Default::default();
                FrameHeader {
                    invalid,
                    epoch: 54,
                    second,
                    number,
                    version,
                    thread,
                    station,
                    format,
                    extended,
                }
                .encode(&mut bytes);
                (bytes, (0..320).map(|at| [part, at % 64, time + at / 64]).collect())
            }
            _ => continue,
        };
        all.push(sent(spectra, header, places));
    }
    all
}

fn arrays() -> impl Iterator<Item = Spectra> {
    let formats = [("snap2", 4), ("spead", 4), ("spead", 8), ("vdif", 4), ("vdif", 8)];
    formats.into_iter().flat_map(|(format, bits)| {
        [(0, 64), (6, 45), (7, 40), (40, 1)].map(|(first_channel, channels)| {
            let channel_width = if format == "vdif" { 25e3 } else { 23_925.781_25 };
            let mut stated =
                Stated { format: format.into(), bits, channel_width, first_channel, ..Stated::default() };
            if format == "spead" {
                (stated.sync_time, stated.heap, stated.samples_between_spectra) =
                    (Some(SYNC), Some((32, 16)), Some(128));
            }
            stated.settle(channels, 2).unwrap()
        })
    })
}

/// The streams of some stations, from the first spectrum on. No byte may be given twice, but in the very same run.
fn gather(spectra: &Spectra, stations: &[u16], packets: &[&Sent]) -> BTreeMap<u16, Vec<u8>> {
    let mut gatherer = Gatherer::new(spectra).unwrap();
    gatherer.listen_to(stations.into(), Duration::from_secs(2));
    let origin = spectra.origin() + spectra.tile_at(SYNC) * spectra.tile_bytes();
    let length = SPECTRA as usize * spectra.spectrum_bytes();
    let mut streams = BTreeMap::from_iter(stations.iter().map(|&it| (it, vec![None; length])));
    let mut runs = std::collections::BTreeSet::new();
    let mut take = |Run { station, position, bytes, .. }: Run| {
        assert!(position % 2 == 0 && bytes.len() % 2 == 0);
        if !runs.insert((station, position, bytes.to_vec())) {
            return;
        }
        let places = streams.get_mut(&station).unwrap().iter_mut().skip((position - origin) as usize);
        places.zip(bytes).for_each(|(place, &byte)| assert_eq!(place.replace(byte), None));
    };
    for (index, (datagram, _)) in (0..).zip(packets) {
        let (packet, _) = gatherer.decode(datagram, SYNC.into()).unwrap().unwrap();
        let heard =
            gatherer.hear(packet, ([127, 0, 0, 1], 1).into(), Duration::from_micros(300 * index), &mut take);
        assert!(heard.is_ok() || index < 16, "{heard:?}");
    }
    assert_eq!(gatherer.tick(Duration::from_secs(9), &mut take), None);
    streams
        .into_iter()
        .map(|(it, bytes)| (it, bytes.into_iter().map(|it| it.unwrap_or(0)).collect()))
        .collect()
}

#[test]
fn streams_have_just_what_was_heard_through_loss_repeats_and_reordering() {
    for (spectra, has_faults) in arrays().flat_map(|it| [(it.clone(), false), (it, true)]) {
        let (all, mut random) = (packets(&spectra), Rng::with_seed(7));
        let mut heard = Vec::from_iter(&all);
        for _ in 0..if has_faults { 12 } else { 0 } {
            let [lost, repeated, to, one, other] = [(); 5].map(|()| random.usize(..all.len() - 1));
            heard.remove(lost);
            heard.insert(to, heard[repeated]);
            heard.swap(one, other);
        }
        let places = std::collections::BTreeSet::from_iter(heard.iter().flat_map(|it| &it.1));
        let stations: &[_] = if spectra.format == "snap2" { &[1, 2, 17, 19, 20, 39] } else { &[0, 1, 3] };
        let mut whole = 0;
        for (station, stream) in gather(&spectra, stations, &heard) {
            spectra.unpack(&stream, |channel, codes| {
                let (input, channel) = (station.into(), channel as u64 + u64::from(spectra.first_channel));
                let was_heard = |spectrum| places.contains(&[input, channel, spectrum]);
                let expected = |at| {
                    if was_heard(at) { value(spectra.bits, input, channel, at) } else { Sample::default() }
                };
                let mut values = [Sample::default(); SPECTRA as usize];
                let is_whole = spectra.decode(codes, &mut values);
                assert_eq!(values[..], Vec::from_iter((0..SPECTRA).map(expected)), "{spectra}");
                assert_eq!(is_whole, (0..SPECTRA).all(was_heard), "{spectra}");
                whole += usize::from(is_whole);
            });
        }
        assert!(has_faults || whole == stations.len() * spectra.channels);
    }
}

#[test]
fn other_values_for_a_time_that_has_been_given_reach_the_journal() {
    let spectra = arrays().next().unwrap();
    let (mut gatherer, (mut datagram, _), mut runs) =
        (Gatherer::new(&spectra).unwrap(), packets(&spectra).remove(0), vec![]);
    gatherer.listen_to(vec![0], Duration::ZERO);
    let mut take = |run: Run| runs.push((run.position, run.bytes[0]));
    for code in [0x11, 0x11, 0x22] {
        datagram[32] = code;
        let (packet, _) = gatherer.decode(&datagram, 0).unwrap().unwrap();
        gatherer.hear(packet, ([127, 0, 0, 1], 1).into(), Duration::ZERO, &mut take).unwrap();
        gatherer.tick(Duration::MAX, &mut take);
    }
    assert_eq!(runs, [(runs[0].0, 0x19), (runs[0].0, 0x2a)]);
}

#[test]
fn a_packet_with_a_later_time_or_that_of_its_own_sheet_leaves_gaps_and_no_wrong_value() {
    // A sheet has 24 spectra, of which the last is number 119.
    let stated = Stated { format: "snap2".into(), bits: 4, channel_width: 3e3, ..Stated::default() };
    let spectra = stated.settle(32, 2).unwrap();
    let all = Vec::from_iter(packets(&spectra).into_iter().step_by(4));
    let right = gather(&spectra, &[0], &Vec::from_iter(&all)).remove(&0).unwrap();
    for (own, stated) in [(100, 101), (100, 99), (100, 108), (100, 119), (95, 96), (95, 119), (119, 96)] {
        let (mut stray, mut heard) = (all[own].clone(), Vec::from_iter(&all));
        stray.0[..8].copy_from_slice(&(stated as u64).to_be_bytes());
        heard[own] = &stray;
        let mut expected = right.clone();
        [own, stated].into_iter().for_each(|time| expected[32 * time..][..32].fill(0));
        assert!(gather(&spectra, &[0], &heard)[&0] == expected, "{own} as {stated}");
    }
}

#[test]
fn a_job_begins_with_a_tile() {
    for spectra in arrays() {
        for position in [SYNC - 3, SYNC, SYNC + 1, SYNC + 77].map(|it| spectra.position(it)) {
            let skip = spectra.bytes_to_tile(position);
            assert!(skip < spectra.tile_bytes());
            assert_eq!((position + skip).abs_diff(spectra.origin()) % spectra.tile_bytes(), 0);
        }
    }
}

#[test]
fn damaged_packets_never_panic() {
    for spectra in arrays() {
        let (all, mut random, mut gatherer) =
            (packets(&spectra), Rng::with_seed(1), Gatherer::new(&spectra).unwrap());
        gatherer.listen_to(vec![0, 1, 2, 21, 65535], Duration::ZERO);
        let mut taken = 0;
        for turn in 0..20_000 {
            let mut datagram = all[random.usize(..all.len())].0.clone();
            for _ in 0..random.usize(1..4) {
                datagram[random.usize(..64)] = random.choice([0, 255, random.clone().u8(..)]).unwrap();
            }
            datagram.truncate(if random.u8(..8) == 0 { random.usize(..100) } else { usize::MAX });
            if let Ok(Some((packet, _))) = gatherer.decode(&datagram, SYNC.into()) {
                _ = gatherer.hear(
                    packet,
                    ([127, 0, 0, 1], 1).into(),
                    Duration::from_millis(turn),
                    &mut |_| taken += 1,
                );
            }
        }
        assert!(taken > 100, "{spectra}");
    }
}
