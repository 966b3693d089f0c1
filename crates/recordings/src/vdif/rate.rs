//! Whether the rate that was given, if any, will do for a file that states none.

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

/// Each thread comes with how far its invalid frames that are in step have counted.
pub(super) fn objection(thread: &Thread, all: &[(&Order, i64)]) -> Option<Objection> {
    let each_second = thread.slots_per_second();
    let count = |&(order, invalid): &(&Order, i64)| {
        order.slots().map(|it| it.start.rem_euclid(each_second) + it.end - it.start).fold(invalid, i64::max)
    };
    all.iter().filter(|_| thread.origin.sample_rate.is_none()).find_map(|own @ (order, _)| {
        let slots = Some(span(order.slots())).filter(|it| !it.is_empty())?;
        let [first, last] = [slots.start, slots.end - 1].map(|slot| slot.div_euclid(each_second));
        let counted = Some(count(own)).filter(|_| last > first)?;
        let (highest, least_rate) = (counted - 1, counted as u64 * thread.frame_samples);
        let Some(given) = thread.sample_rate() else {
            let cause = format!(
                "it states no sample rate. Its frames are numbered up to {highest}, so if that is a second's last, give \
                 the recording `sample_rate = {least_rate}`"
            );
            return Some(Objection { cause, witnesses: Vec::new() });
        };
        // One burst of losses may take the end of a second, but hardly that of every second.
        let (is_short, witnesses) = if last == first + 1 {
            // If it takes the next second's first frame too, nothing says where that end was.
            let start = last * each_second;
            let witnesses = Vec::from_iter(all.iter().filter_map(|it| it.0.byte_of(start)).map(|at| at..at + 1));
            let is_short = all.iter().all(|it| count(it) + BURST_FRAMES < each_second);
            (is_short && !witnesses.is_empty(), witnesses)
        } else {
            (counted + 1 < each_second, Vec::new())
        };
        let cause = format!(
            "its frames are numbered up to {highest}, but at {given} samples a second, a second has {each_second} frames"
        );
        is_short.then_some(Objection { cause, witnesses })
    })
}
