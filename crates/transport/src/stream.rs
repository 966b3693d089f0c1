//! An authenticated connection.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::socket::Socket;
use crate::wire::Wire;

/// rustls would cut a large write into system calls of 64 KiB.
const LONGEST_WRITE: usize = 512 << 10;

/// A connection to a member of the cluster. It fails about 16 s after its path dies, or, with bytes in flight on
/// Linux before 6.15, after many minutes. A peer that doesn't read never fails it.
///
/// Reads are buffered. Flush it after writing: TLS may hold the last bytes back.
#[derive(Debug)]
pub struct Stream(Kind, pub(crate) Route);

/// How a connection gets to its far end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// With no other member between.
    Direct,
    /// Through this member, which this end has asked.
    Through(SocketAddr),
    /// Through one that the far end has asked.
    Relayed,
}

#[derive(Debug)]
enum Kind {
    Plain(Wire),
    Encrypted(Box<TlsStream<Wire>>),
}

impl Stream {
    pub(crate) fn plain(socket: TcpStream) -> Self {
        let mut wire = Wire::new(socket);
        wire.trust();
        Self(Kind::Plain(wire), Route::Direct)
    }

    pub(crate) fn encrypted(mut session: TlsStream<Wire>) -> Self {
        session.get_mut().0.trust();
        Self(Kind::Encrypted(Box::new(session)), Route::Direct)
    }

    pub(crate) fn by(self, route: Route) -> Self {
        Self(self.0, route)
    }

    /// The socket alone. The far end must have sent nothing that is unread.
    pub(crate) fn into_bare(self) -> io::Result<TcpStream> {
        TcpStream::from_std(self.duplicate()?)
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
