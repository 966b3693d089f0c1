//! Which processes can be *rewound*: those that keep little state, as does everything upstream of them.
//!
//! A shard knows only its own processes, so a writer that can be rewound tells its readers in other shards.
//! A rewound writer's replay is not checked, so users' code is never rewound.

use index_vec::IndexVec;

use crate::channels::{Channels, Far};
use crate::index::{ProcessIndex, QueueIndex};
use crate::message::ChannelMessage;
use crate::outbox::Outbox;
use crate::processes::{Process, Processes};

pub(crate) const LARGEST_OLDER_STATE: u64 = 64 << 10;

pub(super) struct Rewindable {
    /// Writers first.
    order: Vec<ProcessIndex>,
    is_known: IndexVec<ProcessIndex, bool>,
    /// The inputs whose writers are not known to be rewindable.
    open_inputs: IndexVec<ProcessIndex, usize>,
    /// Those with no open input, that have yet to be judged.
    ready: Vec<ProcessIndex>,
    /// The inputs whose writers are in other shards, and can be rewound.
    far_inputs: Vec<QueueIndex>,
}

/// Whether a process could be rewound, as far as it alone is concerned.
pub(super) fn is_small(process: &Process) -> bool {
    !process.is_sink && !process.runs_users_code && process.state_bytes <= LARGEST_OLDER_STATE
}

impl Rewindable {
    pub fn new(processes: &Processes, channels: &Channels) -> Self {
        let count =
            |process: &Process| process.inputs().filter(|&queue| channels[queue].is_channel()).count();
        let open_inputs: IndexVec<_, _> = processes.iter().map(count).collect();
        let ready = processes.indexes().filter(|&index| open_inputs[index] == 0).collect();
        let is_known = processes.iter().map(|_| false).collect();
        Self { order: vec![], is_known, open_inputs, ready, far_inputs: vec![] }
    }

    pub fn order(&self) -> &[ProcessIndex] {
        &self.order
    }

    pub fn has(&self, index: ProcessIndex) -> bool {
        self.is_known[index]
    }

    pub fn far_inputs(&self) -> &[QueueIndex] {
        &self.far_inputs
    }

    /// A queue's writer, in another shard, has said that it can be rewound.
    pub fn note_far_writer(&mut self, channels: &Channels, queue: QueueIndex) {
        if !self.far_inputs.contains(&queue) {
            self.far_inputs.push(queue);
            self.pass_on(channels[queue].owner());
        }
    }

    /// Adds the processes that have become known to be rewindable.
    pub fn extend(&mut self, processes: &Processes, channels: &Channels, outbox: &mut Outbox) {
        while let Some(index) = self.ready.pop() {
            let process = &processes[index];
            if !is_small(process) {
                continue;
            }
            self.order.push(index);
            self.is_known[index] = true;
            for queue in process.outputs() {
                if let Some(reader) = channels[queue].reader {
                    self.pass_on(reader);
                } else if matches!(channels[queue].far, Far::Reader(_)) {
                    channels.tell(queue, ChannelMessage::Rewindable, outbox);
                }
            }
        }
    }

    fn pass_on(&mut self, reader: ProcessIndex) {
        self.open_inputs[reader] -= 1;
        self.ready.extend((self.open_inputs[reader] == 0).then_some(reader));
    }
}
