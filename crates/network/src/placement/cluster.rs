//! Finding the tasks that belong together, and laying them in a line that is cheap to cut.

use petgraph::unionfind::UnionFind;

use super::spread::{Link, Task};

/// The reasons to join two clusters, strongest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Bond {
    /// One task does nearly all of their cluster's work, so a cut would add traffic and spread nothing.
    Solid,
    /// A link is most of what one writes and most of what the other reads.
    Series,
    /// It is a good part of the traffic of both.
    Mutual,
    /// It is a good part of the traffic of one, which follows the other as a spoke does a hub.
    Spoke,
    /// They were not joined.
    None,
}

const ROUNDS: [Bond; 6] = [Bond::Series, Bond::Mutual, Bond::Mutual, Bond::Spoke, Bond::Spoke, Bond::Spoke];
const SERIES_PART: f64 = 0.6;
const MUTUAL_PART: f64 = 0.2;
const SPOKE_PART: f64 = 0.3;

/// A task in a line.
#[derive(Clone, Copy)]
pub(super) struct Bead {
    pub(super) task: usize,
    /// What holds it to the one before.
    pub(super) bond: Bond,
}

/// Tasks that talk mostly to each other.
#[derive(Clone, Default)]
pub(super) struct Cluster {
    pub(super) line: Vec<Bead>,
    pub(super) work: f64,
    /// The work of the heaviest link inside it. A piece with less is not worth cutting off.
    pub(super) heaviest_link: f64,
    rank: usize,
}

/// Clusters the tasks that aren't pinned, in order of their first task. Each round treats all clusters at
/// once, so that like parts of a graph give like clusters. A cluster outgrows `most_work` only if it is a
/// chain, or does less work than cutting it would cost.
pub(super) fn cluster(tasks: &[Task], links: &[Link], most_work: f64) -> Vec<Cluster> {
    let alone = |(index, task): (usize, &Task)| Cluster {
        line: vec![Bead { task: index, bond: Bond::None }],
        work: task.work,
        heaviest_link: 0.0,
        rank: task.rank,
    };
    let mut clusters: Vec<_> = tasks.iter().enumerate().map(alone).collect();
    let mut links: Vec<_> = links.iter().copied().filter(|link| link.from != link.to).collect();
    let is_pinned = |cluster: &Cluster| tasks[cluster.line[0].task].pinned.is_some();
    for bond in ROUNDS {
        let mut chosen = choose(bond, &links, clusters.len());
        chosen.retain(|link| !is_pinned(&clusters[link.from]) && !is_pinned(&clusters[link.to]));
        if bond != Bond::Series {
            drop_oversized(&mut chosen, &clusters, most_work);
        }
        let new_index;
        (clusters, new_index) = join(clusters, &chosen, bond);
        links = contract(links, &new_index);
    }
    clusters.retain(|cluster| !is_pinned(cluster));
    clusters
}

/// The links that make this bond. A spoke's leads from it to its hub.
fn choose(bond: Bond, links: &[Link], clusters: usize) -> Vec<Link> {
    let (mut written, mut read) = (vec![0.0; clusters], vec![0.0; clusters]);
    for link in links {
        written[link.from] += link.work;
        read[link.to] += link.work;
    }
    let traffic = |cluster: usize| written[cluster] + read[cluster];
    let links = links.iter().copied();
    match bond {
        Bond::Series => {
            links.filter(|link| link.work > SERIES_PART * written[link.from].max(read[link.to])).collect()
        }
        Bond::Mutual => {
            links.filter(|link| link.work > MUTUAL_PART * traffic(link.from).max(traffic(link.to))).collect()
        }
        _ => {
            let mut heaviest = vec![None::<Link>; clusters];
            for link in links.flat_map(|link| [link, Link { from: link.to, to: link.from, ..link }]) {
                if link.work > heaviest[link.from].map_or(SPOKE_PART * traffic(link.from), |best| best.work) {
                    heaviest[link.from] = Some(link);
                }
            }
            heaviest.into_iter().flatten().collect()
        }
    }
}

/// For each cluster, one that stands for all those that the links connect it to.
fn components(links: &[Link], clusters: usize) -> Vec<usize> {
    let mut sets = UnionFind::new(clusters);
    for link in links {
        sets.union(link.from, link.to);
    }
    sets.into_labeling()
}

fn drop_oversized(chosen: &mut Vec<Link>, clusters: &[Cluster], most_work: f64) {
    let component = components(chosen, clusters.len());
    let (mut work, mut saved) = (vec![0.0; clusters.len()], vec![0.0; clusters.len()]);
    clusters.iter().zip(&component).for_each(|(cluster, &component)| work[component] += cluster.work);
    chosen.iter().for_each(|link| saved[component[link.from]] += link.work);
    chosen.retain(|link| work[component[link.from]] <= most_work.max(saved[component[link.from]]));
}

/// Returns the new clusters, and where each old one went.
fn join(mut clusters: Vec<Cluster>, chosen: &[Link], bond: Bond) -> (Vec<Cluster>, Vec<usize>) {
    let mut spokes = vec![0; clusters.len()];
    for link in chosen {
        spokes[link.to] += 1;
        clusters[link.to].heaviest_link = clusters[link.to].heaviest_link.max(link.work);
    }
    let (mut families, mut family_of) = (Vec::<Vec<usize>>::new(), vec![None; clusters.len()]);
    let mut new_index = components(chosen, clusters.len());
    for (old, component) in new_index.iter_mut().enumerate() {
        *component = *family_of[*component].get_or_insert(families.len());
        families.resize_with(families.len().max(*component + 1), Vec::new);
        families[*component].push(old);
    }
    let joined = families.into_iter().map(|mut parts| {
        parts.sort_by_key(|&part| clusters[part].rank);
        // A hub in the middle stays with most of its spokes, wherever the line is cut.
        if let Some(hub) =
            (0..parts.len()).max_by_key(|&at| spokes[parts[at]]).filter(|_| bond == Bond::Spoke)
        {
            let hub = parts.remove(hub);
            parts.insert(parts.len() / 2, hub);
        }
        let parts = parts.into_iter().map(|part| std::mem::take(&mut clusters[part]));
        let whole = parts.reduce(|mut whole, mut part| {
            part.line[0].bond = bond;
            whole.line.append(&mut part.line);
            whole.work += part.work;
            whole.heaviest_link = whole.heaviest_link.max(part.heaviest_link);
            whole.rank = whole.rank.min(part.rank);
            whole
        });
        whole.expect("a component has a member")
    });
    (joined.collect(), new_index)
}

/// The links between the new clusters: one for each pair, without direction.
fn contract(mut links: Vec<Link>, new_index: &[usize]) -> Vec<Link> {
    links.retain_mut(|link| {
        let (from, to) = (new_index[link.from], new_index[link.to]);
        (link.from, link.to) = (from.min(to), from.max(to));
        from != to
    });
    links.sort_by_key(|link| (link.from, link.to));
    links.dedup_by(|next, kept| {
        let is_same = (next.from, next.to) == (kept.from, kept.to);
        kept.work += if is_same { next.work } else { 0.0 };
        is_same
    });
    links
}
