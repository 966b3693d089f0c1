//! Admitting a few large puts at a time.
//!
//! A store shares its cores among the calls under way. So if hundreds of large puts come at once, all end late, and so
//! does every small one beside them. One after another they end no later, and the small ones pass in between.
//!
//! The design is explained in `journal/decisions/store-storms.md`.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kahn_protocol::limits::STORE_OVERDUE;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;
use tokio::time::timeout;

/// For one gatherer's workers, however slow the store is.
const FEWEST: usize = 4;
/// There are more turns while puts take less than this, and fewer while they take more.
const TARGET: Duration = Duration::from_nanos(STORE_OVERDUE / 3);

pub(super) struct Turns {
    free: Semaphore,
    count: Mutex<usize>,
}

/// It ends when it is dropped, or by itself once it is overdue: a put that is stuck keeps the store no busier.
pub(super) struct Turn(oneshot::Sender<()>);

impl Turn {
    /// The store has taken the put.
    pub fn finish(self) {
        _ = self.0.send(());
    }
}

impl Turns {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { free: Semaphore::new(FEWEST), count: Mutex::new(FEWEST) })
    }

    pub async fn take(self: &Arc<Self>) -> Turn {
        self.free.acquire().await.expect("it is never closed").forget();
        let (turns, start, (turn, end)) = (self.clone(), Instant::now(), oneshot::channel());
        tokio::spawn(async move {
            let is_stored = matches!(timeout(Duration::from_nanos(STORE_OVERDUE), end).await, Ok(Ok(())));
            let (mut count, is_late) = (turns.count(), start.elapsed() > TARGET);
            let gained = usize::from(is_stored && !is_late && turns.free.available_permits() == 0);
            let lost = usize::from(is_late && *count > FEWEST);
            *count = *count + gained - lost;
            turns.free.add_permits(1 + gained - lost);
        });
        Turn(turn)
    }

    fn count(&self) -> MutexGuard<'_, usize> {
        self.count.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    /// Makes 400 puts, each of which takes `time` of the number under way. Returns the most at once, and the seconds in all.
    async fn burst(time: fn(u32) -> Duration) -> (u32, u64) {
        let (turns, open, start) = (Turns::new(), Arc::new(AtomicU32::new(0)), Instant::now());
        let put = |_| {
            let (turns, open) = (turns.clone(), open.clone());
            async move {
                let (turn, count) = (turns.take().await, open.fetch_add(1, Relaxed) + 1);
                sleep(time(count)).await;
                open.fetch_sub(1, Relaxed);
                turn.finish();
                count
            }
        };
        let counts = JoinSet::from_iter((0..400).map(put)).join_all().await;
        (counts.into_iter().max().unwrap(), start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn turns_follow_what_the_store_can_take() {
        let two_cores = burst(|open| TARGET / 4 * open.max(2) / 2).await;
        assert!(matches!(two_cores, (..=20, ..=55)), "{two_cores:?}");
        let far_away = burst(|_| TARGET / 2).await;
        assert!(matches!(far_away, (100.., ..=4)), "{far_away:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn puts_that_are_stuck_give_up_their_turns() {
        let (turns, start, mut stuck) = (Turns::new(), Instant::now(), vec![]);
        for _ in 0..=FEWEST {
            stuck.push(turns.take().await);
        }
        assert_eq!(start.elapsed(), Duration::from_nanos(STORE_OVERDUE));
    }
}
