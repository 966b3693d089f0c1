//! Letting a distant writer in.
//!
//! A writer must read the newest record and append before anybody else does. A busy leader appends every few
//! milliseconds, so one whose round trip is longer would never win. A writer that keeps losing therefore leaves
//! a request, and whoever appends next takes it and pauses. No record depends on this.

use std::time::Duration;

use tokio::time::Instant;

/// Under the second after which a leader doubts its log.
const LONGEST_PAUSE: Duration = Duration::from_millis(800);
/// Losses that are further apart are not tries at one change.
const LONGEST_TRY: Duration = Duration::from_secs(2);

/// One writer's recent luck.
#[derive(Default)]
pub struct Turns {
    /// When it lost its last two appends, if it has won none since.
    losses: [Option<Instant>; 2],
    pub paused_until: Option<Instant>,
}

impl Turns {
    /// What to leave if the next append loses too: the milliseconds that two more tries would take.
    pub fn request(&self) -> Option<String> {
        let [earlier, last] = [self.losses[0]?, self.losses[1]?];
        (earlier.elapsed() < 2 * LONGEST_TRY).then(|| (2 * (last - earlier)).as_millis().to_string())
    }

    pub fn note_loss(&mut self) {
        self.losses = [self.losses[1], Some(Instant::now())];
    }

    /// Takes the request that the winning append found. After losses of its own, that is probably its own.
    pub fn note_win(&mut self, request: Option<&[u8]>) {
        let [earlier_loss, _] = std::mem::take(&mut self.losses);
        let pause = request.and_then(|text| str::from_utf8(text).ok()?.parse().ok());
        self.paused_until = pause
            .filter(|_| earlier_loss.is_none())
            .map(|milliseconds| Instant::now() + Duration::from_millis(milliseconds).min(LONGEST_PAUSE));
    }
}
