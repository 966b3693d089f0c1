//! Capturing antennas' VDIF streams from UDP.

mod inbox;
mod peer;
mod recorder;
mod relay;
mod routes;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{pending, try_join_all};
use kahn_journal::assembler::Rate;
use kahn_transport::Listener;
use kahn_vdif::Sideband;
use tokio::time::sleep;

use self::inbox::Inbox;
use self::peer::{GIVE_UP_AFTER, Peer, Reach};
use self::recorder::{Recorder, Stream};
use self::relay::Relay;
use crate::catalog::{Catalog, Entry, Origin};
use crate::packets::HIGHEST_SAMPLE_RATE;
use crate::{Journal, Refused};

const LOOK_AT_INBOX_EVERY: Duration = Duration::from_millis(50);
/// What it takes to put a question in the store, and afterwards to journal the frames that have waited, with a margin.
const ASK_AND_JOURNAL: Duration = Duration::from_millis(1500);

/// How to turn VDIF packets into the journals of live sources, as 8+8-bit samples.
///
/// Antennas send each packet to two captures that name each other as peers. A frame becomes a gap of zeros
/// only if neither has it in time.
#[derive(Clone, Debug)]
pub struct Capture {
    /// Where to take packets, and over TCP the peer's questions.
    pub listen: SocketAddr,
    /// Where the other capture of these stations listens.
    pub peer: Option<SocketAddr>,
    /// Packets from any other address are dropped.
    pub senders: Vec<IpAddr>,
    /// The live source of each VDIF station number.
    pub stations: BTreeMap<u16, String>,
    /// Samples a second, of each antenna.
    pub sample_rate: u32,
    /// Packets that state another sideband are dropped.
    pub sideband: Option<Sideband>,
    /// The Unix second of every source's first sample. By default it is the second in which any of the job's
    /// captures first heard antennas.
    pub start: Option<u64>,
    /// The streams end after this many samples.
    pub samples: Option<u64>,
    /// How long after its neighbours in time a frame may arrive.
    pub lateness: Duration,
    /// The stations whose clocks are right, whatever delays an earlier capture has measured here.
    pub remeasure: Vec<u16>,
    /// The most bytes to hold while they wait for the journal.
    pub memory: u64,
}

impl Capture {
    /// Returns once every stream has ended. Dropping it at any moment is as safe as a crash.
    pub async fn run(&self, journal: &Journal, folder: &str) -> Result<()> {
        self.check()?;
        let cannot_listen = || format!("cannot listen at {}", self.listen);
        let routes = journal.troubles.persist(|| self.recall_routes(journal, folder)).await?;
        let inbox = Inbox::listen(self, &routes, journal.losses.clone()).with_context(cannot_listen)?;
        let credentials = journal.store.credentials();
        let (rate, reach) = (Rate(self.sample_rate), &Reach::default());
        let answer = async {
            if self.peer.is_none() {
                return pending().await;
            }
            let address = match self.listen {
                SocketAddr::V4(group) if group.ip().is_multicast() => {
                    (Ipv4Addr::UNSPECIFIED, group.port()).into()
                }
                SocketAddr::V6(group) if group.ip().is_multicast() => {
                    (Ipv6Addr::UNSPECIFIED, group.port()).into()
                }
                address => address,
            };
            let listener = Listener::bind(address, credentials).await.with_context(cannot_listen)?;
            let memory = self.memory / self.stations.len() as u64;
            let relay =
                Relay { journal, folder, inbox: &inbox, reach, rate, memory, patience: self.patience() };
            tokio::try_join!(peer::answer(listener, inbox.clone(), folder.into()), relay.run()).map(drop)
        };
        tokio::select! {
            outcome = answer => outcome,
            outcome = peer::settle(&inbox, rate, self.peer(journal, folder), reach) => outcome,
            outcome = self.record(journal, folder, &inbox) => outcome,
        }
    }

    fn peer(&self, journal: &Journal, folder: &str) -> Option<Peer> {
        self.peer
            .map(|address| Peer::new(address, journal.store.credentials(), folder.into(), self.patience()))
    }

    /// How long a missed frame waits for a peer that is out of reach. It must not cost the frames that come meanwhile.
    fn patience(&self) -> Duration {
        let each_second = self.stations.len() as u64 * self.bytes_per_second();
        let lasts = Duration::from_millis(self.memory.saturating_mul(1000) / each_second);
        lasts.saturating_sub(self.lateness + ASK_AND_JOURNAL).min(GIVE_UP_AFTER)
    }

    fn bytes_per_second(&self) -> u64 {
        Rate(self.sample_rate).bytes(Duration::from_secs(1))
    }

    fn check(&self) -> Result<()> {
        let refuse = |cause: &str| Refused(cause.into());
        ensure!(
            !self.stations.is_empty() && !self.senders.is_empty(),
            refuse("it needs a station and a sender")
        );
        ensure!(
            self.remeasure.iter().all(|station| self.stations.contains_key(station)),
            refuse("it can remeasure only its own stations")
        );
        let rates = 1..=HIGHEST_SAMPLE_RATE;
        ensure!(rates.contains(&self.sample_rate), refuse("the sample rate must be from 1 Hz to 1 GHz"));
        ensure!(self.start <= Some(u32::MAX.into()), refuse("the start must be in Unix seconds"));
        ensure!(self.peer != Some(self.listen), refuse("a capture cannot be its own peer"));
        let seconds = 2 + 2 * self.lateness.as_secs();
        let least = (self.stations.len() as u64 * self.bytes_per_second()).saturating_mul(seconds);
        ensure!(
            self.memory >= least,
            Refused(format!("these stations need at least {least} bytes of memory"))
        );
        Ok(())
    }

    async fn record(&self, journal: &Journal, folder: &str, inbox: &Inbox) -> Result<()> {
        let names: Vec<_> = self.stations.values().cloned().collect();
        let seats = journal.troubles.persist(|| journal.seat(folder, &names)).await?;
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for ((&station, name), seat) in self.stations.iter().zip(seats) {
            lanes.entry(seat.lane).or_default().push(Stream::new(station, name, seat.source));
        }
        let origin = self.agree_on_origin(journal, folder, inbox).await?;
        inbox.start_at(origin);
        let end = self.samples.map_or(u64::MAX, |samples| origin.saturating_add(samples.saturating_mul(2)));
        let record = |(lane, mut streams): (usize, Vec<Stream>)| async move {
            streams.sort_by_key(|stream| stream.source);
            let writer = journal.troubles.persist(|| journal.writer(folder, lane)).await?;
            let (inbox, losses) = (inbox.clone(), journal.losses.clone());
            Recorder { inbox, losses, writer, streams, origin, end, lateness: self.lateness }.run().await
        };
        tokio::select! {
            outcome = try_join_all(lanes.into_iter().map(record)) => outcome.map(drop),
            outcome = self.record_routes(journal, folder, inbox) => outcome,
            outcome = peer::keep_telling(inbox, self.peer(journal, folder)) => outcome,
        }
    }

    /// The position of offset 0. It is committed once for the job, so all of its antennas line up.
    async fn agree_on_origin(&self, journal: &Journal, folder: &str, inbox: &Inbox) -> Result<u64> {
        let catalog = journal.troubles.persist(|| journal.catalog(folder)).await?;
        let rate = self.bytes_per_second();
        loop {
            let second = self.start.or(inbox.lock().first().map(|first| first / rate));
            let proposal = second.map(|unix_second| Origin { unix_second, sample_rate: self.sample_rate });
            let propose =
                |catalog: &Catalog| Ok(proposal.filter(|_| catalog.origin.is_none()).map(Entry::Origin));
            journal.troubles.persist(|| catalog.change(propose)).await?;
            if let Some(Origin { unix_second, sample_rate }) = catalog.view().state.origin {
                ensure!(
                    sample_rate == self.sample_rate && self.start.is_none_or(|start| start == unix_second),
                    Refused(format!("this job's capture began at second {unix_second}, at {sample_rate} Hz"))
                );
                return Ok(unix_second * rate);
            }
            sleep(LOOK_AT_INBOX_EVERY).await;
        }
    }
}
