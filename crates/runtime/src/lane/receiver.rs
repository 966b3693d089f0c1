//! Reading a socket on the thread that will use its tokens.
//!
//! Tokens that another core has written cost more to read than the socket does. So in a worker with one lane,
//! a connection's task only waits for bytes, and the lane reads them unless it is in a long firing.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use super::{Lane, Lanes, lock};

enum State {
    Reading(Pin<Box<dyn Future<Output = io::Result<Infallible>> + Send>>),
    Ended(Option<io::Error>),
}

/// A connection with bytes to read, and its task.
pub(super) struct Readable(Arc<Mutex<State>>, Waker);

/// Stops the reading with the task, though a lane may still hold it.
struct Owner(Arc<Mutex<State>>);

impl Drop for Owner {
    fn drop(&mut self) {
        *lock(&self.0) = State::Ended(None);
    }
}

impl Lanes {
    /// Runs `reading`, which delivers what a connection brings, until it fails.
    pub async fn receive_with(
        &self,
        reading: impl Future<Output = io::Result<Infallible>> + Send + 'static,
    ) -> io::Result<Infallible> {
        let [lane] = &self.lanes[..] else { return reading.await };
        let owner = Owner(Arc::new(Mutex::new(State::Reading(Box::pin(reading)))));
        poll_fn(|context| {
            if let State::Ended(error) = &mut *lock(&owner.0) {
                return Poll::Ready(Err(error.take().expect("it ends only once")));
            }
            lock(&lane.readable).push(Readable(owner.0.clone(), context.waker().clone()));
            if lane.firing_since.load(SeqCst) > 0 {
                lane.read_sockets()
            } else {
                lane.wake()
            }
            Poll::Pending
        })
        .await
    }
}

impl Lane {
    pub(super) fn read_sockets(&self) {
        let readable = std::mem::take(&mut *lock(&self.readable));
        for Readable(state, task) in readable {
            let mut state = lock(&state);
            if let State::Reading(reading) = &mut *state
                && let Poll::Ready(Err(error)) = reading.as_mut().poll(&mut Context::from_waker(&task))
            {
                *state = State::Ended(Some(error));
                task.wake();
            }
        }
    }
}
