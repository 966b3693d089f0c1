//! Cutting what a machine hears into drafts of blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::assembler::{Assembler, Dropped, Held, Moment, Rate};
use crate::{Block, Content, Station};

/// Once frames have come that are this much later than a block, what it lacks is most likely lost.
const REORDERING: Duration = Duration::from_millis(30);

/// What a listener has heard of a station since its last draft.
#[derive(Debug)]
pub struct Draft {
    /// The station.
    pub station: Station,
    /// It takes no more frames for blocks before this one. It is 0 if frames have come whose time is still in doubt.
    pub over: Block,
    /// A block's newest version. From `over` on, a later one may still take its place.
    pub content: Option<(Block, Content)>,
}

/// A machine's assembler, and how far each station has been drafted.
pub struct Listener {
    /// Takes the frames.
    pub assembler: Assembler,
    rate: Rate,
    ticked_at: Duration,
    next: BTreeMap<Station, Block>,
}

impl Listener {
    /// It has no stations yet. The arguments are those of [`Assembler::new`].
    pub fn new(rate: Rate, lateness: Duration, memory: u64) -> Self {
        Self {
            assembler: Assembler::of_blocks(rate, lateness, memory),
            rate,
            ticked_at: Duration::ZERO,
            next: BTreeMap::new(),
        }
    }

    /// Drafts the blocks that are whole, overdue or passed by. Call it every few hundredths of a second.
    pub fn tick(&mut self, moment: Moment, mut draft: impl FnMut(Draft)) -> Vec<Dropped> {
        let dropped = self.assembler.tick(moment);
        let since = std::mem::replace(&mut self.ticked_at, moment.now);
        let Some(overdue) = self.assembler.overdue(moment.now) else {
            self.assembler
                .doubted_since(since)
                .for_each(|station| draft(Draft { station, over: 0, content: None }));
            return dropped;
        };
        let rate = self.rate;
        for station in Vec::from_iter(self.assembler.stations()) {
            let (held, next) = (self.assembler.stream_mut(station), self.next.entry(station).or_default());
            let before = *next;
            *next = (*next).max(draft_blocks(held, rate, overdue, |content| {
                draft(Draft { station, over: before, content: Some(content) })
            }));
            if *next > before {
                held.release(rate.positions(*next).start);
                draft(Draft { station, over: *next, content: None });
            }
        }
        dropped
    }
}

/// Returns the first block that is neither whole nor overdue.
///
/// A block that lacks frames is drafted without waiting for them, and so are those after it. Otherwise the owner,
/// which goes on with another listener's, would have to send all of them and not just what is missing.
fn draft_blocks(held: &mut Held, rate: Rate, overdue: u64, mut draft: impl FnMut((Block, Content))) -> Block {
    let mut over = rate.block(overdue.max(held.closed()));
    for (block, is_drafted) in Vec::from_iter(held.sheets.iter().flat_map(|sheets| sheets.blocks())) {
        let positions = rate.positions(block);
        // A frame that came before its turn waits for that, since the right one for its time may still come.
        let is_awaited = block >= over && held.last_end() < positions.end;
        if is_awaited || is_drafted && block > over || positions.end <= held.closed() {
            continue;
        }
        let within = |position| (position - positions.start) as u32;
        let gaps = Box::from_iter(
            held.missing(positions.clone()).iter().map(|gap| within(gap.start)..within(gap.end)),
        );
        let is_passed = held.last_end() >= positions.end + rate.bytes(REORDERING);
        over += u64::from(block == over && gaps.is_empty());
        let is_empty = gaps.first().is_some_and(|gap| *gap == (0..within(positions.end)));
        if (block < over || gaps.is_empty() || is_passed && !is_drafted) && !is_empty {
            let content = held.sheets.as_mut().and_then(|sheets| sheets.draft(block, gaps));
            content.into_iter().for_each(|content| draft((block, content)));
        }
    }
    over
}
