//! Which full queue grows.
//!
//! Full queues in a row form a *branch*, and room anywhere in it lets its first writer go on. So a branch grows as
//! a whole, in the queue where a byte buys most. Between branches the smallest goes first, which keeps memory
//! bounded whenever it can be. If that has run out of memory, the leader has the largest go first.
//!
//! The choice is made as a probe goes along, and stays small however many queues it passes.
//!
//! The design is explained in `journal/decisions/growth-policy.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kahn_network::ChannelId;
use kahn_protocol::finding::{DiskUse, Full, Hop, Side};
use serde::{Deserialize, Serialize};

/// A list is cut down to this many of the best, and the cheapest on each worker.
const KEPT: usize = 32;
/// Costs count as equal within one of this many steps to a doubling, since they are only measured.
const COST_STEPS: f64 = 8.0;

/// One end of a full queue that could grow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub channel: ChannelId,
    pub wait_number: u32,
    pub full: Full,
    /// The end.
    pub side: Side,
    /// Its wait's position among those seen.
    pub position: u32,
    /// How many bytes here hold what one byte holds in its branch's first queue.
    price: f64,
    /// The same with the copies that the forks on the way would put into their other full outputs.
    cost: f64,
    /// Its branch's turn, and the weight there in this queue's bytes. Both are 0 until the branch has ended.
    turn: u64,
    pub backlog: u64,
}

impl Candidate {
    /// Less is better. Of two equals, the nearer to the reader that the branch waits for goes first.
    fn rank(&self) -> impl Ord + use<> {
        // A backlog should pass through one disk, and not through one for each queue of its branch.
        let is_spilling = self.side.disk == DiskUse::Spilling;
        let lacks_room = self.side.room < 2 * self.full.excess && !is_spilling;
        let cost = (self.cost.log2() * COST_STEPS).round() as i32;
        let is_writers_end = self.side.slot == self.full.near.slot;
        (
            lacks_room,
            self.turn,
            !is_spilling,
            cost,
            Reverse(self.side.room),
            Reverse(self.position),
            is_writers_end,
        )
    }
}

/// The candidates that are still worth trying.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Shortlist {
    candidates: Vec<Candidate>,
    /// Its length when it was last cut down.
    kept: usize,
}

impl Shortlist {
    fn push(&mut self, candidate: Candidate) {
        self.candidates.push(candidate);
        if self.candidates.len() > 2 * self.kept.max(KEPT) {
            self.cut_down();
        }
    }

    /// If the cheapest on a worker has no room then none there has, so a refusal of all means a lack of memory.
    fn cut_down(&mut self) {
        self.candidates.sort_by_key(Candidate::rank);
        let mut cheapest = BTreeMap::new();
        for (index, candidate) in self.candidates.iter().enumerate() {
            let own = (candidate.full.excess, index);
            let best = cheapest.entry(candidate.side.slot.worker).or_insert(own);
            *best = own.min(*best);
        }
        let mut index = 0;
        self.candidates.retain(|candidate| {
            index += 1;
            index <= KEPT || cheapest[&candidate.side.slot.worker].1 == index - 1
        });
        self.kept = self.candidates.len();
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Branch {
    bytes: u64,
    /// The same, in its first queue's bytes.
    backlog: f64,
    /// The weight written to its first queue and beside that, the weight read from its last, and the price and cost there.
    written: u64,
    written_beside: u64,
    consumed: u64,
    price: f64,
    cost: f64,
    shortlist: Shortlist,
}

impl Branch {
    /// Joins on the branch that follows. The price changes by what the process between them has written for what
    /// it has read.
    fn append(&mut self, next: Self) {
        let bounded = |price: f64| price.clamp(1e-9, 1e9);
        let gain = |written: u64| (written + 1) as f64 / (self.consumed + 1) as f64;
        let scale = bounded(self.price * gain(next.written));
        let cost_scale = bounded(self.cost * gain(next.written + next.written_beside));
        self.bytes += next.bytes;
        self.backlog += next.backlog / scale;
        (self.consumed, self.price, self.cost) =
            (next.consumed, bounded(scale * next.price), bounded(cost_scale * next.cost));
        for candidate in next.shortlist.candidates {
            let (price, cost) = (bounded(scale * candidate.price), bounded(cost_scale * candidate.cost));
            self.shortlist.push(Candidate { price, cost, ..candidate });
        }
    }

    fn end(self, ended: &mut Shortlist, grows_largest: bool) {
        let turn = if grows_largest { u64::MAX - self.bytes } else { self.bytes };
        for candidate in self.shortlist.candidates {
            let backlog = (self.backlog * candidate.price) as u64;
            ended.push(Candidate { turn, backlog, ..candidate });
        }
    }
}

/// The choice among the waits seen so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Choice {
    grows_largest: bool,
    seen: u32,
    /// The branch with which the waits began, once it has ended. On a cycle, the last branch leads into it.
    first: Option<Branch>,
    /// The branch of the last wait, and whether the waits began with it.
    open: Option<(Branch, bool)>,
    ended: Shortlist,
    /// The weight in all the full queues.
    pub bytes: u64,
}

impl Choice {
    pub fn new(grows_largest: bool) -> Self {
        Self { grows_largest, ..Self::default() }
    }

    /// Takes the next wait. A full queue that may not grow still counts towards its branch.
    pub fn add(&mut self, hop: &Hop, may_grow: bool) {
        let position = self.seen;
        self.seen += 1;
        let Some(full) = hop.full.as_deref() else {
            match self.open.take() {
                Some((branch, true)) => self.first = Some(branch),
                Some((branch, false)) => branch.end(&mut self.ended, self.grows_largest),
                None => {}
            }
            return;
        };
        let candidate = |side| Candidate {
            channel: hop.channel,
            wait_number: hop.wait_number,
            full: full.clone(),
            side,
            position,
            price: 1.0,
            cost: 1.0,
            turn: 0,
            backlog: 0,
        };
        let sides = [Some(full.near), full.far].into_iter().flatten().filter(|_| may_grow);
        let queue = Branch {
            bytes: full.fill(),
            backlog: full.fill() as f64,
            written: full.written,
            written_beside: full.written_beside,
            consumed: full.consumed,
            price: 1.0,
            cost: 1.0,
            shortlist: Shortlist { candidates: sides.map(candidate).collect(), kept: 0 },
        };
        self.bytes += full.fill();
        match &mut self.open {
            Some((branch, _)) => branch.append(queue),
            None => self.open = Some((queue, position == 0)),
        }
    }

    /// The candidates of a chain, the best last.
    pub fn of_chain(mut self) -> Vec<Candidate> {
        for branch in [self.first, self.open.map(|(branch, _)| branch)].into_iter().flatten() {
            branch.end(&mut self.ended, self.grows_largest);
        }
        self.ended.candidates.sort_by_key(|candidate| Reverse(candidate.rank()));
        self.ended.candidates
    }

    /// The same if the last wait is on the first process.
    pub fn of_cycle(mut self) -> Vec<Candidate> {
        if let Some((last, _)) = &mut self.open
            && let Some(mut first) = self.first.take()
        {
            for candidate in &mut first.shortlist.candidates {
                candidate.position += self.seen;
            }
            last.append(first);
        }
        self.of_chain()
    }
}
