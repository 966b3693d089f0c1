//! Cutting what a machine hears into drafts of blocks.

use std::collections::BTreeMap;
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
    next: BTreeMap<Station, Block>,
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
        for station in Vec::from_iter(self.assembler.stations()) {
            let (held, next) = (self.assembler.stream_mut(station), self.next.entry(station).or_default());
            let before = *next;
            loop {
                let first_frame =
                    held.frames_in(held.closed()..u64::MAX).next().map(|(position, _)| position);
                *next = rate.block(first_frame.unwrap_or(u64::MAX).min(overdue)).max(*next);
                let Some(content) = cut(held, rate.positions(*next), overdue) else { break };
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

fn cut(held: &mut Held, positions: std::ops::Range<u64>, overdue: u64) -> Option<Content> {
    if positions.end <= overdue {
        held.settle(positions.end);
    }
    if !held.is_ready(positions.clone()) {
        return None;
    }
    let mut samples = Vec::<u8>::with_capacity((positions.end - positions.start) as usize + PAGE);
    let (skipped, mut gaps) = (samples.as_ptr().addr().wrapping_neg() % PAGE, Vec::new());
    samples.resize(skipped, 0);
    for run in held.runs(positions.clone(), u64::MAX) {
        let [start, end] =
            [run.positions.start, run.positions.end].map(|edge| (edge - positions.start) as u32);
        gaps.extend(run.samples.is_empty().then_some(start..end));
        run.samples.iter().for_each(|frame| samples.extend_from_slice(frame));
        samples.resize(skipped + end as usize, 0);
    }
    Some(Content::new(Bytes::from(samples).slice(skipped..), gaps.into()))
}
