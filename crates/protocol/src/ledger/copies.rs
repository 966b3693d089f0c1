//! The shortest segments of an object, which the log holds too.
//!
//! A sink that writes a few bytes at a time has some in nearly every object of a night. With these, a reader needs
//! only the chapters, and no call for each object.
//!
//! The design is explained in `journal/decisions/small-sinks-in-the-log.md`.

use serde::{Deserialize, Serialize};

use super::Segment;

/// What one object's copies may hold. Written out, that is about as long as its name, however many sinks there are.
const ROOM: u64 = 64;
/// What a copy takes of it, besides its bytes.
const FRAME: u64 = 4;

/// Bytes in hexadecimal, each with its segment's place among the object's, and sorted by that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Copies(Vec<(u32, String)>);

impl Copies {
    /// Whether there is room for segments of all these lengths.
    pub fn have_room(lengths: impl IntoIterator<Item = u64>) -> bool {
        lengths.into_iter().map(|bytes| FRAME.saturating_add(bytes)).fold(0, u64::saturating_add) <= ROOM
    }

    /// Copies as many as fit, shortest first. `bytes` is asked for those only, by their places.
    pub fn of(segments: &[Segment], bytes: impl Fn(usize) -> Vec<u8>) -> Self {
        let mut costs =
            Vec::from_iter(segments.iter().map(|it| FRAME + it.to.bytes - it.from.bytes).zip(0..));
        costs.sort_unstable();
        let mut copies = Vec::from_iter(costs.into_iter().scan(ROOM, |room, (cost, place): (_, u32)| {
            *room = room.checked_sub(cost)?;
            Some((place, hex::encode(bytes(place as usize))))
        }));
        copies.sort_unstable();
        Self(copies)
    }

    /// The bytes of the segment at a place, if they are here and have its checksum.
    pub fn get(&self, place: usize, segment: &Segment) -> Option<Vec<u8>> {
        let found = self.0.binary_search_by_key(&place, |&(place, _)| place as usize).ok()?;
        hex::decode(&self.0[found].1).ok().filter(|bytes| segment.is(bytes))
    }
}

impl Segment {
    /// Whether these bytes have its length and its checksum.
    pub fn is(&self, bytes: &[u8]) -> bool {
        let mut position = self.from;
        position.advance(bytes);
        position == self.to
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::{SavedObject, SinkPosition};

    fn segment(bytes: &[u8]) -> Segment {
        let mut to = SinkPosition::default();
        to.advance(bytes);
        Segment { sink: 0, from: SinkPosition::default(), to }
    }

    #[test]
    fn the_shortest_are_copied_and_take_little_of_the_log() {
        let parts = Vec::from_iter((0..5000).map(|sink| vec![sink as u8; if sink == 4321 { 1 } else { 8 }]));
        let segments = Vec::from_iter(parts.iter().map(|part| segment(part)));
        let copies = Copies::of(&segments, |place| parts[place].clone());
        assert!(serde_json::to_string(&copies).unwrap().len() < 150);
        let found = (0..5000).filter_map(|place| Some((place, copies.get(place, &segments[place])?)));
        assert_eq!(Vec::from_iter(found), [0, 1, 2, 3, 4321].map(|place| (place, parts[place].clone())));
    }

    #[test]
    fn a_wrong_copy_counts_as_none() {
        for text in ["616264", "6162", "61626", "zz", ""] {
            assert_eq!(Copies(vec![(0, text.into())]).get(0, &segment(b"abc")), None);
        }
    }

    #[test]
    fn an_earlier_log_has_none() {
        let saved: SavedObject =
            serde_json::from_str(r#"{"object":"x","start":0,"segments":[[1,0,0,3,9]]}"#).unwrap();
        assert_eq!(saved.copies.get(0, &saved.segments[0]), None);
    }
}
