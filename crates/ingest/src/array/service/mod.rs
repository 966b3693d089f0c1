//! A worker's holder, on threads of its own. It needs no leader and no job.

mod gaps;
mod lending;
mod listening;
mod machine;
mod memo;
mod news;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kahn_disk::Disk;
use kahn_journal::{Holder, Place, Plan, Reply, Request};
use kahn_transport::{Stream, Streams};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::sleep;

use self::listening::Listening;
pub use self::listening::is_missing_frames;
pub use self::machine::Machine;
pub use self::memo::Memo;
use super::{AntennaMap, Array};
use crate::packets::Socket;
use crate::replica::decode;
use crate::{Complaints, Journal, wire};

const RETRY_AFTER: Duration = Duration::from_secs(1);
const WATCH_FOR: Duration = Duration::from_secs(10);
const POLL_EVERY: Duration = Duration::from_millis(250);
/// They look up names, and make the calls to a store in a directory.
const STORE_THREADS: usize = 4;

/// A worker's disk.
#[derive(Clone, Debug)]
pub struct DiskSettings {
    /// It must be new, empty, or a disk of this cluster.
    pub directory: PathBuf,
    /// The most that it may take. By default that is four fifths of what is free.
    pub size: Option<u64>,
}

/// The handle to a running holder. It runs until the process ends.
#[derive(Clone)]
pub struct Service {
    holder: Arc<Holder<Machine>>,
    runtime: Handle,
    address: SocketAddr,
    cluster: String,
    maps: watch::Sender<Option<Arc<AntennaMap>>>,
    /// The map that the listener has last taken.
    tuned: watch::Receiver<Option<Arc<AntennaMap>>>,
    /// The index in the log up to which the listener has been told.
    followed: Arc<AtomicU64>,
}

impl Service {
    /// What a worker with this much memory sets aside for its holder, at least.
    pub fn memory(worker_memory: u64) -> u64 {
        worker_memory / 8
    }

    /// Waits for the store's map. Nothing up to [`Service::join`] needs the store again.
    pub async fn read_map(journal: &Journal) -> Result<()> {
        journal.troubles.persist(|| journal.array().map()).await.map(drop)
    }

    /// What the map needs the worker at an address to set aside.
    pub async fn needed_memory(journal: &Journal, address: SocketAddr) -> Result<u64> {
        let log = journal.troubles.persist(|| journal.array().log()).await?;
        Ok(log.view().state.map.as_ref().map_or(0, |map| map.memory_of(address)))
    }

    /// Opens the disk, and takes packets at `listen`. The map knows this worker by its `address`. It must then
    /// [join](Service::join).
    pub async fn start(
        journal: &Journal,
        settings: DiskSettings,
        addresses: (SocketAddr, SocketAddr),
        memory: u64,
    ) -> Result<Self> {
        let look = || async {
            let state = &journal.array().log().await?.view().state;
            Ok((state.plan(), state.map.clone()))
        };
        let known = journal.troubles.persist(look).await?;
        Self::listen(settings, journal.store.cluster_id().into(), known, None, addresses, memory).await
    }

    /// The same without the store. Until it joins, it only keeps what it hears.
    pub async fn start_by(
        memo: Memo,
        settings: DiskSettings,
        addresses: (SocketAddr, SocketAddr),
        memory: u64,
    ) -> Result<Self> {
        Self::listen(
            settings,
            memo.cluster.clone(),
            (memo.plan(), Some(memo.map.clone())),
            Some(memo),
            addresses,
            memory,
        )
        .await
    }

    async fn listen(
        settings: DiskSettings,
        cluster: String,
        (plan, map): (Plan, Option<Arc<AntennaMap>>),
        memo: Option<Memo>,
        (listen, address): (SocketAddr, SocketAddr),
        memory: u64,
    ) -> Result<Self> {
        let socket = Socket::bind(listen, &[]).with_context(|| format!("cannot take packets at {listen}"))?;
        let label = cluster.clone();
        let (disk, found) = tokio::task::spawn_blocking(move || open(&settings, &label)).await??;
        if let Some(mut memo) = memo {
            memo.unchecked_from.get_or_insert(found.iter().map(|it| it.1.segment + 1).max().unwrap_or(0));
            memo.write(disk.path())?;
        }
        let holder = Arc::new(Holder::new(Machine::new(address, disk), address, memory / 2, plan, found));
        let maps = watch::Sender::new(map);
        let (tell, tuned) = watch::channel(None);
        let listening = Listening::new(holder.clone(), address, socket, maps.subscribe(), tell);
        std::thread::Builder::new().name("listen".into()).spawn(|| listening.run())?;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime =
            runtime.max_blocking_threads(STORE_THREADS).thread_name("store").enable_all().build()?;
        let service = Self {
            holder: holder.clone(),
            runtime: runtime.handle().clone(),
            address,
            cluster,
            maps,
            tuned,
            followed: Arc::default(),
        };
        let thread = std::thread::Builder::new().name("journal".into()).stack_size(crate::STACK_BYTES);
        thread.spawn(move || {
            // What the listener has read waits in memory for this thread and the disk's.
            listening::put_thread_first();
            runtime.block_on(holder.run())
        })?;
        Ok(service)
    }

    /// Has it follow the store, which its worker knows by this `location`, and work with the other holders. From then on,
    /// `journal` reads from this holder first.
    pub async fn join(&self, journal: &Journal, location: &str) -> Result<()> {
        let (Self { holder, runtime, address, .. }, array) = (self, journal.array().clone());
        ensure!(
            self.cluster == journal.store.cluster_id(),
            "{} cannot be this worker's disk: it is a disk of another cluster",
            self.directory().display()
        );
        let log = journal.troubles.persist(|| array.log()).await?;
        if let Some(memo) = Memo::on(&self.directory()).filter(|_| log.view().state.restored_at > 0) {
            journal.troubles.persist(|| log.change(|array| Ok(memo.reminder(array)))).await?;
        }
        let (plan, map) = {
            let state = &log.view().state;
            (state.plan(), state.map.clone())
        };
        self.withdraw_outdated(map.as_deref()).await?;
        holder.follow(plan);
        ensure!(array.0.links.here.set((*address, holder.clone())).is_ok(), "it has a disk already");
        let jobs = holder.world().join(array.clone());
        runtime.spawn(holder.world().news.clone().pass_on(array.clone(), jobs.clone()));
        runtime.spawn(holder.world().news.clone().keep_copying_logs(array.clone()));
        runtime.spawn(jobs.clone().release_spent(array.clone()));
        runtime.spawn(array.clone().keep_copying_doubted(holder.clone(), jobs.clone(), *address));
        runtime.spawn(gaps::keep_logging(array.clone(), jobs, *address));
        runtime.spawn(gaps::keep_reviewing_halts(array.clone(), *address));
        runtime.spawn(self.clone().follow(array, location.into()));
        Ok(())
    }

    /// Takes back what this life, or an earlier one, has drafted by a memo that the `present` map contradicts.
    async fn withdraw_outdated(&self, present: Option<&AntennaMap>) -> Result<()> {
        let Some(memo @ Memo { unchecked_from: Some(first), .. }) = Memo::on(&self.directory()) else {
            return Ok(());
        };
        let (stations, map) = (memo.outdated(present), self.maps.borrow().clone());
        if stations.is_empty() {
            return Ok(());
        }
        if let Some(mut map) = map {
            // The listener drafts what it still has of a station as it drops that.
            Arc::make_mut(&mut map).routes.retain(|station, _| !stations.contains(station));
            self.maps.send_replace(Some(map.clone()));
            self.tuned.clone().wait_for(|it| it.as_ref() == Some(&map)).await?;
        }
        self.holder.withdraw_drafts(&stations, first).await
    }

    /// Keeps the holder's plan, the listener's map and the disk's memo up to date.
    async fn follow(self, array: Array, location: String) {
        let (log, mut complaints) = (array.log().await.expect("it is open"), Complaints::default());
        let mut last = None::<Memo>;
        loop {
            let (index, plan, memo) = {
                let view = log.view();
                (view.index, view.state.plan(), Memo::of(&location, &self.cluster, &view.state))
            };
            self.holder.follow(plan);
            if let Some(memo) = memo.filter(|memo| last.as_ref() != Some(memo)) {
                let is_restated = last.replace(memo.clone()).map(|last| last.statements).unwrap_or_default()
                    != memo.statements;
                self.maps.send_if_modified(|known| {
                    known.replace(memo.map.clone()).as_ref() != Some(&memo.map) || is_restated
                });
                self.holder.world().note(memo);
            }
            self.followed.store(index, SeqCst);
            while log.view().index == index {
                if let Err(error) = log.await_news(WATCH_FOR, POLL_EVERY).await {
                    complaints.make(format_args!("cannot read the map of antennas: {error:#}"));
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// The map that it follows, now and after each change.
    pub fn maps(&self) -> watch::Receiver<Option<Arc<AntennaMap>>> {
        self.maps.subscribe()
    }

    /// Serves a connection that began with [`HOLDER_GREETING`](super::HOLDER_GREETING).
    pub fn accept(&self, first: Stream, streams: Arc<Streams>) {
        let service = self.clone();
        self.runtime.spawn(async move {
            let mut first = first.into_this_runtime()?;
            let (from, end) = wire::receive(&mut first).await?;
            wire::answer_calls(streams.watched(end, from, first), |request| service.answer(request)).await
        });
    }

    async fn answer(&self, request: Request) -> Result<Reply> {
        let mut reply = self.holder.answer(request).await?;
        if let Reply::Status(status) = &mut reply {
            let followed = self.followed.load(SeqCst);
            status.followed = if *self.tuned.borrow() == *self.maps.borrow() { followed } else { 0 };
        }
        Ok(reply)
    }
}

fn open(settings: &DiskSettings, cluster: &str) -> Result<(Disk, Vec<(kahn_journal::Label, Place)>)> {
    let mut found = Vec::new();
    let keep =
        |label: &[u8], place| found.push(decode(label).map(|label| (label, machine::from_disk(place))));
    let disk = Disk::open(&settings.directory, cluster, settings.size, keep);
    // A label has passed its checksum, so it is not damaged.
    let found = found.into_iter().collect::<Result<_>>();
    let found = found.context(
        "it has entries in a format that this kahn does not know; use the newer one that wrote them",
    );
    let opened = disk.and_then(|disk| Ok((disk, found?)));
    opened.with_context(|| format!("{} cannot be this worker's disk", settings.directory.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_with_a_later_format_of_label_or_kind_of_entry_is_refused_by_name() {
        for label in [vec![2, 0, 0, 0], vec![1, 0, 0, 99]] {
            let folder = tempfile::tempdir().unwrap();
            let settings = DiskSettings { directory: folder.path().into(), size: Some(1 << 30) };
            let entry = kahn_disk::Entry { checksum: None, label, bytes: Default::default() };
            open(&settings, "c").unwrap().0.append(&[entry]).unwrap();
            let refusal = format!("{:#}", open(&settings, "c").err().unwrap());
            assert!(refusal.contains("a format that this kahn does not know"), "{refusal}");
        }
    }
}
