//! Carrying out a node's actions.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use kahn_core::io::{Action, Input, Link, Ticket};
use kahn_protocol::control::Control;
use kahn_protocol::lives::Tenure;
use kahn_protocol::plan::Contact;
use kahn_store::Store;
use kahn_transport::{End, Stream};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::sync::watch;
use tokio::task::AbortHandle;

use crate::inputs::Inputs;
use crate::lane::{Lanes, Mail};
use crate::requests::Storage;
use crate::{links, memory};

/// Each run's workers.
pub(crate) type Runs = HashMap<Tenure, Arc<[Contact]>>;

pub(crate) struct Driver {
    storage: Storage,
    bulk: Handle,
    store: Store,
    inputs: Inputs,
    lanes: Arc<Lanes>,
    runs: watch::Sender<Runs>,
    links: HashMap<Link, UnboundedSender<Control>>,
    requests: HashMap<Ticket, AbortHandle>,
    accepted: u64,
}

impl Driver {
    pub fn new(
        store: Store,
        storage: Storage,
        bulk: Handle,
        inputs: Inputs,
        lanes: Arc<Lanes>,
        runs: watch::Sender<Runs>,
    ) -> Self {
        let (links, requests) = Default::default();
        Self { storage, bulk, store, inputs, lanes, runs, links, requests, accepted: 0 }
    }

    pub fn take_link(&mut self, first: Stream, from: Option<SocketAddr>, end: End) {
        self.accepted += 1;
        let (link, (sender, outgoing)) = (Link::Accepted(self.accepted), mpsc::unbounded_channel());
        self.links.insert(link, sender);
        // Another runtime's listener has accepted it.
        let opened =
            first.into_this_runtime().map(|first| self.lanes.peers.streams.watched(end, from, first));
        tokio::spawn(links::serve(link, opened, outgoing, self.inputs.clone()));
    }

    /// Also forgets the link or request that the input ends.
    pub fn is_wanted(&mut self, input: &Input) -> bool {
        match input {
            Input::Answer(ticket, _) => self.requests.remove(ticket).is_some(),
            Input::Received(link, _) => self.links.contains_key(link),
            Input::Closed { link, .. } => self.links.remove(link).is_some(),
            _ => true,
        }
    }

    pub fn carry_out(&mut self, action: Action) {
        match action {
            Action::Request(ticket, request) => {
                let (storage, inputs) = (self.storage.clone(), self.inputs.clone());
                let is_log = request.is_for_log();
                let task = if is_log { Handle::current() } else { self.bulk.clone() }.spawn(async move {
                    let result = storage.perform(request).await;
                    inputs.give(Input::Answer(ticket, result.map_err(|error| format!("{error:#}"))));
                });
                self.requests.insert(ticket, task.abort_handle());
            }
            Action::Cancel(ticket) => self.requests.remove(&ticket).iter().for_each(AbortHandle::abort),
            Action::Abort(ticket) => {
                if let Some(put) = self.requests.get(&ticket).filter(|_| self.store.is_bucket()) {
                    put.abort();
                    self.inputs.give(Input::Answer(ticket, Err("its run has ended".into())));
                }
            }
            Action::Dial(link, to) => {
                let (sender, outgoing) = mpsc::unbounded_channel();
                self.links.insert(link, sender);
                let (peers, inputs) = (self.lanes.peers.clone(), self.inputs.clone());
                tokio::spawn(async move {
                    let opened = links::open(&peers.streams, to).await;
                    links::serve(link, opened, outgoing, inputs).await
                });
            }
            Action::Send(link, message) => {
                _ = self.links.get(&link).map(|sender| sender.send(message).is_ok())
            }
            Action::HangUp(link) => drop(self.links.remove(&link)),
            Action::StartRun(run, workers) => {
                self.runs.send_modify(|runs| drop(runs.insert(run, workers.into())))
            }
            Action::Warm(workers) => self.lanes.peers.warm(&workers),
            Action::StartShard(run, seed) => {
                let (thread, workers) = (seed.plan.slot.thread, self.runs.borrow()[&run].clone());
                self.lanes.post(thread, [Mail::Start(run, Box::new(seed), workers, self.store.clone())]);
            }
            Action::Order(run, thread, order) => self.lanes.post(thread, [Mail::Order(run, order)]),
            Action::Save(run, thread, saving) => self.lanes.save(run, thread, saving),
            Action::Split(run, split) => self.lanes.split(run, split),
            // It has the node's priority, since a job that is being placed has nothing else to run.
            Action::Beside(task) => {
                let inputs = self.inputs.clone();
                let thread = std::thread::Builder::new().name("planning".into()).spawn(move || {
                    task.run();
                    inputs.give(Input::TaskDone);
                    memory::tidy();
                });
                thread.expect("a thread can be started");
            }
            Action::Exit => {}
            Action::StopRun(run) => {
                self.runs.send_modify(|runs| drop(runs.remove(&run)));
                (0..self.lanes.count()).for_each(|thread| self.lanes.post(thread, [Mail::Stop(run)]));
            }
        }
    }
}
