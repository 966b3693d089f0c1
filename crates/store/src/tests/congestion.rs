//! Many processes that put objects through one link.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::endpoints::{Endpoints, Role};
use crate::objects::timeouts;

const STEP: Duration = Duration::from_millis(50);
const PROCESSES: usize = 32;
const PUTS_AT_ONCE: usize = 4;
/// In bytes a second, for all together.
const NEED: f64 = 8e6;
const LARGEST_OBJECT: f64 = 8e6;

/// Returns the seconds of output that are still to be saved at the end, and the bytes carried for each that was saved.
async fn after_a_slow_spell(spell: f64, end: f64) -> (f64, f64) {
    let (start, carried, saved) = (Instant::now(), Cell::new(0.0), Cell::new(0.0));
    let (now, transfers) = (|| start.elapsed().as_secs_f64(), RefCell::new(Vec::<Weak<Cell<f64>>>::new()));
    let link = async {
        while now() < end {
            sleep(STEP).await;
            transfers.borrow_mut().retain(|left| left.upgrade().is_some_and(|left| left.get() > 0.0));
            let rate = if (30.0..30.0 + spell).contains(&now()) { NEED / 8.0 } else { 2.0 * NEED };
            let share = rate * STEP.as_secs_f64() / transfers.borrow().len() as f64;
            for left in transfers.borrow().iter().flat_map(Weak::upgrade) {
                carried.set(carried.get() + share.min(left.get()));
                left.set(left.get() - share);
            }
        }
    };
    let process = async |_| {
        let (servers, taken) = (Endpoints::new(vec![()], Role::Gateway), Cell::new(0.0));
        let put_in_turn = async |_| loop {
            sleep(10 * STEP).await;
            let bytes = (now() * NEED / PROCESSES as f64 - taken.get()).min(LARGEST_OBJECT);
            taken.set(taken.get() + bytes);
            let put = async |_| {
                let left = Rc::new(Cell::new(bytes));
                transfers.borrow_mut().push(Rc::downgrade(&left));
                while left.get() > 0.0 {
                    sleep(STEP).await;
                }
                Ok(())
            };
            while bytes > 0.0 && servers.call("test", timeouts("put", bytes as u64), put).await.is_err() {}
            saved.set(saved.get() + bytes);
        };
        join_all((0..PUTS_AT_ONCE).map(put_in_turn)).await
    };
    tokio::select! {
        () = link => {}
        _ = join_all((0..PROCESSES).map(process)) => {}
    }
    (end - saved.get() / NEED, carried.get() / saved.get())
}

#[tokio::test(start_paused = true)]
async fn a_link_with_room_catches_up_after_a_slow_spell_of_any_length() {
    for (spell, end) in [(5.0, 60.0), (30.0, 180.0), (150.0, 700.0)] {
        let (behind, carried) = after_a_slow_spell(spell, end).await;
        assert!(
            behind < 5.0 && carried < 1.5,
            "after {spell} s: {behind} s behind, {carried} bytes for each"
        );
    }
}
