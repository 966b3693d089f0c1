//! Taking the antennas' packets, on a thread that waits for nothing else.

mod spectra;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use kahn_journal::assembler::{Dropped, Frame, Moment, Rate};
use kahn_journal::{Heard, Holder, LINGER, Listener, Station};
use kahn_spectra::Gatherer;
use tokio::sync::watch;

use super::Machine;
use crate::array::{AntennaMap, Route};
use crate::packets::{self, Expected, Overruns, REJOIN_EVERY, Socket, TooFast, moment};

/// Waking for each packet would cost a third more.
const LONGEST_NAP: Duration = Duration::from_millis(20);
const BACKED_UP_NAP: Duration = Duration::from_millis(2);
const IDLE_NAP: Duration = Duration::from_millis(100);
/// A flood must not keep blocks from being drafted.
const LONGEST_DRAIN: Duration = Duration::from_millis(50);
/// Nor must a backlog in the socket fill the room for frames.
const MOST_UNDRAFTED: Duration = Duration::from_millis(500);
/// Beyond their lateness, frames wait this long at most for their block to be drafted.
const FRAMES_WAIT: Duration = Duration::from_secs(3);
const SILENCE: Duration = Duration::from_secs(10);
/// A busy pipeline must not make it lose packets. Only a privileged process may have this.
const NICENESS: i32 = -10;

/// A listener counts as missing frames for this long after the last.
const MISSING_FOR: Duration = Duration::from_secs(5);

static IS_MISSING_FRAMES: AtomicBool = AtomicBool::new(false);

/// Whether this process's listener has lately missed frames. A machine with no idle time drops them before they reach
/// the socket, whatever its buffer and the priorities, so other work should then leave some.
pub fn is_missing_frames() -> bool {
    IS_MISSING_FRAMES.load(Relaxed)
}

/// Puts this thread, and those that it starts, before the pipeline's.
pub(super) fn put_thread_first() {
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
}

/// What follows from the map.
struct Tuning {
    map: Arc<AntennaMap>,
    listener: Listener,
    senders: BTreeMap<Station, Vec<IpAddr>>,
    nap: Duration,
    room: packets::Room,
    overruns: Overruns,
    /// It is there if the map has spectra, except while it is in use.
    gatherer: Option<Gatherer>,
    /// The bytes of frames since the last draft.
    taken: u64,
}

/// Is told of a packet that is dropped, with a station that it may be of.
type Refuse<'a> = &'a mut dyn FnMut(Option<Station>, SocketAddr, anyhow::Error);

pub struct Listening {
    holder: Arc<Holder<Machine>>,
    address: SocketAddr,
    /// By multicast group, and the worker's own.
    sockets: BTreeMap<Option<SocketAddr>, Socket>,
    maps: watch::Receiver<Option<Arc<AntennaMap>>>,
    tuned: watch::Sender<Option<Arc<AntennaMap>>>,
    tuning: Option<Tuning>,
    /// When a group's socket could last not be opened, if one is missing.
    failed_at: Option<Duration>,
    /// Until when it keeps the antennas that the map has taken from it.
    lingers_until: Option<Duration>,
    heard_at: Duration,
    missed_at: Option<Duration>,
}

impl Listening {
    pub fn new(
        holder: Arc<Holder<Machine>>,
        address: SocketAddr,
        socket: Socket,
        maps: watch::Receiver<Option<Arc<AntennaMap>>>,
        tuned: watch::Sender<Option<Arc<AntennaMap>>>,
    ) -> Self {
        Self {
            holder,
            address,
            sockets: [(None, socket)].into(),
            maps,
            tuned,
            tuning: None,
            failed_at: None,
            lingers_until: None,
            heard_at: moment().now,
            missed_at: None,
        }
    }

    pub fn run(mut self) {
        put_thread_first();
        self.maps.mark_changed();
        while let Ok(has_changed) = self.maps.has_changed() {
            let now = moment().now;
            let has_lingered = self.lingers_until.take_if(|until| now >= *until).is_some();
            if has_changed || has_lingered || self.failed_at.is_some_and(|at| now >= at + REJOIN_EVERY) {
                let (map, has_changed) = {
                    let map = self.maps.borrow_and_update();
                    (map.clone(), has_changed || map.has_changed())
                };
                if let Some(map) = map {
                    self.lingers_until = has_changed.then_some(now + LINGER).or(self.lingers_until);
                    self.tune(self.with_former_routes(&map), has_changed);
                    if has_changed {
                        let count = map.listening(self.address).stations.len();
                        tracing::info!("the map has this worker listen to {count} antennas");
                    }
                    self.tuned.send_replace(Some(map));
                }
            }
            let nap =
                if self.holder.is_backed_up() { BACKED_UP_NAP } else { self.drain().unwrap_or(IDLE_NAP) };
            std::thread::sleep(nap);
        }
    }

    fn with_former_routes(&self, map: &AntennaMap) -> Arc<AntennaMap> {
        let (mut map, old) = (map.clone(), self.tuning.as_ref().map(|tuning| &tuning.map));
        let old = old.filter(|old| self.lingers_until.is_some() && old.has_streams_of(&map));
        let listens = |route: &Route| route.listeners.contains(&self.address);
        for (station, former) in old.iter().flat_map(|old| &old.routes).filter(|(_, route)| listens(route)) {
            if let Some(route) = map.routes.get_mut(station).filter(|route| !listens(route)) {
                route.clone_from(former);
            }
        }
        map.into()
    }

    fn tune(&mut self, map: Arc<AntennaMap>, is_new: bool) {
        let routes = || map.routes.iter().filter(|(_, route)| route.listeners.contains(&self.address));
        let mut groups = BTreeMap::<_, (u64, Vec<IpAddr>)>::from([(None, Default::default())]);
        for (_, route) in routes() {
            for group in map.groups(route) {
                let (stations, senders) = groups.entry(group).or_default();
                *stations += 1;
                senders.extend(&route.senders);
            }
        }
        self.sockets.retain(|group, _| groups.contains_key(group));
        let (rate, mut nap) = (Rate(map.sample_rate), LONGEST_NAP);
        self.failed_at = None;
        for (group, (stations, senders)) in groups {
            if let Some(address) = group.filter(|_| !self.sockets.contains_key(&group)) {
                match Socket::bind(address, &senders) {
                    Ok(socket) => _ = self.sockets.insert(group, socket),
                    Err(error) => {
                        self.failed_at = Some(moment().now);
                        let why = format!("{} cannot take packets at {address}: {error:#}", self.address);
                        for (&station, _) in
                            routes().filter(|(_, route)| map.groups(route).any(|it| it == group))
                        {
                            self.holder.world().news.alarm(station, why.clone());
                        }
                    }
                }
            }
            let Some(socket) = self.sockets.get_mut(&group) else { continue };
            socket.set_senders(&senders);
            let parts = map.spectra.as_ref().filter(|_| group.is_some()).map_or(1, |it| it.groups.into());
            let bytes_per_second = stations * rate.bytes(Duration::from_secs(1)) / parts;
            socket
                .advice(bytes_per_second)
                .into_iter()
                .filter(|_| is_new)
                .for_each(|advice| tracing::warn!("{advice}"));
            nap = nap.min(socket.patience(bytes_per_second) / 8);
        }
        let (stations, memory) =
            (Vec::from_iter(routes().map(|(&it, _)| it)), rate.bytes(map.longest_wait() + FRAMES_WAIT));
        let tell = |station, heard| self.holder.hear(station, heard);
        let overruns = self.tuning.as_mut().map(|old| std::mem::take(&mut old.overruns)).unwrap_or_default();
        let (mut listener, room, gatherer) = match self.tuning.take() {
            Some(old) if old.map.has_streams_of(&map) => (old.listener, old.room, old.gatherer),
            old => {
                old.into_iter().for_each(|mut old| old.listener.listen_to(&[], tell));
                (Listener::new(rate, map.longest_wait(), memory), packets::Room::default(), None)
            }
        };
        let mut gatherer = match gatherer.map(Ok).or(map.spectra.as_ref().map(Gatherer::new)).transpose() {
            Ok(gatherer) => gatherer,
            Err(error) => {
                let why = format!("{} cannot take the map's packets: {error:#}", self.address);
                return stations.iter().for_each(|&it| self.holder.world().news.alarm(it, why.clone()));
            }
        };
        gatherer.iter_mut().for_each(|it| it.listen_to(stations.clone(), map.longest_wait()));
        listener.assembler.set_lateness(map.longest_wait(), memory);
        listener.assembler.set_overtaking(map.lateness);
        listener.listen_to(&stations, tell);
        listener.recall(&self.holder);
        let canonical = |senders: &Vec<IpAddr>| senders.iter().map(IpAddr::to_canonical).collect();
        let senders: BTreeMap<_, _> =
            routes().map(|(&station, route)| (station, canonical(&route.senders))).collect();
        let tuning = Tuning { map, listener, senders, nap, room, overruns, gatherer, taken: 0 };
        self.tuning = (!stations.is_empty()).then_some(tuning);
    }

    /// Takes the packets that have come, drafts what it can, and returns how long to rest.
    fn drain(&mut self) -> Option<Duration> {
        let (news, moment) = (&self.holder.world().news, moment());
        let mut refuse = |station, sender, why: anyhow::Error| {
            let is_alarm =
                matches!(why.downcast_ref(), Some(Dropped::SecondSender { .. })) || why.is::<TooFast>();
            let advice = why.downcast_ref().and_then(advice).unwrap_or_default();
            news.drop_packet(station, format!("dropped a packet from {sender}: {why:#}{advice}"), is_alarm);
        };
        let most = self.tuning.as_ref().map_or(u64::MAX, |it| Rate(it.map.sample_rate).bytes(MOST_UNDRAFTED));
        let mut unread = Vec::from_iter(self.sockets.values_mut());
        for why in unread.iter_mut().filter_map(|socket| socket.rejoin(moment.now)) {
            news.drop_packet(None, format!("{why:#}"), false);
        }
        // The one that is furthest behind comes first, or another's frames would make its own seem late.
        while let Some(index) = (0..unread.len()).min_by_key(|&index| unread[index].read_to().now) {
            let take = |packet: &[u8], sender, moment: Moment| {
                self.heard_at = moment.now;
                self.tuning.iter_mut().for_each(|it| it.take(packet, sender, moment, &mut refuse));
            };
            if !unread[index].receive(take).unwrap_or(false) {
                unread.swap_remove(index);
            } else if self.tuning.as_ref().is_some_and(|it| it.taken > most)
                || self::moment().now > moment.now + LONGEST_DRAIN
            {
                break;
            }
        }
        let is_behind = !unread.is_empty();
        IS_MISSING_FRAMES.store(self.missed_at.is_some_and(|at| moment.now < at + MISSING_FOR), Relaxed);
        let tuning = self.tuning.as_mut()?;
        let moment = self.sockets.values().map(Socket::read_to).min_by_key(|it| it.now)?;
        let moment = tuning.finish_spectra(moment, &mut refuse);
        tuning.taken = 0;
        let hear = |station, heard| {
            if matches!(&heard, Heard::Draft(_, content) if !content.digest.gaps.is_empty()) {
                self.missed_at = Some(moment.now);
            }
            self.holder.hear(station, heard);
        };
        tuning.listener.heed(&self.holder);
        for why in tuning.listener.tick(moment, hear) {
            let station = if let Dropped::Mistimed(station) = why { Some(station) } else { None };
            news.drop_packet(station, format!("dropped a packet: {why}"), false);
        }
        if moment.now.checked_sub(self.heard_at) >= Some(SILENCE) {
            tracing::warn!(
                "no packet has come to {} lately, though the map has antennas send here",
                self.address
            );
            self.heard_at = moment.now + 360 * SILENCE;
        }
        Some(if is_behind { Duration::ZERO } else { tuning.nap })
    }
}

fn advice(why: &Dropped) -> Option<String> {
    let Dropped::Doubted { station, .. } = why else { return None };
    Some(format!(
        ". If its clock is right, `kahn map --remeasure {station}` accepts a delay within the map's lateness. \
         `kahn export --input` gives the doubted samples"
    ))
}

impl Tuning {
    fn take(&mut self, packet: &[u8], sender: SocketAddr, moment: Moment, refuse: Refuse) {
        if let Some(mut gatherer) = self.gatherer.take() {
            self.take_spectra(&mut gatherer, (packet, sender, moment), refuse);
            self.gatherer = Some(gatherer);
        } else if let Err((station, why)) = self.take_samples(packet, sender, moment) {
            refuse(station, sender, why);
        }
    }

    fn take_samples(
        &mut self,
        packet: &[u8],
        sender: SocketAddr,
        moment: Moment,
    ) -> Result<(), (Option<Station>, anyhow::Error)> {
        let AntennaMap { sample_rate, sideband, .. } = *self.map;
        let expected =
            Expected { rate: Rate(sample_rate), sideband: Some(sideband), near: moment.date.as_secs() };
        let is_sender =
            |station: &Station| self.senders.get(station).is_some_and(|all| all.contains(&sender.ip()));
        let Some(frame) = packets::parse(packet, sender, expected, &mut self.room).transpose() else {
            return Ok(());
        };
        let is_listed = |frame: &Result<_, _>| {
            frame.is_ok() || packets::station_of(packet).is_some_and(|it| is_sender(&it))
        };
        let frame = if is_listed(&frame) {
            self.overruns.vet(frame, sender, moment.now, expected.rate)
        } else {
            frame
        }
        .map_err(|why| (packets::station_of(packet).filter(is_sender), why))?;
        self.hear(frame, sender, moment.now)
    }

    fn hear(
        &mut self,
        frame: Frame,
        sender: SocketAddr,
        at: Duration,
    ) -> Result<(), (Option<Station>, anyhow::Error)> {
        let station = frame.station;
        self.taken += frame.samples.len() as u64;
        match self.senders.get(&station) {
            Some(senders) if senders.contains(&sender.ip()) => {
                self.listener.assembler.hear(frame, sender, at).map_err(|why| (Some(station), why.into()))
            }
            Some(_) => Err((Some(station), anyhow::anyhow!("that is not a sender of station {station}"))),
            // A group may carry antennas that others listen to.
            None if self.map.routes.get(&station).is_some_and(|route| route.group.is_some()) => Ok(()),
            None => Err((None, Dropped::Unknown(station).into())),
        }
    }
}
