//! Frames on the network, and the names of the stations that send them.

use anyhow::{Context, Result, ensure};

use super::FrameHeader;

/// The sequence number that the VDIF Transport Protocol puts before each frame.
pub const VTP_BYTES: usize = 8;

/// The frame in a datagram, which may have VTP's prefix.
pub fn strip_vtp(packet: &[u8]) -> &[u8] {
    let is_frame =
        |bytes: &&[u8]| FrameHeader::parse(bytes).is_ok_and(|it| it.format.frame_bytes == bytes.len());
    // The other way round, a prefixed frame would be misread in every second whose number looks like its length.
    packet
        .get(VTP_BYTES..)
        .filter(is_frame)
        .filter(|frame| !is_frame(&packet) || can_unpack(frame))
        .unwrap_or(packet)
}

/// One of the first two frames beyond a second's end.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("frame {number} doesn't fit in a second")]
#[allow(missing_docs, reason = "they are the header's")]
pub struct Overrun {
    pub station: u16,
    pub second: u32,
    pub number: u32,
}

impl FrameHeader {
    /// That of a frame which came by itself, unless it has another length or any of it is marked as bad.
    pub fn of_packet(frame: &[u8]) -> Result<Self> {
        let header = Self::parse(frame)?;
        let format = header.format;
        ensure!(format.frame_bytes == frame.len(), "it has {} bytes, but claims {format}", frame.len());
        let marked = if header.extended[0] >> 24 == 4 { format.channels } else { 1 };
        let mut channels = (0..marked).step_by(marked.div_ceil(64));
        ensure!(channels.all(|channel| header.is_valid(channel)), "it is marked invalid");
        Ok(header)
    }

    /// The number of its first sample within its second, if a frame has `count` and a second has `rate`.
    pub fn first_in_second(&self, count: usize, rate: u64) -> Result<u64> {
        let (first, count) = (u64::from(self.number) * count as u64, count as u64);
        let overrun = Overrun { station: self.station, second: self.second, number: self.number };
        // A sender that is too fast counts on from the second's end. Other numbers may just be damaged.
        ensure!(first < rate + 2 * count, "{overrun}");
        ensure!(first + count <= rate, overrun);
        Ok(first)
    }
}

fn can_unpack(frame: &[u8]) -> bool {
    FrameHeader::parse(frame).is_ok_and(|header| header.version <= 1 && header.format.samples().is_ok())
}

/// A station's number, from digits or from a letter and another character, such as `Ef`.
pub fn parse_station(text: &str) -> Result<u16> {
    match *text.as_bytes() {
        [first, second] if is_name([first, second]) => Ok(u16::from_be_bytes([first, second])),
        _ => text
            .parse()
            .ok()
            .with_context(|| format!("a station is a number up to 65535 or two letters, not {text:.20?}")),
    }
}

/// What [`parse_station`] reads: two letters where the number spells them.
pub fn station_name(station: u16) -> String {
    let letters = station.to_be_bytes();
    if is_name(letters) { letters.map(char::from).iter().collect() } else { station.to_string() }
}

fn is_name([first, second]: [u8; 2]) -> bool {
    first.is_ascii_alphabetic() && second.is_ascii_alphanumeric()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Framer;
    use crate::Sample;

    #[test]
    fn a_frame_is_found_with_or_without_a_prefix() {
        let mut frame = Vec::new();
        Framer::new(2_500_000).unwrap().write(&[Sample::default(); 4000], &mut frame).unwrap();
        // In second 1005, word 2 of a prefixed packet states that packet's length.
        for second in [0_u32, 1005] {
            frame[..4].copy_from_slice(&second.to_le_bytes());
            assert_eq!(strip_vtp(&frame), frame);
            assert_eq!(strip_vtp(&[&77_u64.to_le_bytes(), &frame[..]].concat()), frame);
        }
    }

    #[test]
    fn stations_are_numbers_or_two_letters() {
        for (name, number) in [("mw", 0x6d77), ("O8", 0x4f38), ("17", 17)] {
            assert_eq!((parse_station(name).unwrap(), station_name(number).as_str()), (number, name));
        }
        assert!(parse_station("Eff").is_err());
    }
}
