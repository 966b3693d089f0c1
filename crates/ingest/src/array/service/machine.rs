//! The world as a real holder has it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use bytes::Bytes;
use kahn_disk::{Disk, Entry};
use kahn_journal::{
    Block, Cluster, Drops, Epoch, Label, Notice, Place, Reply, Request, Sign, Station, World, blocks,
};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::SetOnce;

use super::Memo;
use super::news::News;
use crate::array::Array;
use crate::array::jobs::Jobs;
use crate::array::links::{Links, Signs};
use crate::packets::moment;
use crate::replica::encode;

/// The disk has threads of its own, since a call to the store or a name server can hold one for any time. Reads have
/// others than writes, which so queue behind nothing.
static WRITER: LazyLock<Runtime> = LazyLock::new(|| disk_threads(1));
static READERS: LazyLock<Runtime> = LazyLock::new(|| disk_threads(3));

fn disk_threads(count: usize) -> Runtime {
    let threads = Builder::new_current_thread().max_blocking_threads(count).thread_name("disk").build();
    threads.expect("it opens nothing")
}

pub struct Machine {
    address: SocketAddr,
    /// All that needs the store or another machine waits for this.
    joined: SetOnce<(Array, Arc<Jobs>)>,
    pub(super) disk: Arc<Disk>,
    pub(super) news: Arc<News>,
}

impl Machine {
    pub fn new(address: SocketAddr, disk: Disk) -> Self {
        Self { address, joined: SetOnce::new(), disk: disk.into(), news: Arc::default() }
    }

    pub fn join(&self, array: Array) -> Arc<Jobs> {
        let jobs = Arc::new(Jobs::new(array.0.links.store.clone()));
        assert!(self.joined.set((array, jobs.clone())).is_ok(), "it joins once");
        jobs
    }

    /// Memos reach the disk in order, and nothing waits for them.
    pub(super) fn note(&self, memo: Memo) {
        let disk = self.disk.clone();
        WRITER.spawn_blocking(move || {
            if let Err(error) = memo.write(disk.path()) {
                tracing::warn!("cannot note the map in {}: {error:#}", disk.path().display());
            }
        });
    }

    async fn links(&self) -> &Links {
        &self.joined.wait().await.0.0.links
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        threads: &Runtime,
        work: impl FnOnce(&Disk) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let disk = self.disk.clone();
        threads.spawn_blocking(move || work(&disk)).await?
    }
}

pub fn from_disk(kahn_disk::Place { segment, offset, length }: kahn_disk::Place) -> Place {
    Place { segment, offset, length }
}

impl Cluster for Machine {
    async fn call(&self, to: SocketAddr, request: Request) -> Result<Reply> {
        self.links().await.call(to, request).await
    }

    async fn history(&self, station: Station) -> Result<Vec<Epoch>> {
        self.links().await.history(station).await
    }

    async fn amend(
        &self,
        station: Station,
        change: impl Fn(&mut Vec<Epoch>) + Send + Sync,
    ) -> Result<Vec<Epoch>> {
        self.joined.wait().await.0.report_forgotten(station, &change).await?;
        self.links().await.amend(station, change).await
    }

    fn date(&self) -> Block {
        blocks(moment().date)
    }
}

impl World for Machine {
    async fn mark(&self, station: Station) -> Result<Block> {
        let (array, jobs) = self.joined.wait().await;
        jobs.mark(array, station).await
    }

    async fn sign(&self, silences: BTreeMap<Station, Range<Block>>) -> Result<()> {
        self.links()
            .await
            .signs_of(self.address)
            .await?
            .change(|signs| Ok(Some(Signs(signs.0 + 1, silences.clone()))))
            .await
    }

    async fn last_sign(&self, of: SocketAddr) -> Result<Sign> {
        let log = self.links().await.signs_of(of).await?;
        log.refresh().await?;
        let Signs(count, silences) = log.view().state.clone();
        Ok(Sign { count, silences })
    }

    async fn write(&self, entries: Vec<(Label, Bytes)>) -> Result<Vec<Place>> {
        let entry = |(label, bytes): (Label, _)| Entry {
            checksum: label.checksum(),
            label: encode(&label).into(),
            bytes,
        };
        let entries = Vec::from_iter(entries.into_iter().map(entry));
        Ok(self
            .on_disk(&WRITER, move |disk| disk.append(&entries))
            .await?
            .into_iter()
            .map(from_disk)
            .collect())
    }

    async fn read(&self, Place { segment, offset, length }: Place) -> Result<Bytes> {
        self.on_disk(&READERS, move |disk| disk.read(kahn_disk::Place { segment, offset, length })).await
    }

    async fn close_segment(&self) {
        let disk = self.disk.clone();
        _ = WRITER.spawn_blocking(move || disk.close_segment()).await;
    }

    async fn free(&self, segment: u32) -> Result<()> {
        self.on_disk(&WRITER, move |disk| disk.free(segment)).await
    }

    fn capacity(&self) -> u64 {
        self.disk.capacity()
    }

    fn disk(&self) -> u64 {
        self.disk.id()
    }

    fn random(&self) -> u64 {
        crate::unique()
    }

    fn take_drops(&self, station: Station) -> Drops {
        self.news.take_drops(station)
    }

    fn refusals(&self) -> Drops {
        self.news.refusals()
    }

    fn notice(&self, station: Station, notice: Notice) {
        self.news.take(self.address, station, notice);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::replica::decode;

    #[test]
    fn samples_are_written_and_read_while_other_calls_hold_every_thread() {
        let runtime = Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
        let folder = tempfile::tempdir().unwrap();
        runtime.block_on(async {
            let disk = Disk::open(&folder.path().join("disk"), "c", Some(1 << 30), |_, _| {}).unwrap();
            let machine = Machine::new(([127, 0, 0, 1], 1).into(), disk);
            let (_release, hang) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || hang.recv());
            // The station, the block, and samples that were set aside, with their position and checksum.
            let label = decode(&encode(&(7u16, 1u64, 4u32, 0u64, 0u32))).unwrap();
            let work = async {
                let places = machine.write(vec![(label, "samples".into())]).await.unwrap();
                machine.read(places[0]).await.unwrap()
            };
            assert_eq!(tokio::time::timeout(Duration::from_secs(60), work).await.unwrap(), "samples");
        });
    }
}
