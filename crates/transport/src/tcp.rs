//! What the kernel is told about a connection, and what it knows of it.
//!
//! There is no `TCP_USER_TIMEOUT`, since that also ends a connection whose live peer is not reading.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use kahn_protocol::limits::{LONGEST_RESEND_PAUSE, PATH_TIMEOUT};
use kahn_protocol::time::{MILLISECOND, SECOND};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

use crate::Sounding;

/// An idle connection is probed for the second half of [`PATH_TIMEOUT`].
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_nanos(PATH_TIMEOUT / 2))
    .with_interval(Duration::from_secs(1))
    .with_retries((PATH_TIMEOUT / 2 / SECOND) as u32);
/// A peer answers no more than two probes of a full window a second, so a few go unanswered.
const MOST_UNANSWERED_PROBES: u8 = 2;

pub fn configure(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    resend_often(socket);
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

/// Linux before 6.15 refuses the option, and the connection does without.
fn resend_often(socket: &impl AsFd) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let (socket, pause) = (socket.as_fd().as_raw_fd(), (LONGEST_RESEND_PAUSE / MILLISECOND) as libc::c_int);
    let (value, length) = ((&raw const pause).cast(), size_of_val(&pause) as libc::socklen_t);
    // SAFETY: the socket is open, and the call only reads `pause`.
    if unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, length) } != 0 {
        tracing::trace!("TCP's pause between resends cannot be limited: {}", io::Error::last_os_error());
    }
}

/// Reads Linux's `tcp_info`, of which `libc` declares only the start. What a kernel doesn't fill in reads as 0.
fn read_info(socket: &impl AsFd) -> [u8; 232] {
    let mut info = [0u8; 232];
    let (socket, mut length) = (socket.as_fd().as_raw_fd(), info.len() as libc::socklen_t);
    // SAFETY: the socket is open, and the call writes no more than `length` bytes.
    unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut length)
    };
    info
}

fn field(info: &[u8], at: usize) -> u32 {
    u32::from_ne_bytes(info[at..at + 4].try_into().expect("4 bytes"))
}

/// Since the far machine last sent bytes, or acknowledged any.
pub fn since_answer(socket: &impl AsFd) -> Duration {
    let info = read_info(socket);
    Duration::from_millis(field(&info, 52).min(field(&info, 56)).into())
}

pub fn sound(socket: &impl AsFd) -> Sounding {
    let info = read_info(socket);
    let field = |at: usize| field(&info, at);
    let (probes, segment, in_flight, unsent, window) =
        (info[3], field(16), field(24), field(144), field(228));
    let (since_sending, since_answer) = (field(44), field(56));
    let is_full = match in_flight {
        0 => window < segment && probes <= MOST_UNANSWERED_PROBES,
        // A peer that is short of memory drops what it had offered room for, and says so each time.
        _ => window == 0 && since_answer <= since_sending,
    };
    if in_flight == 0 && unsent == 0 {
        Sounding::Idle
    } else if is_full {
        Sounding::Full
    } else {
        let answered = u64::from_ne_bytes(info[120..128].try_into().expect("8 bytes"));
        Sounding::Waiting { answered, round_trip: Duration::from_micros(field(68).into()) }
    }
}
