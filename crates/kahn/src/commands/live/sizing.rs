//! `observe --plan`: what a night will take of a cluster, from its stages' declarations and the leader's own placement.
//!
//! The design is explained in `journal/decisions/sizing-beforehand.md`.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};
use kahn_client::bad_input;
use kahn_ingest::{AntennaMap, Service};
use kahn_network::placement::{self, Host};
use kahn_network::{ByteSize, Graph, GraphChannel, stage_of};
use kahn_radio::elements::Sample;
use kahn_radio::{HeardAntenna, Instrument, Observation};
use serde::Serialize;

use super::map;

const COPIES: usize = 3;
const MIB: u64 = 1 << 20;

/// The CPU time that no stage declares, as fitted to live nights: for a byte that is heard and journalled, for one from
/// another worker, and for a token that finds its stage cold, as it does at the pace of the sky.
const HEARD_BYTE_SECONDS: f64 = 2e-9;
const RECEIVED_BYTE_SECONDS: f64 = 1e-9;
const TOKEN_SECONDS: f64 = 10e-6;

/// A worker's floors are copied to its keeper at least this often.
const FLOOR_SECONDS: f64 = 2.0;

/// What a cluster needs. Each figure for one worker is the greatest of any.
#[derive(Serialize)]
pub struct Sizing {
    workers: usize,
    /// The `--memory` to give each.
    memory_bytes: u64,
    /// What the fullest then has resident.
    resident_bytes: u64,
    cores: f64,
    worker_cores: f64,
    /// All that workers receive, from the antennas and from each other.
    network_bytes_per_second: f64,
    antenna_bytes_per_second: f64,
    worker_received_bytes_per_second: f64,
    worker_sent_bytes_per_second: f64,
    #[serde(flatten)]
    disks: Option<Disks>,
    /// Without dumps, of which there are as many as the sky gives.
    stored_bytes_per_hour: f64,
    /// The most for one pulse.
    dump_bytes: u64,
}

#[derive(Serialize)]
struct Disks {
    disk_bytes: u64,
    disk_bytes_per_second: f64,
    /// How far back a dump or a new job can reach.
    disk_seconds: f64,
    /// How much a job can keep before samples are dropped.
    kept_seconds: f64,
}

/// What falls to one worker. Rates are for a second of sky.
#[derive(Default)]
struct Share {
    work: f64,
    tokens: f64,
    heard: f64,
    received: f64,
    sent: f64,
    saved: f64,
    states: u64,
    reserved: u64,
    scratch: u64,
    /// Raw samples that wait for the search's verdict.
    waiting: u64,
    listening: u64,
}

impl Share {
    fn cores(&self) -> f64 {
        self.work
            + HEARD_BYTE_SECONDS * self.heard
            + RECEIVED_BYTE_SECONDS * self.received
            + TOKEN_SECONDS * self.tokens
    }

    /// Reservations are for the worst case, and are not all touched. Floors hold on to samples after their verdict.
    fn resident(&self) -> f64 {
        (self.reserved * 3 / 4 + self.scratch + self.waiting * 3 / 2 + self.listening) as f64
    }

    /// Its processes and queues, and as much again for floors and for catching up.
    fn budget(&self) -> u64 {
        2 * (self.reserved + self.scratch + self.waiting)
    }
}

impl Sizing {
    pub fn of(
        observation: &Observation,
        (graph, instrument): (&Graph, &Instrument),
        (workers, threads): (usize, u32),
        disk_bytes: u64,
    ) -> Result<Self> {
        let addresses =
            Vec::from_iter((0..workers as u32).map(|number| (Ipv4Addr::from_bits(number), 1).into()));
        let map = likely_map(observation, &addresses, threads)?;
        let host = |&worker: &SocketAddr| Host {
            listening: map.listening(worker),
            ..Host::new(threads, u64::MAX >> 16, 1.0)
        };
        let (hosts, reserved) =
            (Vec::from_iter(addresses.iter().map(host)), kahn_runtime::reservations(graph, true));
        let slots = placement::place(graph, &reserved, &hosts).map_err(bad_input)?;

        let share = |(host, &worker): (&Host, _)| Share {
            heard: host.listening.bytes_per_second as f64,
            listening: map.memory_of(worker),
            ..Share::default()
        };
        let mut shares = Vec::from_iter(hosts.iter().zip(&addresses).map(share));
        let (block_bytes, (waiting_blocks, dumped_blocks)) =
            (instrument.band.block_bytes::<Sample>() as u64, instrument.verdict_blocks()?);
        for ((process, slot), reserved) in graph.processes.iter().zip(&slots).zip(reserved) {
            let share = &mut shares[slot.worker as usize];
            share.work += process.cost;
            share.states += process.state_bytes;
            share.reserved += reserved;
            share.scratch = share.scratch.max(process.scratch_bytes * u64::from(threads));
            share.waiting +=
                if stage_of(&process.name) == "gate_*" { waiting_blocks * block_bytes } else { 0 };
        }
        for channel @ &GraphChannel { writer, reader, traffic, .. } in &graph.channels {
            let [from, to] = [writer, reader].map(|process| slots[process as usize].worker as usize);
            shares[to].tokens += traffic / channel.sizes.heaviest() as f64;
            let reader = graph.process(reader);
            if reader.saved.is_some() && stage_of(&reader.name) != "dump_*" && reader.kind != "tail" {
                shares[to].saved += traffic;
            }
            if from != to {
                shares[from].sent += traffic;
                shares[to].received += traffic;
            }
        }
        for share in shares.iter_mut().filter(|_| workers > 1) {
            let floors = share.states as f64 / FLOOR_SECONDS;
            (share.sent, share.received) = (share.sent + floors, share.received + floors);
        }

        let sum = |of: &dyn Fn(&Share) -> f64| shares.iter().map(of).sum::<f64>();
        let most = |of: &dyn Fn(&Share) -> f64| shares.iter().map(of).fold(0.0, f64::max);
        let heard = most(&|share| share.heard);
        let memory = |share: &Share| {
            let for_listening = share.listening.div_ceil(Service::memory(64 * MIB)) * 64 * MIB;
            kahn_runtime::memory_for(share.budget(), threads, heard > 0.0).max(for_listening)
        };
        let [spare, kept] = kahn_ingest::held_bytes(disk_bytes).map(|bytes| bytes as f64 / heard);
        Ok(Self {
            workers,
            memory_bytes: shares.iter().map(memory).max().unwrap_or(0),
            resident_bytes: most(&Share::resident) as u64,
            cores: sum(&Share::cores),
            worker_cores: most(&Share::cores),
            network_bytes_per_second: sum(&|share| share.heard + share.received),
            antenna_bytes_per_second: sum(&|share| share.heard),
            worker_received_bytes_per_second: most(&|share| share.heard + share.received),
            worker_sent_bytes_per_second: most(&|share| share.sent + share.saved),
            disks: (heard > 0.0).then_some(Disks {
                disk_bytes,
                disk_bytes_per_second: heard,
                disk_seconds: spare,
                kept_seconds: kept,
            }),
            stored_bytes_per_hour: 3600.0 * sum(&|share| share.saved),
            dump_bytes: dumped_blocks * block_bytes * instrument.manifest()?.inputs() as u64,
        })
    }
}

/// The one that `kahn map` would choose, if the array file named no listeners.
fn likely_map(observation: &Observation, workers: &[SocketAddr], threads: u32) -> Result<AntennaMap> {
    let (antennas, instrument) = observation.heard().map_err(bad_input)?;
    ensure!(
        antennas.is_empty() || workers.len() >= COPIES,
        bad_input("live antennas need at least 3 workers")
    );
    let antennas =
        Vec::from_iter(antennas.into_iter().map(|it| HeardAntenna { sending: Default::default(), ..it }));
    let (mut map, workers) =
        (map::stated(&antennas, &instrument)?, workers.iter().map(|&worker| (worker, threads)).collect());
    map::complete(&mut map, &antennas, workers, Default::default(), Default::default(), COPIES);
    Ok(map)
}

impl fmt::Display for Sizing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = |bytes: f64| ByteSize(bytes as u64);
        let gigabits = |bytes: f64| format!("{:.2} Gbit/s", 8.0 * bytes / 1e9);
        writeln!(
            f,
            "memory   --memory {}MiB, of which the fullest worker uses {}",
            self.memory_bytes / MIB,
            ByteSize(self.resident_bytes)
        )?;
        writeln!(
            f,
            "cores    {:.1} in all, and {:.2} on the busiest worker, for kahn's own work",
            self.cores, self.worker_cores
        )?;
        writeln!(
            f,
            "network  {} in all, of which {} come from antennas; a worker receives up to {}, and sends up to {}",
            gigabits(self.network_bytes_per_second),
            gigabits(self.antenna_bytes_per_second),
            gigabits(self.worker_received_bytes_per_second),
            gigabits(self.worker_sent_bytes_per_second)
        )?;
        if let Some(disks) = &self.disks {
            writeln!(
                f,
                "disks    up to {} a second; {} holds the last {:.0} s, or {:.0} s that a job still needs",
                size(disks.disk_bytes_per_second),
                ByteSize(disks.disk_bytes),
                disks.disk_seconds,
                disks.kept_seconds
            )?;
        }
        write!(
            f,
            "store    {} an hour, and up to {} for each pulse",
            size(self.stored_bytes_per_hour),
            ByteSize(self.dump_bytes)
        )
    }
}
