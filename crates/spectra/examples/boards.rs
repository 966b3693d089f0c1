//! Sends noise in real time, in packets of real F-engines' shapes, for `bench/spectra.py`.
//!
//! `boards FORMAT INPUTS CHANNELS SPECTRA_A_SECOND SYNC_TIME ADDRESS...` sends each board's packets to the next address. The
//! format `samples` is VDIF of one channel.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use kahn_vdif::{FrameFormat, FrameHeader, unix_second};

const EPOCH: u8 = 52;

fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [format, inputs, channels, rate, sync, addresses @ ..] = &words[..] else {
        bail!("see the top of boards.rs")
    };
    let (inputs, channels, rate, sync): (u64, u64, f64, u64) =
        (inputs.parse()?, channels.parse()?, rate.parse()?, sync.parse()?);
    let addresses: Vec<SocketAddr> = addresses.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
    // A packet's inputs, channels and spectra, and the bytes of a value.
    let (board, part, step, bytes) = match format.as_str() {
        "snap2" => (64, channels.min(96), 1, 1),
        "spead" => (2, 8, 256, 2),
        _ => (1, channels, 4000 / channels, 2),
    };
    let part_of = |shift: u8| (fastrand::i8(-3..=3) + fastrand::i8(-3..=3)) << shift;
    let value = |_| if bytes == 1 { part_of(4) | part_of(0) & 15 } else { part_of(2) + part_of(0) } as u8;
    let flip = if board == 1 { 128 } else { 0 };
    let noise = Vec::from_iter((0..1 << 20).map(value).map(|it| it ^ flip));
    let (socket, mut packet) = (UdpSocket::bind("127.0.0.1:0")?, Vec::new());
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() - sync as f64;
    for spectrum in ((now() * rate) as u64 / step * step..).step_by(step as usize) {
        let early = (spectrum + step) as f64 / rate - now();
        if early > 0.0 {
            std::thread::sleep(Duration::from_secs_f64(early + 0.001));
        }
        for (input, to) in (0..inputs).step_by(board as usize).zip(addresses.iter().cycle()) {
            for channel in (0..channels).step_by(part as usize) {
                let length = board * part * step * bytes;
                packet.clear();
                if format == "snap2" {
                    let words = [spectrum, sync << 32 | board << 16, part << 48, channel << 32 | input];
                    packet.extend(words.map(u64::to_be_bytes).as_flattened());
                } else if format == "spead" {
                    let items = [(2, length / part * channels), (3, length / part * channel), (4, length)];
                    let items =
                        items.into_iter().chain([(0x1600, spectrum), (0x4101, input / 2), (0x4103, 0)]);
                    let items =
                        items.map(|(id, it): (u64, u64)| 1 << 63 | id << 48 | it).chain([0x4300 << 48]);
                    packet
                        .extend([0x5304_0206_0000_0007].into_iter().chain(items).flat_map(u64::to_be_bytes));
                } else {
                    let (frame_bytes, channels, threads) =
                        (32 + length as usize, channels as usize, channels.min(2));
                    FrameHeader {
                        invalid: false,
                        epoch: EPOCH,
                        second: (sync + spectrum / rate as u64 - unix_second(EPOCH, 0)) as u32,
                        number: (spectrum % rate as u64 / step) as u32,
                        version: 0,
                        thread: (input % threads) as u16,
                        station: (input / threads) as u16,
                        format: FrameFormat { frame_bytes, legacy: false, channels, bits: 8, complex: true },
                        extended: [0; 4],
                    }
                    .encode(&mut packet);
                }
                packet.extend(&noise[2 * fastrand::usize(..500_000)..][..length as usize]);
                socket.send_to(&packet, to)?;
            }
        }
    }
    Ok(())
}
