//! Lone frames whose time the frames around them contradict, so that their header is plainly damaged.

use super::order::{GAP_PER_FRAME, by_slot, follows_on};
use super::thread::{REORDER_FRAMES, Thread};
use super::track::{Claim, Stretch, Track};

/// `stretches` are those of the track that are no repeats.
pub(super) fn damaged<'a>(
    track: &Track,
    thread: &Thread,
    stretches: &[&'a Stretch],
    reordered: bool,
) -> Vec<&'a Stretch> {
    let may_be_reordered =
        |it: &Stretch, by: i64| reordered && !it.is_contested && by.abs() <= REORDER_FRAMES;
    // One frame lies just where a slot is missing, and claims another.
    let is_odd_within = |&[before, it, after]: &[&Stretch; 3]| {
        let place = before.slots.end;
        after.slots.start == place + 1
            && !track.is_claimed(place)
            && !may_be_reordered(it, it.slots.start - place)
    };
    // The first or last frame has a run on one side only.
    let is_odd_at_edge = |it: &Stretch, [before, after]: [&Stretch; 2], others: &[&Stretch]| {
        let gap = after.slots.start - before.slots.end;
        let fits_in = !it.is_contested && track.is_beside_a_claim(it.slots.start);
        // The run may be the one that is mistimed, and then it has left a hole.
        let has_hole =
            || by_slot(others).windows(2).any(|pair| pair[1].slots.start - pair[0].slots.end >= -gap);
        let may_be_right = if gap < 0 { has_hole() } else { is_loss(thread, it, [before, after]) };
        thread.drops_odd_frames
            && (it.claim == Claim::Impossible || !(may_be_right || fits_in || may_be_reordered(it, gap)))
    };
    let is_run = |nearest: &Stretch, two: Option<&[&Stretch; 2]>| {
        nearest.frames() > 1 || two.is_some_and(|[one, next]| follows_on(one, next))
    };

    let mut odd = Vec::from_iter(stretches.array_windows().filter(|it| is_odd_within(it)).map(|it| it[1]));
    if let [first, others @ ..] = stretches
        && let [next, ..] = others
        && is_run(next, others.first_chunk())
        && is_odd_at_edge(first, [first, next], others)
    {
        odd.push(first);
    }
    if let [others @ .., last] = stretches
        && let [.., previous] = others
        && is_run(previous, others.last_chunk())
        && is_odd_at_edge(last, [previous, last], others)
    {
        odd.push(last);
    }
    odd.retain(|it| it.frames() == 1);
    odd
}

/// Whether a loss explains the gap between a lone frame and a run. It does not if the gap is a second or more, as after
/// a stale packet, or just what a flipped bit would make, unless the file has a place for each missing frame.
fn is_loss(thread: &Thread, lone: &Stretch, [before, after]: [&Stretch; 2]) -> bool {
    let (mut gap, each_second) = (after.slots.start - before.slots.end, thread.slots_per_second());
    let turns = after.slots.start.div_euclid(each_second) - (before.slots.end - 1).div_euclid(each_second);
    if thread.sample_rate().is_none()
        && turns == 1
        && after.slots.start.rem_euclid(each_second) <= GAP_PER_FRAME
    {
        // Nothing tells where the earlier second ended.
        gap = 0;
    }
    let in_step = if lone.index == before.index { after.slots.start - 1 } else { before.slots.end };
    let flipped = lone.slots.start.rem_euclid(each_second) ^ in_step.rem_euclid(each_second);
    gap < GAP_PER_FRAME
        || gap < thread.played_per_second() && !(flipped == gap && gap.count_ones() == 1)
        || thread.bytes_for(gap) <= after.bytes.start - before.bytes.end
}
