//! Streams that carry control messages.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kahn_core::io::{Closing, Input, Link};
use kahn_protocol::control::Control;
use kahn_protocol::limits::PATH_TIMEOUT;
use kahn_protocol::plan::Contact;
use kahn_transport::{Resumable, Streams};
use tokio::io::AsyncRead;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::inputs::Inputs;
use crate::wire::{self, Greeting};

pub(crate) fn write(stream: &Resumable, message: &Control) {
    let mut frame = vec![];
    wire::encode(&mut frame, &message.encode());
    stream.push(frame);
}

pub(crate) async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Control> {
    Control::decode(&wire::read::<Bytes>(stream).await?).map_err(io::Error::other)
}

pub(crate) async fn open(streams: &Arc<Streams>, to: Contact) -> io::Result<Resumable> {
    wire::open(streams, to, |from, end| Greeting::Control { from, end }).await
}

/// Carries messages both ways, until the stream ends or the sender of `outgoing` is dropped.
pub(crate) async fn serve(
    link: Link,
    opened: io::Result<Resumable>,
    mut outgoing: UnboundedReceiver<Control>,
    inputs: Inputs,
) {
    let stream = match opened {
        Ok(stream) => stream,
        Err(error) => return inputs.give(Input::Closed { link, how: closing(&error) }),
    };
    let receive = async {
        loop {
            inputs.give(Input::Received(link, read(&mut &stream).await?));
        }
    };
    let send = async {
        // It writes whenever the task is woken. If that fails, so does reading.
        let mut next = |context: &mut std::task::Context| {
            _ = stream.poll_flush(context);
            outgoing.poll_recv(context)
        };
        while let Some(message) = poll_fn(&mut next).await {
            write(&stream, &message);
        }
        tokio::time::timeout(
            Duration::from_nanos(PATH_TIMEOUT),
            poll_fn(|context| stream.poll_flush(context)),
        )
        .await?
    };
    let ended: io::Result<()> = tokio::select! { ended = receive => ended, ended = send => ended };
    let how = ended.as_ref().err().map_or(Closing::Ended, closing);
    if let Some(error) = ended.err().filter(|error| error.kind() != io::ErrorKind::UnexpectedEof) {
        tracing::info!("a link between the leader and a worker or client failed: {error}");
    }
    inputs.give(Input::Closed { link, how });
}

fn closing(error: &io::Error) -> Closing {
    use io::ErrorKind::*;
    match error.kind() {
        ConnectionRefused => Closing::Refused,
        // A timeout is given as the last error that came from the network, if any did.
        TimedOut | HostUnreachable | NetworkUnreachable | NetworkDown => Closing::TimedOut,
        _ => Closing::Ended,
    }
}
