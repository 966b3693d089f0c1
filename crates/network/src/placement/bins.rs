//! Bins that are being filled, and the ways to cut clusters and put them in.

use std::collections::{BTreeMap, BTreeSet};

use super::cluster::{Bead, Bond, Cluster};
use super::spread::{Link, Task};

/// How far a cut may move to find a weak bond, as a part of a bin's work.
pub(super) const TOLERANCE: f64 = 0.007;
/// And as a part of the slice, so that even a light stage is shared equally.
const SLICE_TOLERANCE: f64 = 0.025;
/// How far it may move to spare a strand, as a part of the work still to be sliced, which makes up for it.
const LATER_SLACK: f64 = 0.08;
/// No lone cluster is cut finer than this part of a bin's work.
pub(super) const SMALLEST_PIECE: f64 = 0.05;
/// Like clusters that are fewer than the bins are sliced if they are this many, with this part of the work.
const FEWEST_SLICED: usize = 8;
const LEAST_SLICED_PART: f64 = 0.1;

/// A cluster of a sliced family is kept whole if one task, and one strand, do these parts of its work.
const SOLID_PARTS: (f64, f64) = (0.6, 0.8);
/// A cluster is hot if it does this many times the mean work of its like.
const HOT_RATIO: f64 = 2.0;
/// Solid and hot clusters are taken out of the line if they have this part of a bin's work.
const BULKY_PART: f64 = 0.02;
/// A cut must save the busiest bin this part of what it costs at each end, since that cost is only a guess.
const LEAST_CUT_GAIN: f64 = 0.3;

pub(super) fn work_of(clusters: &[Cluster]) -> f64 {
    clusters.iter().map(|cluster| cluster.work).sum()
}

/// The runs of tasks that are bound more tightly than spokes are to a hub.
pub(super) fn strands(line: &[Bead]) -> impl Iterator<Item = &[Bead]> {
    line.chunk_by(|_, next| next.bond < Bond::Spoke)
}

#[derive(Clone)]
pub(super) struct Bins<'a> {
    tasks: &'a [Task<'a>],
    /// For each task, the other end and the work of each of its links.
    neighbours: Vec<Vec<(usize, f64)>>,
    pub(super) speeds: &'a [f64],
    pub(super) total_speed: f64,
    loads: Vec<f64>,
    /// The wide kinds whose writes each bin has paid for.
    wide: BTreeSet<(usize, &'a str)>,
    pub(super) bin_of: Vec<Option<usize>>,
}

impl<'a> Bins<'a> {
    pub(super) fn new(tasks: &'a [Task], links: &[Link], speeds: &'a [f64]) -> Self {
        let mut neighbours = vec![Vec::new(); tasks.len()];
        for link in links {
            neighbours[link.from].push((link.to, link.work));
            neighbours[link.to].push((link.from, link.work));
        }
        let mut loads = vec![0.0; speeds.len()];
        tasks.iter().for_each(|task| task.pinned.iter().for_each(|&bin| loads[bin] += task.work));
        let wide = tasks.iter().filter(|task| task.writes > 0.0);
        let wide = wide.filter_map(|task| Some((task.pinned?, task.kind))).collect();
        let bin_of = tasks.iter().map(|task| task.pinned).collect();
        let total_speed = speeds.iter().sum();
        Self { tasks, neighbours, speeds, total_speed, loads, wide, bin_of }
    }

    pub(super) fn should_slice(&self, family: &[Cluster], total: f64) -> bool {
        let (work, bins) = (work_of(family), self.speeds.len());
        let beads = family.iter().flat_map(|cluster| &cluster.line);
        let pull_of_pinned: f64 =
            beads.flat_map(|bead| self.placed_neighbours(bead)).map(|link| link.1).sum();
        let is_worth_cutting = family.len() >= FEWEST_SLICED
            && work >= LEAST_SLICED_PART * total
            && family.iter().all(|cluster| cluster.heaviest_link <= work / bins as f64);
        (family.len() >= bins || is_worth_cutting) && pull_of_pinned < work
    }

    fn is_solid(&self, line: &[Bead]) -> bool {
        let own = |bead: &Bead| self.tasks[bead.task].work - self.tasks[bead.task].sockets;
        let total: f64 = line.iter().map(own).sum();
        line.iter().any(|bead| own(bead) >= SOLID_PARTS.0 * total)
            && strands(line).any(|strand| strand.iter().map(own).sum::<f64>() >= SOLID_PARTS.1 * total)
    }

    /// Marks a family's solid clusters, and takes out those that would spoil a slice.
    pub(super) fn take_bulky(&self, family: &mut Vec<Cluster>, share: f64, fewest: usize) -> Vec<Cluster> {
        let hot = HOT_RATIO * work_of(family) / family.len() as f64;
        // Unequal clusters can be fitted together whole, which spares the cuts at the ends of the slices.
        let stay_whole = family.len() < fewest || family.iter().any(|cluster| cluster.work > hot);
        let is_bulky = |Cluster { line, work, .. }: &mut Cluster| {
            let is_solid = self.is_solid(line);
            if is_solid {
                line[1..].iter_mut().for_each(|bead| bead.bond = Bond::Solid);
            }
            (is_solid || stay_whole) && *work > BULKY_PART * share
        };
        family.extract_if(.., is_bulky).collect()
    }

    /// The bin at the other end of each of a task's links, if it has one yet, and the link's work.
    fn placed_neighbours(&self, bead: &Bead) -> impl Iterator<Item = (usize, f64)> + '_ {
        self.neighbours[bead.task].iter().filter_map(|&(other, work)| Some((self.bin_of[other]?, work)))
    }

    fn work_in(&self, line: &[Bead]) -> f64 {
        line.iter().map(|bead| self.tasks[bead.task].work).sum()
    }

    fn assign(&mut self, line: &[Bead], work: f64, bin: usize) {
        self.loads[bin] += work;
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
    pub(super) fn pieces<'b>(&self, cluster: &'b Cluster, size: f64, share: f64) -> Vec<(f64, &'b [Bead])> {
        let size = size.max(cluster.heaviest_link);
        let count = ((cluster.work - cluster.heaviest_link.max(TOLERANCE * share)) / size).ceil().max(1.0);
        let parts =
            self.cut(&cluster.line, &vec![size; count as usize], TOLERANCE * share, TOLERANCE * share);
        parts.into_iter().filter(|part| !part.is_empty()).map(|part| (self.work_in(part), part)).collect()
    }

    /// Cuts a bulky cluster only as far as that lets the busiest bin finish sooner. A piece's work includes
    /// its half of each cut.
    pub(super) fn fewest_pieces<'b>(&self, cluster: &'b Cluster, share: f64) -> Vec<(f64, &'b [Bead])> {
        let (bins, half) = (self.speeds.len(), cluster.heaviest_link / 2.0);
        let busiest = |count: usize| {
            let (parts, cuts) = (count as f64, (count - 1) as f64);
            let piece = (cluster.work + 2.0 * half * cuts) / parts;
            piece.max(share + 2.0 * half * cuts / bins as f64)
        };
        let is_enough = |&count: &usize| busiest(count) - busiest(count + 1) <= LEAST_CUT_GAIN * half;
        let count = (1..bins).find(is_enough).unwrap_or(bins);
        let crossings = |at: usize| half * f64::from(u8::from(at > 0) + u8::from(at + 1 < count));
        let each = (cluster.work + (0..count).map(crossings).sum::<f64>()) / count as f64;
        let amounts: Vec<f64> = (0..count).map(|at| (each - crossings(at)).max(0.0)).collect();
        let parts = self.cut(&cluster.line, &amounts, TOLERANCE * share, TOLERANCE * share);
        let parts = parts.into_iter().enumerate().filter(|(_, part)| !part.is_empty());
        let is_whole = |part: &[Bead]| part.len() == cluster.line.len();
        parts
            .map(|(at, part)| (self.work_in(part) + if is_whole(part) { 0.0 } else { crossings(at) }, part))
            .collect()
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

    pub(super) fn slice_all(&mut self, families: Vec<Vec<Cluster>>, share: f64) {
        let line_of = |family: Vec<Cluster>| {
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
                self.assign(part, self.work_in(part), bin);
            }
        }
    }

    /// Puts each piece in the bin that would finish it first, unless a neighbour's has room, or saves more than it delays.
    pub(super) fn place_each(&mut self, pieces: &[(f64, &[Bead])]) {
        let work = self.loads.iter().sum::<f64>() + pieces.iter().map(|piece| piece.0).sum::<f64>();
        let (level, mean_speed) = (work / self.total_speed, self.total_speed / self.speeds.len() as f64);
        // Of bins of one speed only the least loaded can be the first, unless another has paid for the piece's writes.
        let mut by_speed = BTreeMap::<u64, BTreeSet<_>>::new();
        for (bin, (speed, load)) in self.speeds.iter().zip(&self.loads).enumerate() {
            by_speed.entry(speed.to_bits()).or_default().insert((load.to_bits(), bin));
        }
        for &(work, line) in pieces {
            let tasks = line.iter().map(|bead| &self.tasks[bead.task]);
            let wide = tasks
                .filter(|task| task.writes > TOLERANCE * level * mean_speed)
                .max_by_key(|task| task.writes.to_bits());
            let work = |bin| {
                work + wide.filter(|it| !self.wide.contains(&(bin, it.kind))).map_or(0.0, |it| it.writes)
            };
            let idlest = by_speed.values().flat_map(|bins| bins.iter().take(wide.map_or(1, |_| usize::MAX)));
            let first = idlest
                .map(|&(_, bin)| bin)
                .min_by_key(|&bin| ((self.loads[bin] + work(bin)) / self.speeds[bin]).to_bits());
            let mut savings = BTreeMap::from([(first.expect("there are bins"), 0.0)]);
            for (bin, saved) in line.iter().flat_map(|bead| self.placed_neighbours(bead)) {
                *savings.entry(bin).or_default() += saved;
            }
            let price = |(bin, saved): (usize, f64)| {
                let busy = (self.loads[bin] + work(bin)) / self.speeds[bin];
                (busy.max(level) * mean_speed - saved, busy, bin)
            };
            let best =
                savings.into_iter().map(price).min_by(|l, r| l.0.total_cmp(&r.0).then(l.1.total_cmp(&r.1)));
            let (.., bin) = best.expect("the first to finish is a candidate");
            let alike = by_speed.entry(self.speeds[bin].to_bits()).or_default();
            alike.remove(&(self.loads[bin].to_bits(), bin));
            self.assign(line, work(bin), bin);
            self.wide.extend(wide.map(|task| (bin, task.kind)));
            alike.insert((self.loads[bin].to_bits(), bin));
        }
    }
}
