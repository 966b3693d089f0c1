//! The cluster that `run` and `observe` start for one job, and their account of how it went.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::{Args, value_parser};
use kahn_client::ledger::{Job, JobOptions};
use kahn_client::{Client, bad_input};
use kahn_external::Python;
use kahn_network::{ByteSize, Graph, Network};
use kahn_process::{Kind, Registry};
use tokio::signal::unix::{SignalKind, signal};

use super::StoreArgument;
use super::http::Http;
#[cfg(feature = "radio")]
use super::live::{Rehearsal, Sources};
use super::run::Switches;
use super::setup::WorkerSize;
use crate::checks::machine::cores;
use crate::deletion::store_deleted;
use crate::exit::{self, Exit};
use crate::local_workers::LocalWorkers;
use crate::progress::{Progress, Seen};
use crate::terminal::{confirm, counted, note, sink_table, state_name};

const USUAL_THREADS: u32 = 4;

/// A job that the surviving workers cannot hold would wait for new ones, and `run` starts none.
const LONGEST_HOLD: Duration = Duration::from_secs(5);

/// A cluster on this machine, which lasts for one job.
#[derive(Args)]
pub struct LocalCluster {
    /// How many worker processes to start [default: one for every 4 cores, and at least 2, or 4 with --live]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000))]
    workers: Option<u32>,
    #[command(flatten)]
    size: WorkerSize,
    /// Give each worker a folder in this directory, for backlogs that don't fit in memory
    #[arg(long, value_name = "DIR")]
    disk: Option<PathBuf>,
    // It lets the job run users' code. It is off on a bucket, where another member's mend once ran a shell as the
    // first user. Use it if every member is trusted so far. See journal/bugs/guards/guards-12-run-on-a-bucket.md.
    /// Let the workers run programs and open files for the job, and for whoever else can write to the store and
    /// mends it [default: only with a directory store]
    #[arg(long, env = "KAHN_ALLOW_PROGRAMS", value_parser = clap::builder::BoolishValueParser::new())]
    allow_programs: bool,
    #[command(flatten)]
    pub store: StoreArgument,
    #[command(flatten)]
    http: Http,
    #[command(flatten)]
    pub(super) switches: Switches,
}

/// An observation whose sky is sent to the workers, and the directory for their disks.
#[cfg(feature = "radio")]
type Played<'a> = (&'a kahn_radio::Observation, &'a std::path::Path);
#[cfg(not(feature = "radio"))]
type Played<'a> = &'a std::convert::Infallible;

pub struct Outcome {
    pub exit: Exit,
    pub client: Client,
    /// Whether the job had started before.
    pub was_resumed: bool,
}

impl LocalCluster {
    /// By default, a live night has workers enough to keep three copies after losing one.
    #[cfg(feature = "radio")]
    pub fn allow_for_copies(&mut self) {
        self.workers = self.workers.or(Some(self.shape().0.max(4)));
    }

    /// Leaves the job to the store's own workers.
    #[cfg(feature = "radio")]
    pub async fn hand_over(&self, network: &Network, graph: &Graph, registry: &Registry) -> Result<()> {
        let mut client = self.store.open().await?;
        let job = self.switches.start(&mut client, (network, graph), registry, self.workers).await?;
        confirm(format!("job `{}` is {}", network.name, state_name(job.state)));
        Ok(())
    }

    /// The number of workers, and of threads in each.
    fn shape(&self) -> (u32, u32) {
        let workers = self.workers.unwrap_or((cores() / self.size.threads.unwrap_or(USUAL_THREADS)).max(2));
        (workers, self.size.threads.unwrap_or((cores() / workers).max(1)))
    }

    /// The same for other machines than this one.
    #[cfg(feature = "radio")]
    pub fn planned_shape(&self) -> (usize, u32) {
        (self.shape().0 as usize, self.size.threads.unwrap_or(2))
    }

    /// A disk belongs to one cluster, and to one worker at a time.
    fn worker_flags(&self, cluster: &str, count: u32) -> Vec<Vec<String>> {
        let folder = |disk: &PathBuf, number| disk.join(format!("{cluster}-{number}"));
        let flag = |number| {
            self.disk.iter().map(|disk| format!("--disk={}", folder(disk, number).display())).collect()
        };
        (1..=count).map(flag).collect()
    }

    /// Only a directory store is private to its owner. Workers that allow Python stages start Python to see what it has,
    /// which takes a moment, so they do only for a job that has one.
    fn allowed_kinds(&self, graph: &Graph, registry: &Registry) -> Result<BTreeSet<String>> {
        let users = graph.processes.iter().filter(|process| registry.has_environment(&process.kind));
        match users.clone().next() {
            Some(process) if !self.allow_programs && self.store.location.contains("://") => {
                Err(bad_input(format!(
                    "process `{}` uses this machine's programs or files, and whoever can write to {} could then use them \
                 too; add --allow-programs to accept that",
                    process.name, self.store.location
                )))
            }
            Some(_) => {
                let has_python = users.clone().any(|process| process.kind == Python::NAME);
                let kinds =
                    registry.iter().map(|kind| kind.name).filter(|kind| registry.has_environment(kind));
                Ok(kinds.filter(|&kind| has_python || kind != Python::NAME).map(String::from).collect())
            }
            None => Ok(BTreeSet::new()),
        }
    }

    /// How many cores the workers can keep busy.
    #[cfg(feature = "radio")]
    pub fn cores(&self) -> u32 {
        let (workers, threads) = self.shape();
        (workers * threads).min(cores())
    }

    pub async fn run(
        &self,
        network: &Network,
        graph: &Graph,
        registry: &Registry,
        played: Option<Played<'_>>,
    ) -> Result<Outcome> {
        let (name, start, (count, threads)) = (&network.name, Instant::now(), self.shape());
        let allowed_kinds = self.allowed_kinds(graph, registry)?;
        let mut client = Client::open_or_create_for(&self.store.location, &network.name).await?;
        let server = self.http.start(&self.store.location)?;
        let flags = self.worker_flags(client.store().cluster_id(), count);
        #[cfg(feature = "radio")]
        let (rehearsal, flags) = match played {
            Some((observation, disks)) => {
                let journal = kahn_ingest::Journal::new(client.store().clone());
                let rehearsal = Rehearsal::prepare(observation, disks, journal, count as usize).await?;
                let flags = rehearsal.worker_flags();
                (Some(rehearsal), flags)
            }
            None => (None, flags),
        };
        let start_workers = |job: &Job, allowed_kinds: &BTreeSet<String>| {
            let (memory, store) = (self.size.memory(), &self.store.location);
            LocalWorkers::start(flags.clone(), threads, memory, store, &job.submission, allowed_kinds)
        };
        // A mend may need a replay. Workers that came before it asks would take the old network further.
        let can_replay = client.job(name).is_ok_and(|job| is_of_this_build(job, registry));
        if can_replay {
            client.offer_workers();
        }
        let (mut watcher, mut replayers) = (client.clone(), None);
        let replay = async {
            while watcher.poll(name).await?.pause.is_none() {}
            let job = watcher.job(name)?;
            let old_graph = job.submission.resolve(&watcher.network(job).await?, registry)?;
            replayers =
                Some(start_workers(job, &(&allowed_kinds | &self.allowed_kinds(&old_graph, registry)?))?);
            std::future::pending().await
        };
        let submit = async {
            match played {
                Some(_) => self.switches.submit(&mut client, (network, graph), registry, Some(count)).await,
                None => self.switches.start(&mut client, (network, graph), registry, Some(count)).await,
            }
        };
        let job = tokio::select! {
            job = submit => job,
            error = replay, if can_replay => error,
        }?;
        let was_resumed = job.origin.is_some();
        let (mut effort, mut seen) = ("already".to_string(), Seen::default());
        if !job.state.has_stopped() || replayers.is_some() {
            let (processes, memory) = (graph.processes.len(), ByteSize(self.size.memory()));
            let verb = if was_resumed { "resuming" } else { "starting" };
            note(format!(
                "{verb} `{name}`: {processes} processes on {} of {} and {memory}",
                counted(count.into(), "worker"),
                counted(threads.into(), "thread")
            ));
            let mut interrupts = signal(SignalKind::interrupt())?;
            let mut workers = replayers.map_or_else(|| start_workers(job, &allowed_kinds), Ok)?;
            let folder = job.submission.folder.clone();
            #[cfg(feature = "radio")]
            if let Some((rehearsal, sources)) = rehearsal.as_ref().zip(Sources::of(network)?) {
                rehearsal.begin(&sources, &folder).await?;
            }
            let store = client.store().clone();
            seen = tokio::select! {
                seen = watch(&mut client, name, &mut workers) => seen?,
                error = store_deleted(&store) => return Err(error),
                _ = interrupts.recv() => {
                    note("interrupted; the same command resumes the job");
                    return Ok(Outcome { exit: Exit::Interrupted, client, was_resumed });
                }
            };
            #[cfg(feature = "radio")]
            if let Some(rehearsal) = &rehearsal {
                rehearsal.log_gaps(&folder).await?;
            }
            let growths = counted(seen.growths, "queue growth");
            effort = format!("after {:.1} s and {growths}", start.elapsed().as_secs_f64());
            // The leader closes a job's last chapter just as this ends it, and nothing else looks in that folder.
            drop(workers);
            if let Err(error) = client.store().clear_unfinished(&format!("{folder}/chapters")).await {
                tracing::warn!("half-written files may be left: {error}");
            }
        }
        #[cfg(feature = "radio")]
        if let Some(rehearsal) = rehearsal {
            rehearsal.clear_up(client.ledger(), client.store()).await?;
        }
        if let Err(error) = client.store().copy_logs().await {
            tracing::warn!("an older snapshot of etcd would have the job unfinished: {error}");
        }
        let exit = exit::of_job(&client, name, &seen.reports).await?;
        confirm(summary(&client, name, &effort)?);
        if let Some(server) = server {
            note(format!(
                "the page ends with the job; to see it again: kahn watch --store {}",
                client.store()
            ));
            server.close();
        }
        Ok(Outcome { exit, client, was_resumed })
    }
}

fn summary(client: &Client, name: &str, effort: &str) -> Result<String> {
    let (status, store) = (client.status(name)?, client.store());
    let heading = format!("{name}: {} {effort}", state_name(status.state));
    Ok(match ByteSize(status.saved_bytes()) {
        ByteSize(0) => format!("{heading}; nothing is saved in {store}"),
        saved => format!(
            "{heading}\n\n{}\n{saved} is saved in {store}\nto get it as files: kahn export {name} DIR --store {store}",
            sink_table(&status)
        ),
    })
}

fn is_of_this_build(job: &Job, registry: &Registry) -> bool {
    job.submission.kinds.iter().all(|(name, &version)| {
        let code = job.submission.code.get(name).copied();
        registry.get(name).is_some_and(|kind| (kind.version, kind.code()) == (version, code))
    })
}

/// Follows a job until it stops.
async fn watch(client: &mut Client, name: &str, workers: &mut LocalWorkers) -> Result<Seen> {
    let (mut progress, mut has_lost_workers) = (Progress::new(client.job(name)?)?, false);
    loop {
        client.poll(name).await?;
        progress.update(client, name).await?;
        let job = client.job(name)?;
        if job.state.has_stopped() {
            return Ok(progress.seen);
        }
        let dead = workers.take_dead();
        dead.iter()
            .for_each(|(id, status)| progress.tell(format!("worker process {id} has died ({status})")));
        ensure!(workers.count() > 0, "every worker has died; the same command resumes the job");
        has_lost_workers |= !dead.is_empty();
        if has_lost_workers && let Some(cause) = progress.held_for(job, LONGEST_HOLD) {
            bail!("the job cannot go on: {cause}\nthe same command resumes it");
        }
        if !dead.is_empty() && job.most_workers == 0 {
            // It has not started, and would wait for the dead.
            client.resubmit(name, JobOptions { workers: Some(workers.count()), ..job.options }).await?;
        }
    }
}
