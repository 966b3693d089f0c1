//! An authenticated connection.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::socket::Socket;
use crate::wire::Wire;

const DEAD_PATH_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(2)).with_interval(Duration::from_secs(1));
/// Often enough that routers and tunnels don't forget the path.
const LONG_IDLE: Duration = Duration::from_secs(20);
/// TCP doubles its pause after each loss, so a path could stay unused for as long again as it was dead.
const LONGEST_RESEND_PAUSE_MS: libc::c_int = 1000;
/// rustls would cut a large write into system calls of 64 KiB.
const LONGEST_WRITE: usize = 512 << 10;

/// A connection to a member of the cluster. It fails about five seconds after its path dies.
///
/// Reads are buffered. Flush it after writing: TLS may hold the last bytes back.
#[derive(Debug)]
pub struct Stream(Kind);

#[derive(Debug)]
enum Kind {
    Plain(Wire),
    Encrypted(Box<TlsStream<Wire>>),
}

impl Stream {
    pub(crate) fn plain(socket: TcpStream) -> Self {
        let mut wire = Wire::new(socket);
        wire.trust();
        Self(Kind::Plain(wire))
    }

    pub(crate) fn encrypted(mut session: TlsStream<Wire>) -> Self {
        session.get_mut().0.trust();
        Self(Kind::Encrypted(Box::new(session)))
    }

    /// Whether the bytes travel under TLS.
    pub fn is_encrypted(&self) -> bool {
        matches!(self.0, Kind::Encrypted(_))
    }

    /// The address of the other end.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        let address = SockRef::from(self).peer_addr()?;
        Ok(address.as_socket().expect("TCP has IP addresses"))
    }

    /// Lets bytes go unacknowledged this long before it fails. The more patient it is, the less often it is
    /// probed while idle, which suits a member that has hundreds of connections. A path that heals is soon used again.
    pub fn set_patience(&self, patience: Duration) -> io::Result<()> {
        // The kernel counts the patience from the last packet heard. Probes must begin well within it, or the
        // loss of a single one is fatal.
        let (idle, interval) = (LONG_IDLE.min(patience / 2), patience / 10);
        let [idle, interval] = [idle, interval].map(|span| span.max(Duration::from_secs(1)));
        resend_often(self.socket());
        set_timeouts(self.socket(), patience, &TcpKeepalive::new().with_time(idle).with_interval(interval))
    }

    /// Has the current runtime watch the socket, in place of the one that opened it.
    pub fn into_this_runtime(mut self) -> io::Result<Self> {
        *self.socket_mut() = Socket::Watched(TcpStream::from_std(self.duplicate()?)?);
        Ok(self)
    }

    /// Takes the socket from tokio, for an owner that polls it through [`AsFd`]. A call that would block then
    /// returns `Pending` and wakes nobody. To save a system call, so does the one read after a short one, so
    /// the owner must read again when the other end has hung up.
    pub fn into_polled(mut self) -> io::Result<Self> {
        *self.socket_mut() = Socket::Polled { socket: self.duplicate()?, is_drained: false };
        if let Kind::Encrypted(session) = &mut self.0 {
            match &mut **session {
                TlsStream::Client(session) => session.get_mut().1.set_buffer_limit(Some(LONGEST_WRITE)),
                TlsStream::Server(session) => session.get_mut().1.set_buffer_limit(Some(LONGEST_WRITE)),
            }
        }
        Ok(self)
    }

    fn duplicate(&self) -> io::Result<std::net::TcpStream> {
        Ok(self.as_fd().try_clone_to_owned()?.into())
    }

    fn socket(&self) -> &Socket {
        match &self.0 {
            Kind::Plain(wire) => &wire.socket,
            Kind::Encrypted(session) => &session.get_ref().0.socket,
        }
    }

    fn socket_mut(&mut self) -> &mut Socket {
        match &mut self.0 {
            Kind::Plain(wire) => &mut wire.socket,
            Kind::Encrypted(session) => &mut session.get_mut().0.socket,
        }
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket().as_fd()
    }
}

pub(crate) fn configure(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    set_timeouts(socket, DEAD_PATH_TIMEOUT, &KEEPALIVE)
}

fn set_timeouts(socket: &impl AsFd, patience: Duration, keepalive: &TcpKeepalive) -> io::Result<()> {
    let options = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(patience))?;
    options.set_tcp_keepalive(keepalive)
}

/// Linux before 6.15 refuses the option, and the connection does without.
fn resend_often(socket: &impl AsFd) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let (socket, pause) = (socket.as_fd().as_raw_fd(), LONGEST_RESEND_PAUSE_MS);
    let (value, length) = ((&raw const pause).cast(), size_of_val(&pause) as libc::socklen_t);
    // SAFETY: the socket is open, and the call only reads `pause`.
    if unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, length) } != 0 {
        tracing::debug!("TCP's pause between resends cannot be limited: {}", io::Error::last_os_error());
    }
}

trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

impl Stream {
    fn inner(self: Pin<&mut Self>) -> Pin<&mut dyn Duplex> {
        Pin::new(match &mut self.get_mut().0 {
            Kind::Plain(wire) => wire,
            Kind::Encrypted(session) => session,
        })
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.inner().poll_read(context, into)
    }
}

/// Implements `AsyncWrite` by passing every call to `self.inner()`.
macro_rules! pass_writes_through {
    ($wrapper:ty) => {
        impl AsyncWrite for $wrapper {
            fn poll_write(
                self: Pin<&mut Self>,
                context: &mut Context<'_>,
                bytes: &[u8],
            ) -> Poll<io::Result<usize>> {
                self.inner().poll_write(context, bytes)
            }

            fn poll_write_vectored(
                self: Pin<&mut Self>,
                context: &mut Context<'_>,
                slices: &[IoSlice<'_>],
            ) -> Poll<io::Result<usize>> {
                self.inner().poll_write_vectored(context, slices)
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
                self.inner().poll_flush(context)
            }

            fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
                self.inner().poll_shutdown(context)
            }
        }
    };
}

pass_writes_through!(Stream);
pass_writes_through!(Wire);
