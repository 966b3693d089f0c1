//! `init` and `worker`: the commands that make a cluster.

use std::net::SocketAddr;

use anyhow::Result;
use clap::{Args, value_parser};
use kahn_client::{bad_input, opening_error};
use kahn_network::ByteSize;
use kahn_process::Registry;
use kahn_runtime::{WorkerConfig, run_worker};
use kahn_store::{InitOptions, Store, is_log_cached};

use super::StoreArgument;
use super::watch::Http;
use crate::address;
use crate::local_workers::die_with;
use crate::terminal::confirm;

const LEAST_MEMORY: ByteSize = ByteSize(64 << 20);

#[derive(Args)]
pub struct Init {
    #[command(flatten)]
    store: StoreArgument,
    /// The client URLs of the etcd servers, with commas between; an S3 store needs them
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    etcd: Vec<String>,
}

impl Init {
    pub async fn run(self) -> Result<()> {
        let store = Store::init(&self.store.location, InitOptions { etcd: self.etcd }).await;
        confirm(format!("{} is ready", store.map_err(opening_error)?));
        Ok(())
    }
}

/// What each worker may use.
#[derive(Args)]
pub struct WorkerSize {
    /// Threads that run processes, in each worker [default: enough to use every core]
    #[arg(long, value_name = "T", value_parser = value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// The most resident memory of each worker, at least 64MiB
    #[arg(long, value_name = "SIZE", default_value = "2GiB", value_parser = parse_memory)]
    pub memory: u64,
}

fn parse_memory(text: &str) -> Result<u64, String> {
    match text.parse()? {
        size if size < LEAST_MEMORY => {
            Err(format!("that is {size}, and a worker needs at least {LEAST_MEMORY}"))
        }
        ByteSize(bytes) => Ok(bytes),
    }
}

/// The cores that this process may use.
pub fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

#[derive(Args)]
pub struct Worker {
    #[command(flatten)]
    store: StoreArgument,
    /// Where other workers reach this one; across machines use 0.0.0.0:PORT. Port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0", value_parser = address::socket)]
    listen: SocketAddr,
    #[command(flatten)]
    size: WorkerSize,
    #[command(flatten)]
    http: Http,
    /// Die with this process, which started the worker
    #[arg(long, value_name = "PID", hide = true)]
    parent: Option<i32>,
    /// Run only the job that has this folder in the store
    #[arg(long, value_name = "FOLDER", hide = true)]
    only_job: Option<String>,
}

impl Worker {
    pub fn run(self, registry: Registry) -> Result<()> {
        self.parent.map_or(Ok(()), die_with)?;
        if !self.listen.ip().is_loopback() && is_log_cached(&self.store.location) {
            let cause = "the store's log is on NFS or SMB, whose caches can lose its records if several machines \
                         use it: make a new store with `kahn init --etcd URLS`, or leave out --listen";
            return Err(bad_input(cause));
        }
        let _server = self.http.start(&self.store.location)?;
        let (store, threads) = (self.store.location, self.size.threads.unwrap_or_else(cores));
        let config = WorkerConfig {
            store,
            listen: self.listen,
            threads,
            memory: self.size.memory,
            only_job: self.only_job,
        };
        run_worker(config, registry)
            .map_err(|error| error.downcast().map_or_else(|other| other, opening_error))
    }
}
