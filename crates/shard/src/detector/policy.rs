//! Which full queue grows, and by how much.
//!
//! Full queues in a row form a *branch*, and room anywhere in it lets its first writer go on. So a branch
//! grows as a whole, fourfold, in the queue where a byte buys most. Between branches the smallest goes
//! first, which keeps memory bounded whenever it can be.

use std::cmp::Reverse;

use kahn_protocol::finding::{Full, Hop};
use kahn_protocol::time::Time;

use super::message::Candidate;

/// A branch gains this many times what it holds.
const GAIN: f64 = 3.0;

/// The ends that could grow among some waits, the best last. `lap_time` is how long it took to see them.
pub(super) fn candidates(hops: &[Hop], lap_time: Time, may_grow: impl Fn(&Full) -> bool) -> Vec<Candidate> {
    let seen = |index: usize| (lap_time * index as Time / hops.len() as Time) as i64;
    let last_block =
        hops.iter().enumerate().map(|(index, hop)| seen(index) - hop.age as i64).max().unwrap_or(0);
    // A cycle is entered at a read, so that no branch is split.
    let start = hops.iter().position(|hop| hop.full.is_none()).unwrap_or(0);
    let order: Vec<usize> = (start..hops.len()).chain(0..start).collect();
    let mut ranked = vec![];
    for branch in order.split(|&index| hops[index].full.is_none()) {
        let queues: Vec<&Full> = branch.iter().filter_map(|&index| hops[index].full.as_deref()).collect();
        let prices = prices(&queues);
        let bytes: u64 = queues.iter().map(|full| full.fill()).sum();
        let backlog: f64 = queues.iter().zip(&prices).map(|(full, price)| full.fill() as f64 / price).sum();
        for ((&index, &full), &price) in
            branch.iter().zip(&queues).zip(&prices).filter(|((_, full), _)| may_grow(full))
        {
            for side in [Some(full.near), full.far].into_iter().flatten() {
                let lacks_room = side.room < 2 * full.excess;
                let rank = (lacks_room, bytes, (price.log2() / 2.0).round() as i32, Reverse(side.room));
                let candidate = Candidate {
                    end: side.place,
                    wait_number: hops[index].wait_number,
                    full: full.clone(),
                    step: (GAIN * backlog * price) as u64,
                    stalled: (seen(index) - last_block).max(0) as Time,
                };
                ranked.push((rank, candidate));
            }
        }
    }
    // The sort is stable, so of two equals the later, nearer to the reader that it waits for, is tried first.
    ranked.sort_by_key(|(rank, _)| Reverse(*rank));
    ranked.into_iter().map(|(_, candidate)| candidate).collect()
}

/// How many bytes in each queue of a branch hold what one byte holds in its first, going by how much each
/// process between them has written for what it has read.
fn prices(branch: &[&Full]) -> Vec<f64> {
    let ratios = branch.windows(2).map(|pair| (pair[1].written + 1) as f64 / (pair[0].consumed + 1) as f64);
    let later = ratios.scan(1.0, |price: &mut f64, ratio| {
        *price = (*price * ratio).clamp(1e-9, 1e9);
        Some(*price)
    });
    std::iter::once(1.0).chain(later).collect()
}
