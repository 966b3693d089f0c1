//! The way to a worker's node, from any thread.

use std::net::SocketAddr;

use kahn_core::io::Input;
use kahn_transport::{End, Stream};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

pub(crate) enum Event {
    Input(Input),
    /// A control link's first connection, where its far end listens, and this end.
    Accepted(Stream, Option<SocketAddr>, End),
    Exit,
}

#[derive(Clone)]
pub(crate) struct Inputs(UnboundedSender<Event>);

impl Inputs {
    pub fn channel() -> (Self, UnboundedReceiver<Event>) {
        let (sender, events) = mpsc::unbounded_channel();
        (Self(sender), events)
    }

    pub fn send(&self, event: Event) {
        _ = self.0.send(event);
    }

    pub fn give(&self, input: Input) {
        self.send(Event::Input(input));
    }
}
