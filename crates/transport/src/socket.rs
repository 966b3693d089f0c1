//! A TCP socket that tokio watches, or that its owner polls.

use std::io::{self, IoSlice, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

#[derive(Debug)]
pub enum Socket {
    Watched(TcpStream),
    /// A call that would block returns `Pending`, and nothing is woken.
    Polled {
        socket: std::net::TcpStream,
        /// The last read was short, so the next would only block.
        is_drained: bool,
    },
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Watched(socket) => socket.as_fd(),
            Self::Polled { socket, .. } => socket.as_fd(),
        }
    }
}

fn pending_if_blocked<T>(result: io::Result<T>) -> Poll<io::Result<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
        result => Poll::Ready(result),
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Watched(socket) => Pin::new(socket).poll_read(context, into),
            Self::Polled { socket, is_drained } => {
                if std::mem::take(is_drained) {
                    return Poll::Pending;
                }
                // SAFETY: `recv` only ever writes bytes to the buffer.
                let unfilled = unsafe { into.unfilled_mut() };
                let read = ready!(pending_if_blocked(SockRef::from(&*socket).recv(unfilled)))?;
                *is_drained = (1..unfilled.len()).contains(&read);
                // SAFETY: it has written this many, from the start of the unfilled part.
                unsafe { into.assume_init(read) };
                into.advance(read);
                Poll::Ready(Ok(()))
            }
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match self.get_mut() {
            Self::Watched(socket) => Pin::new(socket).poll_write_vectored(context, slices),
            Self::Polled { socket, .. } => pending_if_blocked(socket.write_vectored(slices)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&*self).shutdown(Shutdown::Write))
    }
}
