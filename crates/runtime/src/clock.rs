//! The real clocks.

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
pub(crate) struct RealClock(Instant);

impl RealClock {
    pub fn start() -> Self {
        Self(Instant::now())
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
        self.0.elapsed().as_nanos() as Time
    }

    fn unless_paused(&self, work: impl FnOnce()) {
        let (armed, is_armed) = mpsc::channel();
        let (done, is_done) = mpsc::channel();
        thread::scope(|scope| {
            let watch = thread::Builder::new().name("pause guard".into()).spawn_scoped(scope, || {
                if let Err(error) = put_off_death(armed, is_done) {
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
/// from when it drops `armed` until the other end of `is_done` is dropped.
fn put_off_death(armed: Sender<()>, is_done: Receiver<()>) -> nix::Result<()> {
    let kill = SigEvent::new(SigevNotify::SigevSignal { signal: Signal::SIGKILL, si_value: 0 });
    let (mut timer, pause) = (Timer::new(ClockId::CLOCK_BOOTTIME, kill)?, Duration::from_nanos(FATAL_PAUSE));
    let mut arm = || timer.set(Expiration::OneShot(pause.into()), TimerSetTimeFlags::empty());
    arm()?;
    drop(armed);
    while is_done.recv_timeout(pause / 20) == Err(RecvTimeoutError::Timeout) {
        arm()?;
    }
    Ok(())
}
