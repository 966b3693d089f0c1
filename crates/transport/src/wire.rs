//! The socket under a TLS session.

use std::{
    io,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use tokio::{
    io::{AsyncRead, AsyncReadExt, ReadBuf},
    net::TcpStream,
};

/// A member's handshake is under 1 KiB, whereas rustls would buffer 64 KiB for anybody.
const HANDSHAKE_BYTES: usize = 4096;
/// rustls asks for 4 KiB at a time, and that many system calls cost more than the cipher.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// Reads only a little from a peer until it is trusted, and then reads ahead. It holds no buffer while idle.
#[derive(Debug)]
pub struct Wire {
    pub socket: TcpStream,
    allowance: Option<usize>,
    unread: Bytes,
}

impl Wire {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, allowance: Some(HANDSHAKE_BYTES), unread: Bytes::new() }
    }

    pub fn trust(&mut self) {
        self.allowance = None;
    }

    pub fn inner(self: Pin<&mut Self>) -> Pin<&mut TcpStream> {
        Pin::new(&mut self.get_mut().socket)
    }

    fn poll_refill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let limit = self.allowance.unwrap_or(READ_AHEAD_BYTES);
        if limit == 0 {
            // Not an error: the handshake may be complete, with data hard on its heels. If not, it times out.
            return Poll::Pending;
        }
        ready!(self.socket.poll_read_ready(context))?;
        let mut buffer = Vec::with_capacity(limit);
        let length = ready!(pin!(self.socket.read_buf(&mut buffer)).poll(context))?;
        self.allowance = self.allowance.map(|allowance| allowance.saturating_sub(length));
        self.unread = buffer.into();
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Wire {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            ready!(self.poll_refill(context))?;
        }
        let length = self.unread.len().min(into.remaining());
        into.put_slice(&self.unread[..length]);
        self.unread.advance(length);
        if self.unread.is_empty() {
            self.unread = Bytes::new();
        }
        Poll::Ready(Ok(()))
    }
}
