//! The socket under a TLS session.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, ReadBuf},
    net::TcpStream,
};

/// A member's handshake is under 1 KiB, whereas rustls would buffer 64 KiB for anybody.
const HANDSHAKE_BYTES: usize = 4096;

/// Reads only a little from a peer until it is trusted.
#[derive(Debug)]
pub struct Wire {
    pub socket: TcpStream,
    allowance: Option<usize>,
}

impl Wire {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, allowance: Some(HANDSHAKE_BYTES) }
    }

    pub fn trust(&mut self) {
        self.allowance = None;
    }

    pub fn inner(self: Pin<&mut Self>) -> Pin<&mut TcpStream> {
        Pin::new(&mut self.get_mut().socket)
    }
}

impl AsyncRead for Wire {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.allowance {
            None => self.inner().poll_read(context, into),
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
