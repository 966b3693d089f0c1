//! Spreading linked tasks over bins: workers, or one worker's threads.
//!
//! Like clusters are laid end to end, and the line is cut into a slice for each bin. Every bin so gets an
//! equal share of every numerous stage, and the balance holds even if the costs declared for the stages
//! are wrong. Other clusters are placed one at a time, where they add least to load and to traffic. So are
//! those too coarse to slice, which go to the fastest bins, and those far heavier than their like.
//! The same is tried with no cluster sliced, both are refined, and the better is kept.

use std::collections::BTreeMap;

use super::bins::{Bins, SMALLEST_PIECE, TOLERANCE, strands, work_of};
use super::cluster::{Cluster, cluster};
use super::refine::refine;

/// Costs are not known better than this.
pub(super) const LEAST_GAIN: f64 = 0.03;

/// A process, as placement sees it.
#[derive(Clone, Copy)]
pub(super) struct Task<'a> {
    pub(super) work: f64,
    /// The part of `work` that is for links which are bound to be cut.
    pub(super) sockets: f64,
    /// The work of writing to all the workers that it reaches, which tasks of one kind share in a bin.
    pub(super) writes: f64,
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
    let mut bins = Bins::new(tasks, links, speeds);
    let total: f64 = tasks.iter().map(|task| task.work).sum();
    let share = total / speeds.len() as f64;

    let mut families = BTreeMap::<&str, Vec<Cluster>>::new();
    for cluster in clusters_for(tasks, links, speeds.len()) {
        families.entry(chief_kind(tasks, &cluster)).or_default().push(cluster);
    }
    let (sliced, lone): (Vec<_>, Vec<_>) =
        families.into_values().partition(|family| bins.should_slice(family, total));
    let lone: Vec<Cluster> = lone.into_iter().flatten().collect();

    // Like chains that divide evenly among like bins are not moved to make room for anything else.
    let (even, sliced): (Vec<_>, Vec<_>) = sliced.into_iter().partition(|family| {
        let is_like = |cluster: &Cluster| (cluster.work - family[0].work).abs() <= LEAST_GAIN * cluster.work;
        family.len().is_multiple_of(speeds.len())
            && speeds.iter().all(|&speed| speed == speeds[0])
            && family.iter().all(|cluster| strands(&cluster.line).count() == 1 && is_like(cluster))
    });
    bins.slice_all(even, share);
    let clusters: Vec<Cluster> = sliced.iter().flatten().chain(&lone).cloned().collect();

    // Slices are even, but their cuts may cost more than that gains.
    let [sliced, whole] = [0, usize::MAX].map(|fewest| {
        let dealt = deal(bins.clone(), sliced.clone(), &lone, share, fewest).bin_of.into_iter();
        let dealt = dealt.map(|bin| bin.expect("every task is pinned or in a cluster")).collect();
        improve(tasks, links, speeds, &clusters, dealt, 0.0)
    });
    if whole.1 <= sliced.1 { whole.0 } else { sliced.0 }
}

/// Relieves the busiest bins of a placement, if that gains enough to be worth any move. Also returns the time of
/// the busiest. `slack` is as for [`refine`].
pub(super) fn improve(
    tasks: &[Task],
    links: &[Link],
    speeds: &[f64],
    clusters: &[Cluster],
    bin_of: Vec<usize>,
    slack: f64,
) -> (Vec<usize>, f64) {
    let mut refined = bin_of.clone();
    let (before, after) = refine(tasks, links, speeds, clusters, &mut refined, slack);
    if after < before * (1.0 - LEAST_GAIN) { (refined, after) } else { (bin_of, before) }
}

pub(super) fn clusters_for(tasks: &[Task], links: &[Link], bins: usize) -> Vec<Cluster> {
    let total: f64 = tasks.iter().map(|task| task.work).sum();
    cluster(tasks, links, (2.0 * total / bins as f64).min(total / 4.0))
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

    // Heavy pieces go before the slices, which make up for them. Light ones go after, to join neighbours.
    bins.place_each(heavy);
    bins.slice_all(sliced, share);
    bins.place_each(light);
    bins
}
