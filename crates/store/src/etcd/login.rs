//! Logging in to a member.
//!
//! A password costs etcd some 60 ms, which it spends even if the caller has given up. So a process has one login for
//! each member, which all of its calls share, and which outlives them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::future::{BoxFuture, FutureExt, Shared};
use kahn_retry::Backoff;
use tokio::time::{Instant, sleep_until};

use super::TIMEOUTS;
use super::messages::Login;
use crate::Result;

/// A login's outcome. It goes on whenever any call waits for it.
pub type Token = Shared<BoxFuture<'static, Result<String>>>;

/// By address, user and password. Each try at opening a store has a client of its own.
static LOGINS: Mutex<BTreeMap<[String; 3], Arc<Logins>>> = Mutex::new(BTreeMap::new());

/// One user's at one member.
pub struct Logins {
    pub user: Login,
    state: Mutex<State>,
}

struct State {
    last: Option<Token>,
    backoff: Backoff,
    next_at: Instant,
}

impl Logins {
    pub fn of(url: &str, user: Login) -> Arc<Self> {
        let key = [url.into(), user.name.clone(), user.password.clone()];
        let backoff = Backoff::new(TIMEOUTS.ask_another, TIMEOUTS.give_up / 2);
        let state = State { last: None, backoff, next_at: Instant::now() }.into();
        LOGINS.lock().expect("no holder panics").entry(key).or_insert(Self { user, state }.into()).clone()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// The last login, or a new one if that has failed or is the one that was `rejected`.
    pub fn token<F: Future<Output = Result<String>> + Send + 'static>(
        &self,
        rejected: Option<&str>,
        log_in: impl FnOnce() -> F,
    ) -> Token {
        let State { last, backoff, next_at } = &mut *self.state();
        let is_spent = |outcome: &Result<String>| outcome.is_err() || outcome.as_deref().ok() == rejected;
        last.take_if(|last| last.peek().is_some_and(is_spent));
        let begin = || {
            let (start, login) = (Instant::now().max(*next_at), log_in());
            *next_at = start + backoff.pause();
            async move {
                sleep_until(start).await;
                login.await
            }
            .boxed()
            .shared()
        };
        last.get_or_insert_with(begin).clone()
    }

    pub fn note_success(&self) {
        self.state().backoff.reset();
    }

    /// The token of the last login, if that has given one.
    pub fn known(&self) -> Option<String> {
        self.state().last.as_ref()?.peek()?.clone().ok()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_login_outlives_its_calls_and_a_rejected_one_is_replaced_once() {
        let count = Cell::new(0);
        let log_in = || {
            count.set(count.get() + 1);
            let token = count.get().to_string();
            sleep(4 * TIMEOUTS.give_up).map(|()| Ok(token))
        };
        let token = |rejected| Logins::of("slow", Login::default()).token(rejected, log_in);
        for _ in 0..3 {
            timeout(TIMEOUTS.give_up, token(None)).await.unwrap_err();
        }
        assert_eq!(token(None).await.unwrap(), "1");
        for _ in 0..3 {
            assert_eq!(token(Some("1")).await.unwrap(), "2");
        }
    }
}
