//! Samples whose time is in doubt. No job reads them, but they stay on their listener's disk to be exported.

use std::ops::Range;

use super::{Entry, Holder, Label, State};
use crate::assembler::Frame;
use crate::{Reply, Station, World};

impl<W: World> Holder<W> {
    pub(super) fn set_aside(&self, state: &mut State, Frame { station, position, samples }: Frame) {
        if state.space.has_room(self.world.capacity()) && state.space.unwritten_bytes <= self.memory {
            let entry = Entry::Aside { position, checksum: crc32fast::hash(&samples) };
            state.space.push(Label { station, block: state.plan.rate.block(position), entry }, samples);
            self.wants_sync.notify_one();
        }
    }

    /// The first sound stretch that has any of these positions.
    pub(super) async fn read_aside(&self, station: Station, mut within: Range<u64>) -> Reply {
        loop {
            let next = self.lock().shelves.get(&station).and_then(|shelf| {
                let first = shelf.aside.range(..=within.start).next_back().map_or(0, |(&start, _)| start);
                let mut all = shelf.aside.range(first..).take_while(|(start, _)| **start < within.end);
                all.find(|(start, it)| **start + u64::from(it.1.length) > within.start)
                    .map(|(&start, &it)| (start, it))
            });
            let Some((position, (checksum, place))) = next else { return Reply::Missing };
            match self.world.read(place).await {
                Ok(samples) if crc32fast::hash(&samples) == checksum => {
                    return Reply::Aside(position, samples);
                }
                _ => within.start = position + u64::from(place.length),
            }
        }
    }
}
