//! Which of a worker's token sockets are ready.
//!
//! Lanes ask the kernel themselves. Waking an I/O thread, which then woke the lane, cost more than reading the
//! socket did, and tokens that another core has written are dearer to use.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};

use super::shared::Rings;
use crate::lane::lock;

const INTERRUPTION: u64 = u64::MAX;
const MOST_EVENTS: usize = 128;

pub(crate) struct Sockets {
    epoll: OwnedFd,
    interruption: OwnedFd,
    /// Only one thread polls at a time, so that an interruption reaches the one that waits.
    is_polled: AtomicBool,
    /// With their keys, for as long as their connections are open.
    rings: Mutex<Vec<(u64, Weak<Rings>)>>,
}

/// The right to poll once.
pub(crate) struct Poller<'a>(&'a Sockets);

/// The sockets that have changed. Each must now be read and written until it would block.
pub(crate) struct Ready(Vec<u64>);

impl Sockets {
    pub fn new() -> io::Result<Self> {
        let (epoll, interruption) =
            (epoll::create(CreateFlags::CLOEXEC)?, eventfd(0, EventfdFlags::CLOEXEC)?);
        epoll::add(&epoll, &interruption, EventData::new_u64(INTERRUPTION), EventFlags::IN | EventFlags::ET)?;
        Ok(Self { epoll, interruption, is_polled: AtomicBool::new(false), rings: Mutex::default() })
    }

    /// Watches a socket under a key, until it is closed.
    pub(super) fn add(&self, socket: impl AsFd, key: u64) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        Ok(epoll::add(&self.epoll, socket, EventData::new_u64(key), flags)?)
    }

    /// As [`Sockets::add`], for a connection whose bytes go through shared memory.
    pub(super) fn add_rings(&self, rings: &Arc<Rings>, key: u64) -> io::Result<()> {
        lock(&self.rings).push((key, Arc::downgrade(rings)));
        // A lane that is already asleep has not said so in these rings.
        self.interrupt();
        self.add(rings.socket(), key)
    }

    fn for_all_rings(&self, mut act: impl FnMut(u64, &Rings)) {
        lock(&self.rings).retain(|(key, rings)| rings.upgrade().map(|rings| act(*key, &rings)).is_some());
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
        let (sockets, mut may_sleep) = (self.0, !timeout.is_zero());
        if may_sleep {
            sockets.for_all_rings(|_, rings| {
                rings.set_asleep(true);
                may_sleep &= !rings.has_news();
            });
        }
        let longest = if may_sleep { timeout } else { Duration::ZERO }.try_into().ok();
        let mut events = [MaybeUninit::<Event>::uninit(); MOST_EVENTS];
        let events = match epoll::wait(&sockets.epoll, &mut events, longest.as_ref()) {
            Ok((events, _)) => &*events,
            Err(rustix::io::Errno::INTR) => &[],
            Err(error) => panic!("sockets cannot be polled: {error}"),
        };
        let mut keys = vec![];
        for event in events.iter().filter(|event| event.data.u64() != INTERRUPTION) {
            // One whose other end has hung up comes twice, since the first read may stop short of that.
            let is_ending = { event.flags }.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR);
            keys.extend(std::iter::repeat_n(event.data.u64(), 1 + usize::from(is_ending)));
        }
        sockets.for_all_rings(|key, rings| {
            if !timeout.is_zero() {
                rings.set_asleep(false);
            }
            if events.iter().any(|event| event.data.u64() == key) {
                rings.drain_socket();
            } else if rings.has_news() {
                keys.push(key);
            }
        });
        Ready(keys)
    }
}

impl Drop for Poller<'_> {
    fn drop(&mut self) {
        self.0.is_polled.store(false, SeqCst);
    }
}

impl Ready {
    pub(super) fn keys(&self) -> impl Iterator<Item = u64> {
        self.0.iter().copied()
    }
}
