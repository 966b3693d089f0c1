//! Adding up the ends of waits over the recent ticks.

use std::collections::BTreeMap;

use kahn_network::placement::station_of;
use kahn_network::{Graph, ProcessId};
use kahn_protocol::glance::{Doing, Sight, TICK, Tick};
use kahn_protocol::holdup::{Holdup, Holdups, Pace, Root};
use kahn_protocol::lives::Seat;
use kahn_protocol::load::CoreTime;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};
use kahn_protocol::usage::StageId;

use super::picture::{Chains, End, Picture, Places};
use super::{Glances, IN_THE_MAIL, WINDOW};
use crate::leader::job::roster::Layout;

/// Tokens come in bursts. So walks begin at so many ticks, and a seat's lateness is the median over as many.
const RECENT_TICKS: usize = 5;
const MOST_LISTED: usize = 32;

/// How far the latest process whose waits end at a seat trails its stage, in seconds, and what it waits for there.
pub(in crate::leader::job) type Lateness = Option<(f64, Root)>;

/// A question about a run's last few seconds.
pub(in crate::leader::job) struct Inquiry<'a> {
    glances: &'a Glances,
    places: Places<'a>,
    stages: &'a [StageId],
    workers: &'a [Contact],
    now: Time,
    /// Newest first.
    ticks: Vec<Tick>,
}

/// What one seat is waited for.
#[derive(Default)]
struct Charge {
    share: f64,
    processes: BTreeMap<ProcessId, f64>,
    peers: BTreeMap<Seat, f64>,
}

fn greatest<Key: Copy>(shares: &BTreeMap<Key, f64>) -> Option<(Key, f64)> {
    shares.iter().map(|(&key, &share)| (key, share)).max_by(|one, other| one.1.total_cmp(&other.1))
}

fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

impl<'a> Inquiry<'a> {
    /// `age` is the job's.
    pub fn new(
        glances: &'a Glances,
        (graph, stages): (&'a Graph, &'a [StageId]),
        layout: &'a Layout,
        [now, age]: [Time; 2],
    ) -> Self {
        let known = glances.first.map_or(Tick::MAX, |first| first + 1);
        let ticks = (known..=(age / TICK).saturating_sub(IN_THE_MAIL)).rev().take(WINDOW as usize).collect();
        Self {
            glances,
            places: Places::new(graph, &layout.slots),
            stages,
            workers: &layout.workers,
            now,
            ticks,
        }
    }

    /// One for each tick, and one for the tick before them.
    fn pictures(&self) -> Vec<Picture<'_>> {
        let ticks = self.ticks.iter().copied().chain(self.ticks.last().map(|oldest| oldest - 1));
        ticks.map(|tick| Picture::new(&self.places, |slot| self.glances.at(self.now, slot, tick))).collect()
    }

    fn seat(&self, process: ProcessId) -> Seat {
        self.places.slot(process).worker
    }

    /// What these processes have waited for. Each comes with the seconds that its output takes to be saved. `cores` is
    /// asked about each worker.
    pub fn holdups(
        &self,
        from: &[(ProcessId, f64)],
        cores: impl Fn(Contact) -> Option<CoreTime>,
    ) -> Option<Holdups> {
        let pictures = self.pictures();
        let trails = self.trails(&pictures, *self.ticks.first()?);
        let links = self.slow_links(&pictures, RECENT_TICKS);
        let charges = self.charge(self.walk(&pictures, from), &links, &trails);
        let lateness = self.lateness(&pictures, &links, RECENT_TICKS);
        let late_seconds = |seat: Seat| lateness[seat as usize].map_or(0.0, |(seconds, _)| rounded(seconds));
        let (mut all, mut shares) = (Holdups::default(), vec![0.0; self.workers.len()]);
        for (&(seat, cause), Charge { share, processes, peers }) in &charges {
            *all.causes.entry(cause).or_default() += share;
            let Some((process, _)) = greatest(processes).filter(|_| !cause.is_natural()) else { continue };
            shares[seat as usize] += share;
            let peer = greatest(peers).filter(|(_, part)| 2.0 * part > *share);
            all.waits.push(Holdup {
                worker: self.workers[seat as usize].address,
                cause,
                process: self.places.graph.process(process).name.clone(),
                stage: self.stages[process as usize],
                peer: peer.map(|(peer, _)| self.workers[peer as usize].address),
                share: rounded(*share),
                late_seconds: late_seconds(seat),
            });
        }
        all.causes.values_mut().for_each(|share| *share = rounded(*share));
        all.waits.sort_by(|one, other| other.share.total_cmp(&one.share));
        all.waits.retain(|it| it.share > 0.0);
        all.waits.truncate(MOST_LISTED);
        all.workers.extend((0..).zip(self.workers).map(|(seat, &worker)| Pace {
            worker: worker.address,
            late_seconds: late_seconds(seat),
            late_for: lateness[seat as usize].map(|(_, root)| root),
            share: rounded(shares[seat as usize]),
            busy: self.glances.busy(seat).map(rounded),
            cores: cores(worker),
        }));
        Some(all)
    }

    /// By seat, at the newest tick alone, which is much cheaper.
    pub fn present_lateness(&self) -> Option<Vec<Lateness>> {
        let pictures = Some(self.pictures()).filter(|pictures| !pictures.is_empty())?;
        Some(self.lateness(&pictures, &self.slow_links(&pictures, 1), 1))
    }

    /// The parts of the time that the walks spend at each end. A thread's goes to the process that has had it most.
    fn walk(&self, pictures: &[Picture], from: &[(ProcessId, f64)]) -> BTreeMap<End, f64> {
        let (mut walks, mut ends) = (BTreeMap::<ProcessId, f64>::new(), BTreeMap::<End, f64>::new());
        for (index, pair) in pictures.windows(2).enumerate() {
            if index < RECENT_TICKS {
                from.iter().for_each(|&(process, _)| *walks.entry(process).or_default() += 1.0);
            }
            let mut chains = Chains::new(&pair[0], &pair[1]);
            for (process, count) in std::mem::take(&mut walks) {
                match chains.end_of(process) {
                    // Nothing before that has made any difference.
                    Some(end) if end.root.is_natural() => {
                        *ends.entry(end).or_default() += count * (pictures.len() - 1 - index) as f64
                    }
                    Some(end) => {
                        *walks.entry(pair[0].onwards(end.process, &pair[1])).or_default() += count;
                        let busiest = pair[0].scene_of(end.process).and_then(|scene| scene.busiest);
                        let process = busiest.filter(|_| end.root == Root::Cpu).unwrap_or(end.process);
                        *ends.entry(End { process, ..end }).or_default() += count;
                    }
                    None => {}
                }
            }
        }
        let total: f64 = ends.values().sum();
        ends.values_mut().for_each(|count| *count /= total);
        // Output on its way holds up no process until it fills its room. It makes late what would otherwise keep up.
        let natural: f64 = ends.iter().filter(|(end, _)| end.root.is_natural()).map(|it| it.1).sum();
        let part =
            |seconds: f64| (seconds * SECOND as f64 / (WINDOW * TICK) as f64).min(1.0) / from.len() as f64;
        let saving: f64 = from.iter().map(|&(_, seconds)| part(seconds)).sum();
        ends.iter_mut()
            .filter(|(end, _)| end.root.is_natural())
            .for_each(|(_, it)| *it *= (1.0 - saving).max(0.0));
        for &(process, seconds) in from.iter().filter(|(_, seconds)| natural * seconds > 0.0) {
            *ends.entry(End { process, root: Root::Store, peer: None }).or_default() +=
                natural * part(seconds);
        }
        ends
    }

    fn charge(
        &self,
        ends: BTreeMap<End, f64>,
        links: &[u32],
        trails: &[f64],
    ) -> BTreeMap<(Seat, Root), Charge> {
        let mut charges = BTreeMap::<_, Charge>::new();
        for (end, share) in ends {
            let End { process, root, peer } = self.place_blame(end, links, trails);
            let charge = charges.entry((self.seat(process), root)).or_default();
            charge.share += share;
            *charge.processes.entry(process).or_default() += share;
            peer.inspect(|&peer| *charge.peers.entry(self.seat(peer)).or_default() += share);
        }
        charges
    }

    /// By seat: how often a process has lately waited for tokens on their way to it or from it.
    fn slow_links(&self, pictures: &[Picture], ticks: usize) -> Vec<u32> {
        let mut links = vec![0; self.workers.len()];
        let ends = pictures.windows(2).take(ticks).flat_map(|pair| pair[0].transits(&pair[1]));
        ends.flatten().for_each(|process| links[self.seat(process) as usize] += 1);
        links
    }

    /// A slow link counts against the end that has more of them. Input that trails the other antennas' is held back.
    fn place_blame(&self, end @ End { process, root, peer }: End, links: &[u32], trails: &[f64]) -> End {
        let slow_links = |process| links[self.seat(process) as usize];
        let trails = trails[process as usize] * SECOND as f64 > (IN_THE_MAIL * TICK) as f64;
        match peer {
            Some(peer) if slow_links(peer) > slow_links(process) => {
                End { process: peer, root, peer: Some(process) }
            }
            None if root == Root::Input
                && trails
                && station_of(self.places.graph.process(process)).is_some() =>
            {
                End { root: Root::Holder, ..end }
            }
            _ => end,
        }
    }

    /// By process: how many seconds it is behind the median of its stage, beyond one token, in the first of these pictures. Its branch may have less data
    /// than the others, so no more counts than there is for it to do. A backlog that has stood behind a full queue for
    /// the whole window is taken to be there by design.
    fn trails(&self, pictures: &[Picture], tick: Tick) -> Vec<f64> {
        let (picture, first) = (&pictures[0], &pictures[pictures.len() - 1]);
        let last = Picture::new(&self.places, |slot| self.glances.last(slot));
        let processes = 0..self.stages.len() as ProcessId;
        let sights =
            Vec::from_iter(processes.clone().map(|process| picture.of(process).or_else(|| last.of(process))));
        let mut alike = BTreeMap::<StageId, Vec<u64>>::new();
        for (&stage, sight) in self.stages.iter().zip(&sights) {
            alike.entry(stage).or_default().extend(sight.map(|it| it.position));
        }
        let medians = BTreeMap::from_iter(alike.into_iter().filter(|(_, all)| !all.is_empty()).map(
            |(stage, mut all)| {
                let middle = all.len() / 2;
                (stage, *all.select_nth_unstable(middle).1)
            },
        ));
        let seconds = |ticks: Tick| (ticks * TICK) as f64 / SECOND as f64;
        let trail = |process: ProcessId| {
            let Sight { doing, position, backlog } = sights[process as usize]?;
            let until = |goal: u64| {
                seconds(tick) * goal.saturating_sub(position).saturating_sub(1) as f64 / goal.max(1) as f64
            };
            let trail =
                Some(until(*medians.get(&self.stages[process as usize])?)).filter(|&trail| trail > 0.0)?;
            // Few and large tokens say little of time, but none has waited since before its reader last had none.
            let fed_for = pictures.iter().position(|it| it.is_starved(process));
            let trail = fed_for.map_or(trail, |ticks| trail.min(seconds(ticks as Tick)));
            let seen = if picture.of(process).is_some() { picture } else { &last };
            let is_parked = matches!(doing, Doing::Write(_))
                && first.of(process).is_some_and(|it| it.position == position);
            let backlog = if is_parked || seen.is_held_for_a_join(process) { Some(0) } else { backlog };
            let silence = tick.saturating_sub(self.glances.last(self.places.slot(process))?.tick);
            let due = backlog.map(|tokens| {
                position.saturating_add(tokens).saturating_add(picture.in_transit(process, picture))
            });
            Some(due.map_or(trail, |due| trail.min(until(due) + seconds(silence))))
        };
        processes.map(|process| trail(process).unwrap_or(0.0)).collect()
    }

    /// By seat: the median of so many ticks.
    fn lateness(&self, pictures: &[Picture], links: &[u32], ticks: usize) -> Vec<Lateness> {
        let at_ticks = self.ticks.iter().enumerate().take(ticks).map(|(index, &tick)| {
            let pair = &pictures[index..];
            let (mut chains, trails) = (Chains::new(&pair[0], &pair[1]), self.trails(pair, tick));
            let late = (0..).zip(&trails).filter(|(_, seconds)| **seconds > 0.0);
            // A root that has only just stopped waiting is a victim too.
            let ends = late.filter_map(|(process, &seconds)| {
                let next = pair[0].onwards(chains.end_of(process)?.process, &pair[1]);
                Some((chains.end_of(next)?, seconds))
            });
            let mut seats = vec![None; self.workers.len()];
            for (end, seconds) in ends {
                let end = self.place_blame(end, links, &trails);
                let worst = &mut seats[self.seat(end.process) as usize];
                if !end.root.is_natural() && Some((seconds, end.root)) > *worst {
                    *worst = Some((seconds, end.root));
                }
            }
            seats
        });
        let at_ticks = Vec::from_iter(at_ticks);
        let median = |seat: usize| {
            let mut all = Vec::<Lateness>::from_iter(at_ticks.iter().map(|seats| seats[seat]));
            all.sort_by(|one, other| one.partial_cmp(other).expect("seconds are numbers"));
            all[(all.len() - 1) / 2]
        };
        (0..self.workers.len()).map(median).collect()
    }
}
