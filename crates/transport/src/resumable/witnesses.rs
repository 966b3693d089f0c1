//! Finding out whether anybody else hears a target.
//!
//! A starved machine looks just like a dead path, but it is silent to everybody. So **no relay is tried until it has said
//! that the target answers it, while that answers no direct dial.** Those who are asked are a few witnesses, to which a process keeps connections. A question
//! thus costs a small packet and no handshake, however many machines are silent.
//!
//! The design is explained in `journal/decisions/relays.md`.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kahn_protocol::limits::{PATH_DOUBT, PATH_LOOK};
use kahn_retry::Backoff;
use tokio::sync::{broadcast, mpsc};
use tokio::time::{Instant, sleep_until};

use super::relay::{MOST_QUESTIONS, Target, exchange};
use super::{Streams, lock};

/// A machine that has lost half of its paths is then out of reach of all once in 256 times.
const FEWEST: usize = 8;
const MOST: usize = 2 * FEWEST;
/// Questions that go unanswered are repeated at least this often. A process then takes one more witness, and no oftener.
const LONGEST_ROUND: Duration = Duration::from_secs(1);

pub(super) struct Witnesses {
    /// The oldest first.
    panel: Mutex<VecDeque<Witness>>,
    /// Each target that has answered, and whom.
    reached: broadcast::Sender<(Target, SocketAddr)>,
}

struct Witness {
    address: SocketAddr,
    questions: mpsc::Sender<Target>,
    since: Instant,
}

impl Default for Witnesses {
    fn default() -> Self {
        Self { panel: Mutex::default(), reached: broadcast::Sender::new(MOST_QUESTIONS) }
    }
}

/// For members that hear one target.
pub(super) struct Search<'a> {
    streams: &'a Arc<Streams>,
    target: &'a Target,
    reached: broadcast::Receiver<(Target, SocketAddr)>,
    found: BTreeSet<SocketAddr>,
    ask_at: Instant,
    rounds: Backoff,
}

impl Search<'_> {
    /// Another that has just heard it. There may never be one. Cancelling the wait loses none.
    pub async fn next(&mut self) -> SocketAddr {
        loop {
            tokio::select! {
                reached = self.reached.recv() => match reached {
                    Ok((target, witness)) if target == *self.target && self.found.insert(witness) => return witness,
                    _ => {}
                },
                () = sleep_until(self.ask_at) => {
                    let pause = self.rounds.pause();
                    self.ask(pause == LONGEST_ROUND);
                    self.ask_at = Instant::now() + pause;
                }
            }
        }
    }

    fn ask(&self, is_overdue: bool) {
        let (doubted, mut others) = (self.streams.doubted(), Vec::from_iter(self.streams.heard()));
        let may_know =
            |address: SocketAddr| !doubted.contains(&address) && *self.target != Target::Member(address);
        let mut panel = self.streams.panel();
        others.retain(|&other| may_know(other) && panel.iter().all(|witness| witness.address != other));
        let lacking = FEWEST.saturating_sub(panel.iter().filter(|witness| may_know(witness.address)).count());
        let takes_more = is_overdue && panel.back().is_some_and(|last| last.since.elapsed() >= LONGEST_ROUND);
        for address in fastrand::choose_multiple(others, lacking.max(takes_more.into())) {
            self.streams.call_witness(&mut panel, address);
        }
        let asked = panel.iter().filter(|it| may_know(it.address) && !self.found.contains(&it.address));
        asked.for_each(|witness| _ = witness.questions.try_send(self.target.clone()));
    }
}

impl Streams {
    /// If there is a relay in use, the others are asked only once that is late.
    pub(super) fn search<'a>(
        self: &'a Arc<Self>,
        target: &'a Target,
        used: Option<SocketAddr>,
    ) -> Search<'a> {
        let (reached, mut ask_at) = (self.witnesses.reached.subscribe(), Instant::now());
        if let Some(used) = used {
            let mut panel = self.panel();
            if panel.iter().all(|witness| witness.address != used) {
                self.call_witness(&mut panel, used);
            }
            panel
                .iter()
                .filter(|it| it.address == used)
                .for_each(|it| _ = it.questions.try_send(target.clone()));
            ask_at += Duration::from_nanos(PATH_DOUBT);
        }
        let rounds = Backoff::new(Duration::from_nanos(PATH_LOOK), LONGEST_ROUND);
        Search { streams: self, target, reached, found: BTreeSet::new(), ask_at, rounds }
    }

    fn panel(&self) -> std::sync::MutexGuard<'_, VecDeque<Witness>> {
        let mut panel = lock(&self.witnesses.panel);
        panel.retain(|witness| !witness.questions.is_closed());
        panel
    }

    fn call_witness(self: &Arc<Self>, panel: &mut VecDeque<Witness>, address: SocketAddr) {
        tracing::debug!(%address, "a witness is called");
        let (streams, (questions, queue)) = (self.clone(), mpsc::channel(MOST_QUESTIONS));
        tokio::spawn(async move {
            let (stream, reached) = (streams.dial_witness(address).await?, streams.witnesses.reached.clone());
            drop(streams);
            exchange(stream, queue, |target| _ = reached.send((target, address))).await
        });
        panel.drain(..panel.len().saturating_sub(MOST - 1));
        panel.push_back(Witness { address, questions, since: Instant::now() });
    }
}
