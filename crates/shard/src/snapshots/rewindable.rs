//! Which processes can be *rewound*: those that keep little state, as does everything upstream of them.
//!
//! A shard knows only its own processes, so a writer that can be rewound tells its readers in other shards.
//! A rewound writer's replay is not checked, so users' kinds are rewound only within one shard.

use index_vec::IndexVec;

use crate::channels::{Channels, Far};
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::ChannelMessage;
use crate::outbox::Outbox;
use crate::processes::{Process, Processes};

pub(crate) const LARGEST_OLDER_STATE: u64 = 64 << 10;

/// What is known of a process and all that is upstream of it.
#[derive(Clone, Copy, Default)]
struct Upstream {
    /// Inputs whose writers are not known to be rewindable.
    open_inputs: usize,
    spans_shards: bool,
    has_users_kind: bool,
}

pub(super) struct Rewindable {
    /// Writers first.
    order: Vec<ProcessIndex>,
    upstream: IndexVec<ProcessIndex, Upstream>,
    /// Those with no open input, that have yet to be judged.
    ready: Vec<ProcessIndex>,
    /// The inputs whose writers are in other shards, and can be rewound.
    far_inputs: Vec<QueueIndex>,
}

/// Whether a process could be rewound, as far as it alone is concerned.
pub(super) fn is_small(process: &Process) -> bool {
    !process.is_sink && process.state_bytes <= LARGEST_OLDER_STATE
}

impl Rewindable {
    pub fn new(processes: &Processes, channels: &Channels) -> Self {
        let upstream = |process: &Process| Upstream {
            open_inputs: process.inputs().filter(|&queue| channels[queue].is_channel()).count(),
            ..Upstream::default()
        };
        let upstream: IndexVec<_, _> = processes.iter().map(upstream).collect();
        let ready = processes.indexes().filter(|&index| upstream[index].open_inputs == 0).collect();
        Self { order: vec![], upstream, ready, far_inputs: vec![] }
    }

    pub fn order(&self) -> &[ProcessIndex] {
        &self.order
    }

    pub fn far_inputs(&self) -> &[QueueIndex] {
        &self.far_inputs
    }

    /// A queue's writer, in another shard, has said that it can be rewound.
    pub fn note_far_writer(&mut self, channels: &Channels, queue: QueueIndex) {
        self.far_inputs.push(queue);
        self.pass_on(channels[queue].owner(), Upstream { spans_shards: true, ..Upstream::default() });
    }

    /// Adds the processes that have become known to be rewindable.
    pub fn extend(&mut self, processes: &Processes, channels: &Channels, outbox: &mut Outbox) {
        while let Some(index) = self.ready.pop() {
            let (process, mut upstream) = (&processes[index], self.upstream[index]);
            upstream.has_users_kind |= !process.is_trusted;
            if !is_small(process) || (upstream.has_users_kind && upstream.spans_shards) {
                continue;
            }
            self.order.push(index);
            for queue in process.outputs() {
                if let Some(reader) = channels[queue].reader {
                    self.pass_on(reader, upstream);
                } else if matches!(channels[queue].far, Far::Reader(_)) && !upstream.has_users_kind {
                    channels.tell(queue, ChannelMessage::Rewindable, outbox);
                }
            }
        }
    }

    fn pass_on(&mut self, reader: ProcessIndex, writer: Upstream) {
        let upstream = &mut self.upstream[reader];
        upstream.open_inputs -= 1;
        upstream.spans_shards |= writer.spans_shards;
        upstream.has_users_kind |= writer.has_users_kind;
        self.ready.extend((upstream.open_inputs == 0).then_some(reader));
    }
}
