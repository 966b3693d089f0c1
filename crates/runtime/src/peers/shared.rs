//! Two rings of bytes in memory that two workers of one machine share, which stand in for their socket.
//!
//! The socket stays open. Its end tells that the other worker has gone, and a byte on it wakes one that is asleep. A
//! busy worker finds new bytes by looking, so most messages cost no system call. Nothing is locked across the two, so
//! either may die or stop at any moment.
//!
//! Workers of 1 GiB or more that have the same loopback address use shared memory, up to a 32nd of `--memory`.

use std::fs::File;
use std::io::{self, IoSlice, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll};

use kahn_transport::{Path, Sounding, Stream};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::wire;

const RING_BYTES: u64 = 512 << 10;
/// The rings follow a page for their [`Side`]s.
const SIDES_BYTES: u64 = 4096;
const MAPPED_BYTES: u64 = SIDES_BYTES + 2 * RING_BYTES;
/// Rings are resident but no budget covers them, so only a large worker has any, in this part of its memory.
const MEMORY_PART: u64 = 32;
const LEAST_MEMORY: u64 = 1 << 30;

/// What one worker tells the other. Positions count bytes, and only ever rise.
#[repr(C, align(128))]
struct Side {
    written: AtomicU64,
    /// Where it went on writing when it last found its ring empty.
    restart: AtomicU64,
    /// In the other's ring.
    read: AtomicU64,
    /// Flags, of which any bits would be valid.
    is_asleep: AtomicU64,
    lacks_room: AtomicU64,
}

/// How to open the dialler's memory.
#[derive(Serialize, Deserialize)]
struct Offer {
    process: u32,
    descriptor: i32,
    name: u64,
}

/// One worker's mapping of the rings.
pub(super) struct Memory {
    start: NonNull<u8>,
    /// Which side and ring this worker writes.
    own: usize,
    _permit: OwnedSemaphorePermit,
}

// SAFETY: the sides are atomics, and a ring's bytes are reached only through the one `Way`.
unsafe impl Send for Memory {}
// SAFETY: as for `Send`.
unsafe impl Sync for Memory {}

impl Memory {
    fn map(file: &File, own: usize, permit: OwnedSemaphorePermit) -> io::Result<Self> {
        if file.metadata()?.len() != MAPPED_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: this is a new mapping, at no fixed address.
        let start =
            unsafe { mmap(std::ptr::null_mut(), MAPPED_BYTES as usize, access, MapFlags::SHARED, file, 0) }?;
        Ok(Self { start: NonNull::new(start.cast()).expect("nothing is mapped at 0"), own, _permit: permit })
    }

    /// This worker's, and the other's.
    fn sides(&self) -> (&Side, &Side) {
        // SAFETY: the first page holds two, which any bytes make valid.
        let sides = unsafe { self.start.cast::<[Side; 2]>().as_ref() };
        (&sides[self.own], &sides[1 - self.own])
    }

    /// The address of a position in a ring, and how many of `most` bytes lie between there and the ring's end.
    fn place(&self, ring: usize, position: u64, most: u64) -> (*mut u8, usize) {
        let offset = position % RING_BYTES;
        let address =
            self.start.as_ptr().wrapping_add((SIDES_BYTES + ring as u64 * RING_BYTES + offset) as usize);
        (address, most.min(RING_BYTES - offset) as usize)
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        // SAFETY: nothing refers to the mapping any more.
        _ = unsafe { munmap(self.start.as_ptr().cast(), MAPPED_BYTES as usize) };
    }
}

/// How many more of a worker's connections may have rings. Any others keep to their sockets.
pub(super) struct Sharing(Arc<Semaphore>);

impl Sharing {
    pub fn new(memory: u64) -> Self {
        // `KAHN_NO_SHARED_MEMORY` makes local workers pay for sockets, as those on separate machines do. It is off since
        // rings gained 2% in one pair of runs. Use it to measure a cluster's costs on one machine. See
        // journal/measurements/observation-speed.md.
        let is_wanted = memory >= LEAST_MEMORY && std::env::var_os("KAHN_NO_SHARED_MEMORY").is_none();
        Self(Arc::new(Semaphore::new(if is_wanted {
            (memory / MEMORY_PART / MAPPED_BYTES) as usize
        } else {
            0
        })))
    }

    /// Answers the dialler's [`offer`].
    pub async fn answer(&self, stream: &mut Stream) -> io::Result<Option<Memory>> {
        let Some(offer) = wire::read::<Option<Offer>>(stream).await? else { return Ok(None) };
        let memory = self.open(&offer);
        wire::write(stream, &memory.is_some()).await.map(|()| memory)
    }

    fn create(&self) -> Option<(Offer, File, Memory)> {
        let (permit, name) = (self.0.clone().try_acquire_owned().ok()?, getrandom::u64().ok()?);
        let file = File::from(memfd_create(format!("kahn-{name:x}"), MemfdFlags::CLOEXEC).ok()?);
        let memory = file.set_len(MAPPED_BYTES).and_then(|()| Memory::map(&file, 0, permit)).ok()?;
        Some((Offer { process: std::process::id(), descriptor: file.as_raw_fd(), name }, file, memory))
    }

    /// This fails between users, or between containers, where the number may even be another process's.
    fn open(&self, &Offer { process, descriptor, name }: &Offer) -> Option<Memory> {
        let (permit, path) =
            (self.0.clone().try_acquire_owned().ok()?, format!("/proc/{process}/fd/{descriptor}"));
        if std::fs::read_link(&path).ok()?.to_str()? != format!("/memfd:kahn-{name:x} (deleted)") {
            return None;
        }
        Memory::map(&File::options().read(true).write(true).open(path).ok()?, 1, permit).ok()
    }
}

/// Offers rings to the worker that has been dialled, if that may be on this machine.
pub(super) async fn offer(sharing: Option<&Sharing>, stream: &mut Stream) -> io::Result<Option<Memory>> {
    let made = sharing.filter(|_| !stream.is_encrypted()).and_then(Sharing::create);
    wire::write(stream, &made.as_ref().map(|(offer, ..)| offer)).await?;
    let Some((_, _open_meanwhile, memory)) = made else { return Ok(None) };
    Ok(wire::read::<bool>(stream).await?.then_some(memory))
}

/// The rings of one connection, with its socket.
pub(super) struct Rings {
    memory: Memory,
    socket: TcpStream,
    has_hung_up: AtomicBool,
}

/// Reads the one ring and writes the other.
pub(super) struct Way(Arc<Rings>);

impl Path for Way {
    fn sound(&self) -> Sounding {
        if self.0.room() == 0 { Sounding::Full } else { Sounding::Idle }
    }
}

impl Rings {
    /// The socket must not block.
    pub fn open(memory: Memory, socket: impl AsFd) -> io::Result<(Arc<Self>, Way)> {
        let socket = socket.as_fd().try_clone_to_owned()?.into();
        let rings = Arc::new(Self { memory, socket, has_hung_up: AtomicBool::new(false) });
        Ok((rings.clone(), Way(rings)))
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Whether there are bytes to read, or room for some that were refused.
    pub fn has_news(&self) -> bool {
        let (own, other) = self.memory.sides();
        other.written.load(SeqCst) != own.read.load(SeqCst)
            || own.lacks_room.load(SeqCst) != 0 && self.room() > 0
    }

    /// While this is set, news comes with a byte on the socket. Look for earlier news after setting it.
    pub fn set_asleep(&self, is_asleep: bool) {
        self.memory.sides().0.is_asleep.store(is_asleep.into(), SeqCst);
    }

    /// Reads whatever has come on the socket.
    pub fn drain_socket(&self) {
        loop {
            match (&self.socket).read(&mut [0; 64]) {
                Ok(1..) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Ok(0) | Err(_) => return self.has_hung_up.store(true, SeqCst),
            }
        }
    }

    fn room(&self) -> u64 {
        let (own, other) = self.memory.sides();
        let unread =
            own.written.load(Relaxed).saturating_sub(other.read.load(SeqCst).max(own.restart.load(Relaxed)));
        RING_BYTES.saturating_sub(unread)
    }

    fn wake_other(&self) {
        let is_asleep = &self.memory.sides().1.is_asleep;
        if is_asleep.load(SeqCst) != 0 && is_asleep.swap(0, SeqCst) != 0 {
            // A full socket has woken it already, and a broken one shows when it is read.
            _ = (&self.socket).write(&[0]);
        }
    }
}

impl AsyncRead for Way {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (Rings { memory, has_hung_up, .. }, (own, other)) = (&*self.0, self.0.memory.sides());
        let (is_last, written) = (has_hung_up.load(SeqCst), other.written.load(SeqCst));
        if written == own.read.load(Relaxed) {
            return if is_last { Poll::Ready(Ok(())) } else { Poll::Pending };
        }
        // The writer restarts only when all has been read, so this is not past `written`.
        let read = own.read.load(Relaxed).max(other.restart.load(SeqCst));
        let (from, len) =
            memory.place(1 - memory.own, read, written.saturating_sub(read).min(into.remaining() as u64));
        // SAFETY: these bytes lie in the ring, and the writer leaves them alone until `read` has passed them.
        into.put_slice(unsafe { std::slice::from_raw_parts(from, len) });
        own.read.store(read + len as u64, SeqCst);
        if other.lacks_room.load(SeqCst) != 0
            && other.written.load(SeqCst) <= read + len as u64 + RING_BYTES / 2
        {
            self.0.wake_other();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Way {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        _: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let (memory, own) = (&self.0.memory, self.0.memory.sides().0);
        let mut room = self.0.room();
        if room == 0 {
            own.lacks_room.store(1, SeqCst);
            room = self.0.room();
        }
        if room == 0 {
            return Poll::Pending;
        }
        own.lacks_room.store(0, Relaxed);
        let mut first = own.written.load(Relaxed);
        if room == RING_BYTES && slices.iter().any(|slice| !slice.is_empty()) {
            // Going back to the ring's start keeps a light connection within a few pages.
            first = first.next_multiple_of(RING_BYTES);
            own.restart.store(first, SeqCst);
        }
        let mut written = first;
        for mut rest in slices.iter().map(|slice| &slice[..]) {
            while let (to, len @ 1..) =
                memory.place(memory.own, written, (first + room - written).min(rest.len() as u64))
            {
                // SAFETY: these bytes lie in the ring, and the reader leaves them alone until `written` has passed them.
                unsafe { to.copy_from_nonoverlapping(rest.as_ptr(), len) };
                (written, rest) = (written + len as u64, &rest[len..]);
            }
        }
        own.written.store(written, SeqCst);
        self.0.wake_other();
        Poll::Ready(Ok((written - first) as usize))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::task::Waker;

    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    use super::*;

    fn pair() -> [(Arc<Rings>, Way); 2] {
        let (sharing, listener) =
            (Sharing(Arc::new(Semaphore::new(2))), TcpListener::bind("127.0.0.1:0").unwrap());
        let (offer, _file, made) = sharing.create().unwrap();
        assert!(sharing.open(&Offer { name: !offer.name, ..offer }).is_none());
        let (opened, dialled) =
            (sharing.open(&offer).unwrap(), TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        assert!(sharing.create().is_none(), "both permits are taken");
        [(made, dialled), (opened, listener.accept().unwrap().0)].map(|(memory, socket)| {
            socket.set_nonblocking(true).and_then(|()| socket.set_nodelay(true)).unwrap();
            Rings::open(memory, socket).unwrap()
        })
    }

    /// Retries as a lane does, asleep on the socket in between.
    fn complete<T>(rings: &Rings, mut attempt: impl FnMut(&mut Context) -> Poll<io::Result<T>>) -> T {
        loop {
            if let Poll::Ready(outcome) = attempt(&mut Context::from_waker(Waker::noop())) {
                return outcome.unwrap();
            }
            rings.set_asleep(true);
            if !rings.has_news() {
                let minute = Timespec { tv_sec: 60, tv_nsec: 0 };
                assert_eq!(
                    poll(&mut [PollFd::new(&rings.socket, PollFlags::IN)], Some(&minute)),
                    Ok(1),
                    "it was not woken"
                );
            }
            rings.set_asleep(false);
            rings.drain_socket();
        }
    }

    #[test]
    fn bytes_arrive_in_order_between_sleeping_ends_and_before_the_end() {
        let [(near, mut writer), (far, mut reader)] = pair();
        let size = |random: &mut fastrand::Rng| 1 + (random.usize(..2 << 20) >> random.u32(..20));
        let mut random = fastrand::Rng::with_seed(1);
        let sent: Arc<[u8]> =
            std::iter::repeat_with(|| random.u128(..).to_le_bytes()).take(4 << 20).flatten().collect();
        let (bytes, mut writer_random) = (sent.clone(), random.fork());
        let writing = std::thread::spawn(move || {
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let some = &rest[..size(&mut writer_random).min(rest.len())];
                let slices = [&some[..some.len() / 3], &[], &some[some.len() / 3..]].map(IoSlice::new);
                rest = &rest[complete(&near, |context| {
                    Pin::new(&mut writer).poll_write_vectored(context, &slices)
                })..];
            }
        });
        let (mut received, mut space) = (vec![], vec![0; 2 << 20]);
        loop {
            let mut into = ReadBuf::new(&mut space[..size(&mut random)]);
            complete(&far, |context| Pin::new(&mut reader).poll_read(context, &mut into));
            if into.filled().is_empty() {
                break;
            }
            received.extend_from_slice(into.filled());
        }
        writing.join().unwrap();
        assert!(received == *sent);
    }
}
