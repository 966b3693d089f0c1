//! Spools: disks that hold the journal's objects, and perhaps checkpoints, in place of the store, in copies on distinct machines.
//!
//! Objects never change and the log has their checksums, so an old, empty or damaged disk can only lack some.

mod checkpoints;
mod client;
mod disk;
mod mending;
mod roster;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kahn_transport::{Listener, advertised_address};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub use self::checkpoints::Objects;
pub use self::client::Spools;
use self::disk::Disk;
use self::mending::Mender;
use self::roster::{Holder, Roster, is_checkpoints};
use crate::{Complaints, Journal, wire};

const COPIES: usize = 3;
const BACKLOG_BYTES: usize = 128 << 20;
const THREADS: usize = 8;
const SWEEP_EVERY: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(10);

/// Sent with the id of the spool that it is meant for.
#[derive(Clone, Serialize, Deserialize)]
enum Request {
    Put {
        folder: String,
        object: String,
    },
    Get {
        folder: String,
        object: String,
        range: Range<u64>,
    },
    Which {
        folder: String,
        objects: Vec<String>,
    },
    List {
        folder: String,
    },
    /// Objects, each with its folder.
    Delete(Vec<(String, String)>),
    Room,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Done,
    Missing,
    These(Vec<String>),
    Room(Room),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Room {
    used_bytes: u64,
    free_bytes: u64,
    bytes_per_second: f64,
}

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
    /// Spools that may be lost together must have the same. By default it is the IP address.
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
        let machine = self.machine.clone().unwrap_or_else(|| address.ip().to_string());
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
        let desk = Arc::new(Desk {
            disk: disk.clone(),
            backlog: Semaphore::new(BACKLOG_BYTES),
            threads: Semaphore::new(THREADS),
        });
        let serve = wire::serve(listener, move |request, payload| desk.clone().take(request, payload));
        tokio::select! {
            outcome = serve => outcome,
            outcome = keep_house => outcome,
        }
    }
}

/// Bounds the memory that requests take while the disk is slow.
struct Desk {
    disk: Arc<Disk>,
    backlog: Semaphore,
    threads: Semaphore,
}

impl Desk {
    async fn take(self: Arc<Self>, request: (u64, Request), payload: Bytes) -> Result<(Reply, Vec<Bytes>)> {
        let _room = self.backlog.try_acquire_many(payload.len() as u32).ok().context("its disk is behind")?;
        let _thread = self.threads.acquire().await?;
        blocking(&self.disk, move |disk| answer(disk, request, &payload)).await
    }
}

fn answer(disk: &Disk, (meant, request): (u64, Request), payload: &[u8]) -> Result<(Reply, Vec<Bytes>)> {
    ensure!(meant == disk.id, "another spool has its address now");
    let reply = match request {
        Request::Put { folder, object } => disk.put(&folder, &object, payload).map(|()| Reply::Done)?,
        Request::Get { folder, object, range } => {
            let found = match is_checkpoints(&folder) {
                // Its reader takes the first copy that it gets, so that has to be a sound one.
                true => {
                    let whole = disk.load(&folder, &object)?.filter(|whole| range.end <= whole.len() as u64);
                    whole.map(|whole| whole.slice(range.start.min(range.end) as usize..range.end as usize))
                }
                false => disk.get(&folder, &object, range)?,
            };
            return Ok((if found.is_some() { Reply::Done } else { Reply::Missing }, Vec::from_iter(found)));
        }
        Request::Which { folder, mut objects } => {
            objects.retain(|object| disk.age(&folder, object).is_some());
            Reply::These(objects)
        }
        Request::List { folder } => Reply::These(disk.objects(&folder)?),
        Request::Delete(objects) => {
            objects.into_iter().try_for_each(|(folder, object)| disk.delete(&folder, &[object]))?;
            Reply::Done
        }
        Request::Room => Reply::Room(disk.room()?),
    };
    Ok((reply, Vec::new()))
}

async fn blocking<T: Send + 'static>(
    disk: &Arc<Disk>,
    work: impl FnOnce(&Disk) -> Result<T> + Send + 'static,
) -> Result<T> {
    let disk = disk.clone();
    tokio::task::spawn_blocking(move || work(&disk)).await?
}
