//! Whether a sender's timestamps can all be believed. Where they contradict each other, none is preferred.

use std::collections::BTreeSet;
use std::ops::Range;

use super::damaged::damaged;
use super::run::Run;
use super::thread::{REORDER_FRAMES, Thread};
use super::track::{Claim, Stretch, Track};
use crate::reader::LONGEST_GAP_SECONDS;

/// Each frame on the shorter side of a long gap vouches for this many missing ones.
pub(super) const GAP_PER_FRAME: i64 = 8;

/// Timestamps that cannot all be believed.
#[derive(Clone, Debug, Default)]
pub(super) struct Doubt {
    /// The first contradiction.
    pub cause: String,
    /// The bytes of the smaller side of each.
    pub suspects: Vec<Range<u64>>,
    /// The bytes of the frames whose slots others had before them.
    pub rivals: Vec<Range<u64>>,
}

/// A sender's frames, less those whose header is plainly damaged.
pub(super) struct Order<'a> {
    thread: &'a Thread,
    /// Repeats are not among them.
    stretches: Vec<&'a Stretch>,
    pub runs: Vec<Run>,
}

impl<'a> Order<'a> {
    pub fn of(track: &'a Track, thread: &'a Thread, reordered: bool) -> Self {
        let mut stretches = Vec::from_iter(track.stretches.iter().filter(|it| it.claim != Claim::Repeat));
        let odd = damaged(track, thread, &stretches, reordered).into_iter();
        let (odd, odd_slots): (BTreeSet<_>, BTreeSet<_>) = odd.map(|it| (it.index, it.slots.start)).unzip();
        let is_sound = |it: &&Stretch| match it.claim {
            Claim::Repeat => odd_slots.range(it.slots.clone()).next().is_none(),
            _ => !odd.contains(&it.index),
        };
        stretches.retain(is_sound);

        let (mut runs, mut follows_odd) = (Vec::<Run>::new(), false);
        for stretch in &track.stretches {
            let is_apart = std::mem::replace(&mut follows_odd, !is_sound(&stretch)) || stretch.is_apart;
            match runs.last_mut() {
                _ if follows_odd => {}
                Some(run) if !is_apart && run.slots.end - stretch.slots.start <= REORDER_FRAMES => {
                    run.lateness = run.lateness.max(run.slots.end - 1 - stretch.slots.start);
                    run.slots = span([&run.slots, &stretch.slots]);
                    run.bytes.end = stretch.bytes.end;
                }
                _ => runs.push(stretch.run()),
            }
        }
        Self { thread, stretches, runs }
    }

    /// The slots that frames claim.
    pub fn slots(&self) -> impl Iterator<Item = &Range<i64>> {
        self.stretches.iter().filter(|it| it.claim != Claim::Impossible).map(|it| &it.slots)
    }

    /// The frames that begin a second, after one that ended early.
    pub fn ticks(&self) -> impl Iterator<Item = &Stretch> {
        let is_tick = |it: &&Stretch| it.slots.start.rem_euclid(self.thread.slots_per_second()) == 0;
        self.stretches.iter().copied().filter(is_tick)
    }

    pub fn frames(&self) -> i64 {
        count(&self.stretches)
    }

    /// Gives how many frames are out of order. Unless the file is known to be `reordered`, those must leave no hole
    /// among or beside them, since a wrong clock leaves one where its frames belong.
    pub fn check(&self, reordered: bool) -> Result<i64, Doubt> {
        let claiming =
            |is: fn(Claim) -> bool| Vec::from_iter(self.stretches.iter().copied().filter(|it| is(it.claim)));
        let doubt = |cause, suspects: &[&Stretch]| {
            Err(Doubt {
                cause,
                suspects: self.bytes_of(suspects),
                rivals: self.bytes_of(&claiming(|it| matches!(it, Claim::Rival(_)))),
            })
        };
        if let impossible @ [first, ..] = &claiming(|it| it == Claim::Impossible)[..] {
            let (number, count) = (first.slots.start, self.thread.slots_per_second());
            let cause = format!(
                "{first} has the number {number}, but a second has {count} frames at the given sample rate, so check that rate"
            );
            return doubt(cause, impossible);
        }

        let (tangles, mut cause, mut suspects, mut moved) = (self.tangles(), None, Vec::new(), 0);
        for (index, (members, slots)) in tangles.iter().enumerate().filter(|(_, it)| it.0.len() > 1) {
            let members = &self.stretches[members.clone()];
            let start = index.checked_sub(1).map_or(slots.start, |before| tangles[before].1.end);
            let end = tangles.get(index + 1).map_or(slots.end, |after| after.1.start);
            let is_doubled = by_slot(members).windows(2).any(|pair| pair[1].slots.start < pair[0].slots.end);
            if !is_doubled && (reordered || count(members) == end - start) {
                moved += count(&outweighed(members));
                continue;
            }
            // The frames that lead up to a contradiction without a break have the same clock, and so do those that follow on.
            suspects.extend(outweighed(self.unbroken_around(tangles[index].0.clone())));
            cause.get_or_insert_with(|| {
                let steps = members.windows(2).map(|pair| (pair[1], pair[0].slots.end - pair[1].slots.start));
                let (at, back) =
                    steps.into_iter().find(|&(_, back)| back > 0).expect("a tangle has a step back");
                let harm = if is_doubled {
                    "different frames have one time"
                } else {
                    "frames are missing there too"
                };
                format!("time steps back by {back} frames at {at}, and {harm}")
            });
        }
        if let Some(cause) = cause {
            return doubt(cause, &suspects);
        }

        let (sorted, all, mut before) = (by_slot(&self.stretches), self.frames(), 0);
        for (index, pair) in sorted.windows(2).enumerate() {
            before += pair[0].frames();
            let (gap, each_second) =
                (pair[1].slots.start - pair[0].slots.end, self.thread.played_per_second());
            if gap
                > (i64::from(LONGEST_GAP_SECONDS) * each_second).max(GAP_PER_FRAME * before.min(all - before))
            {
                let (earlier, later) = sorted.split_at(index + 1);
                let cause = format!(
                    "{} comes after a gap of {} s, which too few frames bear out",
                    pair[1],
                    gap / each_second
                );
                return doubt(cause, if 2 * before < all { earlier } else { later });
            }
        }
        Ok(moved)
    }

    /// The smallest groups of stretches that are in order among each other, each with its slots.
    fn tangles(&self) -> Vec<(Range<usize>, Range<i64>)> {
        let mut tangles = Vec::<(Range<usize>, Range<i64>)>::new();
        for (index, stretch) in self.stretches.iter().enumerate() {
            let (mut members, mut slots) = (index..index + 1, stretch.slots.clone());
            while let Some(last) = tangles.pop_if(|last| last.1.end > slots.start) {
                (members.start, slots) = (last.0.start, span([&slots, &last.1]));
            }
            tangles.push((members, slots));
        }
        tangles
    }

    fn unbroken_around(&self, Range { start, end }: Range<usize>) -> &[&'a Stretch] {
        let follows = |pair: &&[&Stretch]| follows_on(&pair[0], &pair[1]);
        let before = self.stretches[..=start].windows(2).rev().take_while(follows).count();
        let after = self.stretches[end - 1..].windows(2).take_while(follows).count();
        &self.stretches[start - before..end + after]
    }

    /// Neighbours become one range.
    fn bytes_of(&self, chosen: &[&Stretch]) -> Vec<Range<u64>> {
        let chosen = BTreeSet::from_iter(chosen.iter().map(|it| it.index));
        let groups = self.stretches.split(|it| !chosen.contains(&it.index));
        groups.filter_map(|group| Some(group.first()?.bytes.start..group.last()?.bytes.end)).collect()
    }
}

/// From the first of these slots to the last.
pub(super) fn span<'a>(all: impl IntoIterator<Item = &'a Range<i64>>) -> Range<i64> {
    all.into_iter()
        .cloned()
        .reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))
        .unwrap_or_default()
}

pub(super) fn follows_on(one: &&Stretch, next: &&Stretch) -> bool {
    one.slots.end == next.slots.start
}

fn count(stretches: &[&Stretch]) -> i64 {
    stretches.iter().map(|it| it.frames()).sum()
}

pub(super) fn by_slot<'a>(stretches: &[&'a Stretch]) -> Vec<&'a Stretch> {
    let mut sorted = stretches.to_vec();
    sorted.sort_by_key(|it| it.slots.start);
    sorted
}

/// Stretches without which time never steps back. Of the unbroken frames on the two sides of a step, they are the fewer.
fn outweighed<'a>(stretches: &[&'a Stretch]) -> Vec<&'a Stretch> {
    // Each with the count of the kept frames before it.
    let (mut kept, mut total, mut lost) = (Vec::<(&[&Stretch], i64)>::new(), 0, Vec::new());
    for unbroken in stretches.chunk_by(follows_on) {
        let agreeing = kept.partition_point(|(it, _)| it[it.len() - 1].slots.end <= unbroken[0].slots.start);
        let before = kept.get(agreeing).map_or(total, |it| it.1);
        if total - before < count(unbroken) {
            lost.extend(kept.drain(agreeing..).flat_map(|it| it.0));
            kept.push((unbroken, before));
            total = before + count(unbroken);
        } else {
            lost.extend(unbroken);
        }
    }
    lost
}
