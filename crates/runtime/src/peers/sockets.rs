//! Which of a worker's token sockets are ready.
//!
//! Lanes ask the kernel themselves. Waking an I/O thread, which then woke the lane, cost more than reading the
//! socket did, and tokens that another core has written are dearer to use.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};

const INTERRUPTION: u64 = u64::MAX;
const MOST_EVENTS: usize = 128;

pub(crate) struct Sockets {
    epoll: OwnedFd,
    interruption: OwnedFd,
    /// Only one thread polls at a time, so that an interruption reaches the one that waits.
    is_polled: AtomicBool,
}

/// The right to poll once.
pub(crate) struct Poller<'a>(&'a Sockets);

/// The sockets that have changed. Each must now be read and written until it would block.
pub(crate) struct Ready(Vec<Event>);

impl Sockets {
    pub fn new() -> io::Result<Self> {
        let (epoll, interruption) =
            (epoll::create(CreateFlags::CLOEXEC)?, eventfd(0, EventfdFlags::CLOEXEC)?);
        epoll::add(&epoll, &interruption, EventData::new_u64(INTERRUPTION), EventFlags::IN | EventFlags::ET)?;
        Ok(Self { epoll, interruption, is_polled: AtomicBool::new(false) })
    }

    /// Watches a socket under a key, until it is closed.
    pub(super) fn add(&self, socket: impl AsFd, key: u64) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        Ok(epoll::add(&self.epoll, socket, EventData::new_u64(key), flags)?)
    }

    pub fn is_polled(&self) -> bool {
        self.is_polled.load(SeqCst)
    }

    pub fn try_poller(&self) -> Option<Poller<'_>> {
        (!self.is_polled() && !self.is_polled.swap(true, SeqCst)).then(|| Poller(self))
    }

    /// Ends the present wait, or the next.
    pub fn interrupt(&self) {
        rustix::io::write(&self.interruption, &1u64.to_ne_bytes()).expect("an event counter has room");
    }
}

impl Poller<'_> {
    /// The kernel rounds the timeout up to whole milliseconds.
    pub fn wait(self, timeout: Duration) -> Ready {
        let (mut events, timeout) = (Vec::with_capacity(MOST_EVENTS), timeout.try_into().ok());
        match epoll::wait(&self.0.epoll, spare_capacity(&mut events), timeout.as_ref()) {
            Ok(_) | Err(rustix::io::Errno::INTR) => Ready(events),
            Err(error) => panic!("sockets cannot be polled: {error}"),
        }
    }
}

impl Drop for Poller<'_> {
    fn drop(&mut self) {
        self.0.is_polled.store(false, SeqCst);
    }
}

impl Ready {
    /// The sockets' keys. One whose other end has hung up comes twice, since the first read may stop short of that.
    pub(super) fn keys(&self) -> impl Iterator<Item = u64> {
        let events = self.0.iter().filter(|event| event.data.u64() != INTERRUPTION);
        events.flat_map(|event| {
            let is_ending = { event.flags }.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR);
            std::iter::repeat_n(event.data.u64(), 1 + usize::from(is_ending))
        })
    }
}
