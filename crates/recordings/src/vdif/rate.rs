//! Whether the rate that was given, if any, will do for a file that states none.

use std::collections::BTreeSet;
use std::ops::Range;

use super::order::{Order, span};
use super::thread::Thread;

/// How many frames one burst of losses is taken to cost at the very end of a file's only whole second.
const BURST_FRAMES: i64 = 16;

pub(super) struct Objection {
    pub cause: String,
    /// The bytes of the frames that show it, if one loss could explain them as well.
    pub witnesses: Vec<Range<u64>>,
}

/// `invalid_count` is how far the invalid frames that are in step have counted.
pub(super) fn objection(thread: &Thread, orders: &[&Order], invalid_count: i64) -> Option<Objection> {
    let (each_second, slots) = (thread.slots_per_second(), || orders.iter().flat_map(|it| it.slots()));
    let second_of = |slot: i64| slot.div_euclid(each_second);
    let (all, first_second) = (span(slots()), second_of(span(slots()).start));
    let counts = slots().map(|it| it.start.rem_euclid(each_second) + it.end - it.start);
    let is_needed = second_of(all.end - 1) > first_second && thread.origin.sample_rate.is_none();
    let counted = counts.max().filter(|_| is_needed)?.max(invalid_count);
    let (highest, least_rate) = (counted - 1, counted as u64 * thread.frame_samples);
    let Some(given) = thread.sample_rate() else {
        let cause = format!(
            "it states no sample rate. Its frames are numbered up to {highest}, so if that is a second's last, give \
             the recording `sample_rate = {least_rate}`"
        );
        return Some(Objection { cause, witnesses: Vec::new() });
    };
    // A loss that takes the first frame of a second too says nothing of where the one before ended.
    let ticks = Vec::from_iter(
        orders.iter().flat_map(|it| it.ticks()).filter(|it| second_of(it.slots.start) > first_second),
    );
    // One burst of losses may take the end of a second, but hardly that of every second.
    let (may_be_lost, witnesses) = match BTreeSet::from_iter(ticks.iter().map(|it| it.slots.start)).len() {
        0 => return None,
        1 => (BURST_FRAMES, ticks.iter().map(|it| it.bytes.start..it.bytes.start + 1).collect()),
        _ => (1, Vec::new()),
    };
    let cause = format!(
        "its frames are numbered up to {highest}, but at {given} samples a second, a second has {each_second} frames"
    );
    (counted + may_be_lost < each_second).then_some(Objection { cause, witnesses })
}
