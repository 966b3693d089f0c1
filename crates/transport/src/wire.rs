//! The socket under a stream.

use std::cell::Cell;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::net::TcpStream;

use crate::socket::Socket;

/// A member's handshake is under 1 KiB, whereas rustls would buffer 64 KiB for anybody.
const HANDSHAKE_BYTES: usize = 4096;
/// rustls asks for 4 KiB at a time, and each would be a system call.
const READ_AHEAD_BYTES: usize = 64 << 10;

thread_local! {
    /// A connection has a buffer only while there are bytes in it, so a thousand quiet ones cost nothing.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Reads only a little from a peer until it is trusted, and then reads ahead.
#[derive(Debug)]
pub struct Wire {
    pub socket: Socket,
    allowance: Option<usize>,
    ahead: Vec<u8>,
    taken: usize,
}

impl Wire {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket: Socket::Watched(socket),
            allowance: Some(HANDSHAKE_BYTES),
            ahead: Vec::new(),
            taken: 0,
        }
    }

    pub fn trust(&mut self) {
        self.allowance = None;
    }

    pub fn inner(self: Pin<&mut Self>) -> Pin<&mut Socket> {
        Pin::new(&mut self.get_mut().socket)
    }

    fn poll_read_ahead(&mut self, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let mut outcome = Poll::Ready(Ok(()));
        if self.ahead.is_empty() {
            if into.remaining() >= READ_AHEAD_BYTES {
                return Pin::new(&mut self.socket).poll_read(context, into);
            }
            self.ahead = SPARE_BUFFER.take();
            self.ahead.reserve_exact(READ_AHEAD_BYTES);
            outcome = pin!(self.socket.read_buf(&mut self.ahead)).poll(context).map_ok(drop);
        }
        let length = into.remaining().min(self.ahead.len() - self.taken);
        into.put_slice(&self.ahead[self.taken..][..length]);
        self.taken += length;
        if self.taken == self.ahead.len() {
            self.ahead.clear();
            self.taken = 0;
            SPARE_BUFFER.set(std::mem::take(&mut self.ahead));
        }
        outcome
    }
}

impl AsyncRead for Wire {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.allowance {
            None => self.poll_read_ahead(context, into),
            // Not an error: the handshake may be complete, with data hard on its heels. If not, it times out.
            Some(0) => Poll::Pending,
            Some(allowance) => {
                let mut part = ReadBuf::new(into.initialize_unfilled_to(allowance.min(into.remaining())));
                ready!(self.as_mut().inner().poll_read(context, &mut part))?;
                let length = part.filled().len();
                into.advance(length);
                self.allowance = Some(allowance - length);
                Poll::Ready(Ok(()))
            }
        }
    }
}
