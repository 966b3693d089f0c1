//! `map`: choosing where each antenna sends, and telling the workers and the antennas' owners.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use clap::{Args, value_parser};
use kahn_client::{Client, bad_input};
use kahn_ingest::{AntennaMap, FOLLOWED_WITHIN, Journal, Proposal, Route, Service};
use kahn_network::ByteSize;
use kahn_radio::units::CHANNELS;
use kahn_radio::{HeardAntenna, Instrument, Observation, PacketInputs, Tuning};
use kahn_recordings::vdif::station_name;
use kahn_retry::Domains;
use kahn_runtime::WorkerView;
use kahn_spectra::Spectra;
use kahn_vdif::parse_station;
use serde::Serialize;
use tokio::time::timeout;

use super::{blame, domains, parse_seconds};
use crate::address;
use crate::commands::StoreArgument;
use crate::commands::ask::ask_leader;
use crate::terminal::{counted, note, print, print_json, table};

const USUAL_LATENESS: Duration = Duration::from_millis(300);
const VIEWS_WITHIN: Duration = Duration::from_secs(3);
const WORKERS_FOR_SPARE: usize = 26;

#[derive(Args)]
pub struct Map {
    #[command(flatten)]
    store: StoreArgument,
    /// Map this array file's live antennas that have a `sender` [default: only print the cluster's map]
    #[arg(long, value_name = "FILE", group = "what")]
    array: Option<PathBuf>,
    /// Map this many simulated antennas, for `observe --live`
    #[arg(long, value_name = "N", group = "what", requires = "senders")]
    antennas: Option<usize>,
    /// As for `observe`
    #[arg(long, value_name = "N", alias = "polarizations", requires = "what")]
    polarisations: Option<usize>,
    /// As for `observe`. The antennas of a packet get one owner
    #[arg(long, value_name = "N", requires = "what")]
    packet_inputs: Option<PacketInputs>,
    /// The hosts that play the simulated antennas with `observe --send`, with commas between
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', requires = "what", value_parser = address::host)]
    senders: Vec<Vec<IpAddr>>,
    /// How many workers each antenna sends to. With fewer than 3, the owner forwards the other copies
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u8).range(1..=3), requires = "what")]
    listeners: u8,
    /// Leave this many workers without antennas, the leader among them [default: one in 26]
    #[arg(long, value_name = "N", requires = "what")]
    spares: Option<usize>,
    /// How late a frame may come, up to 2 s [default: as before, or 0.3]
    #[arg(long, value_name = "S", value_parser = parse_seconds, requires = "what")]
    lateness: Option<Duration>,
    /// How long to wait for an antenna that has sent nothing later, as when its sender stalls, up to 2 s [default: as before, or the lateness]
    #[arg(long, value_name = "S", value_parser = parse_seconds, requires = "what")]
    silence: Option<Duration>,
    /// Choose again for antennas that the cluster's map has already; they must then be set up again
    #[arg(long, requires = "what")]
    afresh: bool,
    /// Print the map, but leave the cluster's as it is
    #[arg(long, requires = "what")]
    dry_run: bool,
    /// Accept the delay with which these stations' packets come now, with commas between
    #[arg(long, value_name = "STATIONS", value_delimiter = ',', value_parser = parse_station, conflicts_with = "what")]
    remeasure: Vec<u16>,
    /// State how much later a station's packets come than most antennas', such as 3=0.15,Ef=0 [default: it is measured]
    #[arg(long, value_name = "STATION=S", value_delimiter = ',', value_parser = parse_delay, conflicts_with = "what")]
    route_delay: Vec<(u16, Duration)>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(Serialize)]
struct Printed<'a> {
    #[serde(flatten)]
    map: &'a AntennaMap,
    #[serde(skip_serializing_if = "Option::is_none")]
    spectra: Option<&'a Spectra>,
}

fn parse_delay(text: &str) -> Result<(u16, Duration)> {
    let (station, delay) =
        text.split_once('=').ok_or(anyhow!("give a station and its seconds, such as 3=0.15"))?;
    Ok((parse_station(station.trim())?, parse_seconds(delay.trim())?))
}

impl Map {
    pub async fn run(self) -> Result<()> {
        let mut client = self.store.open().await?;
        let journal = Journal::new(client.store().clone());
        let present = journal.array().map().await?;
        let map = if self.array.is_some() || self.antennas.is_some() {
            let (map, domains) = self.propose(&mut client, &journal, present.as_deref()).await?;
            match self.dry_run {
                true => map.check().map_err(blame)?,
                false => apply(&journal, &map, domains).await?,
            }
            map
        } else {
            present
                .as_deref()
                .cloned()
                .ok_or_else(|| anyhow!("the cluster has no map; give --array to make one"))?
        };
        let stated = self.route_delay.iter().map(|&(station, delay)| (station, Some(delay)));
        let delays = BTreeMap::from_iter(self.remeasure.iter().map(|&station| (station, None)).chain(stated));
        if !delays.is_empty() {
            journal.array().state_delays(&delays).await.map_err(blame)?;
            note(format!("the listeners take the new delay of {}", counted(delays.len() as u64, "antenna")));
        }
        if !delays.is_empty() || !self.dry_run && (self.array.is_some() || self.antennas.is_some()) {
            client.confirm_changes().await?;
        }
        let spectra = map.spectra.as_ref();
        if self.json { print_json(&Printed { map: &map, spectra }) } else { print(describe(&map)) }
    }

    async fn propose(
        &self,
        client: &mut Client,
        journal: &Journal,
        present: Option<&AntennaMap>,
    ) -> Result<(AntennaMap, Domains)> {
        let (array, live) = (self.array.clone(), !self.senders.is_empty());
        let observation = Observation {
            array,
            antennas: self.antennas,
            polarisations: self.polarisations,
            packet_inputs: self.packet_inputs,
            live,
            tuning: self.tuning,
            ..Observation::default()
        };
        let (antennas, instrument) = observation.heard().map_err(bad_input)?;
        if antennas.is_empty() {
            return Err(bad_input("no antenna has an input like { kind = \"live\", sender = \"HOST\" }"));
        }
        let mut map = stated(&antennas, &instrument)?;
        map.lateness = self.lateness.or(present.map(|map| map.lateness)).unwrap_or(map.lateness);
        map.silence = self.silence.or(present.and_then(|map| map.silence));
        for (index, (station, route)) in map.routes.iter_mut().enumerate() {
            route
                .senders
                .extend(self.senders.get(index * self.senders.len() / antennas.len()).into_iter().flatten());
            let before = present.and_then(|map| map.routes.get(station));
            if let Some(before) = before.filter(|_| !self.afresh && route.listeners.is_empty()) {
                route.listeners.clone_from(&before.listeners);
            }
        }

        let views = ask_leader(client, kahn_runtime::overview).await?.workers;
        let workers = workers_with_disks(&views, journal).await?;
        let (count, named) = (workers.len(), map.machines());
        let spares = self.spares.unwrap_or(count / WORKERS_FOR_SPARE);
        if count < 3 || count.saturating_sub(spares) < usize::from(self.listeners) {
            let up = counted(count as u64, "worker");
            return Err(bad_input(format!(
                "{up} with a disk, less {spares} spare, are too few for three copies; start more with `kahn worker --disk DIR`"
            )));
        }
        let rooms =
            views.iter().map(|view| Ok((view.address.parse()?, view.set_aside / map.memory_of_one())));
        let rooms = rooms.collect::<Result<_>>()?;
        let domains = domains::learn(journal, &views).await?;
        let free = domains::without_spares(workers.clone(), spares, &named, &domains);
        complete(
            &mut map,
            &antennas,
            free.into_iter().collect(),
            rooms,
            domains.clone(),
            self.listeners.into(),
        );
        let (up, listening) =
            (BTreeSet::from_iter(workers.into_iter().map(|(address, _)| address)), map.machines());
        map.spares = up.difference(&listening).copied().collect();

        views.iter().try_for_each(|view| check_memory(&map, present, view))?;
        for absent in listening.difference(&up) {
            note(format!("{absent} is to listen, but no worker with a disk is up there"));
        }
        domains::weaknesses(&map, &domains).for_each(note);
        Ok((map, domains))
    }
}

/// Refuses a map that gives a worker more samples than it has set memory aside for. It has for the `present` one.
fn check_memory(map: &AntennaMap, present: Option<&AntennaMap>, view: &WorkerView) -> Result<()> {
    let address: SocketAddr = view.address.parse()?;
    let (antennas, needed) = (map.listening(address).stations.len() as u64, map.memory_of(address));
    let set_aside = view.set_aside.max(present.map_or(0, |present| present.memory_of(address)));
    if needed <= set_aside {
        return Ok(());
    }
    let enough = needed.div_ceil(Service::memory(64 << 20)) * 64;
    Err(bad_input(format!(
        "{address} would need {} for its {}, and has set {} aside; start more workers, or give them --memory {}MiB, or --antenna-memory {}MiB",
        ByteSize(needed),
        counted(antennas, "antenna"),
        ByteSize(set_aside),
        enough,
        needed.div_ceil(1 << 20)
    )))
}

/// Each with its threads. The leader is first, and the others go down by address.
async fn workers_with_disks(views: &[WorkerView], journal: &Journal) -> Result<Vec<(SocketAddr, u32)>> {
    let workers = views.iter().map(|view| Ok((view.is_leader, view.address.parse()?, view.threads)));
    let mut workers: Vec<(bool, SocketAddr, u32)> = workers.collect::<Result<_>>()?;
    workers.sort_by(|left, right| right.cmp(left));
    let holders = journal.array().ask_holders(workers.iter().map(|worker| worker.1), 0..0).await;
    workers.retain(|(_, address, _)| holders.contains_key(address));
    if holders.len() < views.len() {
        note(format!(
            "{} of {} workers have no disk, or did not answer",
            views.len() - holders.len(),
            views.len()
        ));
    }
    Ok(workers.into_iter().map(|(_, address, threads)| (address, threads)).collect())
}

/// As much of a map as the array file gives.
pub(super) fn stated(antennas: &[HeardAntenna], instrument: &Instrument) -> Result<AntennaMap> {
    let route = |HeardAntenna { number, station, sending, .. }: &HeardAntenna| {
        let fault = |text: &str, why| bad_input(format!("antenna {number}: `{text}`: {why}"));
        let socket = |text: &String| address::socket(text).map_err(|why| fault(text, why));
        let host = |text: &String| address::host(text).map_err(|why| fault(text, why));
        let route = Route {
            listeners: sending.listeners.iter().map(socket).collect::<Result<_>>()?,
            group: sending.group.as_ref().map(socket).transpose()?,
            senders: sending.sender.as_ref().map(host).transpose()?.unwrap_or_default(),
        };
        Ok((*station, route))
    };
    Ok(AntennaMap {
        sample_rate: instrument.stream_rate(),
        spectra: instrument.spectra.clone(),
        sideband: instrument.band.sideband,
        lateness: USUAL_LATENESS,
        silence: None,
        routes: antennas.iter().map(route).collect::<Result<_>>()?,
        spares: Vec::new(),
    })
}

/// Gives listeners among these workers to the antennas that have none.
pub(super) fn complete(
    map: &mut AntennaMap,
    antennas: &[HeardAntenna],
    workers: BTreeMap<SocketAddr, u32>,
    rooms: BTreeMap<SocketAddr, u64>,
    domains: Domains,
    copies: usize,
) {
    // Inputs that may share a packet need the same listeners, unless a group brings it to all. So the first stands for them.
    let (mut boards, is_shared) = (BTreeMap::new(), map.spectra.is_some());
    let mut first_of = |antenna: &HeardAntenna| {
        let route = &map.routes[&antenna.station];
        let is_free = is_shared && route.group.is_none() && !route.senders.is_empty();
        if is_free {
            *boards.entry(route.senders.clone()).or_insert(antenna.station)
        } else {
            antenna.station
        }
    };
    let firsts = BTreeMap::from_iter(antennas.iter().map(|antenna| (antenna.station, first_of(antenna))));
    let leading = Vec::from_iter(antennas.iter().filter(|it| firsts[&it.station] == it.station));
    let teams = leading.chunk_by(|left, right| left.packer == right.packer);
    let chosen = map.routes.iter().filter(|(_, route)| !route.listeners.is_empty());
    let proposal = Proposal {
        workers,
        rooms,
        domains,
        teams: teams.map(|team| team.iter().map(|antenna| antenna.station).collect()).collect(),
        later_pieces: CHANNELS,
        copies,
        listeners: chosen.map(|(&station, route)| (station, route.listeners.clone())).collect(),
    };
    let proposed = proposal.complete();
    for (station, route) in &mut map.routes {
        route.listeners.clone_from(proposed.get(station).unwrap_or_else(|| &proposed[&firsts[station]]));
    }
}

/// Brings the cluster's map into line with what an array file says, and submits its job. The map's other antennas and
/// listeners stay, and so does all that another night reads.
pub async fn follow_array_file(
    client: &Client,
    observation: &Observation,
    submit: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (antennas, instrument) = observation.heard().map_err(bad_input)?;
    if observation.live || antennas.is_empty() {
        return submit.await;
    }
    let journal = &Journal::new(client.store().clone());
    let (stated, present) = (stated(&antennas, &instrument)?, journal.array().map().await?);
    let mut map = present.as_deref().unwrap_or(&stated).clone();
    (map.sample_rate, map.sideband, map.spectra) = (stated.sample_rate, stated.sideband, stated.spectra);
    for (station, mut route) in stated.routes {
        if let Some(before) = map.routes.get(&station).filter(|_| route.listeners.is_empty()) {
            route.listeners.clone_from(&before.listeners);
        }
        if route.listeners.is_empty() {
            let station = station_name(station);
            return Err(bad_input(format!(
                "station {station} has no listeners; `kahn map --array FILE` chooses them"
            )));
        }
        map.routes.insert(station, route);
    }
    if present.as_deref() == Some(&map) {
        return submit.await;
    }
    if let Some(present) = &present {
        let now = std::time::SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
        let has_spectra = present.spectra.is_some() || map.spectra.is_some();
        if has_spectra
            && !present.has_streams_of(&map)
            && instrument.site.is_some_and(|site| site.start < now)
        {
            return Err(bad_input(
                "the array file's `spectra` are not the map's, and its start is past, so the disks hold others. Run \
                 `kahn map --array FILE`, and start after that",
            ));
        }
        check_other_nights(client, journal, &observation.name, [present, &map]).await?;
    }
    let mut views = vec![];
    // A worker that is not up sets aside what it needs when it starts.
    if let Some(leader) = client.leader()
        && let Ok(Ok(overview)) = timeout(VIEWS_WITHIN, kahn_runtime::overview(client.store(), leader)).await
    {
        views = overview.workers;
    }
    views.iter().try_for_each(|view| check_memory(&map, present.as_deref(), view))?;
    let follow = async {
        apply(journal, &map, domains::learn(journal, &views).await?).await?;
        note("the cluster's map now follows the array file");
        Ok(())
    };
    // A new job needs its stations in the map. One that exists has them, and may refuse this network.
    if client.ledger().jobs.contains_key(&observation.name) {
        submit.await?;
        follow.await
    } else {
        follow.await?;
        submit.await
    }
}

async fn check_other_nights(
    client: &Client,
    journal: &Journal,
    own: &str,
    [old, new]: [&AntennaMap; 2],
) -> Result<()> {
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    for (name, job) in client.ledger().jobs.iter().filter(|(name, job)| *name != own && !job.state.is_final())
    {
        let Some(binding) = journal.array().binding(&job.submission.folder).await? else { continue };
        // One that has stopped can be resumed, and then reads what has been heard meanwhile.
        if job.state.has_stopped() && binding.ends_before(now) {
            continue;
        }
        let is_changed = |station: &&u16| {
            old.sideband != new.sideband || old.routes.get(station) != new.routes.get(station)
        };
        if let Some(&station) = binding.stations.values().find(is_changed) {
            return Err(bad_input(format!(
                "the array file would change station {}, which job `{name}` reads; `kahn map --array FILE` does that",
                station_name(station)
            )));
        }
    }
    Ok(())
}

/// A job that is submitted after this finds the workers listening.
async fn apply(journal: &Journal, map: &AntennaMap, mut domains: Domains) -> Result<()> {
    journal.array().set_map(map.clone()).await.map_err(blame)?;
    let machines = map.machines();
    domains.retain(|worker, _| machines.contains(worker));
    journal.array().set_domains(domains).await?;
    tokio::time::sleep(FOLLOWED_WITHIN).await;
    Ok(())
}

fn describe(map: &AntennaMap) -> String {
    fn list(items: &[impl ToString]) -> String {
        Vec::from_iter(items.iter().map(ToString::to_string)).join(",")
    }
    let rows = map.routes.iter().map(|(&station, Route { listeners, group, senders })| {
        let to =
            group.map_or_else(|| list(listeners), |group| format!("{group} (heard by {})", list(listeners)));
        [station_name(station), list(senders), to]
    });
    let listeners = BTreeSet::from_iter(map.routes.values().flat_map(|route| &route.listeners));
    let silence = map.silence.filter(|&it| it > map.lateness);
    let silence = silence.map_or(String::new(), |it| format!(", or {it:?} if no later one has come"));
    let signal = match &map.spectra {
        Some(spectra) => format!("with {spectra}"),
        None => format!("at {} MS/s", f64::from(map.sample_rate) / 1e6),
    };
    format!(
        "{}\n{} {signal}, sending over UDP to {}, with {} more that can hold samples; a frame may be {:?} late{silence}",
        table(["STATION", "FROM", "SENDS TO"], rows),
        counted(map.routes.len() as u64, "antenna"),
        counted(listeners.len() as u64, "worker"),
        map.spares.len(),
        map.lateness
    )
}
