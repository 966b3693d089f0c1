//! Spreading linked tasks over bins: workers, or one worker's threads.
//!
//! Like clusters are laid end to end, and the line is cut into a slice for each bin. Every bin so gets an
//! equal share of every numerous stage, and the balance holds even if the costs declared for the stages
//! are wrong. Other clusters are placed one at a time, where they add least to load and to traffic.

use std::collections::{BTreeMap, BTreeSet};

use super::cluster::{Bead, Bond, Cluster, cluster};

/// A process, as placement sees it.
#[derive(Clone, Copy)]
pub(super) struct Task<'a> {
    pub(super) work: f64,
    pub(super) kind: &'a str,
    /// Its place in an order that follows the stream.
    pub(super) rank: usize,
    pub(super) pinned: Option<usize>,
}

/// Two tasks, and the work that parting them adds.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub(super) from: usize,
    pub(super) to: usize,
    pub(super) work: f64,
}

/// How far a cut may move to find a weak bond, as a part of a bin's work.
const TOLERANCE: f64 = 0.007;
/// And as a part of the slice, so that even a light stage is shared equally.
const SLICE_TOLERANCE: f64 = 0.025;
/// How far it may move to spare a strand, as a part of the work still to be sliced, which makes up for it.
const LATER_SLACK: f64 = 0.08;
/// No lone cluster is cut finer than this part of a bin's work.
const SMALLEST_PIECE: f64 = 0.05;
/// Like clusters that are fewer than the bins are sliced if they are this many, with this part of the work.
const FEWEST_SLICED: usize = 8;
const LEAST_SLICED_PART: f64 = 0.1;

/// A sliced cluster is kept whole if one task does this part of its work.
const SOLID_PART: f64 = 0.8;

/// Returns each task's bin.
pub(super) fn spread(tasks: &[Task], links: &[Link], speeds: &[f64]) -> Vec<usize> {
    if speeds.len() == 1 || tasks.is_empty() {
        return vec![0; tasks.len()];
    }
    let mut bins = Bins::new(tasks, links, speeds);
    let total: f64 = tasks.iter().map(|task| task.work).sum();
    let share = total / speeds.len() as f64;

    let mut families = BTreeMap::<&str, Vec<Cluster>>::new();
    for cluster in cluster(tasks, links, (2.0 * share).min(total / 4.0)) {
        let members = cluster.line.iter().map(|bead| &tasks[bead.task]);
        let heaviest = members.max_by(|left, right| left.work.total_cmp(&right.work));
        families.entry(heaviest.expect("a cluster has a member").kind).or_default().push(cluster);
    }
    let (sliced, lone): (Vec<_>, Vec<_>) =
        families.into_values().partition(|family| bins.should_slice(family, total));

    let lone: Vec<Cluster> = lone.into_iter().flatten().collect();
    let slowest = speeds.iter().copied().fold(f64::INFINITY, f64::min);
    let piece = (work_of(&lone) * slowest / bins.total_speed).max(SMALLEST_PIECE * share);
    let mut pieces: Vec<_> = lone.iter().flat_map(|cluster| bins.pieces(cluster, piece, share)).collect();
    pieces.sort_by(|left, right| right.0.total_cmp(&left.0));
    let (heavy, light) = pieces.split_at(pieces.partition_point(|piece| piece.0 > TOLERANCE * share));

    // Chains that divide evenly among the bins are not cut to make room for anything else.
    let (even, sliced) = sliced.into_iter().partition(|family: &Vec<Cluster>| {
        family.len().is_multiple_of(speeds.len())
            && family.iter().all(|cluster| strands(&cluster.line).count() == 1)
    });
    bins.slice_all(even, share);
    // Heavy pieces go before the slices, which make up for them. Light ones go after, to join neighbours.
    bins.place_each(heavy);
    bins.slice_all(sliced, share);
    bins.place_each(light);
    bins.bin_of.into_iter().map(|bin| bin.expect("every task is pinned or in a cluster")).collect()
}

fn work_of(clusters: &[Cluster]) -> f64 {
    clusters.iter().map(|cluster| cluster.work).sum()
}

/// The runs of tasks that are bound more tightly than spokes are to a hub.
fn strands(line: &[Bead]) -> impl Iterator<Item = &[Bead]> {
    line.chunk_by(|_, next| next.bond < Bond::Spoke)
}

struct Bins<'a> {
    tasks: &'a [Task<'a>],
    /// For each task, the other end and the work of each of its links.
    neighbours: Vec<Vec<(usize, f64)>>,
    speeds: &'a [f64],
    total_speed: f64,
    loads: Vec<f64>,
    bin_of: Vec<Option<usize>>,
}

impl<'a> Bins<'a> {
    fn new(tasks: &'a [Task], links: &[Link], speeds: &'a [f64]) -> Self {
        let mut neighbours = vec![Vec::new(); tasks.len()];
        for link in links {
            neighbours[link.from].push((link.to, link.work));
            neighbours[link.to].push((link.from, link.work));
        }
        let mut loads = vec![0.0; speeds.len()];
        tasks.iter().for_each(|task| task.pinned.iter().for_each(|&bin| loads[bin] += task.work));
        let bin_of = tasks.iter().map(|task| task.pinned).collect();
        let total_speed = speeds.iter().sum();
        Self { tasks, neighbours, speeds, total_speed, loads, bin_of }
    }

    fn should_slice(&self, family: &[Cluster], total: f64) -> bool {
        let (work, bins) = (work_of(family), self.speeds.len());
        let beads = family.iter().flat_map(|cluster| &cluster.line);
        let pull_of_pinned: f64 =
            beads.flat_map(|bead| self.placed_neighbours(bead)).map(|link| link.1).sum();
        let is_worth_cutting = family.len() >= FEWEST_SLICED
            && work >= LEAST_SLICED_PART * total
            && family.iter().all(|cluster| cluster.heaviest_link <= work / bins as f64);
        (family.len() >= bins || is_worth_cutting) && pull_of_pinned < work
    }

    /// The bin at the other end of each of a task's links, if it has one yet, and the link's work.
    fn placed_neighbours(&self, bead: &Bead) -> impl Iterator<Item = (usize, f64)> + '_ {
        self.neighbours[bead.task].iter().filter_map(|&(other, work)| Some((self.bin_of[other]?, work)))
    }

    fn work_in(&self, line: &[Bead]) -> f64 {
        line.iter().map(|bead| self.tasks[bead.task].work).sum()
    }

    fn assign(&mut self, line: &[Bead], bin: usize) {
        self.loads[bin] += self.work_in(line);
        line.iter().for_each(|bead| self.bin_of[bead.task] = Some(bin));
    }

    /// Cuts a line into one part for each amount of work. A cut moves by up to `slack` to fall
    /// between two strands, and by up to `tolerance` to find the weakest bond.
    fn cut<'b>(&self, line: &'b [Bead], amounts: &[f64], tolerance: f64, slack: f64) -> Vec<&'b [Bead]> {
        let mut before = vec![0.0];
        line.iter().for_each(|bead| before.push(before[before.len() - 1] + self.tasks[bead.task].work));
        let (mut start, mut target) = (0, 0.0);
        let mut parts = Vec::with_capacity(amounts.len());
        for amount in &amounts[..amounts.len() - 1] {
            target += amount;
            let first = before.partition_point(|&work| work < target - slack).saturating_sub(1).max(start);
            let last = before.partition_point(|&work| work <= target + slack).clamp(first, line.len());
            let bond_at = |at: usize| line.get(at).map_or(Bond::None, |bead| bead.bond);
            let can_cut = |&at: &usize| bond_at(at) != Bond::Solid;
            let (first, last) =
                ((start..=first).rfind(can_cut).unwrap_or(start), (last..).find(can_cut).unwrap_or(last));
            let merit = |&at: &usize| {
                let distance = (before[at] - target).abs();
                let bond = bond_at(at);
                let spares_strands = distance <= slack && bond >= Bond::Spoke;
                (spares_strands, (distance <= tolerance).then_some(bond), !distance.to_bits())
            };
            let end = (first..=last).filter(can_cut).max_by_key(merit).expect("the range is not empty");
            parts.push(&line[start..end]);
            start = end;
        }
        parts.push(&line[start..]);
        parts
    }

    /// Cuts a lone cluster into pieces of about `size`, and gives the work of each.
    fn pieces<'b>(&self, cluster: &'b Cluster, size: f64, share: f64) -> Vec<(f64, &'b [Bead])> {
        let size = size.max(cluster.heaviest_link);
        let count = ((cluster.work - cluster.heaviest_link.max(TOLERANCE * share)) / size).ceil().max(1.0);
        let parts =
            self.cut(&cluster.line, &vec![size; count as usize], TOLERANCE * share, TOLERANCE * share);
        parts.into_iter().filter(|part| !part.is_empty()).map(|part| (self.work_in(part), part)).collect()
    }

    /// How much of `work` each bin should get, so that the least busy are raised to one level.
    fn fill(&self, work: f64) -> Vec<f64> {
        let mut order: Vec<usize> = (0..self.speeds.len()).collect();
        order.sort_by(|&left, &right| self.busy(left).total_cmp(&self.busy(right)));
        let (mut load, mut speed, mut level) = (work, 0.0, f64::INFINITY);
        for bin in order {
            if self.busy(bin) < level {
                (load, speed) = (load + self.loads[bin], speed + self.speeds[bin]);
                level = load / speed;
            }
        }
        self.speeds.iter().zip(&self.loads).map(|(speed, load)| (level * speed - load).max(0.0)).collect()
    }

    fn busy(&self, bin: usize) -> f64 {
        self.loads[bin] / self.speeds[bin]
    }

    fn slice_all(&mut self, families: Vec<Vec<Cluster>>, share: f64) {
        let line_of = |mut family: Vec<Cluster>| {
            for Cluster { line, work, .. } in &mut family {
                if line.iter().any(|bead| self.tasks[bead.task].work >= SOLID_PART * *work) {
                    line[1..].iter_mut().for_each(|bead| bead.bond = Bond::Solid);
                }
            }
            let line: Vec<Bead> = family.into_iter().flat_map(|cluster| cluster.line).collect();
            (strands(&line).map(|strand| self.work_in(strand)).fold(0.0, f64::max), line)
        };
        // The coarsest go first, so that finer ones can make up for their rounding.
        let mut lines: Vec<_> = families.into_iter().map(line_of).collect();
        lines.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut left: f64 = lines.iter().map(|(_, line)| self.work_in(line)).sum();
        let bins = self.speeds.len() as f64;
        for (_, line) in lines {
            let work = self.work_in(&line);
            // A stage with too little work to mend the balance is spread evenly instead.
            let levelled = left.max(work).max(SMALLEST_PIECE * share * bins);
            let amounts: Vec<f64> =
                self.fill(levelled).into_iter().map(|room| room * work / levelled).collect();
            left -= work;
            let tolerance = (TOLERANCE * share).min(SLICE_TOLERANCE * work / bins);
            // If a task too large to cut has overloaded some bin, the others can take more for free.
            let busiest = (0..self.speeds.len()).map(|bin| self.busy(bin)).fold(0.0, f64::max);
            let headroom = busiest * self.total_speed / bins - share;
            let slack =
                (TOLERANCE * share).max(LATER_SLACK * left / bins).max(headroom).min(work / bins / 2.0);
            for (bin, part) in self.cut(&line, &amounts, tolerance, slack).into_iter().enumerate() {
                self.assign(part, bin);
            }
        }
    }

    /// Puts each piece in the least busy bin, unless a neighbour's has room, or saves more than it delays.
    fn place_each(&mut self, pieces: &[(f64, &[Bead])]) {
        let work = self.loads.iter().sum::<f64>() + pieces.iter().map(|piece| piece.0).sum::<f64>();
        let (level, mean_speed) = (work / self.total_speed, self.total_speed / self.speeds.len() as f64);
        let key = |bins: &Self, bin: usize| (bins.busy(bin).to_bits(), !bins.speeds[bin].to_bits(), bin);
        let mut by_busy: BTreeSet<_> = (0..self.speeds.len()).map(|bin| key(self, bin)).collect();
        for &(work, line) in pieces {
            let (.., idlest) = *by_busy.first().expect("there are bins");
            let mut savings = BTreeMap::from([(idlest, 0.0)]);
            for (bin, saved) in line.iter().flat_map(|bead| self.placed_neighbours(bead)) {
                *savings.entry(bin).or_default() += saved;
            }
            let price = |(bin, saved): (usize, f64)| {
                let busy = (self.loads[bin] + work) / self.speeds[bin];
                (busy.max(level) * mean_speed - saved, busy, bin)
            };
            let best =
                savings.into_iter().map(price).min_by(|l, r| l.0.total_cmp(&r.0).then(l.1.total_cmp(&r.1)));
            let (.., bin) = best.expect("the idlest bin is a candidate");
            by_busy.remove(&key(self, bin));
            self.assign(line, bin);
            by_busy.insert(key(self, bin));
        }
    }
}
