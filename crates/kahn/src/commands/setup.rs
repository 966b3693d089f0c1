//! `init` and `worker`: the commands that make a cluster.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Result;
use clap::{Args, value_parser};
use kahn_client::ledger::{self, Change, Record};
use kahn_client::{Client, bad_input, opening_error};
use kahn_ingest::{DiskSettings, Journal, Service};
use kahn_network::ByteSize;
use kahn_process::Registry;
use kahn_runtime::{WorkerConfig, run_worker};
use kahn_store::{Adoption, Direction, InitOptions, Store, is_log_cached};

use super::http::Http;
use super::{StoreArgument, block_on};
use crate::address;
use crate::checks::{self, machine};
use crate::local_workers::die_with;
use crate::terminal::confirm;

const LEAST_MEMORY: ByteSize = ByteSize(64 << 20);
const LONGEST_DOMAIN: usize = 128;
const USUAL_MEMORY: u64 = 2 << 30;

#[derive(Args)]
pub struct Init {
    #[command(flatten)]
    store: StoreArgument,
    /// The client URLs of the etcd servers, with commas between; an S3 store needs them
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    etcd: Vec<String>,
    // It saves setting up TLS. It is off since plain HTTP exposes the cluster's key. Use it only on a network of the
    // cluster's own. See K34 in journal/bugs/known/known-bugs.md.
    /// Allow http:// to other machines: nobody but the cluster can reach or watch that network
    #[arg(long)]
    trusted_network: bool,
    /// Replace the cluster's key. Every worker, feeder and capture then exits, and must be started again
    #[arg(long, group = "adoption")]
    new_key: bool,
    /// This is a whole copy of a store, and takes the original's place and log. It gets a new key
    #[arg(long, group = "adoption")]
    moved: bool,
    /// The log or the objects are from a backup: give up what came after it. The store gets a new key
    #[arg(long, group = "adoption")]
    restored: bool,
    /// With --restored: the original is out of use, so this store may write its jobs' files
    #[arg(long, requires = "restored", conflicts_with_all = ["moved", "new_key"])]
    take_over: bool,
    /// With --restored: a backup has been copied over the store, and all later work is to be given up
    #[arg(long, requires = "restored", conflicts_with_all = ["moved", "new_key", "catch_up"])]
    go_back: bool,
    /// With --restored, if it asks: only etcd was lost, and all that the store has is to be kept
    #[arg(long, requires = "restored", conflicts_with_all = ["moved", "new_key"])]
    catch_up: bool,
}

/// A record that keeps later runs clear of the numbers, and so of the objects, of those that the log has lost.
fn record_of_restore() -> Result<Record> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let change = Change::Restore(now.as_millis() as u64);
    Ok(Record { author: 0, time: now.as_secs_f64(), changes: vec![change] })
}

impl Init {
    pub async fn run(self) -> Result<()> {
        let adoption = match self {
            Self { restored: true, .. } => Some(Adoption::Restored(ledger::encode(&record_of_restore()?))),
            Self { moved: true, .. } => Some(Adoption::Moved),
            _ => self.new_key.then_some(Adoption::NewKey),
        };
        let options = InitOptions {
            etcd: self.etcd,
            is_network_trusted: self.trusted_network,
            adoption,
            takes_over: self.take_over,
            direction: self
                .go_back
                .then_some(Direction::Back)
                .or(self.catch_up.then_some(Direction::Forward)),
        };
        let location = &self.store.location;
        if self.moved {
            Client::check_copy(location, &options).await?;
        }
        let store = Store::init(location, options).await.map_err(opening_error)?;
        if self.restored {
            Client::open_for(location, "").await?.find_forgotten().await?;
            if !store.has_caught_up() {
                Journal::new(store.clone()).array().note_restore().await?;
            }
        }
        let as_copy = ", as a copy: jobs that write the original's files wait for --take-over";
        confirm(format!("{store} is ready{}", if store.is_copy() { as_copy } else { "" }));
        Ok(())
    }
}

/// What each worker may use.
#[derive(Args)]
pub struct WorkerSize {
    /// Threads that run processes, in each worker [default: enough to use every core]
    #[arg(long, value_name = "T", value_parser = value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// The most resident memory of each worker, at least 64MiB [default: 2GiB, or what a smaller container allows]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory)]
    memory: Option<u64>,
}

impl WorkerSize {
    pub fn memory(&self) -> u64 {
        self.memory.unwrap_or_else(|| machine::usable_memory().clamp(LEAST_MEMORY.0, USUAL_MEMORY))
    }
}

fn parse_memory(text: &str) -> Result<u64, String> {
    match text.parse()? {
        size if size < LEAST_MEMORY => {
            Err(format!("that is {size}, and a worker needs at least {LEAST_MEMORY}"))
        }
        ByteSize(bytes) => Ok(bytes),
    }
}

fn parse_domain(text: &str) -> Result<String, String> {
    let name = text.trim();
    match (1..=LONGEST_DOMAIN).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_graphic()) {
        true => Ok(name.into()),
        false => Err(format!("a domain's name has 1 to {LONGEST_DOMAIN} ASCII letters, digits or signs")),
    }
}

#[derive(Args)]
pub struct Worker {
    #[command(flatten)]
    store: StoreArgument,
    /// Where other workers reach this one; across machines use 0.0.0.0:PORT. Port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0", value_parser = address::socket)]
    listen: SocketAddr,
    /// A name for the machines that may fail together with this one, such as its rack's. Copies and stand-ins are kept
    /// in different ones [default: the machine is its own]
    #[arg(long, value_name = "NAME", env = "KAHN_DOMAIN", value_parser = parse_domain)]
    domain: Option<String>,
    #[command(flatten)]
    size: WorkerSize,
    #[command(flatten)]
    http: Http,
    /// A directory on this machine's own disk, for backlogs that don't fit in memory, and for the samples of antennas
    /// that send to the --listen address
    #[arg(long, value_name = "DIR")]
    disk: Option<PathBuf>,
    /// The most that the directory may take [default: four fifths of what is free]
    #[arg(long, value_name = "SIZE", requires = "disk")]
    disk_size: Option<ByteSize>,
    /// The part of --memory that is for antennas' samples: from an eighth to a half [default: an eighth]
    #[arg(long, value_name = "SIZE", requires = "disk")]
    antenna_memory: Option<ByteSize>,
    // It lets jobs run users' code. It is off since whoever can write to the store could then run any. Use it if all
    // of those may act as this user. See K32 in journal/bugs/known/known-bugs.md.
    /// Take jobs with Python stages, commands, files or recordings. Whoever can submit one can then act as this worker's user
    #[arg(long, env = "KAHN_ALLOW_PROGRAMS", value_parser = clap::builder::BoolishValueParser::new())]
    allow_programs: bool,
    /// Check this machine for such a worker, say what to change, and exit
    #[arg(long)]
    check: bool,
    /// Only warn if the cluster is out of reach, and exit
    #[arg(long, hide = true)]
    check_reach: bool,
    /// Die with this process, which started the worker
    #[arg(long, value_name = "PID", hide = true)]
    parent: Option<i32>,
    /// Run only the job that has this folder in the store
    #[arg(long, value_name = "FOLDER", hide = true)]
    only_job: Option<String>,
    /// As --allow-programs, for this kind alone
    #[arg(long, value_name = "KIND", hide = true)]
    allow_kind: Vec<String>,
}

impl Worker {
    pub fn run(self, mut registry: Registry) -> Result<()> {
        self.parent.map_or(Ok(()), die_with)?;
        if !self.allow_programs {
            registry.retain_environments(|kind| self.allow_kind.iter().any(|it| it == kind));
        }
        if !self.listen.ip().is_loopback() && is_log_cached(&self.store.location) {
            let cause = "the store's log is on NFS or SMB, whose caches can lose its records if several machines \
                         use it: make a new store with `kahn init --etcd URLS`, or leave out --listen";
            return Err(bad_input(cause));
        }
        let (store, threads) = (self.store.location, self.size.threads.unwrap_or_else(machine::cores));
        let (memory, antenna_memory) = (self.size.memory(), self.antenna_memory.map(|size| size.0));
        if antenna_memory.is_some_and(|bytes| !(Service::memory(memory)..=memory / 2).contains(&bytes)) {
            return Err(bad_input("--antenna-memory must be from an eighth to a half of --memory"));
        }
        let config = WorkerConfig {
            store,
            listen: self.listen,
            domain: self.domain,
            threads,
            memory,
            antenna_memory,
            disk: self
                .disk
                .map(|directory| DiskSettings { directory, size: self.disk_size.map(|size| size.0) }),
            only_job: self.only_job,
        };
        if self.check {
            return block_on(checks::print_all(&config, &registry));
        } else if self.check_reach {
            return block_on(checks::warn_of_reach(&config, &registry));
        }
        let _server = self.http.start(&config.store)?;
        // Whoever starts workers of its own has sized them, and would hear the same from each.
        if self.parent.is_none() {
            checks::at_start(&config)?;
        }
        run_worker(config, registry)
            .map_err(|error| error.downcast().map_or_else(|other| other, opening_error))
    }
}
