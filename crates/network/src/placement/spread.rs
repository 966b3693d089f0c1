//! Spreading linked tasks over bins: workers, or one worker's threads.
//!
//! Like clusters are laid end to end, and the line is cut into a slice for each bin. Every bin so gets an
//! equal share of every numerous stage, and the balance holds even if the costs declared for the stages
//! are wrong. Other clusters are placed one at a time, where they add least to load and to traffic. So are
//! those too coarse to slice, which go to the fastest bins, and those far heavier than their like.

use std::collections::BTreeMap;

use super::bins::{Bins, SMALLEST_PIECE, TOLERANCE, strands, work_of};
use super::cluster::{Cluster, cluster};

/// A process, as placement sees it.
#[derive(Clone, Copy)]
pub(super) struct Task<'a> {
    pub(super) work: f64,
    /// The part of `work` that is for links which are bound to be cut.
    pub(super) sockets: f64,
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

/// Returns each task's bin.
pub(super) fn spread(tasks: &[Task], links: &[Link], speeds: &[f64]) -> Vec<usize> {
    if speeds.len() == 1 || tasks.is_empty() {
        return vec![0; tasks.len()];
    }
    let bins = Bins::new(tasks, links, speeds);
    let total: f64 = tasks.iter().map(|task| task.work).sum();
    let share = total / speeds.len() as f64;

    let mut families = BTreeMap::<&str, Vec<Cluster>>::new();
    for cluster in cluster(tasks, links, (2.0 * share).min(total / 4.0)) {
        families.entry(chief_kind(tasks, &cluster)).or_default().push(cluster);
    }
    let (sliced, lone): (Vec<_>, Vec<_>) =
        families.into_values().partition(|family| bins.should_slice(family, total));
    let lone: Vec<Cluster> = lone.into_iter().flatten().collect();

    // Slicing fewer clusters than there are bins cuts every one, which may cost more than it spreads.
    let has_few = sliced.iter().any(|family| family.len() < speeds.len());
    let whole = has_few.then(|| deal(bins.clone(), sliced.clone(), &lone, share, speeds.len()));
    let best = whole.into_iter().chain([deal(bins, sliced, &lone, share, 0)]).min_by_key(Bins::busiest);
    let bins = best.expect("one was tried").bin_of.into_iter();
    bins.map(|bin| bin.expect("every task is pinned or in a cluster")).collect()
}

/// The kind that does most of a cluster's work. Which one task does most may be a matter of noise.
fn chief_kind<'a>(tasks: &[Task<'a>], cluster: &Cluster) -> &'a str {
    let mut kinds = BTreeMap::<&str, f64>::new();
    for task in cluster.line.iter().map(|bead| &tasks[bead.task]) {
        *kinds.entry(task.kind).or_default() += task.work - task.sockets;
    }
    kinds.into_iter().max_by_key(|(_, work)| work.to_bits()).expect("a cluster has a member").0
}

/// Places every cluster. Those in a family of fewer than `fewest` are not sliced.
fn deal<'a>(
    mut bins: Bins<'a>,
    mut sliced: Vec<Vec<Cluster>>,
    lone: &[Cluster],
    share: f64,
    fewest: usize,
) -> Bins<'a> {
    let speeds = bins.speeds;
    let bulky: Vec<_> = sliced.iter_mut().flat_map(|family| bins.take_bulky(family, share, fewest)).collect();
    sliced.retain(|family| !family.is_empty());

    let slowest = speeds.iter().copied().fold(f64::INFINITY, f64::min);
    let piece = (work_of(lone) * slowest / bins.total_speed).max(SMALLEST_PIECE * share);
    let mut pieces: Vec<_> = lone.iter().flat_map(|cluster| bins.pieces(cluster, piece, share)).collect();
    pieces.extend(bulky.iter().flat_map(|cluster| bins.fewest_pieces(cluster, share)));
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
    bins
}
