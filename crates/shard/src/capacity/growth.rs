//! How far a queue grows, as a function of what is asked for, its history and the room that is left.

use kahn_protocol::plan::Footprint;
use kahn_protocol::time::{SECOND, Time};

/// With more like queues than this on a worker, each step costs many detections.
const MANY_ALIKE: u64 = 8;
/// When memory is short a queue gains this part of its step, which makes it a sixth larger; or a half, if it
/// has many like it.
const CAREFUL_PART: u64 = 18;
const CAREFUL_PART_OF_MANY: u64 = 6;
/// A queue of this size that has been refused for this long must be able to gain a sixteenth. With less it would
/// block again at once, and delay the report that the job is out of memory.
const LARGE_QUEUE: u64 = 16 << 20;
const LONG_REFUSAL: Time = 2 * SECOND;

/// A queue that must grow.
#[derive(Clone, Copy, Debug)]
pub(super) struct Need {
    pub footprint: Footprint,
    /// The share that frees the writer.
    pub least: u64,
    /// How much more to give if memory is plentiful.
    pub step: u64,
    /// The share for which it has memory.
    pub granted: u64,
    /// What it had before it last shrank, or 0.
    pub remembered: u64,
    /// The channel's stated capacity, or 0.
    pub stated: u64,
    /// How many like queues are written on this worker, itself included.
    pub alike: u64,
    /// For how long it has lacked the memory to grow.
    pub refused_for: Time,
}

/// A worker's free memory.
#[derive(Clone, Copy, Debug)]
pub(super) struct Room {
    /// What this growth may take.
    pub claimable: u64,
    /// What is left of the discretionary part.
    pub discretionary: u64,
    /// The whole budget.
    pub budget: u64,
    /// How many queues [contend](super::contest) for it, this one included.
    pub contenders: u64,
}

/// The queue's new share, or `None` if there is no room for it.
pub(super) fn grown_share(need: Need, room: Room) -> Option<u64> {
    let held = need.footprint.grant(need.granted);
    let is_crumb =
        need.refused_for >= LONG_REFUSAL && need.least >= LARGE_QUEUE && room.claimable < need.least / 16;
    if is_crumb || need.footprint.grant(need.least) > held + room.claimable {
        return None;
    }
    let wish = need.least.saturating_add(step(need, room)).max(need.remembered);
    // On the way back to a stated capacity there is no growth to report.
    let wish = if need.least <= need.stated { wish.min(need.stated) } else { wish };
    // A part is left for the next queue, until so little remains that this would only add detections.
    let spend = room.claimable / (room.contenders + u64::from(room.claimable >= room.budget / 64));
    Some(need.footprint.affordable(wish, held + spend).max(need.least))
}

/// A fast writer fills whatever it is given, so a step is whole only if every like queue could take it from memory
/// that no other backlog is promised.
fn step(need: Need, room: Room) -> u64 {
    let affordable = room.discretionary.clamp(room.claimable / 16, room.claimable / 2) / need.alike.max(1);
    let careful = need.step / if need.alike > MANY_ALIKE { CAREFUL_PART_OF_MANY } else { CAREFUL_PART };
    // Even a careful step must leave each like queue as much, since what the early ones fill cannot be taken back.
    let fair = (room.claimable / need.alike.max(1) / 2).max(need.step / 32);
    affordable.clamp(careful.min(fair), need.step)
}

#[cfg(test)]
mod tests {
    use kahn_process::engine::TokenSizes;
    use proptest::prelude::*;

    use super::*;

    /// Any number of bytes up to 64 GiB, small ones as often as large.
    fn bytes() -> impl Strategy<Value = u64> {
        (0..36u32).prop_flat_map(|bits| 0..2u64 << bits)
    }

    prop_compose! {
        fn needs()(
            largest in 1..1u32 << 20, uniform: bool, sizes in prop::array::uniform5(bytes()),
            alike in 1..2000u64, refused_for in 0..4 * SECOND,
        ) -> Need {
            let footprint = Footprint { sizes: TokenSizes { largest, uniform }, read_tokens: 1, write_tokens: 1 };
            let [granted, more, step, remembered, stated] = sizes;
            Need { footprint, least: granted + more, step, granted, remembered, stated, alike, refused_for }
        }
    }

    prop_compose! {
        fn rooms()(sizes in prop::array::uniform3(bytes()), contenders in 1..20u64) -> Room {
            let [discretionary, claimable, budget] = sizes;
            let claimable = discretionary + claimable;
            Room { discretionary, claimable, budget: claimable + budget, contenders }
        }
    }

    fn cost(need: Need, share: u64) -> u64 {
        need.footprint.grant(share) - need.footprint.grant(need.granted)
    }

    proptest! {
        #[test]
        fn a_growth_frees_the_writer_within_the_room_and_the_step(need in needs(), room in rooms()) {
            if let Some(share) = grown_share(need, room) {
                prop_assert!((need.least..=need.remembered.max(need.least + need.step)).contains(&share));
                prop_assert!(cost(need, share) <= room.claimable);
                prop_assert!(need.least > need.stated || share <= need.stated);
            }
        }

        #[test]
        fn a_first_request_is_refused_only_if_the_writer_cannot_be_freed(need in needs(), room in rooms()) {
            let share = grown_share(Need { refused_for: 0, ..need }, room);
            prop_assert_eq!(share.is_some(), cost(need, need.least) <= room.claimable);
        }

        #[test]
        fn more_room_never_turns_a_growth_into_a_refusal(need in needs(), room in rooms(), more in bytes()) {
            let larger = Room { claimable: room.claimable + more, budget: room.budget + more, ..room };
            prop_assert!(grown_share(need, room).is_none() || grown_share(need, larger).is_some());
        }

        #[test]
        fn with_memory_to_spare_the_step_is_whole(need in needs()) {
            let need = Need { remembered: 0, stated: 0, least: need.least + 1, ..need };
            let room = Room { claimable: 1 << 50, discretionary: 1 << 49, budget: 1 << 50, contenders: 1 };
            prop_assert_eq!(grown_share(need, room), Some(need.least + need.step));
        }

        #[test]
        fn filling_a_worker_takes_few_growths(need in needs(), budget in 64u64 << 20..64 << 30) {
            let mut need = Need { granted: 0, remembered: 0, stated: 0, refused_for: 0, ..need };
            let token = need.footprint.sizes.heaviest();
            let grow = || {
                (need.least, need.step) = (need.granted + token, 3 * need.granted);
                let claimable = budget - need.footprint.grant(need.granted);
                let room = Room { claimable, discretionary: 0, budget, contenders: 1 };
                grown_share(need, room).map(|share| need.granted = share)
            };
            prop_assert!(std::iter::from_fn(grow).take(200).count() < 200);
        }
    }
}
