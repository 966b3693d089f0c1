//! The handle to every job's journal in a store.
//!
//! The design is explained in `journal/decisions/live-journal.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_store::Store;
use tokio::sync::{OnceCell, watch};

use crate::Refused;
use crate::array::{Array, Binding, Purpose};
use crate::catalog::{Catalog, Entry, Seat};
use crate::lane::{Content, Lane, Piece, Progress, ReadingRoom, Writer};
use crate::losses::LossTally;
use crate::replica::Replica;
use crate::troubles::{Trouble, Troubles};

/// Keeps records, and what a reader holds of them, small.
const SOURCES_PER_LANE: usize = 64;
const TRIMS_AT_ONCE: usize = 8;
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The journals of a store's jobs, each named by its job's folder. It runs nothing in the background,
/// and clones share what they have read.
///
/// A journal's objects are under `FOLDER/journal/`, which nothing else may collect, and so are its
/// [named logs](Store::named_log).
#[derive(Clone)]
pub struct Journal {
    pub(crate) store: Store,
    pub(crate) troubles: Troubles,
    pub(crate) losses: LossTally,
    pub(crate) room: Arc<ReadingRoom>,
    array: Array,
    purpose: Purpose,
    catalogs: Arc<Opened<Replica<Catalog>>>,
    lanes: Arc<Opened<Lane>>,
}

impl Journal {
    /// Does no I/O.
    pub fn new(store: Store) -> Self {
        Self::with_room(store, 0)
    }

    /// The same, with so many bytes for what is on its way from the store, or at least 512 KiB. More reads then run at once.
    pub fn with_room(store: Store, bytes: u64) -> Self {
        Self {
            room: ReadingRoom::new(bytes).into(),
            array: Array::new(store.clone()),
            purpose: Purpose::Job,
            store,
            troubles: Troubles::default(),
            losses: LossTally::default(),
            catalogs: Arc::default(),
            lanes: Arc::default(),
        }
    }

    /// One whose reads are for no job. So a stopped job's samples can give way meanwhile.
    pub fn for_export(store: Store) -> Self {
        Self { purpose: Purpose::Export, ..Self::new(store) }
    }

    /// Whether writes through this handle are held up, and why.
    pub fn troubles(&self) -> watch::Receiver<Trouble> {
        self.troubles.subscribe()
    }

    /// What captures that write through this handle have lost.
    pub fn losses(&self) -> &LossTally {
        &self.losses
    }

    /// The workers' own journal of antennas.
    pub fn array(&self) -> &Array {
        &self.array
    }

    /// Makes a job's live sources read the workers' journal, and keeps their samples from its start on. The job must
    /// have been submitted, in lockstep. The call may be repeated.
    pub async fn bind(&self, folder: &str, binding: Binding) -> Result<()> {
        let catalog = self.catalog(folder).await?;
        catalog.refresh().await?;
        let fed = binding.stations.keys().find(|source| catalog.view().state.seats.contains_key(*source));
        ensure!(
            fed.is_none(),
            Refused(format!("`{}` has been fed or captured already", fed.map_or("", |fed| fed)))
        );
        self.array.bind(folder, binding).await
    }

    /// Like [`Journal::read`], but from whichever journal has the source, and in pieces. Returns `None` if the bytes
    /// have not come after `patience`.
    pub async fn read_within(
        &self,
        folder: &str,
        source: &str,
        offset: u64,
        (least, most): (u64, u64),
        patience: Duration,
    ) -> Result<Option<(Vec<Bytes>, bool)>> {
        let mut binding = self.array.known_binding(folder);
        if binding.is_none() && !self.catalog(folder).await?.view().state.seats.contains_key(source) {
            binding = self.array.binding(folder).await?;
        }
        if let Some(&station) = binding.as_ref().and_then(|it| it.stations.get(source)) {
            let read = self.array.read((folder, self.purpose), station, offset, (least, most), patience);
            return read.await.with_context(|| format!("cannot read the journal of `{source}`"));
        }
        if !self.reaches_within(folder, source, offset + least, patience).await? {
            return Ok(None);
        }
        let (bytes, is_last) = self.read(folder, source, offset, least, most).await?;
        Ok(Some((vec![bytes], is_last)))
    }

    /// Waits until a source has `least` durable bytes from `offset` on, or has ended. Returns up to `most`
    /// of them, and whether they reach the stream's end. An offset less than `least` past that end counts as the end.
    ///
    /// An offset gives the same bytes to every reader, or an error. Unless that is [`Lost`](crate::Lost), a server
    /// may come back with them. The call may be cancelled and repeated.
    pub async fn read(
        &self,
        folder: &str,
        source: &str,
        offset: u64,
        least: u64,
        most: u64,
    ) -> Result<(Bytes, bool)> {
        let read = async {
            let seat =
                self.catalog(folder).await?.wait_for(|catalog| catalog.seats.get(source).copied()).await?;
            self.lane(folder, seat.lane).await?.read(seat.source, offset, least, most).await
        };
        read.await.with_context(|| format!("cannot read the journal of `{source}`"))
    }

    /// Returns true once a source has `length` durable bytes or has ended, and false if the log still shows
    /// neither after `patience`. So only a log that is slow makes it take much longer than that.
    pub async fn reaches_within(
        &self,
        folder: &str,
        source: &str,
        length: u64,
        patience: Duration,
    ) -> Result<bool> {
        let deadline = Instant::now() + patience;
        let reaches = async {
            let catalog = self.catalog(folder).await?;
            let Some(seat) =
                catalog.wait_until(deadline, |catalog| catalog.seats.get(source).copied()).await?
            else {
                return anyhow::Ok(false);
            };
            let lane = self.lane(folder, seat.lane).await?;
            Ok(lane
                .contents
                .wait_until(deadline, |contents| contents.reaching(seat.source, length))
                .await?
                .is_some())
        };
        reaches.await.with_context(|| format!("cannot read the journal of `{source}`"))
    }

    /// How far each source that was ever written to has come.
    pub async fn progress(&self, folder: &str) -> Result<BTreeMap<String, Progress>> {
        let mut progress = self.array.progress(folder).await?;
        progress.extend(self.stored_progress(folder).await?);
        Ok(progress)
    }

    /// Like [`Journal::progress`], and slower. What it knows is at least what anybody was told before.
    pub async fn exact_progress(&self, folder: &str) -> Result<BTreeMap<String, Progress>> {
        let mut progress = self.array.exact_progress(folder).await?;
        progress.extend(self.stored_progress(folder).await?);
        Ok(progress)
    }

    /// That of the sources that are fed or captured.
    pub async fn stored_progress(&self, folder: &str) -> Result<BTreeMap<String, Progress>> {
        let mut progress = BTreeMap::new();
        for (lane, names) in self.all_lanes(folder).await? {
            lane.contents.refresh().await?;
            progress.extend(names.into_iter().map(|(source, name)| (name, lane.progress(source))));
        }
        Ok(progress)
    }

    /// Like [`Journal::exact_progress`], but fails if any is unknown.
    pub async fn known_progress(&self, folder: &str) -> Result<BTreeMap<String, Progress>> {
        let progress = self.exact_progress(folder).await?;
        if let Some((source, _)) = progress.iter().find(|(_, progress)| progress.is_unknown) {
            bail!("it is unknown how far `{source}` has come, until three workers with a disk hold it again");
        }
        Ok(progress)
    }

    /// The objects that a copy of the store must have of a job's input, each with its least length.
    pub async fn objects(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        let mut objects = self.array.accepted_objects(folder).await?;
        objects.extend(self.array.originals_doubted_objects(folder).await);
        objects.extend(self.array.moved_objects(folder).await?);
        for (lane, _) in self.all_lanes(folder).await? {
            objects.extend(lane.objects().await?);
        }
        Ok(objects)
    }

    /// Ends these sources' streams. One that is shorter than the length given for it ends with a gap.
    pub async fn end(&self, folder: &str, lengths: &BTreeMap<String, u64>) -> Result<()> {
        let (binding, mut lengths) =
            (self.troubles.persist(|| self.array.binding(folder)).await?, lengths.clone());
        let bound = lengths
            .extract_if(.., |source, _| binding.as_ref().is_some_and(|it| it.stations.contains_key(source)));
        self.array.end_streams(folder, bound.collect(), &self.troubles).await?;
        let names: Vec<_> = lengths.keys().cloned().collect();
        let mut lanes = BTreeMap::<usize, BTreeMap<usize, u64>>::new();
        for (seat, &length) in
            self.troubles.persist(|| self.seat(folder, &names)).await?.iter().zip(lengths.values())
        {
            lanes.entry(seat.lane).or_default().insert(seat.source, length);
        }
        for (lane, lengths) in lanes {
            let writer = self.troubles.persist(|| self.writer(folder, lane)).await?;
            // The journal skips what it has, so a gap from the start fills only what is missing.
            let open = lengths.into_iter().filter(|&(source, _)| !writer.lane.progress(source).ended);
            let pieces = open.flat_map(|(source, length)| {
                [(0, Content::Gap(length)), (length, Content::End)].map(|(offset, content)| Piece {
                    source,
                    offset,
                    content,
                })
            });
            writer.commit(writer.stage(pieces.collect()).await?).await?;
        }
        Ok(())
    }

    /// Returns once a source's stream has ended, with its length.
    pub async fn wait_for_end(&self, folder: &str, source: &str) -> Result<u64> {
        let seat = self.catalog(folder).await?.wait_for(|catalog| catalog.seats.get(source).copied()).await?;
        self.lane(folder, seat.lane).await?.wait_for_end(seat.source).await
    }

    /// Frees the space of bytes below the offset from which each source is `needed`. Only a committed
    /// checkpoint can tell that. It is cheap when there is nothing to free.
    pub async fn trim(&self, folder: &str, needed: impl Fn(&str) -> u64) -> Result<()> {
        self.trim_without(folder, needed, &[]).await
    }

    /// Like [`Journal::trim`]. A job's antennas are kept together, so those that are `over` would keep all the others.
    pub async fn trim_without(
        &self,
        folder: &str,
        needed: impl Fn(&str) -> u64,
        over: &[String],
    ) -> Result<()> {
        let over = BTreeSet::from_iter(over.iter().map(String::as_str));
        self.array
            .trim(folder, |source| if over.contains(source) { u64::MAX } else { needed(source) })
            .await?;
        let (lanes, needed) = (self.all_lanes(folder).await?, &needed);
        let trim = |(lane, names): (Arc<Lane>, BTreeMap<usize, String>)| async move {
            lane.trim(names.iter().map(|(&source, name)| (source, needed(name))).collect()).await
        };
        let trims: Vec<_> = lanes.into_iter().map(trim).collect();
        stream::iter(trims).buffer_unordered(TRIMS_AT_ONCE).try_collect().await
    }

    /// The sources' seats. Those that have none yet share new lanes.
    pub(crate) async fn seat(&self, folder: &str, sources: &[String]) -> Result<Vec<Seat>> {
        let catalog = self.catalog(folder).await?;
        let binding = self.array.binding(folder).await?;
        if let Some(source) =
            sources.iter().find(|source| binding.as_ref().is_some_and(|it| it.stations.contains_key(*source)))
        {
            return Err(Refused(format!("`{source}` is an antenna that the workers listen to")).into());
        }
        let new_lane = |catalog: &Catalog| {
            let unseated = sources.iter().filter(|name| !catalog.seats.contains_key(*name));
            let names: Vec<_> = unseated.take(SOURCES_PER_LANE).cloned().collect();
            Ok((!names.is_empty()).then_some(Entry::Lane(names)))
        };
        loop {
            catalog.change(new_lane).await?;
            let seats = &catalog.view().state.seats;
            if let Some(seats) = sources.iter().map(|name| seats.get(name).copied()).collect() {
                return Ok(seats);
            }
        }
    }

    pub(crate) async fn writer(&self, folder: &str, lane: usize) -> Result<Writer> {
        let lane = self.lane(folder, lane).await?;
        lane.contents.make().await?;
        lane.contents.refresh().await?;
        Ok(Writer { lane, id: crate::unique() })
    }

    pub(crate) async fn catalog(&self, folder: &str) -> Result<Arc<Replica<Catalog>>> {
        let name = format!("{folder}/journal/catalog");
        self.catalogs.get(&name, async { Replica::open(self.store.named_log(&name).await?).await }).await
    }

    async fn lane(&self, folder: &str, lane: usize) -> Result<Arc<Lane>> {
        self.lane_named(format!("{folder}/journal/lane-{lane}")).await
    }

    pub(crate) async fn lane_named(&self, name: String) -> Result<Arc<Lane>> {
        self.lanes.get(&name, Lane::open(self, name.clone())).await
    }

    /// Each lane, with the names of its sources.
    async fn all_lanes(&self, folder: &str) -> Result<Vec<(Arc<Lane>, BTreeMap<usize, String>)>> {
        let catalog = self.catalog(folder).await?;
        catalog.refresh().await?;
        let mut names = BTreeMap::<usize, BTreeMap<_, _>>::new();
        for (name, seat) in &catalog.view().state.seats {
            names.entry(seat.lane).or_default().insert(seat.source, name.clone());
        }
        let mut lanes = Vec::new();
        for (lane, names) in names {
            lanes.push((self.lane(folder, lane).await?, names));
        }
        Ok(lanes)
    }
}

/// What was opened under each name, and when it was last asked for.
pub(crate) struct Opened<T>(Mutex<HashMap<String, (Instant, Slot<T>)>>);

type Slot<T> = Arc<OnceCell<Arc<T>>>;

impl<T> Default for Opened<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Opened<T> {
    pub async fn get(&self, name: &str, open: impl Future<Output = Result<Arc<T>>>) -> Result<Arc<T>> {
        let slot = {
            let mut opened = self.0.lock().expect("no holder panics");
            if !opened.contains_key(name) {
                opened.retain(|_, (used, _)| used.elapsed() < FORGET_AFTER);
            }
            let (used, slot) = opened.entry(name.into()).or_insert_with(|| (Instant::now(), Slot::default()));
            *used = Instant::now();
            slot.clone()
        };
        slot.get_or_try_init(|| open).await.cloned()
    }
}
