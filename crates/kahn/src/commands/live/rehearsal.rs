//! A live night on one machine: its workers' addresses and disks, and their map.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kahn_client::bad_input;
use kahn_client::ledger::{JobState, Ledger};
use kahn_ingest::{AntennaMap, Journal};
use kahn_radio::Observation;
use kahn_recordings::Sample;
use kahn_store::Store;

use super::binding::Sources;
use super::{blame, map, senders};

/// Loopback loses nothing, but a busy machine holds its senders up.
const LATENESS: Duration = Duration::from_secs(2);
/// The disks have room for so many seconds of sky, if the machine does.
const HELD_SECONDS: u64 = 120;
const COPIES: usize = 3;
/// Below the ports that the kernel gives to outgoing connections.
const PORTS: std::ops::Range<u16> = 10_000..30_000;
const WORKERS_START_WITHIN: Duration = Duration::from_secs(30);

pub struct Rehearsal<'a> {
    observation: &'a Observation,
    directory: &'a Path,
    journal: Journal,
    map: AntennaMap,
    disk_bytes: u64,
}

fn is_free(address: &SocketAddr) -> bool {
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

impl<'a> Rehearsal<'a> {
    /// Sets the store's map for so many workers, whose disks will be in `directory`.
    pub async fn prepare(
        observation: &'a Observation,
        directory: &'a Path,
        journal: Journal,
        workers: usize,
    ) -> Result<Self> {
        if workers < COPIES {
            return Err(bad_input("--live keeps three copies, so it needs at least 3 workers"));
        }
        // Workers come back at their addresses, where the journal expects them.
        let mut addresses =
            Vec::from_iter(journal.array().map().await?.iter().flat_map(|map| map.machines()));
        if let Some(taken) = addresses.iter().find(|at| !at.ip().is_loopback() || !is_free(at)) {
            return Err(bad_input(format!(
                "this store's antennas send to {taken}, which is in use: give another --store, or --submit to use its workers"
            )));
        }
        if addresses.len() > workers {
            let before = addresses.len();
            return Err(bad_input(format!(
                "this store's journal is on {before} workers: give as many, or another --store"
            )));
        }
        let offset = std::process::id() as usize * 61 % PORTS.len();
        let ports =
            PORTS.cycle().skip(offset).take(PORTS.len()).map(|port| (Ipv4Addr::LOCALHOST, port).into());
        let new: Vec<_> = ports
            .filter(|at| !addresses.contains(at) && is_free(at))
            .take(workers - addresses.len())
            .collect();
        addresses.extend(new);

        let (antennas, instrument) = observation.heard().map_err(bad_input)?;
        let mut map = AntennaMap { lateness: LATENESS, ..map::stated(&antennas, &instrument)? };
        map.routes.values_mut().for_each(|route| route.senders = vec![Ipv4Addr::LOCALHOST.into()]);
        map::complete(
            &mut map,
            &antennas,
            addresses.iter().map(|&at| (at, 1)).collect(),
            Default::default(),
            Default::default(),
            COPIES,
        );
        let listening = map.machines();
        map.spares = addresses.into_iter().filter(|at| !listening.contains(at)).collect();
        journal.array().set_map(map.clone()).await.map_err(blame)?;

        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let space = rustix::fs::statvfs(directory)?;
        let held = antennas.len().min((COPIES * antennas.len()).div_ceil(workers - 1) + 1);
        let wanted = HELD_SECONDS * u64::from(map.sample_rate) * (size_of::<Sample>() * held) as u64;
        let disk_bytes = wanted.min(space.f_bavail * space.f_frsize / 2 / workers as u64);
        Ok(Self { observation, directory, journal, map, disk_bytes })
    }

    fn disk(&self, worker: SocketAddr) -> PathBuf {
        self.directory.join(format!("worker-{}", worker.port()))
    }

    /// What each worker needs on its command line.
    pub fn worker_flags(&self) -> Vec<Vec<String>> {
        let flags = |at| {
            let (disk, size) = (self.disk(at), self.disk_bytes);
            vec![
                format!("--listen={at}"),
                format!("--disk={}", disk.display()),
                format!("--disk-size={size}"),
            ]
        };
        self.map.machines().into_iter().map(flags).collect()
    }

    /// Starts the night, or joins it again, once the workers listen. The senders end with it or with the process.
    pub async fn begin(&self, sources: &Sources, folder: &str) -> Result<()> {
        let (workers, began) = (self.map.machines(), Instant::now());
        while self.journal.array().ask_holders(workers.clone(), 0..0).await.len() < workers.len()
            && began.elapsed() < WORKERS_START_WITHIN
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let binding = sources.bind(&self.journal, folder).await?;
        senders::start(self.observation, (&self.map, &binding), &[Ipv4Addr::LOCALHOST.into()]).map(drop)
    }

    /// The workers are about to end, so the job's last gaps must be in its events now.
    pub async fn log_gaps(&self, folder: &str) -> Result<()> {
        self.journal.array().log_gaps(folder).await
    }

    /// Deletes the disks, unless a job still needs what they hold. Another store's may be in the same directory.
    pub async fn clear_up(self, ledger: &Ledger, store: &Store) -> Result<()> {
        for job in ledger.jobs.values().filter(|job| job.state != JobState::Finished) {
            if self.journal.array().binding(&job.submission.folder).await?.is_some() {
                return Ok(());
            }
        }
        for disk in self.map.machines().into_iter().map(|at| self.disk(at)) {
            _ = kahn_runtime::check_disk(&disk, store)
                .and_then(|()| kahn_disk::remove(&disk, store.cluster_id()));
        }
        _ = fs::remove_dir(self.directory);
        Ok(())
    }
}
