//! Spools: disks that hold the journal's objects, and perhaps checkpoints, in place of the store, in copies on distinct machines.
//!
//! Objects never change and the log has their checksums, so an old, empty or damaged disk can only lack some.

mod checkpoints;
mod client;
mod desk;
mod disk;
mod mending;
mod protocol;
mod roster;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kahn_transport::{Listener, advertised_address};
use serde::Serialize;

pub use self::checkpoints::Objects;
pub use self::client::Spools;
use self::desk::Desk;
use self::disk::Disk;
use self::mending::Mender;
use self::roster::{Holder, Roster};
use crate::{Complaints, Journal, wire};

const COPIES: usize = 3;
/// The same for all addresses and containers of a running kernel, and unlike `/etc/machine-id` never cloned.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const SWEEP_EVERY: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(10);

/// All of a cluster's spools together. Bytes count every copy.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SpoolStatus {
    /// How many answered.
    pub up: usize,
    /// How many did not.
    pub down: usize,
    /// What those that answered hold.
    pub used_bytes: u64,
    /// What more they can take.
    pub free_bytes: u64,
    /// How long that would last if nothing were trimmed, at the rate of the last seconds, if any came.
    pub seconds_left: Option<f64>,
}

/// How to serve a directory as a spool. Writers use spools while three machines have one that works.
#[derive(Clone, Debug)]
pub struct Spool {
    /// It must be new, empty, or a spool of this cluster.
    pub directory: PathBuf,
    /// Where to listen. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// Spools that may be lost together must have the same. By default those under one kernel do.
    pub machine: Option<String>,
    /// The most bytes to hold.
    pub size: u64,
    /// Whether to take checkpoints too.
    pub checkpoints: bool,
}

impl Spool {
    /// Serves until it is dropped, which is as safe as a crash.
    ///
    /// Each call of `folders` must give those of all the jobs that then exist. Other jobs' objects are deleted.
    pub async fn run<Folders: Future<Output = Result<BTreeSet<String>>>>(
        &self,
        journal: &Journal,
        folders: impl Fn() -> Folders,
    ) -> Result<()> {
        let started = Instant::now();
        let (path, cluster, size) =
            (std::path::absolute(&self.directory)?, journal.store.cluster_id().to_owned(), self.size);
        let disk = tokio::task::spawn_blocking(move || Disk::open(&path, &cluster, size)).await?;
        let disk = Arc::new(disk.with_context(|| format!("{} cannot be a spool", self.directory.display()))?);
        let listener = Listener::bind(self.listen, journal.store.credentials()).await;
        let listener = listener.with_context(|| format!("cannot listen at {}", self.listen))?;
        let address = advertised_address(listener.local_addr());
        let machine = self.machine.clone().map_or_else(|| std::fs::read_to_string(BOOT_ID), Ok);
        let machine = machine.with_context(|| format!("cannot read {BOOT_ID}: give the machine a name"))?;
        let holder = Holder { id: disk.id, address, machine, takes_checkpoints: self.checkpoints };

        let keep_house = async {
            let join =
                |roster: &Roster| Ok((roster.0.get(&holder.id) != Some(&holder)).then(|| holder.clone()));
            journal.troubles.persist(|| async { journal.spools.roster().await?.change(join).await }).await?;
            tracing::info!("spool {:x} listens at {address}", holder.id);
            let mender = Mender {
                journal,
                disk: &disk,
                machine: &holder.machine,
                started,
                stored: Default::default(),
            };
            let mut complaints = Complaints::default();
            loop {
                let start = Instant::now();
                if let Err(error) = mender.sweep(folders()).await {
                    complaints.make(format_args!("cannot look after the spool: {error:#}"));
                }
                tokio::time::sleep((4 * start.elapsed()).clamp(SWEEP_EVERY, LONGEST_REST)).await;
            }
        };
        let desk = Desk::new(disk.clone());
        let serve = wire::serve(listener, move |request, payload| desk.clone().take(request, payload));
        tokio::select! {
            outcome = serve => outcome,
            outcome = keep_house => outcome,
        }
    }
}
