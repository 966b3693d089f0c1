//! The commands, and the arguments that several of them take.

mod ask;
mod cluster;
mod describe;
mod drain;
#[cfg(feature = "radio")]
mod following;
#[cfg(feature = "radio")]
mod framing;
mod http;
mod inspect;
mod journalled;
mod live;
mod local_cluster;
#[cfg(feature = "radio")]
mod observe;
mod output;
mod reference;
mod run;
mod set;
mod setup;
#[cfg(feature = "radio")]
mod steering;
mod stop;
mod watch;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Args, Parser};
use kahn_client::{Client, Status, bad_input};
use kahn_network::{Graph, Network, ProcessSpec};
use kahn_process::Registry;
use tokio::signal::unix::SignalKind;

use crate::ending::{end_at_signals, end_with_owner};
use crate::exit::{self, Exit};
use crate::progress;
use crate::terminal::note;

/// `wait` says what holds a job up once that has lasted this long.
const QUIET_HOLD: Duration = Duration::from_secs(5);
const COPYING_TIME: Duration = Duration::from_secs(10);

const EXAMPLES: &str = "\
To begin:
  kahn observe --seconds 10        observe a simulated sky on this machine
  kahn watch                       see it in a browser, while it runs or afterwards
  kahn export observation results  write what it saved to results/
  kahn run network.toml            run a network of your own; `kahn kinds` lists the parts

On a cluster, start `kahn worker` on each machine and `kahn submit` a network, all with one --store.

Exit codes: 0 finished, 1 failed or cancelled, 2 bad input, 3 deadlocked, 4 out of memory.
KAHN_LOG=info or debug shows more of what happens.";

/// Runs networks of stream processes on many workers, and never hangs because queues filled up
#[derive(Parser)]
#[command(name = "kahn", version, after_help = EXAMPLES)]
pub enum Command {
    /// Run a network to its end on this machine, or resume it
    Run(run::Run),
    /// Run a radio array's observation on this machine, or resume it
    #[cfg(feature = "radio")]
    Observe(Box<observe::Observe>),
    /// Run a network on one thread with unbounded queues, which defines its right output
    Reference(reference::Reference),

    /// Run etcd, MinIO and workers on this machine, to rehearse on
    Cluster(cluster::Cluster),
    /// Set up a store whose log is in etcd
    Init(setup::Init),
    /// Be one worker of a cluster
    Worker(setup::Worker),
    /// Move a worker's processes to the others, and end it
    Drain(drain::Drain),
    /// Hand a network to a cluster, or resume its job
    Submit(run::Submit),
    /// Wait until a job has stopped, and exit as `run` does
    Wait(JobArgument),
    /// Change settings of a running job: point a beam, flag an antenna
    Set(set::Set),
    /// End a job's sources, so that it saves what it has and finishes
    Stop(stop::Stop),
    /// Halt a job where it is; running or submitting it again resumes it
    Cancel(JobArgument),
    /// Delete a stopped job and all that it has saved
    Rm(JobArgument),

    /// Choose the workers that each antenna sends to, or print that map
    #[cfg(feature = "radio")]
    Map(live::Map),
    /// Make gaps of the antennas' samples that a job waits for, if their disks are gone for good
    GiveUp(JobArgument),
    /// Write a stretch of the antennas' samples from the workers' disks, as VDIF
    #[cfg(feature = "radio")]
    Dump(live::Dump),
    /// For `kahn-products`: make VDIF of one of the search's dumps
    #[cfg(feature = "radio")]
    #[command(hide = true)]
    FrameDump(framing::FrameDump),
    /// Send standard input, or a command's output, to a live source
    Feed(live::Feed),
    /// Journal antennas' VDIF packets for their live sources
    #[cfg(feature = "radio")]
    Capture(live::Capture),
    /// Copy an earlier version's spool to the store
    Spool(live::Spool),
    /// Imitate antennas that send VDIF over UDP
    #[cfg(feature = "radio")]
    AntennaSim(live::AntennaSim),

    /// Serve a web page of the cluster, and Prometheus metrics
    Watch(watch::Watch),
    /// Show a job's state, and how much each sink has saved
    Status(inspect::Status),
    /// List a job's growths, deadlocks, stalls and recoveries
    Events(inspect::Events),
    /// List the jobs in a store
    Jobs(inspect::Jobs),
    /// List the live workers, and their memory
    Workers(ask::Workers),
    /// Show what a process is waiting on now, or why its job is not running
    Why(ask::Why),
    /// Write a sink's saved bytes to standard output
    Cat(output::Cat),
    /// Write each sink's saved bytes to DIR/NAME.bin
    Export(output::Export),
    /// Delete the start of a sink's output, once you have read it
    Free(output::Free),

    /// Check a network file without running it
    Check(NetworkFile),
    /// Draw a network in Graphviz's DOT language
    Graph(describe::Picture),
    /// List the kinds of process, or describe one
    Kinds(describe::Kinds),
    /// Print the JSON Schema of network files, for editors
    Schema,
    /// Print a shell's completion script
    Completions(describe::Completions),
}

impl Command {
    pub fn run(self, registry: Registry) -> Result<Exit> {
        // A worker takes SIGTERM as a request to drain.
        let signals = [SignalKind::interrupt(), SignalKind::terminate()];
        end_at_signals(if matches!(self, Self::Worker(_)) { &signals[..1] } else { &signals })?;
        end_with_owner()?;
        let done = match self {
            Self::Run(run) => return block_on(run.run(&registry)),
            #[cfg(feature = "radio")]
            Self::Observe(observe) => return block_on(observe.run(&registry)),
            Self::Reference(reference) => return reference.run(&registry),
            Self::Cluster(cluster) => block_on(cluster.run()),
            Self::Init(init) => block_on(init.run()),
            Self::Worker(worker) => worker.run(registry),
            Self::Drain(drain) => block_on(drain.run()),
            Self::Submit(submit) => block_on(submit.run(&registry)),
            Self::Wait(job) => return block_on(job.wait()),
            Self::Set(set) => block_on(set.run(&registry)),
            Self::Stop(stop) => return block_on(stop.run(&registry)),
            Self::Cancel(job) => block_on(async { job.open().await?.cancel(&job.name).await }),
            Self::Rm(job) => block_on(async { progress::remove(job.open().await?, &job.name).await }),
            #[cfg(feature = "radio")]
            Self::Map(map) => block_on(map.run()),
            Self::GiveUp(job) => block_on(live::give_up(&job)),
            #[cfg(feature = "radio")]
            Self::Dump(dump) => block_on(dump.run()),
            #[cfg(feature = "radio")]
            Self::FrameDump(dump) => dump.run(),
            Self::Feed(feed) => block_on(feed.run()),
            #[cfg(feature = "radio")]
            Self::Capture(capture) => block_on(capture.run()),
            Self::Spool(spool) => block_on(spool.run()),
            #[cfg(feature = "radio")]
            Self::AntennaSim(antennas) => antennas.run(),
            Self::Watch(watch) => block_on(watch.run(&registry)),
            Self::Status(status) => block_on(status.run(&registry)),
            Self::Events(events) => block_on(events.run()),
            Self::Jobs(jobs) => block_on(jobs.run()),
            Self::Workers(workers) => block_on(workers.run()),
            Self::Why(why) => block_on(why.run()),
            Self::Cat(cat) => block_on(cat.run()),
            Self::Export(export) => block_on(export.run()),
            Self::Free(free) => block_on(free.run()),
            Self::Check(file) => describe::check(&file, &registry),
            Self::Graph(picture) => picture.run(&registry),
            Self::Kinds(kinds) => kinds.run(&registry),
            Self::Schema => describe::schema(&registry),
            Self::Completions(completions) => completions.run(),
        };
        done.map(|()| Exit::Success)
    }
}

/// The process that describes the array, which only an observation has.
fn instrument_of(network: &Network) -> Option<&ProcessSpec> {
    network.processes.iter().find(|process| process.kind == "instrument")
}

/// Runs a command on this thread. The runtime's own threads fetch and check saved output meanwhile.
fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime =
        runtime.worker_threads(2).thread_stack_size(kahn_ingest::STACK_BYTES).enable_all().build()?;
    let outcome = runtime.block_on(command);
    // The process's exit ends its threads. A shutdown would detach them as they end, on which glibc can crash.
    std::mem::forget(runtime);
    outcome
}

#[derive(Args)]
pub struct StoreArgument {
    /// Where the cluster keeps its jobs and output: a directory, or s3://bucket/prefix
    #[arg(long = "store", value_name = "STORE", env = "KAHN_STORE", default_value = "kahn-store", value_parser = trimmed)]
    location: String,
}

/// A value from a file of settings often ends in a stray space or line end.
fn trimmed(text: &str) -> Result<String> {
    Ok(text.trim().into())
}

impl StoreArgument {
    async fn open(&self) -> Result<Client> {
        Client::open(&self.location).await
    }

    /// For commands that look at no job's record.
    async fn open_for_cluster(&self) -> Result<Client> {
        Client::open_for(&self.location, "").await
    }
}

#[derive(Args)]
pub struct JobArgument {
    /// The job's name, which is its network's
    #[arg(value_name = "JOB")]
    name: String,
    #[command(flatten)]
    store: StoreArgument,
}

impl JobArgument {
    async fn open(&self) -> Result<Client> {
        Ok(Client::open_for(&self.store.location, &self.name).await?.keep_to_its_job())
    }

    async fn wait(&self) -> Result<Exit> {
        let mut client = self.open().await?;
        let mut delay = Delay::new();
        while !client.job(&self.name)?.state.has_stopped() {
            delay.tell(&client.status(&self.name)?);
            client.poll(&self.name).await?;
        }
        if client.store().mark_sight().await {
            secure_end(&client).await;
        }
        exit::of_job(&client, &self.name, &Default::default()).await
    }
}

/// Has a job's end outlast the loss of etcd, since its input may now be deleted. The leader tries too, so a store that is out
/// of reach is not waited for.
async fn secure_end(client: &Client) {
    let cause = match tokio::time::timeout(COPYING_TIME, client.store().copy_logs()).await {
        Ok(Err(error)) if !error.is_denied() => error.to_string(),
        Ok(_) => return,
        Err(_) => "the store does not answer".into(),
    };
    tracing::warn!("an older snapshot of etcd may have the job unfinished: {cause}");
}

/// What holds up a job that a command waits for.
struct Delay {
    cause: Option<String>,
    since: Instant,
    told: Option<String>,
}

impl Delay {
    fn new() -> Self {
        Self { cause: None, since: Instant::now(), told: None }
    }

    /// Says so once, if it lasts.
    fn tell(&mut self, status: &Status) {
        let cause = status.cause.map(String::from);
        if cause != self.cause {
            (self.cause, self.since) = (cause, Instant::now());
        } else if let Some(why) =
            status.cause.filter(|_| cause != self.told && self.since.elapsed() > QUIET_HOLD)
        {
            note(format!("still waiting for job `{}`: {why}", status.name));
            self.told = cause;
        }
    }
}

#[derive(Args)]
pub struct NetworkFile {
    /// A network, in TOML or JSON
    file: PathBuf,
}

impl NetworkFile {
    fn load(&self, registry: &Registry) -> Result<(Network, Graph)> {
        Network::load_resolved(&self.file, registry).map_err(bad_input)
    }
}
