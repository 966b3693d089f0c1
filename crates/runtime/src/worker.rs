//! A worker: the loop around its node, and what that starts.

use std::collections::HashMap;
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kahn_core::budget::Budget;
use kahn_core::control::Control;
use kahn_core::io::{Action, Input, Link, Request, Ticket};
use kahn_core::ledger::RunId;
use kahn_core::plan::Contact;
use kahn_core::{Node, NodeConfig};
use kahn_process::Registry;
use kahn_store::Store;
use kahn_transport::{Credentials, Listener, Stream};
use tokio::runtime::Handle;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::sync::watch;
use tokio::task::AbortHandle;

use crate::clock::RealClock;
use crate::lane::{Lanes, Mail};
use crate::peers::Peers;
use crate::requests::Storage;
use crate::wire::{self, Greeting};
use crate::{links, memory, timings};

/// How often lanes in long firings are looked at while there are runs.
const WATCH_PERIOD: Duration = Duration::from_millis(20);
/// While every look finds them asleep, the period doubles up to this.
const LONGEST_WATCH_PERIOD: Duration = Duration::from_millis(320);
const FOLLOW_PERIOD: Duration = Duration::from_secs(2);
/// A worker that has had no runs for this long gives back all the memory that it can.
const REST_AFTER: Duration = Duration::from_millis(1500);
/// Under the 30 s after which service managers commonly kill.
const TERMINATION_GRACE: Duration = Duration::from_secs(25);

/// How a worker is set up.
#[derive(Clone, Debug)]
pub struct WorkerConfig {
    /// The store's directory or URL.
    pub store: String,
    /// Where to listen. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// Threads for processes.
    pub threads: u32,
    /// The most that its resident size may reach.
    pub memory: u64,
}

enum Event {
    Input(Input),
    Accepted(Stream),
    Exit,
}

/// The way to the node, from any thread.
#[derive(Clone)]
pub(crate) struct Inputs(UnboundedSender<Event>);

impl Inputs {
    pub fn give(&self, input: Input) {
        _ = self.0.send(Event::Input(input));
    }
}

/// Runs a worker on this thread and some of its own. It returns once it has been drained, and the process
/// should then exit.
pub fn run_worker(config: WorkerConfig, registry: Registry) -> Result<()> {
    memory::configure(config.memory);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(config.threads.div_ceil(2) as usize).max_blocking_threads(16).thread_name("io");
    // Their sockets stay open until the process ends, so that their closing tells that it has.
    let bulk = ManuallyDrop::new(runtime.on_thread_park(memory::tidy).enable_all().build()?);
    // The node, its links and the log have this thread to themselves. The threads that carry tokens wait for
    // lanes' locks, and on a busy machine a heartbeat would be seconds late behind them.
    let control = tokio::runtime::Builder::new_current_thread().thread_name("log").enable_all().build()?;
    ManuallyDrop::new(control).block_on(serve(config, Arc::new(registry), bulk.handle()))
}

async fn serve(config: WorkerConfig, registry: Arc<Registry>, bulk: &Handle) -> Result<()> {
    let store = open_patiently(&config.store).await?;
    let credentials = store.credentials();
    let listener = bulk.spawn(Listener::bind(config.listen, credentials.clone())).await?;
    let listener = listener.with_context(|| format!("cannot listen on {}", config.listen))?;
    let id = getrandom::u64().map_err(|error| anyhow::anyhow!("no random numbers: {error}"))?;
    let contact = Contact { id, address: kahn_transport::advertised_address(listener.local_addr()) };
    tracing::info!("worker {id:x} listens on {}", contact.address);

    let (sender, mut events) = mpsc::unbounded_channel();
    let (inputs, clock) = (Inputs(sender), RealClock::start());
    let peers = |lanes| {
        let _entered = bulk.enter();
        Peers::new(id, credentials.clone(), inputs.clone(), lanes)
    };
    let lanes = Lanes::start(config.threads, registry.clone(), peers, inputs.clone(), clock)?;
    let (runs, has_runs) = watch::channel(HashMap::new());
    bulk.spawn(accept(listener, lanes.peers.clone(), inputs.clone()));

    let budget = Arc::new(Budget::for_worker(config.memory, config.threads));
    bulk.spawn(keep_watch(lanes.clone(), has_runs, budget.clone()));
    tokio::spawn(drain_when_terminated(signal(SignalKind::terminate())?, inputs.clone()));
    let timings = timings::take(&registry, (!contact.address.ip().is_loopback()).then_some(config.threads));
    let mut node =
        Node::new(NodeConfig { contact, threads: config.threads, budget, registry, timings }, clock.moment());
    let (links, requests) = Default::default();
    let mut driver = Driver {
        storage: Storage::new(store),
        bulk: bulk.clone(),
        credentials,
        inputs,
        lanes,
        runs,
        links,
        requests,
        accepted: 0,
    };
    let mut arrived = vec![];
    loop {
        memory::tidy();
        let due = node.advance(clock.moment());
        for action in std::iter::from_fn(|| node.action()) {
            if matches!(action, Action::Exit) {
                return Ok(());
            }
            driver.carry_out(action);
        }
        _ = tokio::time::timeout(clock.until(due), events.recv_many(&mut arrived, 1024)).await;
        let moment = clock.moment();
        for event in arrived.drain(..) {
            match event {
                Event::Exit => return Ok(()),
                Event::Accepted(stream) => driver.take_link(stream),
                Event::Input(input) if driver.is_wanted(&input) => node.handle(moment, input),
                Event::Input(_) => {}
            }
        }
    }
}

/// A second signal, or a checkpoint that takes too long, ends the worker as a crash would.
async fn drain_when_terminated(mut signals: Signal, inputs: Inputs) {
    signals.recv().await;
    inputs.give(Input::Drain);
    _ = tokio::time::timeout(TERMINATION_GRACE, signals.recv()).await;
    _ = inputs.0.send(Event::Exit);
}

/// A worker may be started before its store, or while that is down.
async fn open_patiently(location: &str) -> Result<Store> {
    loop {
        match Store::open(location).await {
            Err(error) if error.is_transient() => tracing::warn!("{error}"),
            result => return Ok(result?),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn accept(listener: Listener, peers: Arc<Peers>, inputs: Inputs) {
    loop {
        let mut stream = match listener.accept().await {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let (peers, inputs) = (peers.clone(), inputs.clone());
        tokio::spawn(async move {
            match wire::read_greeting(&mut stream).await {
                Ok(Greeting::Control) => _ = inputs.0.send(Event::Accepted(stream)),
                Ok(Greeting::Shards { from, to, patience }) => peers.accept(stream, from, to, patience).await,
                Err(error) => tracing::info!("a connection was dropped: {error}"),
            }
        });
    }
}

type Runs = HashMap<RunId, Arc<[Contact]>>;

async fn keep_watch(lanes: Arc<Lanes>, mut runs: watch::Receiver<Runs>, budget: Arc<Budget>) {
    let has_runs = |runs: &Runs| !runs.is_empty();
    loop {
        if tokio::time::timeout(REST_AFTER, runs.wait_for(has_runs)).await.is_err() {
            lanes.renew();
            // The old threads take a moment to end.
            tokio::time::sleep(5 * WATCH_PERIOD).await;
            memory::rest(&budget);
            _ = runs.wait_for(has_runs).await;
        }
        let (mut period, mut follow_at) = (WATCH_PERIOD, Instant::now());
        while has_runs(&runs.borrow()) {
            if Instant::now() >= follow_at {
                memory::follow(&budget);
                follow_at = Instant::now() + FOLLOW_PERIOD;
            }
            tokio::time::sleep(period).await;
            lanes.watch();
            period = if lanes.is_any_busy() { WATCH_PERIOD } else { (2 * period).min(LONGEST_WATCH_PERIOD) };
        }
    }
}

struct Driver {
    storage: Storage,
    bulk: Handle,
    credentials: Credentials,
    inputs: Inputs,
    lanes: Arc<Lanes>,
    runs: watch::Sender<Runs>,
    links: HashMap<Link, UnboundedSender<Control>>,
    requests: HashMap<Ticket, AbortHandle>,
    accepted: u64,
}

impl Driver {
    fn take_link(&mut self, stream: Stream) {
        self.accepted += 1;
        let (link, (sender, outgoing)) = (Link::Accepted(self.accepted), mpsc::unbounded_channel());
        self.links.insert(link, sender);
        tokio::spawn(links::accept(link, stream, outgoing, self.inputs.clone()));
    }

    /// Also forgets the link or request that the input ends.
    fn is_wanted(&mut self, input: &Input) -> bool {
        match input {
            Input::Answer(ticket, _) => self.requests.remove(ticket).is_some(),
            Input::Received(link, _) => self.links.contains_key(link),
            Input::Closed { link, .. } => self.links.remove(link).is_some(),
            _ => true,
        }
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Request(ticket, request) => {
                let (storage, inputs) = (self.storage.clone(), self.inputs.clone());
                let is_log = matches!(
                    request,
                    Request::ReadLog { .. } | Request::Append { .. } | Request::Compact { .. }
                );
                let task = if is_log { Handle::current() } else { self.bulk.clone() }.spawn(async move {
                    let result = storage.perform(request).await;
                    inputs.give(Input::Answer(ticket, result.map_err(|error| format!("{error:#}"))));
                });
                self.requests.insert(ticket, task.abort_handle());
            }
            Action::Cancel(ticket) => self.requests.remove(&ticket).iter().for_each(AbortHandle::abort),
            Action::Dial(link, to) => {
                let (sender, outgoing) = mpsc::unbounded_channel();
                self.links.insert(link, sender);
                tokio::spawn(links::dial(link, to, self.credentials.clone(), outgoing, self.inputs.clone()));
            }
            Action::Send(link, message) => {
                _ = self.links.get(&link).map(|sender| sender.send(message).is_ok())
            }
            Action::HangUp(link) => drop(self.links.remove(&link)),
            Action::StartRun(run, workers) => {
                self.runs.send_modify(|runs| drop(runs.insert(run, workers.into())))
            }
            Action::StartShard(run, seed) => {
                let (thread, workers) = (seed.plan.seat.thread, self.runs.borrow()[&run].clone());
                self.lanes.post(thread, [Mail::Start(run, Box::new(seed), workers)]);
            }
            Action::Order(run, thread, order) => self.lanes.post(thread, [Mail::Order(run, order)]),
            Action::Exit => {}
            Action::StopRun(run) => {
                self.runs.send_modify(|runs| drop(runs.remove(&run)));
                (0..self.lanes.count()).for_each(|thread| self.lanes.post(thread, [Mail::Stop(run)]));
            }
        }
    }
}
