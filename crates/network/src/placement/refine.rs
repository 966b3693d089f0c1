//! Improving a placement by moving work off the busiest bin, one step at a time.
//!
//! A step moves one unit, swaps two, or swaps all that two bins hold. Loads are exact here: a bin pays half of every
//! link that leaves it, and for the writes of each wide kind that it holds.

use std::collections::BTreeMap;

use super::cluster::Cluster;
use super::spread::{Link, Task};

/// A step must save the busiest bin this part of its time.
const LEAST_STEP: f64 = 0.005;
/// The most steps that are weighed, which bounds the time on a large graph.
const EFFORT: usize = 20_000_000;

/// The tasks of one cluster that share a bin, or a bin's pinned tasks.
#[derive(Default)]
struct Unit {
    bin: usize,
    is_pinned: bool,
    /// Its work if all its links to other units are cut.
    work: f64,
    /// The writes of its widest task, and a number for that task's kind.
    writes: (f64, usize),
    links: Vec<(usize, f64)>,
    /// The work of those that stay in its bin.
    inside: f64,
}

#[derive(Clone, Copy)]
enum Step {
    Move { unit: usize, to: usize },
    Swap(usize, usize),
    SwapBins(usize),
}

struct Search<'a> {
    units: Vec<Unit>,
    members: Vec<Vec<usize>>,
    loads: Vec<f64>,
    /// By bin: how many units it holds of each wide kind.
    wide: Vec<BTreeMap<usize, usize>>,
    speeds: &'a [f64],
    effort: usize,
    /// For each: the busiest bin's time before it, and where the units were that it moved.
    steps: Vec<(f64, Vec<(usize, usize)>)>,
}

/// Returns the time of the busiest bin, before and after. It leaves out last steps that together save under `slack` of that.
pub(super) fn refine(
    tasks: &[Task],
    links: &[Link],
    speeds: &[f64],
    clusters: &[Cluster],
    bin_of: &mut [usize],
    slack: f64,
) -> (f64, f64) {
    let mut cluster_of = vec![None; tasks.len()];
    for (index, cluster) in clusters.iter().enumerate() {
        cluster.line.iter().for_each(|bead| cluster_of[bead.task] = Some(index));
    }
    let (mut numbers, mut units) = (BTreeMap::new(), Vec::<Unit>::new());
    let mut kinds = BTreeMap::new();
    let mut unit_of = Vec::with_capacity(tasks.len());
    for ((task, cluster), &bin) in tasks.iter().zip(cluster_of).zip(&*bin_of) {
        let unit = *numbers.entry((cluster, bin)).or_insert_with(|| {
            units.push(Unit { bin, is_pinned: cluster.is_none(), ..Unit::default() });
            units.len() - 1
        });
        units[unit].work += task.work - task.sockets;
        if task.writes > units[unit].writes.0 {
            let next = kinds.len();
            units[unit].writes = (task.writes, *kinds.entry(task.kind).or_insert(next));
        }
        unit_of.push(unit);
    }
    for link in links.iter().filter(|link| unit_of[link.from] != unit_of[link.to]) {
        for (near, far) in [(link.from, link.to), (link.to, link.from)] {
            units[unit_of[near]].work += link.work / 2.0;
            units[unit_of[near]].links.push((unit_of[far], link.work));
        }
    }
    let mut search = Search::new(units, speeds);
    let before = search.time(search.busiest());
    while search.effort < EFFORT && search.relieve(search.busiest()) {}
    let mut after = search.time(search.busiest());
    let enough = after * (1.0 + slack);
    while let Some((time, moved)) = search.steps.pop_if(|(time, _)| *time < enough) {
        moved.into_iter().for_each(|(unit, bin)| search.units[unit].bin = bin);
        after = time;
    }
    bin_of.iter_mut().zip(unit_of).for_each(|(bin, unit)| *bin = search.units[unit].bin);
    (before, after)
}

/// Moves each task to a neighbour's bin, if that leaves every bin with no more to do: the link costs more than the task.
/// Cuts go by work alone, so they may part such a task from its writer.
pub(super) fn rejoin(tasks: &[Task], links: &[Link], bin_of: &mut [usize]) {
    let mut neighbours = vec![Vec::new(); tasks.len()];
    for link in links.iter().filter(|link| link.from != link.to) {
        neighbours[link.from].push((link.to, link.work));
        neighbours[link.to].push((link.from, link.work));
    }
    for (index, (task, neighbours)) in tasks.iter().zip(neighbours).enumerate() {
        let all: f64 = neighbours.iter().map(|link| link.1).sum();
        if let Some(&(other, _)) = neighbours.iter().find(|link| link.1 - all / 2.0 > task.work) {
            bin_of[index] = bin_of[other];
        }
    }
}

impl<'a> Search<'a> {
    fn new(units: Vec<Unit>, speeds: &'a [f64]) -> Self {
        let mut members = vec![vec![]; speeds.len()];
        units.iter().enumerate().for_each(|(index, unit)| members[unit.bin].push(index));
        let (loads, wide) = (vec![0.0; speeds.len()], vec![BTreeMap::new(); speeds.len()]);
        let mut search = Self { units, members, loads, wide, speeds, effort: 0, steps: vec![] };
        (0..speeds.len()).for_each(|bin| search.weigh(bin));
        search
    }

    fn time(&self, bin: usize) -> f64 {
        self.loads[bin] / self.speeds[bin]
    }

    fn busiest(&self) -> usize {
        (0..self.loads.len()).max_by_key(|&bin| self.time(bin).to_bits()).expect("there are bins")
    }

    /// Sums a bin's load again, after its members have changed.
    fn weigh(&mut self, bin: usize) {
        self.loads[bin] = 0.0;
        self.wide[bin].clear();
        for &index in &self.members[bin] {
            let links = &self.units[index].links;
            self.effort += links.len();
            let inside = links.iter().filter(|link| self.units[link.0].bin == bin).map(|link| link.1).sum();
            self.units[index].inside = inside;
            self.loads[bin] +=
                (self.units[index].work - inside / 2.0).max(0.0) + self.added_writes(index, bin);
            if let (writes, kind) = self.units[index].writes
                && writes > 0.0
            {
                *self.wide[bin].entry(kind).or_default() += 1;
            }
        }
    }

    fn added_writes(&self, unit: usize, bin: usize) -> f64 {
        let (writes, kind) = self.units[unit].writes;
        if writes > 0.0 && !self.wide[bin].contains_key(&kind) { writes } else { 0.0 }
    }

    /// What a unit's bin saves in writes if it leaves, and `coming` takes its place.
    fn saved_writes(&self, unit: usize, coming: Option<usize>) -> f64 {
        let Unit { bin, writes: (writes, kind), .. } = self.units[unit];
        let is_replaced = coming.is_some_and(
            |coming| matches!(self.units[coming].writes, (writes, like) if writes > 0.0 && like == kind),
        );
        if writes > 0.0 && self.wide[bin][&kind] == 1 && !is_replaced { writes } else { 0.0 }
    }

    /// Takes the step that leaves both of its bins least busy, if there is one that helps.
    fn relieve(&mut self, from: usize) -> bool {
        let mut best = (self.time(from) * (1.0 - LEAST_STEP), None);
        let mut consider = |step, left: f64, to: usize, taken: f64| {
            let time = (left / self.speeds[from]).max(taken / self.speeds[to]);
            if to != from && time < best.0 {
                best = (time, Some(step));
            }
        };
        let mut with_from = vec![0.0; self.units.len()];
        let links = self.members[from].iter().flat_map(|&member| &self.units[member].links);
        links.for_each(|&(other, work)| with_from[other] += work);
        for &index in self.members[from].iter().filter(|&&index| !self.units[index].is_pinned) {
            let unit = &self.units[index];
            let (mut with_bin, mut with_unit) = (vec![0.0; self.loads.len()], vec![0.0; self.units.len()]);
            for &(other, work) in &unit.links {
                with_bin[self.units[other].bin] += work;
                with_unit[other] += work;
            }
            let left = self.loads[from] - (unit.work - unit.inside);
            let taken = |to: usize| self.loads[to] + unit.work - with_bin[to] + self.added_writes(index, to);
            let alone = left - self.saved_writes(index, None);
            (0..self.loads.len())
                .for_each(|to| consider(Step::Move { unit: index, to }, alone, to, taken(to)));
            for (swapped, other) in self.units.iter().enumerate().filter(|(_, other)| !other.is_pinned) {
                let gained =
                    other.work - with_from[swapped] + with_unit[swapped] + self.added_writes(swapped, from)
                        - self.saved_writes(index, Some(swapped));
                let lost =
                    other.work - other.inside - with_unit[swapped] + self.saved_writes(swapped, Some(index));
                consider(Step::Swap(index, swapped), left + gained, other.bin, taken(other.bin) - lost);
            }
            self.effort += self.units.len() + self.loads.len();
        }
        let is_free = |bin: usize| self.members[bin].iter().all(|&member| !self.units[member].is_pinned);
        if is_free(from) {
            for to in (0..self.loads.len()).filter(|&to| is_free(to)) {
                consider(Step::SwapBins(to), self.loads[to], to, self.loads[from]);
            }
        }
        self.effort += self.units.len();
        best.1.map(|step| self.take(from, step)).is_some()
    }

    fn take(&mut self, from: usize, step: Step) {
        let (to, going, coming) = match step {
            Step::Move { unit, to } => (to, vec![unit], vec![]),
            Step::Swap(unit, other) => (self.units[other].bin, vec![unit], vec![other]),
            Step::SwapBins(to) => (to, self.members[from].clone(), self.members[to].clone()),
        };
        let moved = going.iter().chain(&coming).map(|&unit| (unit, self.units[unit].bin));
        self.steps.push((self.time(from), moved.collect()));
        for (units, old, new) in [(going, from, to), (coming, to, from)] {
            units.iter().for_each(|&unit| self.units[unit].bin = new);
            self.members[old].retain(|&member| self.units[member].bin == old);
            self.members[new].extend(units);
        }
        self.weigh(from);
        self.weigh(to);
    }
}
