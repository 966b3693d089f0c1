//! Threads for the work on a large state, and for the attempts of a sink that is set apart, which would hold up a lane or the node.

use std::sync::Arc;

use kahn_core::io::{Input, Split};
use kahn_protocol::lives::Tenure;
use kahn_shard::{Order, Saving};

use super::{Lanes, Mail, lower_priority};
use crate::{crash, memory};

/// A kind's code gets as much here as on a lane.
const STACK_BYTES: usize = 8 << 20;

impl Lanes {
    pub fn save(self: &Arc<Self>, run: Tenure, thread: u32, mut saving: Box<Saving>) {
        self.beside(move |lanes| {
            crash::enter(Some((run, saving.process_id())));
            saving.save();
            crash::enter(None);
            lanes.post(thread, [Mail::Order(run, Order::Saved(saving))]);
        });
    }

    pub fn split(self: &Arc<Self>, run: Tenure, mut split: Box<Split>) {
        self.beside(move |lanes| {
            split.split();
            lanes.inputs.give(Input::Split(run, split));
        });
    }

    fn beside(self: &Arc<Self>, work: impl FnOnce(&Self) + Send + 'static) {
        let lanes = self.clone();
        let thread =
            std::thread::Builder::new().name("saving".into()).stack_size(STACK_BYTES).spawn(move || {
                lower_priority();
                work(&lanes);
                memory::tidy();
            });
        thread.expect("a thread can be started");
    }
}
