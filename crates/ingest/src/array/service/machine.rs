//! The world as a real holder has it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use kahn_disk::{Disk, Entry};
use kahn_journal::{
    Block, Cluster, Drops, Epoch, Label, Notice, Place, Reply, Request, Sign, Station, World,
};
use tokio::task::spawn_blocking;

use super::news::News;
use crate::array::Array;
use crate::array::jobs::Jobs;
use crate::array::links::Signs;
use crate::replica::encode;

pub struct Machine {
    address: SocketAddr,
    array: Array,
    pub(super) disk: Arc<Disk>,
    pub(super) jobs: Arc<Jobs>,
    pub(super) news: Arc<News>,
}

impl Machine {
    pub fn new(address: SocketAddr, array: Array, disk: Disk) -> Self {
        let jobs = Jobs::new(array.0.links.store.clone()).into();
        Self { address, array, disk: disk.into(), jobs, news: Arc::default() }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let disk = self.disk.clone();
        spawn_blocking(move || work(&disk)).await?
    }
}

pub fn from_disk(kahn_disk::Place { segment, offset, length }: kahn_disk::Place) -> Place {
    Place { segment, offset, length }
}

impl Cluster for Machine {
    async fn call(&self, to: SocketAddr, request: Request) -> Result<Reply> {
        self.array.0.links.call(to, request).await
    }

    async fn history(&self, station: Station) -> Result<Vec<Epoch>> {
        self.array.0.links.history(station).await
    }

    async fn amend(
        &self,
        station: Station,
        change: impl Fn(&mut Vec<Epoch>) + Send + Sync,
    ) -> Result<Vec<Epoch>> {
        self.array.0.links.amend(station, change).await
    }

    fn date(&self) -> Block {
        self.array.0.links.date()
    }
}

impl World for Machine {
    async fn mark(&self, station: Station) -> Result<Block> {
        self.jobs.mark(&self.array, station).await
    }

    async fn sign(&self, silences: BTreeMap<Station, Range<Block>>) -> Result<()> {
        self.array
            .0
            .links
            .signs_of(self.address)
            .await?
            .change(|signs| Ok(Some(Signs(signs.0 + 1, silences.clone()))))
            .await
    }

    async fn last_sign(&self, of: SocketAddr) -> Result<Sign> {
        let log = self.array.0.links.signs_of(of).await?;
        log.refresh().await?;
        let Signs(count, silences) = log.view().state.clone();
        Ok(Sign { count, silences })
    }

    async fn takes_connections(&self, at: SocketAddr) -> bool {
        tokio::net::TcpStream::connect(at).await.is_ok()
    }

    async fn write(&self, entries: Vec<(Label, Bytes)>) -> Result<Vec<Place>> {
        let entry = |(label, bytes): (Label, _)| Entry {
            checksum: label.checksum(),
            label: encode(&label).into(),
            bytes,
        };
        let entries = Vec::from_iter(entries.into_iter().map(entry));
        Ok(self.on_disk(move |disk| disk.append(&entries)).await?.into_iter().map(from_disk).collect())
    }

    async fn read(&self, Place { segment, offset, length }: Place) -> Result<Bytes> {
        self.on_disk(move |disk| disk.read(kahn_disk::Place { segment, offset, length })).await
    }

    async fn free(&self, segment: u32) -> Result<()> {
        self.on_disk(move |disk| disk.free(segment)).await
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

    fn notice(&self, station: Station, notice: Notice) {
        self.news.take(self.address, station, notice);
    }
}
