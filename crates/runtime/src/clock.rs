//! The real clocks.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use kahn_protocol::limits::FATAL_PAUSE;
use kahn_protocol::time::{Clock, Moment, Time};
use nix::sys::signal::{SigEvent, SigevNotify, Signal};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;

/// Time since the worker started.
#[derive(Clone, Copy)]
pub(crate) struct RealClock {
    origin: Instant,
    /// As in [`Node::start_deadline`](kahn_core::Node::start_deadline).
    start_deadline: &'static AtomicU64,
}

impl RealClock {
    pub fn start() -> Self {
        Self { origin: Instant::now(), start_deadline: Box::leak(Box::default()) }
    }

    pub fn set_start_deadline(self, deadline: Time) {
        self.start_deadline.store(deadline, Relaxed);
    }

    pub fn moment(self) -> Moment {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        Moment { now: self.now(), unix }
    }

    pub fn until(self, time: Time) -> Duration {
        Duration::from_nanos(time.saturating_sub(self.now()))
    }
}

impl Clock for RealClock {
    #[inline]
    fn now(&self) -> Time {
        self.origin.elapsed().as_nanos() as Time
    }

    fn unless_paused(&self, work: impl FnOnce()) {
        let (armed, is_armed) = mpsc::channel();
        let (done, is_done) = mpsc::channel();
        thread::scope(|scope| {
            let watch = thread::Builder::new().name("pause guard".into()).spawn_scoped(scope, || {
                if let Err(error) = put_off_death(*self, armed, is_done) {
                    tracing::warn!("a pause cannot be guarded against: {error}");
                }
            });
            _ = is_armed.recv();
            work();
            drop((done, watch));
        });
    }
}

/// A paused process can do nothing for itself, so the kernel has a timer that kills it. This keeps setting that anew,
/// to the worker's deadline, from when it drops `armed` until the other end of `is_done` is dropped.
fn put_off_death(clock: RealClock, armed: Sender<()>, is_done: Receiver<()>) -> nix::Result<()> {
    let kill = SigEvent::new(SigevNotify::SigevSignal { signal: Signal::SIGKILL, si_value: 0 });
    let (mut timer, pause) = (Timer::new(ClockId::CLOCK_BOOTTIME, kill)?, Duration::from_nanos(FATAL_PAUSE));
    let mut arm = |left: Duration| timer.set(Expiration::OneShot(left.into()), TimerSetTimeFlags::empty());
    let mut deadline = clock.now() + FATAL_PAUSE;
    arm(pause)?;
    drop(armed);
    while is_done.recv_timeout(pause / 20) == Err(RecvTimeoutError::Timeout) {
        deadline = deadline.max(clock.start_deadline.load(Relaxed));
        let left = clock.until(deadline);
        if left < pause / 10 {
            tracing::error!(
                "this worker is about to be killed, since it has lost its leader within a sink's `start`"
            );
        }
        // Zero would disarm it.
        arm(left.max(Duration::from_nanos(1)))?;
    }
    Ok(())
}
