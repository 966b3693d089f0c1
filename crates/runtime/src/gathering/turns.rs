//! Admitting a few large puts at a time.
//!
//! A store shares its cores among the calls under way. So if hundreds of large puts come at once, all end late, and so
//! does every small one beside them. One after another they end no later, and the small ones pass in between.
//!
//! So the turns follow the time that small calls take: there are more while those are about as quick as ever, and fewer while
//! they wait. The time of a large put says less, since its own worker may be slow.
//!
//! The design is explained in `journal/decisions/urgent-output-first.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kahn_protocol::limits::STORE_OVERDUE;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// For one gatherer's workers, however slow the store is.
const FEWEST: usize = 2;
/// How much longer than usual small calls may take. Saving urgent output takes about three times as long as they do.
const TOLERANCE: Duration = Duration::from_millis(80);
/// A put that takes longer may be sharing a link that small calls pass.
const LONGEST: Duration = Duration::from_nanos(STORE_OVERDUE / 3);

pub(super) struct Turns(Mutex<State>);

struct State {
    count: usize,
    taken: usize,
    /// By when their patience ends, and then by arrival.
    waiting: BTreeMap<(Instant, u64), oneshot::Sender<Turn>>,
    arrivals: u64,
    /// The time of small calls: on a store that has room, and lately.
    usual: Option<Duration>,
    present: Duration,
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
        let (waiting, present) = Default::default();
        Arc::new(Self(Mutex::new(State {
            count: 2 * FEWEST,
            taken: 0,
            waiting,
            arrivals: 0,
            usual: None,
            present,
        })))
    }

    /// Those with less patience go first, unless this one has waited for the difference.
    pub async fn take(self: &Arc<Self>, patience: Duration) -> Turn {
        let (sender, turn) = oneshot::channel();
        self.change(|state| {
            state.arrivals += 1;
            state.waiting.insert((Instant::now() + patience, state.arrivals), sender);
        });
        turn.await.expect("each gets its turn")
    }

    pub fn note_small_calls(&self, time: Duration) {
        let mut state = self.state();
        let usual = state.usual.map_or(time, |usual| usual.min(time));
        // With so few turns, a delay is not their doing.
        let drift = if state.count == FEWEST { (time - usual) / 64 } else { Duration::ZERO };
        (state.usual, state.present) = (Some(usual + drift), time);
    }

    /// Then gives out the turns that are free.
    fn change(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let mut state = self.state();
        change(&mut state);
        while state.taken < state.count
            && let Some((_, sender)) = state.waiting.pop_first()
        {
            let (turn, end) = oneshot::channel();
            if sender.send(Turn(turn)).is_ok() {
                state.taken += 1;
                tokio::spawn(self.clone().await_end(end));
            }
        }
    }

    async fn await_end(self: Arc<Self>, end: oneshot::Receiver<()>) {
        let start = Instant::now();
        let is_stored = matches!(timeout(Duration::from_nanos(STORE_OVERDUE), end).await, Ok(Ok(())));
        self.change(|state| {
            let delay = state.present.saturating_sub(state.usual.unwrap_or_default() * 3 / 2);
            if delay > TOLERANCE || start.elapsed() > LONGEST {
                state.count = (state.count - 1).max(FEWEST);
            } else if is_stored && delay < TOLERANCE / 4 && !state.waiting.is_empty() {
                state.count += 1;
            }
            state.taken -= 1;
        });
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    /// Makes 400 puts, each of which takes `time` of the number under way, and small calls a fifth of that. Returns the most
    /// at once, and the seconds in all.
    async fn burst(time: fn(u32) -> Duration) -> (u32, u64) {
        let (turns, open, start) = (Turns::new(), Arc::new(AtomicU32::new(0)), Instant::now());
        let put = |_| {
            let (turns, open) = (turns.clone(), open.clone());
            async move {
                let (turn, count) = (turns.take(Duration::ZERO).await, open.fetch_add(1, Relaxed) + 1);
                sleep(time(count)).await;
                turns.note_small_calls(time(open.fetch_sub(1, Relaxed)) / 5);
                turn.finish();
                count
            }
        };
        let counts = JoinSet::from_iter((0..400).map(put)).join_all().await;
        (counts.into_iter().max().unwrap(), start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn turns_follow_what_the_store_can_take() {
        let two_cores = burst(|open| LONGEST / 4 * open.max(2) / 2).await;
        assert!(matches!(two_cores, (..=8, ..=55)), "{two_cores:?}");
        let far_away = burst(|_| LONGEST / 2).await;
        assert!(matches!(far_away, (100.., ..=4)), "{far_away:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn the_urgent_go_first_and_the_patient_are_not_starved() {
        let (turns, start) = (Turns::new(), Instant::now());
        let put = |patience| {
            let turns = turns.clone();
            async move {
                let (_turn, taken_at) = (turns.take(patience).await, start.elapsed());
                sleep(LONGEST / 2).await;
                taken_at
            }
        };
        let mut puts = JoinSet::from_iter([Duration::ZERO; 2 * FEWEST].map(put));
        sleep(LONGEST / 10).await;
        let patient = tokio::spawn(put(2 * LONGEST));
        // Twice as many as there are turns for.
        for _ in 0..100 {
            puts.extend([put(Duration::ZERO)]);
            sleep(LONGEST / 16).await;
        }
        assert!((2 * LONGEST..5 * LONGEST).contains(&patient.await.unwrap()));
    }

    #[tokio::test(start_paused = true)]
    async fn puts_that_are_stuck_give_up_their_turns() {
        let (turns, start, mut stuck) = (Turns::new(), Instant::now(), vec![]);
        for _ in 0..=2 * FEWEST {
            stuck.push(turns.take(Duration::ZERO).await);
        }
        assert_eq!(start.elapsed(), Duration::from_nanos(STORE_OVERDUE));
    }
}
