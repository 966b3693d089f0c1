//! What a shard hears and says.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::{Batch, Ending};
use kahn_protocol::budget::Staged;
use kahn_protocol::checkpoint::{Piece, TokenSpan};
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::ledger::SinkPosition;
use kahn_protocol::lives::{Epoch, Life, Seat};
use kahn_protocol::time::Time;
use kahn_protocol::usage::Usage;
use serde::{Deserialize, Serialize};

use crate::Saving;

/// A message and who sent it. Those between two lives must arrive in order, and none may be lost while both last.
///
/// It need not name the life that it is for, since no worker has two in one run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Letter {
    /// The sender's seat.
    pub seat: Seat,
    /// The number of the sender's life.
    pub life: Epoch,
    /// What it says.
    pub message: Message,
}

/// What one shard of a run says to another.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// About the channel whose end in the receiving shard has this index.
    Channel(u32, ChannelMessage),
    /// About waits.
    Detector(kahn_detector::Message),
}

impl Message {
    /// The tokens that it carries, whose long ones a connection must send apart.
    pub fn batch_mut(&mut self) -> Option<&mut Batch> {
        match self {
            Message::Channel(_, ChannelMessage::Tokens(batch)) => Some(batch),
            Message::Channel(_, ChannelMessage::Packed(packed)) => Some(&mut packed.batch),
            Message::Channel(_, ChannelMessage::Fetched(fetched)) => Some(&mut fetched.batch),
            _ => None,
        }
    }
}

/// What a reader allows its writer to send. Its limits only ever rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// The reader has, or has had, every token below this index.
    pub received: u64,
    /// The total weight that may be sent since the reader attached.
    pub weight_limit: u64,
    /// Tokens below this index may be sent whatever they weigh.
    pub token_limit: u64,
    /// The reader's share of the capacity.
    pub share: u64,
    /// The most weight that may be in flight.
    pub window: u64,
    /// Whether the reader's queue was under half full.
    pub is_keeping_up: bool,
}

/// What a reader has had, which it tells each life of its writer first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attach {
    /// Every token below this index.
    pub received: u64,
    /// The reader's sum over them, unless it had ended before the run began.
    pub checksum: Option<u64>,
    /// Its snapshot had no sum, so the two only agree on one.
    pub is_unknown: bool,
    /// Whether they were all.
    pub has_ended: bool,
    /// No floor of the reader needs a token. This only has a writer that is behind come as far again.
    pub is_final: bool,
}

/// A copy's request for the next tokens that a writer has sent to the logged life.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fetch {
    /// Who asks.
    pub copy: Life,
    /// The index of the first.
    pub from: u64,
    /// The most that they may weigh, if there are several.
    pub weight: u64,
}

/// The answer to a [`Fetch`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Fetched {
    pub(crate) first: u64,
    pub(crate) batch: Batch,
    /// The writer's sum before them, if it has nothing to compare the reader's with. See [`ChannelMessage::Rebase`].
    pub(crate) sum: Option<u64>,
    /// Set if no more will come.
    pub(crate) ending: Option<Ending>,
}

/// Tokens in the code of their writer's kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Packed {
    pub(crate) kind: Cow<'static, str>,
    /// An index into the kind's codecs.
    pub(crate) codec: u32,
    /// The plain length of each. One that is as long in `batch` is not packed.
    pub(crate) lengths: Vec<u32>,
    /// Of the plain tokens.
    pub(crate) checksum: u64,
    pub(crate) batch: Batch,
}

/// A message between the two ends of a channel.
#[derive(Debug, Serialize, Deserialize)]
pub enum ChannelMessage {
    /// To the reader: the next tokens.
    Tokens(Batch),
    /// To the reader: no more will come.
    End(Ending),
    /// To the writer: room for more.
    Credit(Credit),
    /// To the writer: no more will be read.
    Close,
    /// Part of the checkpoint with this number. It needs no credit.
    Checkpoint(u64, CheckpointMessage),
    /// To the reader: the next tokens, packed.
    Packed(Box<Packed>),
    /// To the reader: this much weight may be in flight from now on.
    Window(u64),
    /// To the writer: where to send from, the first credit, and whether the run keeps tokens.
    Attach(Box<(Attach, Credit)>, bool),
    /// To the reader, before any token: add this to your sum, to make it the writer's.
    Rebase(u64),
    /// To the writer: no life of the reader will need a token below this index.
    Release(u64),
    /// To the reader: the writer can give older snapshots.
    Rewindable,
    /// To such a writer: the reader has a backlog, or feeds one.
    Rewind(Rewind),
    /// In a run that only repeats: to the writer, the tokens below this index are needed; to the reader, with none, room is.
    Want(Option<u64>),
    /// To either end: a replay waits for the process there.
    Chase {
        /// What it has found so far.
        chase: Box<Chase>,
        /// To the reader: the weight for which the writer lacks credit.
        unsent: u64,
        /// That of the end that sends this.
        share: u64,
    },
    /// To the reader, from any shard: this chase has ended at a source, and began to wait for room here.
    Grow(Box<Chase>),
    /// To the writer, from a copy of the reader.
    Fetch(Box<Fetch>),
    /// To that copy.
    Fetched(Box<Fetched>),
    /// To that copy: the writer no longer has those tokens.
    Unkept,
}

/// The waits of a process that has something to repeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chase {
    /// The processes, each waiting on the next. A long chain is cut, but keeps the writer of `full`.
    pub(crate) chain: Vec<ProcessId>,
    /// The shortest of their waits.
    pub(crate) waited: Option<Time>,
    /// The first full queue on the way.
    pub(crate) full: Option<FullEnd>,
    /// Whether that grows, if the chase ends at a source.
    pub(crate) may_grow: bool,
}

/// The reader's end of a full queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FullEnd {
    pub slot: Slot,
    pub queue: u32,
    /// The share of the writer's end, if that is in another shard.
    pub far_share: u64,
}

/// The position at or before which a writer should put its markers, or `u64::MAX` for any: for a backlog that is large, and
/// for one that may become so.
pub type Rewind = [u64; 2];

/// How the two ends of a channel agree on what a checkpoint saves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CheckpointMessage {
    /// To the reader: the writer took its snapshot at this position, so long after the last source that it knows of took its own.
    Marker(u64, Time),
    /// To the writer: the reader has taken its snapshot and cannot go on without the marker.
    Hurry,
    /// To the writer: the reader has taken its snapshot, so save what has not been sent.
    SaveRest,
    /// To the reader: the writer saves the tokens from this index on.
    Handoff(u64),
    /// To the reader: the writer gave an older snapshot, from this position.
    OlderMarker(u64),
}

/// What a worker tells one of its shards.
#[derive(Debug)]
pub enum Order {
    /// A piece of the checkpoint, for the process with this index.
    Restore(u32, Piece, Staged),
    /// There are no more pieces.
    Arm,
    /// Something that the leader tells every shard.
    Directive(Directive),
    /// The next checkpoint keeps only some of a committed one's tokens.
    SaveAgain {
        /// The committed checkpoint.
        committed: u64,
        /// By the process that saved them and their channel: the start of the first piece that is not kept.
        from: Arc<BTreeMap<(ProcessId, ChannelId), u64>>,
    },
    /// The keeper has no floor from before the report with this number, so the input before that can be released.
    FloorKept(u64),
    /// Take fresh snapshots, and report a floor even if it has not risen, or that there is none.
    RaiseFloor,
    /// The worker has forgotten the floor. Give back its memory, and that of kept tokens.
    DropFloor,
    /// An answer from the worker's disk.
    Disk(crate::DiskReply),
    /// The answer to [`Report::Save`].
    Saved(Box<Saving>),
    /// What it asked for is in the log.
    Permit(kahn_protocol::directive::Permit),
    /// There is room again for bytes going to the store.
    StagingRoom,
    /// Give back unused grants; with `squeeze`, also let full queues drain to their starting size.
    Reclaim {
        /// Whether to squeeze.
        squeeze: bool,
    },
    /// Tokens from the journal for the end with this index, and whether they are the last.
    Tokens(u32, Batch, bool),
}

/// What a shard tells its worker.
#[derive(Debug)]
pub enum Report {
    /// It is restored and can take messages.
    Ready,
    /// A sink's next bytes.
    Output(Output),
    /// A piece of a checkpoint.
    Piece {
        /// The checkpoint.
        number: u64,
        /// Whose piece it is.
        process: ProcessId,
        /// Which tokens it holds.
        tokens: Option<TokenSpan>,
        /// The piece.
        piece: Piece,
        /// Its charge.
        staged: Staged,
    },
    /// Call [`Saving::save`] on another thread.
    Save(Box<Saving>),
    /// This checkpoint keeps the last one's pieces of a channel that have certain tokens.
    Keep {
        /// The checkpoint.
        number: u64,
        /// The process that saved them.
        process: ProcessId,
        /// The channel.
        channel: ChannelId,
        /// The tokens' indexes.
        tokens: Range<u64>,
    },
    /// It has reported all its pieces of this checkpoint.
    CheckpointDone {
        /// The checkpoint.
        number: u64,
        /// The byte offset at which each of its live sources was at its snapshot.
        fed: Vec<(ProcessId, u64)>,
        /// Whether it leaves nothing to a later life.
        is_last: bool,
    },
    /// Its floor has risen.
    Floor(Rise),
    /// It has no floor. This is numbered and answered as a [`Rise`] is.
    NoFloor(u64),
    /// A live source has room for more of its journal.
    ReadJournal(JournalRead),
    /// The other shards should give memory back.
    ShortOfMemory {
        /// As in [`Order::Reclaim`].
        squeeze: bool,
        /// Floors and kept tokens should go too.
        needs_floors: bool,
    },
    /// Its counters so far.
    Usage(Box<Usage>),
    /// What its processes are doing.
    Glance(kahn_protocol::glance::Glance),
    /// Something for the leader.
    Notice(Notice),
}

/// What is new in a shard's floor.
#[derive(Debug)]
pub struct Rise {
    /// It counts from 1 in each life.
    pub number: u64,
    /// It has every process, and so needs no earlier one.
    pub is_whole: bool,
    /// Each replaces all that the floor had of its process.
    pub processes: Vec<ProcessFloor>,
    /// They pay for it on its way. The worker drops them before it charges what it holds.
    pub charges: Vec<Staged>,
}

/// One process's part of a floor.
#[derive(Debug)]
pub struct ProcessFloor {
    /// The process.
    pub process: ProcessId,
    /// Where it would start again.
    pub snapshot: kahn_protocol::checkpoint::Snapshot,
    /// The tokens that it owes.
    pub owed: Vec<(TokenSpan, Batch)>,
    /// For a live source, its byte offset in the journal.
    pub fed: Option<u64>,
}

/// A sink's next bytes.
#[derive(Debug)]
pub struct Output {
    /// The sink.
    pub sink: ProcessId,
    /// Where they start.
    pub from: SinkPosition,
    /// Where they end.
    pub to: SinkPosition,
    /// The bytes are the last `to.bytes - from.bytes` of these tokens.
    pub batch: Batch,
    /// Set if they are its last.
    pub ending: Option<Ending>,
    /// Their charge.
    pub staged: Staged,
}

impl Output {
    /// The part that lies beyond what is saved, if any does. An error says that it differs from that.
    pub fn beyond(mut self, saved: SinkPosition) -> Result<Option<Self>, ProcessId> {
        if self.to.bytes < saved.bytes {
            return if self.ending.is_some() { Err(self.sink) } else { Ok(None) };
        } else if self.from.bytes <= saved.bytes {
            let mut earlier = (self.batch.payload_bytes() - (self.to.bytes - self.from.bytes)) as usize;
            for run in self.batch.runs() {
                let bytes = &run.bytes()[earlier.min(run.bytes().len())..];
                earlier -= run.bytes().len() - bytes.len();
                self.from.advance(&bytes[..bytes.len().min((saved.bytes - self.from.bytes) as usize)]);
            }
            if self.from != saved {
                return Err(self.sink);
            }
        }
        Ok((self.from.bytes < self.to.bytes || self.ending.is_some()).then_some(self))
    }
}

/// A live source's request for tokens.
#[derive(Clone, Debug)]
pub struct JournalRead {
    /// The index of the end that they go to.
    pub end: u32,
    /// The source.
    pub process: ProcessId,
    /// Its name.
    pub source: String,
    /// The offset of the first byte.
    pub offset: u64,
    /// Bytes in a token.
    pub token_bytes: u64,
    /// The most tokens.
    pub tokens: u64,
    /// Whether to wait for input that has yet to come. If not, the answer may have no token.
    pub may_wait: bool,
}
