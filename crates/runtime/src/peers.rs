//! Connections that carry shards' messages between workers.
//!
//! A worker opens one to each worker that it has something for, and only sends on it. Credit bounds what
//! is queued here, so a receiver always drains its socket. Long tokens follow their frame, uncopied.

use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::sync::{Arc, Mutex};

use kahn_core::io::Input;
use kahn_core::ledger::RunId;
use kahn_core::plan::Contact;
use kahn_core::shard::Message;
use kahn_process::Buffer;
use kahn_transport::{Credentials, Stream};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use crate::lane::{Lanes, Mail};
use crate::wire::{self, Greeting};
use crate::worker::Inputs;

const READ_BUFFER_BYTES: usize = 64 << 10;
/// Messages are written, and handed to lanes, in lumps of about this size.
const LUMP_BYTES: usize = 256 << 10;

/// Messages of one run for one worker, each with the thread that it is for.
pub(crate) struct Parcel {
    pub run: RunId,
    /// The worker's index in the run.
    pub worker: u32,
    pub messages: Vec<(u32, Message)>,
}

pub(crate) struct Peers {
    connections: Mutex<HashMap<Contact, UnboundedSender<Parcel>>>,
    credentials: Credentials,
    runtime: Handle,
    inputs: Inputs,
}

impl Peers {
    pub fn new(credentials: Credentials, inputs: Inputs) -> Self {
        Self { connections: Mutex::default(), credentials, runtime: Handle::current(), inputs }
    }

    /// The way to a worker. A run keeps the one that it first got: after a break it must not carry on over
    /// a new connection, since messages may have been lost in between.
    pub fn connection(&self, to: Contact) -> UnboundedSender<Parcel> {
        let mut connections = self.connections.lock().expect("no thread panics with this lock");
        if let Some(open) = connections.get(&to).filter(|sender| !sender.is_closed()) {
            return open.clone();
        }
        connections.retain(|_, sender| !sender.is_closed());
        let (sender, parcels) = mpsc::unbounded_channel();
        self.runtime.spawn(send_to(to, self.credentials.clone(), parcels, self.inputs.clone()));
        connections.insert(to, sender.clone());
        sender
    }
}

async fn send_to(
    to: Contact,
    credentials: Credentials,
    mut parcels: UnboundedReceiver<Parcel>,
    inputs: Inputs,
) {
    let mut users = HashMap::new();
    let sending = async {
        let (mut reader, mut writer) =
            tokio::io::split(wire::connect(to, &credentials, Greeting::Shards(to.id)).await?);
        let mut waiting = vec![];
        loop {
            tokio::select! {
                _ = parcels.recv_many(&mut waiting, usize::MAX) => {}
                closed = reader.read_u8() => return closed,
            }
            users.extend(waiting.iter().map(|parcel| (parcel.run, parcel.worker)));
            write_parcels(&mut writer, std::mem::take(&mut waiting)).await?;
        }
    };
    if let Err(error) = sending.await {
        tracing::debug!("the connection to {} failed: {error}", to.address);
    }
    parcels.close();
    users.extend(std::iter::from_fn(|| parcels.try_recv().ok()).map(|parcel| (parcel.run, parcel.worker)));
    users.into_iter().for_each(|(run, worker)| inputs.give(Input::PeerLost(run, worker)));
}

async fn write_parcels(writer: &mut (impl AsyncWrite + Unpin), parcels: Vec<Parcel>) -> io::Result<()> {
    let mut lump = Lump::default();
    for Parcel { run, messages, .. } in parcels {
        for (thread, mut message) in messages {
            wire::encode(&mut lump.frames, &(run, thread, &message));
            for token in message.batch_mut().map_or(&[][..], |batch| batch.long_tokens()) {
                lump.token_bytes += token.len();
                lump.tokens.push((lump.frames.len(), token.clone()));
            }
            if lump.frames.len() + lump.token_bytes >= LUMP_BYTES {
                std::mem::take(&mut lump).write(writer).await?;
            }
        }
    }
    lump.write(writer).await?;
    writer.flush().await
}

#[derive(Default)]
struct Lump {
    frames: Vec<u8>,
    /// Each with the offset in `frames` at which it goes.
    tokens: Vec<(usize, Buffer)>,
    token_bytes: usize,
}

impl Lump {
    async fn write(self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let (mut slices, mut start) = (vec![], 0);
        for (offset, token) in &self.tokens {
            slices.extend([&self.frames[start..*offset], token]);
            start = *offset;
        }
        slices.push(&self.frames[start..]);
        let mut slices: Vec<IoSlice> =
            slices.into_iter().filter(|slice| !slice.is_empty()).map(IoSlice::new).collect();
        let mut unwritten = &mut slices[..];
        while !unwritten.is_empty() {
            match writer.write_vectored(unwritten).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut unwritten, written),
            }
        }
        Ok(())
    }
}

/// Hands what another worker sends to the lanes, until the connection fails.
pub(crate) async fn receive(stream: Stream, lanes: Arc<Lanes>) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
    let (mut lump, mut lump_bytes) = (vec![], 0);
    loop {
        let (run, thread, mut message): (RunId, u32, Message) = wire::read(&mut reader).await?;
        if let Some(batch) = message.batch_mut() {
            let mut tokens: Vec<Buffer> = batch.long_token_lengths().map(Buffer::zeroed).collect();
            for token in &mut tokens {
                reader.read_exact(token.make_mut()).await?;
            }
            if !batch.attach(tokens) {
                return Err(io::Error::other("a batch of tokens is malformed"));
            }
            lump_bytes += batch.payload_bytes() as usize;
        }
        lump.push((thread, Mail::Message(run, message)));
        if reader.buffer().is_empty() || lump_bytes >= LUMP_BYTES {
            lanes.deliver(std::mem::take(&mut lump));
            lump_bytes = 0;
        }
    }
}
