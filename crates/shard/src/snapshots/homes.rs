//! A shard's two checkpoints. A durable one can take many seconds, so light ones are taken meanwhile.

use kahn_process::engine::Queue;
use kahn_protocol::light::Home;

use super::Snapshots;
use crate::index::{ProcessIndex, QueueIndex};

pub(crate) const HOMES: [Home; 2] = [Home::Durable, Home::Light];

pub(crate) struct Homes([Snapshots; 2]);

impl Homes {
    pub fn new(processes: usize, queues: usize) -> Self {
        Self(HOMES.map(|home| Snapshots::new(home, processes, queues)))
    }

    #[inline]
    pub fn of(&mut self, home: Home) -> &mut Snapshots {
        &mut self.0[home as usize]
    }

    #[inline]
    pub fn has_candidates(&self) -> bool {
        self.0.iter().any(Snapshots::has_candidates)
    }

    #[inline]
    pub fn consider(&mut self, index: ProcessIndex) {
        self.0.iter_mut().for_each(|snapshots| snapshots.consider(index));
    }

    #[inline]
    pub fn holds_tokens(&self, index: QueueIndex, queue: &Queue) -> bool {
        self.0.iter().any(|snapshots| snapshots.holds_tokens(index, queue))
    }

    #[inline]
    pub fn is_saving_inputs(&self, index: ProcessIndex) -> bool {
        self.0.iter().any(|snapshots| snapshots.is_saving_inputs(index))
    }

    pub fn void(&mut self) {
        self.0.iter_mut().for_each(Snapshots::void);
    }
}
