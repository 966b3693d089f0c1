//! What the cluster's log of its array says: where antennas send, and which jobs read them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use kahn_journal::assembler::{Rate, Statement};
use kahn_journal::{Block, Claim, Kept, Plan, Station, blocks};
use kahn_protocol::control::Listening;
use kahn_retry::Domains;
use kahn_spectra::Spectra;
use kahn_vdif::Sideband;
use serde::{Deserialize, Serialize};

use super::accepted::Stored;
use super::backlog::Moved;
use super::ending::{MARGIN, lease};
use super::halts::Halt;
use crate::Refused;
use crate::lane::unless_absent;
use crate::replica::{State, decode, decode_as};

/// A window of blocks must fit in a message.
const HIGHEST_SAMPLE_RATE: u32 = 40_000_000;
const LONGEST_LATENESS: Duration = Duration::from_secs(2);
/// How long a listener has a sample in memory, after it could last have come.
const IN_MEMORY: Duration = Duration::from_millis(1700);
/// Workers follow a new map, and tell the leader, within this time.
pub const FOLLOWED_WITHIN: Duration = Duration::from_millis(1500);
/// A listener that a map has dropped is remembered for this long, and while a job keeps what it may have heard.
const DROPPED_FOR: Duration = Duration::from_secs(86_400);

/// Where the antennas send. It belongs to the cluster, and outlives jobs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AntennaMap {
    /// Complex samples a second, of each antenna. With spectra, it counts the pairs of bytes of their stream.
    pub sample_rate: u32,
    /// Packets that state another sideband are dropped.
    pub sideband: Sideband,
    /// How long after its neighbours in time a frame may arrive.
    pub lateness: Duration,
    /// How long a station that has sent nothing later is waited for, if that is longer.
    pub silence: Option<Duration>,
    /// By VDIF station.
    pub routes: BTreeMap<Station, Route>,
    /// Workers with a disk that listen to nothing, and may stand in for a holder. So may every listener.
    pub spares: Vec<SocketAddr>,
    /// What the packets have, unless that is samples. Whatever stores a map has this beside it.
    #[serde(skip)]
    pub spectra: Option<Spectra>,
}

/// How one antenna's packets travel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Route {
    /// One to three workers, by the address that each advertises. The first that is up is the antenna's owner.
    pub listeners: Vec<SocketAddr>,
    /// The multicast group to which it sends. Without one, it sends to each listener's address, over UDP.
    pub group: Option<SocketAddr>,
    /// Its packets are taken only from these addresses.
    pub senders: Vec<IpAddr>,
}

impl AntennaMap {
    /// Refuses a map that workers could not follow.
    pub fn check(&self) -> Result<()> {
        let rates = 10..=HIGHEST_SAMPLE_RATE;
        let limit = match self.spectra {
            Some(_) => "workers take up to 80 MB a second of each input; keep fewer `channels`",
            None => "workers take from 10 Hz to 40 MHz of each antenna",
        };
        ensure!(rates.contains(&self.sample_rate), Refused(limit.into()));
        ensure!(self.longest_wait() <= LONGEST_LATENESS, Refused("packets may be at most 2 s late".into()));
        for (station, route @ Route { listeners, group, senders }) in &self.routes {
            let refuse = |cause: &str| Refused(format!("station {station} {cause}"));
            ensure!((1..=3).contains(&listeners.len()), refuse("needs one to three listeners"));
            ensure!(BTreeSet::from_iter(listeners).len() == listeners.len(), refuse("has a listener twice"));
            ensure!(
                self.groups(route).flatten().all(|group| group.ip().is_multicast()),
                refuse("has a group that is not multicast")
            );
            let has_own_port =
                |group: SocketAddr| listeners.iter().all(|listener| listener.port() != group.port());
            ensure!(group.is_none_or(has_own_port), refuse("has a group with the port of a listener"));
            ensure!(!senders.is_empty(), refuse("needs the address from which it sends"));
        }
        let is_enough = self.routes.is_empty() || self.machines().len() >= 3;
        ensure!(is_enough, Refused("the map needs three workers, as listeners or spares".into()));
        Ok(())
    }

    /// Whether its antennas' streams hold the same as another's.
    pub fn has_streams_of(&self, other: &Self) -> bool {
        self.sample_rate == other.sample_rate && is_same_stream(&self.spectra, &other.spectra)
    }

    /// The multicast groups to which an antenna sends, or else just `None`.
    pub fn groups(&self, route: &Route) -> impl Iterator<Item = Option<SocketAddr>> + use<> {
        let (first, count) = (route.group, route.group.and(self.spectra.as_ref()).map_or(1, |it| it.groups));
        (0..count).map(move |later| {
            let mut group = first?;
            group.set_ip(match group.ip() {
                IpAddr::V4(ip) => IpAddr::V4(ip.to_bits().wrapping_add(later.into()).into()),
                IpAddr::V6(ip) => IpAddr::V6(ip.to_bits().wrapping_add(later.into()).into()),
            });
            Some(group)
        })
    }

    /// How late frames may be, if they come in order.
    pub fn longest_wait(&self) -> Duration {
        self.lateness.max(self.silence.unwrap_or_default())
    }

    /// What it asks of one worker.
    pub fn listening(&self, worker: SocketAddr) -> Listening {
        let rank = |route: &Route| route.listeners.iter().position(|&listener| listener == worker);
        let ranked = self.routes.iter().filter_map(|(&station, route)| Some((station, rank(route)? as u8)));
        let (stations, each) = (Vec::from_iter(ranked), Rate(self.sample_rate).bytes(Duration::from_secs(1)));
        Listening { bytes_per_second: each * stations.len() as u64, stations }
    }

    /// The memory that a worker needs for the samples that it listens to.
    pub fn memory_of(&self, worker: SocketAddr) -> u64 {
        self.listening(worker).stations.len() as u64 * self.memory_of_one()
    }

    /// The same for one antenna.
    pub fn memory_of_one(&self) -> u64 {
        Rate(self.sample_rate).bytes(self.longest_wait() + IN_MEMORY)
    }

    /// Every worker that it names.
    pub fn machines(&self) -> BTreeSet<SocketAddr> {
        self.routes.values().flat_map(|route| &route.listeners).chain(&self.spares).copied().collect()
    }
}

pub(super) fn is_same_stream(one: &Option<Spectra>, other: &Option<Spectra>) -> bool {
    one.as_ref().zip(other.as_ref()).map_or(one == other, |(one, other)| one.has_stream_of(other))
}

/// How a job's live sources read the workers' journal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Binding {
    /// The Unix second of every source's first sample.
    pub start: u64,
    /// Complex samples a second, which must be the map's.
    pub sample_rate: u32,
    /// The streams end after this many bytes.
    pub length: Option<u64>,
    /// The size of the sources' tokens.
    pub token_bytes: u64,
    /// Each source's station, by the source's name.
    pub stations: BTreeMap<String, Station>,
    /// As the map's. The streams then begin with the first whole tile. The log has this beside it.
    #[serde(skip)]
    pub spectra: Option<Spectra>,
}

impl Binding {
    /// Whether all of its samples are from before this Unix second.
    pub fn ends_before(&self, second: u64) -> bool {
        self.blocks(u64::MAX).end < blocks(Duration::from_secs(second))
    }

    pub(super) fn rate(&self) -> Rate {
        Rate(self.sample_rate)
    }

    /// The position of offset 0 in an antenna's stream.
    pub(super) fn origin(&self) -> u64 {
        let start = self.rate().bytes(Duration::from_secs(self.start));
        start + self.spectra.as_ref().map_or(0, |spectra| spectra.bytes_to_tile(start))
    }

    /// The blocks that have any of the first `length` bytes of the streams.
    pub(super) fn blocks(&self, length: u64) -> Range<Block> {
        let end = self.origin() + length.min(self.length.unwrap_or(u64::MAX / 4));
        self.rate().block(self.origin())..self.rate().block(end - 1) + 1
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Bound {
    pub binding: Arc<Binding>,
    /// The offset from which the job may still read, unless it needs nothing any more.
    pub needed: Option<u64>,
    pub logged: Logged,
    /// A snapshot has it in a list of its own.
    #[serde(skip)]
    pub moved: Moved,
}

/// How far a job's events have its gaps.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Logged {
    /// An offset in every stream.
    pub to: u64,
    /// The gaps' lengths.
    pub bytes: BTreeMap<Station, u64>,
    /// The holder that sees to it.
    pub by: Option<SocketAddr>,
    /// It rises for as long as that one gets further, or hears from every holder that nothing more is released.
    pub turns: u64,
    /// How many turns in a row have found gaps, and few enough that a longer one could place them all.
    pub spell: u32,
}

impl Bound {
    pub fn new(binding: Binding) -> Self {
        Self { binding: binding.into(), needed: Some(0), logged: Logged::default(), moved: Moved::default() }
    }

    /// The positions whose gaps no event has yet.
    pub fn unlogged(&self) -> Range<u64> {
        let end = self.binding.length.unwrap_or(u64::MAX / 4);
        self.binding.origin() + self.logged.to..self.binding.origin() + end.max(self.logged.to)
    }

    pub fn has_unlogged(&self) -> bool {
        !self.unlogged().is_empty()
    }

    /// The first offset that the disks must keep for it.
    pub fn kept_from(&self) -> Option<u64> {
        self.unmoved().into_iter().chain(self.has_unlogged().then_some(self.logged.to)).min()
    }

    /// The first offset that it may still read from the disks.
    pub fn unmoved(&self) -> Option<u64> {
        let freed_to = self.binding.rate().positions(self.moved.freed_to).start;
        Some(self.needed?.max(freed_to.saturating_sub(self.binding.origin())))
    }

    /// The blocks from there to its end.
    pub fn kept(&self) -> Option<Range<Block>> {
        let first = self.binding.rate().block(self.binding.origin() + self.kept_from()?);
        Some(first..self.binding.blocks(u64::MAX).end)
    }
}

/// The offset from which a stopped job does without an antenna.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    pub at: u64,
    pub rest: Rest,
}

/// What a stream has after its cut.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rest {
    /// Readers wait, and the cut may yet move on.
    Undecided,
    Gap,
    Nothing,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Array {
    pub map: Option<Arc<AntennaMap>>,
    /// By the job's folder.
    pub jobs: BTreeMap<String, Bound>,
    /// By the job's folder.
    pub cuts: Cuts,
    /// See [`Plan::dropped`].
    dropped: Dropped,
    /// The folders of the jobs whose samples give way to others'.
    pub expendable: BTreeSet<String>,
    /// See [`Plan::statements`].
    pub statements: BTreeMap<Station, Statement>,
    /// As the workers named them when a map was last made.
    pub domains: Arc<Domains>,
    /// The most workers that any map has named.
    pub most_machines: u32,
    /// By the job's folder. A snapshot of format 2 ends before them.
    #[serde(deserialize_with = "unless_absent")]
    halts: BTreeMap<String, Halt>,
    /// By the job's folder: the index of what it reads in place of gaps. A snapshot of format 3 ends before them.
    #[serde(deserialize_with = "unless_absent")]
    pub accepted: BTreeMap<String, Stored>,
    /// The blocks that were given up. A snapshot of format 3 ends before them.
    #[serde(deserialize_with = "unless_absent")]
    pub lost: Runs,
    /// By the job's folder: see [`Bound::moved`]. A snapshot of format 3 ends before them.
    #[serde(deserialize_with = "unless_absent")]
    moved: BTreeMap<String, Moved>,
    /// The date at which the logs last went back to a backup. A snapshot of format 3 ends before it.
    #[serde(deserialize_with = "unless_absent")]
    pub restored_at: Block,
    /// Those of the map, and of the jobs by their folders. A snapshot of format 4 ends before them.
    #[serde(deserialize_with = "unless_absent")]
    spectra: (Option<Spectra>, BTreeMap<String, Spectra>),
    /// See [`Change::RetunedAt`]. A snapshot of format 4 ends before it.
    #[serde(deserialize_with = "unless_absent")]
    pub retuned_at: Option<Block>,
}

pub type Runs = BTreeMap<Station, Vec<Range<Block>>>;
type Cuts = BTreeMap<String, BTreeMap<Station, Cut>>;
type Dropped = BTreeMap<Station, BTreeMap<SocketAddr, Block>>;

/// A map of format 1.
#[derive(Serialize, Deserialize)]
pub struct FirstMap(u32, Sideband, Duration, BTreeMap<Station, Route>, Vec<SocketAddr>);

impl From<FirstMap> for AntennaMap {
    fn from(FirstMap(sample_rate, sideband, lateness, routes, spares): FirstMap) -> Self {
        Self { sample_rate, sideband, lateness, silence: None, routes, spares, spectra: None }
    }
}

/// The beginning of a snapshot of format 1, which may end after `jobs`.
#[derive(Deserialize)]
struct FirstFormat {
    map: Option<FirstMap>,
    jobs: BTreeMap<String, Bound>,
    #[serde(deserialize_with = "unless_absent")]
    cuts: Cuts,
    #[serde(deserialize_with = "unless_absent")]
    _released: BTreeSet<String>,
    #[serde(deserialize_with = "unless_absent")]
    dropped: Dropped,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    /// Only in format 1.
    UndatedMap(FirstMap),
    Bind(String, Binding),
    Need(String, Option<u64>),
    End(String, u64),
    Forget(String),
    /// Its `bytes` and `turns` are added.
    Logged(String, Logged),
    Cut(String, BTreeMap<Station, Cut>),
    /// The job needs no more samples, but its gaps are still logged.
    Release(String),
    /// Only in format 1.
    FirstMapAt(FirstMap, Block),
    /// Only in format 1, and ignored.
    Withhold(String, BTreeMap<String, Range<u64>>),
    Expendable(String, bool),
    State(BTreeMap<Station, Statement>),
    Domains(Domains),
    /// With its date.
    MapAt(AntennaMap, Block),
    Halt(String, Halt),
    BindAccepted(String, Binding, Stored),
    /// They are added.
    Lost(Runs),
    Moved(String, Moved),
    RestoredAt(Block),
    /// They are added.
    Dropped(Dropped),
    MapOfSpectraAt(AntennaMap, Spectra, Block),
    BindSpectra(String, Binding, Spectra, Option<Stored>),
    /// From when on [`FOLLOWED_WITHIN`] holds for a change of the map's streams, or [`UNCONFIRMED`].
    RetunedAt(Block),
}

/// The streams are changing, and some listener may still have the old ones.
pub const UNCONFIRMED: Block = Block::MAX;

impl Change {
    pub fn map(map: AntennaMap, date: Block) -> Self {
        match map.spectra.clone() {
            Some(spectra) => Self::MapOfSpectraAt(map, spectra, date),
            None => Self::MapAt(map, date),
        }
    }

    pub fn bind(folder: String, binding: Binding, accepted: Option<Stored>) -> Self {
        match (binding.spectra.clone(), accepted) {
            (Some(spectra), accepted) => Self::BindSpectra(folder, binding, spectra, accepted),
            (None, Some(index)) => Self::BindAccepted(folder, binding, index),
            (None, None) => Self::Bind(folder, binding),
        }
    }
}

impl State for Array {
    type Change = Change;
    const FORMAT: u8 = 6;

    fn from_snapshot(bytes: &[u8]) -> Result<Self> {
        let [1, ..] = bytes else {
            let mut array: Self =
                decode_as(if let [format @ 2..=5, ..] = *bytes { format } else { Self::FORMAT }, bytes)?;
            array
                .moved
                .clone()
                .into_iter()
                .for_each(|(folder, moved)| array.apply(Change::Moved(folder, moved)));
            array.map.iter_mut().for_each(|map| Arc::make_mut(map).spectra.clone_from(&array.spectra.0));
            for (folder, job) in &mut array.jobs {
                Arc::make_mut(&mut job.binding).spectra = array.spectra.1.get(folder).cloned();
            }
            return Ok(array);
        };
        let FirstFormat { map, jobs, cuts, dropped, .. } = decode(bytes)?;
        let map = map.map(|map| Arc::new(AntennaMap::from(map)));
        let most_machines = map.as_ref().map_or(0, |map| map.machines().len() as u32);
        Ok(Self { map, jobs, cuts, dropped, most_machines, ..Self::default() })
    }

    fn from_record(bytes: &[u8]) -> Result<Change> {
        decode_as(if let [format @ 1..=5, ..] = *bytes { format } else { Self::FORMAT }, bytes)
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::UndatedMap(map) => self.follow(map.into()),
            Change::FirstMapAt(map, date) => self.apply(Change::MapAt(map.into(), date)),
            Change::MapAt(map, date) => {
                if self.map.as_ref().is_some_and(|old| !is_same_stream(&old.spectra, &map.spectra)) {
                    self.retuned_at = self.retuned_at.max(Some(date));
                }
                self.note_dropped(&map, date);
                self.follow(map);
            }
            Change::RetunedAt(date) => self.retuned_at = Some(date),
            Change::MapOfSpectraAt(map, spectra, date) => {
                self.apply(Change::MapAt(AntennaMap { spectra: Some(spectra), ..map }, date));
            }
            Change::BindSpectra(folder, binding, spectra, accepted) => {
                self.spectra.1.insert(folder.clone(), spectra.clone());
                self.accepted.extend(accepted.map(|index| (folder.clone(), index)));
                self.apply(Change::Bind(folder, Binding { spectra: Some(spectra), ..binding }));
            }
            Change::Bind(folder, binding) => {
                self.jobs.insert(folder, Bound::new(binding));
            }
            Change::BindAccepted(folder, binding, index) => {
                self.accepted.insert(folder.clone(), index);
                self.apply(Change::Bind(folder, binding));
            }
            Change::Need(folder, needed) => _ = self.jobs.entry(folder).and_modify(|job| job.needed = needed),
            Change::End(folder, length) => {
                let Some(job) = self.jobs.get_mut(&folder) else { return };
                Arc::make_mut(&mut job.binding).length = Some(length);
            }
            Change::Logged(folder, Logged { to, bytes, by, turns, spell }) => {
                let Some(Bound { logged, .. }) = self.jobs.get_mut(&folder) else { return };
                (logged.to, logged.by, logged.turns, logged.spell) = (to, by, logged.turns + turns, spell);
                bytes
                    .into_iter()
                    .for_each(|(station, more)| *logged.bytes.entry(station).or_default() += more);
            }
            Change::Cut(folder, cuts) => self.cuts.entry(folder).or_default().extend(cuts),
            Change::Withhold(..) => {}
            Change::Expendable(folder, true) => _ = self.expendable.insert(folder),
            Change::Expendable(folder, false) => _ = self.expendable.remove(&folder),
            Change::State(statements) => self.statements.extend(statements),
            Change::Domains(domains) => self.domains = domains.into(),
            Change::Halt(folder, halt) => _ = self.halts.insert(folder, halt),
            Change::Lost(runs) => runs
                .into_iter()
                .for_each(|(station, runs)| self.lost.entry(station).or_default().extend(runs)),
            Change::Moved(folder, moved) => {
                self.jobs.entry(folder.clone()).and_modify(|job| job.moved = moved.clone());
                self.moved.insert(folder, moved);
            }
            Change::RestoredAt(date) => self.restored_at = date,
            Change::Dropped(dropped) => dropped
                .into_iter()
                .for_each(|(station, it)| self.dropped.entry(station).or_default().extend(it)),
            Change::Forget(folder) => {
                self.moved.remove(&folder);
                self.spectra.1.remove(&folder);
                self.halts.remove(&folder);
                self.accepted.remove(&folder);
                _ = (self.jobs.remove(&folder), self.cuts.remove(&folder), self.expendable.remove(&folder))
            }
            Change::Release(folder) => self.apply(Change::Need(folder, None)),
        }
    }
}

impl Array {
    pub fn cut(&self, folder: &str, station: Station) -> Option<Cut> {
        self.cuts.get(folder)?.get(&station).copied()
    }

    /// Whether no map has been made since this one was taken from it, not even an equal one.
    pub fn has_map(&self, map: &Option<Arc<AntennaMap>>) -> bool {
        self.map.as_ref().map(Arc::as_ptr) == map.as_ref().map(Arc::as_ptr)
    }

    /// A block does not say by which map it was heard, so no job may begin before the last change of the spectra.
    pub fn check_start(&self, start: u64) -> Result<()> {
        ensure!(
            self.retuned_at != Some(UNCONFIRMED),
            Refused("not every listener is known to have the map's new `spectra`; run `kahn map --array FILE` again".into())
        );
        let first = self.retuned_at.map_or(0, |date| (date + blocks(FOLLOWED_WITHIN)).div_ceil(10));
        ensure!(
            start >= first,
            Refused(format!(
                "the map's `spectra` have changed since then, so the disks hold others. Start at Unix second {first} or later"
            ))
        );
        Ok(())
    }

    pub fn halt(&self, folder: &str) -> Halt {
        self.halts.get(folder).cloned().unwrap_or_default()
    }

    fn follow(&mut self, map: AntennaMap) {
        self.most_machines = self.most_machines.max(map.machines().len() as u32);
        self.spectra.0.clone_from(&map.spectra);
        self.map = Some(map.into());
    }

    fn note_dropped(&mut self, next: &AntennaMap, date: Block) {
        for (&station, route) in self.map.iter().flat_map(|map| &map.routes) {
            self.dropped.entry(station).or_default().extend(route.listeners.iter().map(|&it| (it, date)));
        }
        let oldest = self.kept().first().min(date.saturating_sub(blocks(DROPPED_FOR)));
        self.dropped.retain(|station, dropped| {
            let listens = |it| next.routes.get(station).is_some_and(|route| route.listeners.contains(&it));
            dropped.retain(|&listener, &mut date| date >= oldest && !listens(listener));
            !dropped.is_empty()
        });
    }

    /// What has the listeners of these routes be asked for the blocks before the last restore, unless they are already.
    pub fn recalling(&self, routes: &BTreeMap<Station, Route>) -> Option<Change> {
        let (map, mut news) = (self.map.as_ref()?, Dropped::new());
        for (station, route) in routes {
            for listener in &route.listeners {
                let listens = map.routes.get(station).is_some_and(|it| it.listeners.contains(listener));
                let dropped_at =
                    self.dropped.get(station).and_then(|it| it.get(listener)).map_or(0, |&it| it);
                if !listens && dropped_at < self.restored_at {
                    news.entry(*station).or_default().insert(*listener, self.restored_at);
                }
            }
        }
        (!news.is_empty()).then_some(Change::Dropped(news))
    }

    pub fn kept(&self) -> Kept {
        let claims = |(folder, job): (&String, &Bound)| {
            let (runs, is_expendable) = (
                self.halt(folder).outside_holes(job.kept().unwrap_or(0..0)),
                self.expendable.contains(folder),
            );
            runs.into_iter().map(move |blocks| Claim { blocks, is_expendable })
        };
        self.jobs.iter().flat_map(claims).collect()
    }

    pub fn machines(&self) -> usize {
        self.map.as_ref().map_or(0, |map| map.machines().len())
    }

    pub fn plan(&self) -> Plan {
        let routes = self.map.iter().flat_map(|map| &map.routes);
        Plan {
            rate: Rate(self.map.as_ref().map_or(kahn_vdif::SAMPLE_RATE, |map| map.sample_rate)),
            listeners: routes.map(|(&station, route)| (station, route.listeners.clone())).collect(),
            dropped: self.dropped.clone(),
            statements: self.statements.clone(),
            machines: self.map.iter().flat_map(|map| map.machines()).collect(),
            domains: self.domains.clone(),
            kept: self.kept(),
            lease: lease(self) + MARGIN,
            restored_at: self.restored_at,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_second_format_is_read() {
        // No map, jobs, cuts or dropped listeners, one expendable job, no statements or domains, and seven machines.
        let mut array = Array::from_snapshot(&[2, 0, 0, 0, 0, 1, 1, b'a', 0, 0, 7]).unwrap();
        assert!(array.expendable.contains("a") && array.most_machines == 7);
        array.apply(Array::from_record(&[2, 10, 1, b'a', 0]).unwrap());
        assert!(array.expendable.is_empty());
    }

    #[test]
    fn a_forgotten_maps_listeners_count_as_dropped_at_the_restore() {
        let address = |port| SocketAddr::from(([10, 0, 0, 1], port));
        let routes = |ports: [u16; 2]| {
            BTreeMap::from([(
                0,
                Route { listeners: ports.map(address).into(), group: None, senders: vec![] },
            )])
        };
        let map = |ports| FirstMap(100, Sideband::Upper, Duration::ZERO, routes(ports), vec![]).into();
        let mut array = Array::default();
        array.apply(Change::MapAt(map([1, 2]), 10));
        array.apply(Change::MapAt(map([3, 4]), 20));
        assert!(array.recalling(&routes([5, 6])).is_none());

        array.apply(Change::RestoredAt(30));
        array.apply(Change::MapAt(map([3, 7]), 40));
        for ports in [[1, 3], [4, 5]] {
            array.apply(array.recalling(&routes(ports)).unwrap());
            assert!(array.recalling(&routes(ports)).is_none());
        }
        let dates = [(1, 30), (2, 20), (4, 40), (5, 30)].map(|(port, date)| (address(port), date));
        assert_eq!(array.plan().dropped[&0], dates.into());
    }

    #[test]
    fn spectra_outlast_records_and_snapshots() {
        let stated = kahn_spectra::Stated {
            format: "snap2".into(),
            bits: 4,
            channel_width: 25e3,
            ..Default::default()
        };
        let spectra = stated.settle(6, 2).ok();
        let map = FirstMap(75_000, Sideband::Upper, Duration::ZERO, BTreeMap::new(), vec![]).into();
        let map = AntennaMap { spectra: spectra.clone(), ..map };
        let stations = BTreeMap::new();
        let binding =
            Binding { start: 9, sample_rate: 75_000, length: None, token_bytes: 8, stations, spectra };
        fn stored(value: &impl Serialize) -> Vec<u8> {
            postcard::to_extend(value, vec![Array::FORMAT]).unwrap()
        }
        let mut array = Array::default();
        for change in [Change::map(map.clone(), 1), Change::bind("a".into(), binding.clone(), None)] {
            array.apply(Array::from_record(&stored(&change)).unwrap());
        }
        let array = Array::from_snapshot(&stored(&array)).unwrap();
        assert!(map.spectra.is_some() && *array.map.unwrap() == map && *array.jobs["a"].binding == binding);
    }

    #[test]
    fn the_third_format_is_read() {
        // The same, and one halt: of job `a`, over, with no place, a hole from block 5 to 9, and no next one.
        let snapshot = [3, 0, 0, 0, 0, 1, 1, b'a', 0, 0, 7, 1, 1, b'a', 0, 0, 1, 5, 9, 0];
        let mut array = Array::from_snapshot(&snapshot).unwrap();
        assert!(
            array.halt("a").outside_holes(0..20) == [0..5, 9..20]
                && array.lost.is_empty()
                && array.accepted.is_empty()
        );
        array.apply(Array::from_record(&[3, 10, 1, b'a', 0]).unwrap());
        assert!(array.expendable.is_empty());
    }
}
