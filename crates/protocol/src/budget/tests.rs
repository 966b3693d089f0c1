use std::sync::Arc;

use super::*;

#[test]
fn a_restore_leaves_other_jobs_half_of_the_way_to_the_store() {
    let budget = Arc::new(Budget::new(0, 100));
    let restoring = budget.stage_fetched(120);
    assert!(!budget.may_fetch() && budget.may_stage());
    let _saving = budget.stage(50);
    assert!(!budget.may_stage());
    drop(restoring);
    assert!(budget.take_staging_awaited() && budget.may_fetch());
}

#[test]
fn a_restore_may_have_the_room_that_floors_must_leave() {
    let budget = Arc::new(Budget::new(800, 0));
    let mut run = Account::new(&budget);
    assert!(run.try_reserve(700));
    assert!(budget.stage_floor(1).is_none() && budget.stage_fetched_floor(101).is_none());
    let fetched = budget.stage_fetched_floor(100);
    assert_eq!((budget.room(), budget.floors()), (0, 100));
    drop(fetched);
    assert_eq!((budget.room(), budget.floors()), (100, 0));
}

#[test]
fn output_waits_in_free_memory_but_not_in_what_backlogs_are_promised() {
    let budget = Arc::new(Budget::for_worker(2 << 30, 1));
    let waiting: Vec<_> = std::iter::from_fn(|| budget.may_stage().then(|| budget.stage(MIB))).collect();
    assert!((300..350).contains(&waiting.len()), "{} MiB", waiting.len());
    assert!(budget.room() > 1500 * MIB);
    drop(waiting);
    assert_eq!((budget.room(), budget.staged()), (budget.limit(), 0));
}

#[test]
fn only_a_needed_backlog_overdraws_and_only_by_what_was_measured() {
    let budget = Arc::new(Budget::new(100 * MIB, 2 * MIB));
    let (mut other, mut account) = (Account::new(&budget), Account::new(&budget));
    assert!(other.try_reserve(100 * MIB) && !account.try_claim(MIB, Claim::Needed));
    other.note_transient(5 * MIB);
    budget.note_unused(50 * MIB);
    assert!(!account.try_claim(MIB, Claim::Spare) && !account.try_claim(31 * MIB, Claim::Needed));
    assert!(account.try_claim(20 * MIB, Claim::Needed) && !account.try_claim(11 * MIB, Claim::Needed));
    budget.note_exhausted(true);
    assert!(account.must_stop() && !other.must_stop());
    drop(account);
    assert!(!budget.is_exhausted());
}

#[test]
fn queues_that_wait_for_a_quiet_source_leave_the_promised_half_while_a_deadlock_could_want_it() {
    for memory in [64 * MIB, 256 * MIB, 2048 * MIB] {
        let budget = Arc::new(Budget::for_worker(memory, 1));
        let (mut starved, mut cyclic) = (Account::new(&budget), Account::new(&budget));
        cyclic.note_cycles(true);
        let room = budget.room_for(Claim::Early);
        assert!(room > 0 && starved.try_claim(room, Claim::Early));
        starved.note_early(0, room);
        assert!(budget.room_for(Claim::Early) == 0 && budget.room() >= memory / 2 * 107 / 100);
        drop(cyclic);
        assert_eq!(budget.room_for(Claim::Early), budget.room_for(Claim::Spare));
    }
}

#[test]
fn the_memory_that_is_advised_gives_the_budget() {
    for limit in (1..4000).map(|step| step * 1_234_567) {
        let advised = memory_for(limit, 32, false);
        assert!((limit..limit + 64 * MIB).contains(&Budget::for_worker(advised, 32).limit()), "{limit}");
        let advised = memory_for(limit, 32, true);
        assert!(Budget::setting_aside(advised / 8, advised, 32).limit() >= limit, "{limit} with a disk");
    }
}

#[test]
fn states_that_outgrow_their_declarations_share_the_room_to_double() {
    let budget = Arc::new(Budget::new(1000 * MIB, 0));
    budget.note_resident(1000 * MIB);
    let [mut first, mut second, mut third] = [(); 3].map(|()| Excess::new(&budget, 0));
    assert_eq!([first.review(200 * MIB), second.review(200 * MIB), third.review(150 * MIB)], [Ok(()); 3]);
    assert_eq!((budget.room(), first.review(220 * MIB)), (50 * MIB, Err(220 * MIB)));
    drop((first, second));
    assert_eq!(budget.room(), 550 * MIB);
    drop(third);
    assert_eq!(budget.room(), budget.limit());
}
