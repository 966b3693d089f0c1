//! Cutting what a machine hears into drafts of blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use crate::assembler::{Assembler, Dropped, Held, Moment, Rate};
use crate::{Block, Content, Station};

/// A block that starts on a page of memory goes to the disk without being copied.
const PAGE: usize = 4096;

/// What a listener has heard of a station since its last draft.
#[derive(Debug)]
pub struct Draft {
    /// The station.
    pub station: Station,
    /// It takes no more frames for blocks before this one.
    pub over: Block,
    /// The last of those blocks, if it heard any of it.
    pub content: Option<Content>,
}

/// A machine's assembler, and how far each station has been drafted.
pub struct Listener {
    /// Takes the frames.
    pub assembler: Assembler,
    rate: Rate,
    /// Each station's next block, and what it has of that.
    next: BTreeMap<Station, (Block, Option<Partial>)>,
}

impl Listener {
    /// It has no stations yet. The arguments are those of [`Assembler::new`].
    pub fn new(rate: Rate, lateness: Duration, memory: u64) -> Self {
        Self { assembler: Assembler::new(rate, [], lateness, memory), rate, next: BTreeMap::new() }
    }

    /// Drafts the blocks that are whole or overdue. Call it every few hundredths of a second.
    pub fn tick(&mut self, moment: Moment, mut draft: impl FnMut(Draft)) -> Vec<Dropped> {
        let dropped = self.assembler.tick(moment);
        let Some(overdue) = self.assembler.overdue(moment.now) else { return dropped };
        let rate = self.rate;
        for (&station, (_, partial)) in &mut self.next {
            partial.take_if(|_| self.assembler.stream(station).is_none());
        }
        for station in Vec::from_iter(self.assembler.stations()) {
            let (held, (next, partial)) =
                (self.assembler.stream_mut(station), self.next.entry(station).or_default());
            let before = *next;
            loop {
                let first_frame =
                    held.frames_in(held.closed()..u64::MAX).next().map(|(position, _)| position);
                *next = rate.block(first_frame.unwrap_or(u64::MAX).min(overdue)).max(*next);
                let Some(content) = cut(held, partial, rate.positions(*next), overdue) else { break };
                *next += 1;
                held.release(rate.positions(*next).start);
                draft(Draft { station, over: *next, content: Some(content) });
            }
            if *next > before {
                held.release(rate.positions(*next).start);
                draft(Draft { station, over: *next, content: None });
            }
        }
        dropped
    }
}

/// The start of a block. Frames are copied as they come, since they are then still in the processor's cache.
struct Partial {
    positions: Range<u64>,
    /// The frames' count of evictions, which says whether they are still the ones that were copied.
    evictions: u64,
    /// They begin after `skipped` bytes.
    samples: Vec<u8>,
    skipped: usize,
    gaps: Vec<Range<u32>>,
    hasher: crc32fast::Hasher,
}

impl Partial {
    fn new(positions: Range<u64>, evictions: u64) -> Self {
        let mut samples = Vec::<u8>::with_capacity((positions.end - positions.start) as usize + PAGE);
        let skipped = samples.as_ptr().addr().wrapping_neg() % PAGE;
        samples.resize(skipped, 0);
        Self { positions, evictions, samples, skipped, gaps: Vec::new(), hasher: crc32fast::Hasher::new() }
    }

    fn extend(&mut self, held: &Held) {
        let (start, filled) = (self.positions.start, self.samples.len() - self.skipped);
        for run in held.runs(start + filled as u64..self.positions.end, u64::MAX) {
            for frame in &run.samples {
                self.hasher.update(frame);
                self.samples.extend_from_slice(frame);
            }
            if run.samples.is_empty() {
                let [from, to] = [run.positions.start, run.positions.end].map(|edge| (edge - start) as usize);
                self.gaps.push(from as u32..to as u32);
                self.samples.resize(self.skipped + to, 0);
                self.hasher.update(&self.samples[self.skipped + from..]);
            }
        }
    }
}

fn cut(
    held: &mut Held,
    partial: &mut Option<Partial>,
    positions: Range<u64>,
    overdue: u64,
) -> Option<Content> {
    if positions.end <= overdue {
        held.settle(positions.end);
    }
    partial.take_if(|it| it.positions != positions || it.evictions != held.evictions());
    let is_ready = held.is_ready(positions.clone());
    if is_ready || held.frames_in(positions.clone()).next().is_some() {
        partial.get_or_insert_with(|| Partial::new(positions, held.evictions())).extend(held);
    }
    let Partial { samples, skipped, gaps, hasher, .. } = partial.take_if(|_| is_ready)?;
    Some(Content::hashed(Bytes::from(samples).slice(skipped..), hasher, gaps.into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::assembler::Frame;

    #[test]
    fn a_frame_that_is_displaced_after_it_was_copied_is_not_in_the_draft() {
        let (rate, date) = (Rate(1000), Duration::from_secs(1_800_000_000));
        let (mut listener, mut drafts) =
            (Listener::new(rate, Duration::from_millis(300), 1 << 20), Vec::new());
        listener.assembler.listen_to([0]);
        let mut hear = |frame: u64, byte: u8, tick: u32| {
            let now = tick * Duration::from_millis(10);
            let frame =
                Frame { station: 0, position: rate.bytes(date) + 20 * frame, samples: vec![byte; 20].into() };
            _ = listener.assembler.hear(frame, ([127, 0, 0, 1], 1).into(), now);
            listener.tick(Moment { now, date: date + now }, |draft| drafts.extend(draft.content));
        };
        for frame in 0..60 {
            hear(frame, 1, frame as u32);
            // A frame with a wrong time comes out of turn, and one after it lets that be copied.
            if frame == 49 {
                hear(51, 1, 49);
                hear(50, 9, 49);
                hear(52, 1, 49);
            }
        }
        assert_eq!(drafts.len(), 6);
        for draft in drafts {
            assert_eq!(draft.digest, Content::new(vec![1; 200].into(), [].into()).digest);
            assert_eq!(draft.samples, vec![1; 200]);
        }
    }
}
