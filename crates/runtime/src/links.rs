//! Connections that carry control messages.

use std::io;

use bytes::Bytes;
use kahn_core::io::{Closing, Input, Link};
use kahn_protocol::control::Control;
use kahn_protocol::plan::Contact;
use kahn_transport::{Credentials, Stream};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::inputs::Inputs;
use crate::wire::{self, Greeting};

pub(crate) async fn write(stream: &mut (impl AsyncWrite + Unpin), message: &Control) -> io::Result<()> {
    wire::write(stream, &message.encode()).await
}

pub(crate) async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Control> {
    Control::decode(&wire::read::<Bytes>(stream).await?).map_err(io::Error::other)
}

pub(crate) async fn dial(
    link: Link,
    to: Contact,
    credentials: Credentials,
    outgoing: UnboundedReceiver<Control>,
    inputs: Inputs,
) {
    match wire::connect(to, &credentials, Greeting::Control).await {
        Ok(stream) => serve(link, stream, outgoing, inputs).await,
        Err(error) => inputs.give(Input::Closed { link, how: closing(&error) }),
    }
}

/// Serves a link that another runtime's listener has accepted.
pub(crate) async fn accept(link: Link, stream: Stream, outgoing: UnboundedReceiver<Control>, inputs: Inputs) {
    match stream.into_this_runtime() {
        Ok(stream) => serve(link, stream, outgoing, inputs).await,
        Err(error) => inputs.give(Input::Closed { link, how: closing(&error) }),
    }
}

/// Carries messages both ways, until the connection fails or the sender of `outgoing` is dropped.
async fn serve(link: Link, stream: Stream, mut outgoing: UnboundedReceiver<Control>, inputs: Inputs) {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let receive = async {
        loop {
            inputs.give(Input::Received(link, read(&mut reader).await?));
        }
    };
    let send = async {
        while let Some(message) = outgoing.recv().await {
            write(&mut writer, &message).await?;
        }
        writer.shutdown().await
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
