//! Letting a slow writer in.
//!
//! A writer must read the newest record and append before anybody else does. A busy leader appends back to
//! back, so one that is further away, or on the same slow disk, seldom or never wins. A writer that keeps losing
//! therefore leaves a request, and whoever appends next takes it and pauses. No record depends on this.
//!
//! The design is explained in `journal/decisions/distant-clients.md`.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

use super::Attempt;

/// The most that a writer asks for. Workers replace a leader that they cannot hear and whose log is silent for a second.
pub const USUAL_TURN: Duration = Duration::from_millis(800);
/// The same, for a user's command. Clients take a leader to be gone after twice this.
pub const LONGEST_TURN: Duration = Duration::from_secs(5);

/// One writer's recent luck.
#[derive(Clone, Default)]
pub struct Turns(Arc<Mutex<Luck>>);

#[derive(Default)]
struct Luck {
    /// When it lost its last two appends, if it has won none since.
    losses: [Option<Instant>; 2],
    paused_until: Option<Instant>,
}

impl Turns {
    fn luck(&self) -> MutexGuard<'_, Luck> {
        self.0.lock().expect("no holder panics")
    }

    /// Waits out another writer's turn. Returns the request to leave if the next append loses: the milliseconds
    /// that two more tries would take, up to `most`.
    pub async fn wait(&self, most: Duration) -> Option<String> {
        if let Some(turn) = self.take() {
            tokio::time::sleep(turn).await;
        }
        let [Some(earlier), Some(last)] = self.luck().losses else { return None };
        // Losses that are further apart are not tries at one change.
        (earlier.elapsed() < 5 * most).then(|| (2 * (last - earlier)).min(most).as_millis().to_string())
    }

    /// What is left of another writer's turn.
    pub fn take(&self) -> Option<Duration> {
        self.luck().paused_until.take()?.checked_duration_since(Instant::now())
    }

    /// Returns whether the append won.
    pub fn note(&self, attempt: Attempt) -> bool {
        let (mut luck, now) = (self.luck(), Instant::now());
        let Attempt::Won { request } = attempt else {
            luck.losses = [luck.losses[1], Some(now)];
            return false;
        };
        // After two losses, the request is probably its own.
        let [earlier_loss, _] = std::mem::take(&mut luck.losses);
        let pause = request.filter(|_| earlier_loss.is_none());
        let pause =
            pause.and_then(|text| str::from_utf8(&text).ok()?.parse().ok()).map(Duration::from_millis);
        luck.paused_until = pause.map(|pause| now + pause.min(LONGEST_TURN));
        true
    }
}
