//! A worker: the loop around its node, and what that starts.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kahn_core::io::{Action, Input};
use kahn_core::{Node, NodeConfig};
use kahn_ingest::{Array, DiskSettings, HOLDER_GREETING, Journal, Memo, Service};
use kahn_process::Registry;
use kahn_process::engine::JobRun;
use kahn_protocol::budget::Budget;
use kahn_protocol::plan::Contact;
use kahn_shard::Report;
use kahn_store::{Patience, Store};
use kahn_transport::{Listener, RELAY_GREETING, RESUMPTION_GREETING, Streams};
use tokio::io::AsyncReadExt;
use tokio::runtime::Handle;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{Notify, watch};

use crate::clock::RealClock;
use crate::driver::Driver;
use crate::gathering::Puts;
use crate::inputs::{Event, Inputs};
use crate::lane::Lanes;
use crate::peers::Peers;
use crate::releases::{self, Redials, Strangers};
use crate::requests::Storage;
use crate::spilling::Spiller;
use crate::upkeep::keep_watch;
use crate::wire::{self, Greeting};
use crate::{cores, machine, memory, requests, timings};

/// Under the 30 s after which service managers commonly kill.
const TERMINATION_GRACE: Duration = Duration::from_secs(25);
/// A listener waits no longer for its store before it goes by the map on its disk.
const OPENING_TIME: Duration = Duration::from_millis(500);
const RELIEF_RETRY: Duration = Duration::from_secs(5);
/// With nothing but output to see to, the node rests this many times as long as it has just worked.
const REST_PER_WORK: u32 = 30;
/// A shorter rest would save nothing, since timers count milliseconds.
const LEAST_REST: Duration = Duration::from_millis(2);
const LONGEST_REST: Duration = Duration::from_millis(10);
/// Handshakes may take this part of a worker's memory, at the worst. It is the allocator's slack.
const HANDSHAKES_PART: u64 = 16;
/// Streams to other machines keep what has not been read yet. No budget covers that, since the lanes have it all
/// forgotten when memory is cramped.
const UNACKNOWLEDGED_PART: u64 = 32;
/// Live input on its way from the store may take this part, which is an eighth of that slack.
const READS_PART: u64 = 128;

/// How a worker is set up.
#[derive(Clone, Debug)]
pub struct WorkerConfig {
    /// The store's directory or URL.
    pub store: String,
    /// Where to listen. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// A name that it shares with the workers that are apt to be lost with it.
    pub domain: Option<String>,
    /// Threads for processes.
    pub threads: u32,
    /// The most that its resident size may reach.
    pub memory: u64,
    /// Where it holds antennas' samples and backlogs, if it does.
    pub disk: Option<DiskSettings>,
    /// How much of `memory` it sets aside for those samples, if not the usual part.
    pub antenna_memory: Option<u64>,
    /// If it is to run one job and no other, that job's folder.
    pub only_job: Option<String>,
}

/// Runs a worker on this thread and some of its own. It returns once it has been drained, and the process
/// should then exit.
pub fn run_worker(config: WorkerConfig, registry: Registry) -> Result<()> {
    crate::crash::install();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime
        .worker_threads(config.threads.div_ceil(2) as usize)
        .max_blocking_threads(16)
        .thread_keep_alive(memory::BLOCKING_THREAD_LIFE)
        .thread_stack_size(kahn_ingest::STACK_BYTES)
        .thread_name("io");
    // Their sockets stay open until the process ends, so that their closing tells that it has.
    let bulk = ManuallyDrop::new(runtime.on_thread_park(memory::tidy).enable_all().build()?);
    // The node, its links and the log have this thread to themselves. The threads that carry tokens wait for
    // lanes' locks, and on a busy machine a heartbeat would be seconds late behind them.
    let control = tokio::runtime::Builder::new_current_thread()
        .thread_name("log")
        .thread_keep_alive(memory::BLOCKING_THREAD_LIFE)
        .enable_all()
        .build()?;
    ManuallyDrop::new(control).block_on(serve(config, Arc::new(registry), bulk.handle()))
}

/// A listener cannot choose what it is sent, so its antennas come before any job.
fn budget(config: &WorkerConfig, needed: u64, address: SocketAddr) -> Result<Budget> {
    let (memory, threads) = (config.memory, config.threads);
    let usual = config.antenna_memory.unwrap_or(Service::memory(memory));
    let budget = Budget::setting_aside(needed.clamp(usual, memory), memory, threads);
    if needed > usual {
        let why = format!("the antennas that the map gives {address} need {} MiB", needed.div_ceil(1 << 20));
        ensure!(
            budget.limit() > 0,
            "{why}, which its --memory cannot hold; give it more, or map them to others"
        );
        tracing::warn!("{why}, which is more than it would set aside, so jobs get less");
    }
    Ok(budget)
}

/// Refuses the disk of the store of which this one is a copy, or the reverse.
pub fn check_disk(directory: &Path, store: &Store) -> Result<()> {
    let names = store.names();
    let has_moved = |location: &str| {
        let is_empty = |mut entries: std::fs::ReadDir| entries.next().is_none();
        let is_gone =
            std::fs::read_dir(location).map_or_else(|error| error.kind() == ErrorKind::NotFound, is_empty);
        let leads_here = std::fs::canonicalize(location)
            .is_ok_and(|path| names.iter().any(|name| path == Path::new(name)));
        // The original of a copy may only be unmounted.
        Path::new(location).is_absolute() && (is_gone && !store.is_copy() || leads_here)
    };
    let run_in = |names: &[String]| JobRun { store: names.to_vec(), ..JobRun::default() };
    let is_own = |known: &[String]| {
        run_in(&names).is_in_store_of(&run_in(known))
            || known.first().is_some_and(|location| names.first() == Some(location) || has_moved(location))
    };
    kahn_disk::check_store(directory, store.is_copy(), is_own)
        .with_context(|| format!("{} cannot be this worker's disk", directory.display()))
}

/// A worker that starts before its store is mounted makes one beneath. Its disk must not stay that one's.
async fn release_disk_if_hidden(config: &WorkerConfig, store: &Store) {
    if let Some(disk) = &config.disk
        && store.is_hidden().await
        && let Err(error) = kahn_disk::release_if_unused(&disk.directory)
    {
        tracing::warn!("cannot release {}: {error:#}", disk.directory.display());
    }
}

/// A holder that was started before its store answered.
struct Early {
    holder: Service,
    budget: Budget,
    /// An address that refuses connections is taken to have no listener, so this one stays silent.
    _port: tokio::net::TcpListener,
}

async fn listen_early(config: &WorkerConfig) -> Result<Option<Early>> {
    let (Some(disk), address) = (&config.disk, kahn_transport::advertised_address(config.listen)) else {
        return Ok(None);
    };
    let Some(memo) = Memo::read(&disk.directory, &config.store, address) else { return Ok(None) };
    let budget = budget(config, memo.needed_memory(address), address)?;
    let _port = tokio::net::TcpListener::bind(config.listen).await?;
    let holder = Service::start_by(memo, disk.clone(), (config.listen, address), budget.set_aside()).await?;
    tracing::info!("until the store answers, this worker listens by the map on its disk");
    Ok(Some(Early { holder, budget, _port }))
}

/// A worker may be started before its store, or while that is down. Antennas do not wait for that, so the opening has all
/// that a listener needs of the store.
async fn open_store(config: &WorkerConfig) -> Result<((Store, Journal), Option<(Service, Budget)>)> {
    let mut opening = std::pin::pin!(async {
        let store = Patience::await_store(|| Store::open(&config.store)).await?;
        let journal = Journal::with_room(store.clone(), config.memory / READS_PART);
        if config.disk.is_some() {
            Service::read_map(&journal).await?;
        }
        anyhow::Ok((store, journal))
    });
    if let Ok(store) = tokio::time::timeout(OPENING_TIME, &mut opening).await {
        return Ok((store?, None));
    }
    let has_opened = Notify::new();
    // Its network may come up later. A try that has begun is never dropped, since it has the disk and the port.
    let early = async {
        let mut has_warned = false;
        loop {
            match listen_early(config).await {
                Ok(Some(early)) => return Some(early),
                Err(error) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!("cannot listen until the store answers: {error:#}")
                }
                _ => {}
            }
            if tokio::time::timeout(OPENING_TIME, has_opened.notified()).await.is_ok() {
                return None;
            }
        }
    };
    let opening = async {
        let store = opening.await;
        has_opened.notify_one();
        store
    };
    let (store, early) = tokio::join!(opening, early);
    Ok((store?, early.map(|early| (early.holder, early.budget))))
}

async fn serve(config: WorkerConfig, registry: Arc<Registry>, bulk: &Handle) -> Result<()> {
    let mut terminations = signal(SignalKind::terminate())?;
    let ((store, journal), early) = tokio::select! {
        opened = open_store(&config) => opened?,
        _ = terminations.recv() => return Ok(()),
    };
    let credentials = store.credentials();
    let listener = bulk
        .spawn(Listener::bind_within(config.listen, credentials.clone(), config.memory / HANDSHAKES_PART))
        .await?;
    let listener = listener.with_context(|| format!("cannot listen on {}", config.listen))?;
    let id = getrandom::u64().map_err(|error| anyhow::anyhow!("no random numbers: {error}"))?;
    let contact = Contact { id, address: kahn_transport::advertised_address(listener.local_addr()) };
    tracing::info!("worker {id:x} listens on {}", contact.address);
    let streams = {
        let _entered = bulk.enter();
        let streams = Streams::new(credentials, contact.address, config.memory / UNACKNOWLEDGED_PART);
        kahn_store::SERVERS.share_with(&streams);
        streams
    };
    journal.array().call_over(streams.clone());
    let addresses = (listener.local_addr(), contact.address);
    let (early, early_budget) = early.unzip();
    let budget = Arc::new(match early_budget {
        Some(budget) => budget,
        None if config.disk.is_none() => Budget::for_worker(config.memory, config.threads),
        None => budget(&config, Service::needed_memory(&journal, contact.address).await?, contact.address)?,
    });
    memory::configure(config.memory, budget.clone());
    let holder = match config.disk.clone() {
        Some(disk) => {
            let directory = disk.directory.clone();
            check_disk(&directory, &store)?;
            let holder = match early {
                Some(holder) => holder,
                None => Service::start(&journal, disk, addresses, budget.set_aside()).await?,
            };
            holder.join(&journal, &config.store).await?;
            // A disk that is full must still serve what it has.
            if let Err(error) = kahn_disk::note_store(&directory, &store.names()) {
                tracing::warn!("cannot note in {} which store it serves: {error:#}", directory.display());
            }
            Some(holder)
        }
        None => None,
    };

    let ((inputs, mut events), clock) = (Inputs::channel(), RealClock::start());
    let peers = |lanes| {
        let _entered = bulk.enter();
        Peers::new(contact, streams, inputs.clone(), lanes)
    };
    let lanes = Lanes::start(config.threads, registry.clone(), peers, inputs.clone(), clock)?;
    if let Some(holder) = holder.clone() {
        _ = lanes.spiller.set(Spiller::start(holder, budget.clone(), Arc::downgrade(&lanes))?);
    }
    let (runs, has_runs) = watch::channel(HashMap::new());
    let puts = Arc::new(Puts::new(id, store.clone(), budget.clone(), lanes.peers.streams.clone()));
    if let Some(mut maps) = holder.as_ref().map(Service::maps) {
        let inputs = inputs.clone();
        tokio::spawn(async move {
            maps.mark_changed();
            while maps.changed().await.is_ok() {
                let listening = maps.borrow_and_update().as_ref().map(|map| map.listening(contact.address));
                inputs.give(Input::Listening(listening.unwrap_or_default()));
            }
        });
    }
    bulk.spawn(accept(listener, holder, puts.clone(), lanes.peers.clone(), inputs.clone()));

    bulk.spawn(cores::report(config.threads, has_runs.clone(), inputs.clone()));
    bulk.spawn(requests::report_traffic(inputs.clone()));
    bulk.spawn(machine::report(config.threads, has_runs.clone(), inputs.clone()));
    bulk.spawn(keep_watch(lanes.clone(), has_runs, budget.clone()));
    let (terminated, is_terminated) = watch::channel(false);
    let grace = tokio::spawn(drain_when_terminated(terminations, terminated, inputs.clone()));
    let array = journal.array().clone();
    let timings = timings::take(&registry, (!contact.address.ip().is_loopback()).then_some(config.threads));
    let mut node = Node::new(
        NodeConfig {
            contact,
            domain: config.domain.clone(),
            threads: config.threads,
            budget,
            registry,
            timings,
            only_job: config.only_job.clone(),
        },
        clock.moment(),
    );
    // Busy hosts, and floors for unpaced jobs, let seats leave slow machines with no spare. That is off, since on real machines
    // it has gained nothing, and has often made a job slower. Turn it on where some stay far too slow, and spares are few. See
    // `journal/decisions/whom-to-relieve.md`.
    if std::env::var_os("KAHN_GUESTS").is_none() {
        node.move_only_to_spares();
    }
    // A copy cuts a moving seat's pause from hundreds of milliseconds to tens. It is off, since it has not lowered a job's lag,
    // and in a few simulated runs a deadlock outlasts it. Turn it on once those are traced. See
    // `journal/decisions/a-copy-of-a-late-seat.md`.
    if std::env::var_os("KAHN_COPIES").is_none() {
        node.move_plainly();
    }
    let storage = Storage::new(store.clone(), journal, puts, config.memory);
    let mut driver = Driver::new(store.clone(), storage, bulk.clone(), inputs, lanes, runs);
    let (mut arrived, mut superseded) = (vec![], std::pin::pin!(store.superseded()));
    let mut redials = Redials::default();
    loop {
        memory::tidy();
        let began = Instant::now();
        let due = node.advance(clock.moment());
        clock.set_start_deadline(node.start_deadline());
        let rest = (began.elapsed() * REST_PER_WORK).min(LONGEST_REST);
        for action in std::iter::from_fn(|| node.action()) {
            if matches!(action, Action::Exit) {
                if config.disk.is_some() {
                    tokio::select! {
                        () = hand_samples_on(&array, contact.address, &is_terminated) => {}
                        _ = grace => tracing::warn!("it leaves before others have copied its samples"),
                    }
                }
                return Ok(());
            } else if let Action::Dial(_, leader) = action {
                redials.note(leader, &store);
            }
            driver.carry_out(action);
        }
        tokio::select! {
            _ = tokio::time::timeout(clock.until(due), events.recv_many(&mut arrived, 1024)) => {}
            error = &mut superseded => {
                release_disk_if_hidden(&config, &store).await;
                return Err(error.into());
            }
        }
        // Advancing looks at every job, and output comes a few tokens at a time, so let more of that gather.
        let is_output = |event: &Event| matches!(event, Event::Input(Input::Report(_, _, Report::Output(_))));
        if rest >= LEAST_REST && !arrived.is_empty() && arrived.iter().all(is_output) {
            tokio::time::sleep(rest).await;
            arrived.extend(std::iter::from_fn(|| events.try_recv().ok()));
        }
        let moment = clock.moment();
        for event in arrived.drain(..) {
            match event {
                Event::Exit => return Ok(()),
                Event::Accepted(first, from, end) => driver.take_link(first, from, end),
                Event::Input(input) if driver.is_wanted(&input) => node.handle(moment, input),
                Event::Input(_) => {}
            }
        }
    }
}

/// `kahn drain` has waited for this beforehand, but the other holders may have died since.
async fn hand_samples_on(array: &Array, address: SocketAddr, is_terminated: &watch::Receiver<bool>) {
    while let Err(why) = array.await_relief(address, &[]).await {
        if *is_terminated.borrow() {
            return tracing::warn!("it leaves, though {why:#}");
        }
        tracing::warn!("it runs no more jobs, but stays as a holder: {why:#}");
        tokio::time::sleep(RELIEF_RETRY).await;
    }
}

/// A second signal, or a checkpoint that takes too long, ends the worker as a crash would.
async fn drain_when_terminated(mut signals: Signal, terminated: watch::Sender<bool>, inputs: Inputs) {
    signals.recv().await;
    terminated.send_replace(true);
    inputs.give(Input::Drain);
    _ = tokio::time::timeout(TERMINATION_GRACE, signals.recv()).await;
    inputs.send(Event::Exit);
}

async fn accept(
    listener: Listener,
    holder: Option<Service>,
    puts: Arc<Puts>,
    peers: Arc<Peers>,
    inputs: Inputs,
) {
    let strangers = Arc::new(Strangers::default());
    loop {
        let mut stream = match listener.accept().await {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let (puts, peers, inputs) = (puts.clone(), peers.clone(), inputs.clone());
        let (holder, strangers) = (holder.clone(), strangers.clone());
        tokio::spawn(async move {
            let Ok(start) = stream.read_u32_le().await else { return };
            if start == releases::QUESTION {
                return strangers.answer(stream).await;
            } else if start == HOLDER_GREETING {
                return holder.map_or((), |holder| holder.accept(stream, peers.streams.clone()));
            } else if start == RESUMPTION_GREETING {
                return peers.streams.resume(stream).await.unwrap_or(());
            } else if start == RELAY_GREETING {
                return peers.streams.relay(stream).await.unwrap_or(());
            }
            let greeting = wire::read_greeting(&mut (&start.to_le_bytes()[..]).chain(&mut stream)).await;
            match greeting {
                Ok(Ok(Greeting::Offers { from, end })) => {
                    _ = puts.gatherer.serve(peers.streams.watched(end, from, stream)).await
                }
                Ok(Ok(Greeting::Control { from, end })) => inputs.send(Event::Accepted(stream, from, end)),
                Ok(Ok(Greeting::Shards { from, to, end })) => peers.accept(stream, from, to, end).await,
                Ok(Err(protocol)) => strangers.refuse(&stream, protocol),
                Err(error) => tracing::info!("a connection was dropped: {error}"),
            }
        });
    }
}
