//! The operator's word that what is out of reach is gone for good.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;

use crate::epoch::{keepers, named};
use crate::tail::Tail;
use crate::world::{announce, ask};
use crate::{Block, Cluster, Doubt, Epoch, Reply, Request, Station};

/// Has the holders decide these blocks without the machines that are out of reach. Whatever a machine that answers
/// has of them is kept.
pub async fn give_up_absent(cluster: &impl Cluster, station: Station, blocks: Range<Block>) -> Result<()> {
    let history = cluster.history(station).await?;
    let tails = tails_in_doubt(cluster, station, &history, &blocks).await;
    let ends = Vec::from_iter(tails.into_iter().map(|(epoch, tail)| (epoch.id, tail.unconfirmed.end)));
    let give_up = |history: &mut Vec<Epoch>| {
        for epoch in history.iter_mut().filter(|epoch| epoch.doubt.is_some() && epoch.passes_over(&blocks)) {
            match ends.iter().find(|(id, _)| *id == epoch.id) {
                Some(&(_, end)) if epoch.doubt == Some(Doubt::Tail) => epoch.follow_tail(end),
                _ if epoch.doubt == Some(Doubt::Tail) => continue,
                // A stretch that is still to come waits for no machine, and later nights need it.
                _ => {}
            }
            epoch.gives_up = true;
        }
        history.last_mut().into_iter().for_each(|last| last.gives_up = true);
    };
    announce(cluster, station, &cluster.amend(station, give_up).await?).await;
    Ok(())
}

/// Released blocks of which no machine that answers has a copy.
pub struct Missing {
    /// Which.
    pub blocks: Range<Block>,
    /// A machine that may have them, and doesn't answer. Without one they are gone.
    pub silent: Option<SocketAddr>,
}

/// What [`find_missing`] finds, for one who does without the silent.
pub async fn find_lost(
    cluster: &impl Cluster,
    station: Station,
    blocks: Range<Block>,
) -> Result<Vec<Range<Block>>> {
    Ok(find_missing(cluster, station, blocks).await?.into_iter().map(|it| it.blocks).collect())
}

/// The runs of these blocks that are missing, in order.
pub async fn find_missing(
    cluster: &impl Cluster,
    station: Station,
    blocks: Range<Block>,
) -> Result<Vec<Missing>> {
    let (history, mut lost) = (cluster.history(station).await?, Vec::new());
    let Some(last) = history.last() else { return Ok(lost) };
    for (holder, greeting) in
        last.holders.iter().zip(join_all(last.addresses().map(|it| ask(cluster, it, Request::Hello))).await)
    {
        ensure!(
            matches!(greeting, Ok(Reply::Hello(hello)) if hello.member == *holder),
            "station {station} needs three holders at work, and {} are not; start them, or map it to others",
            named(last.addresses())
        );
    }
    for (index, epoch) in history.iter().enumerate() {
        let end = history.get(index + 1).map(|next| next.start);
        let within = epoch.first_sealed.max(blocks.start)..end.unwrap_or(Block::MAX);
        if within.is_empty() || within.start >= blocks.end {
            continue;
        }
        let request = Request::Holdings { station, epoch: epoch.id, within: within.clone() };
        let keepers = keepers(&history, index);
        let answers = join_all(keepers.iter().map(|&keeper| ask(cluster, keeper, request.clone()))).await;
        let (mut held, mut silent) = (Vec::new(), None);
        for (keeper, answer) in keepers.iter().zip(answers) {
            match answer {
                Ok(Reply::Holdings(runs)) => held.extend(runs),
                _ if last.addresses().contains(keeper) => bail!("{keeper} has stopped answering"),
                _ => silent = Some(*keeper),
            }
        }
        held.sort_by_key(|run| run.start);
        // The last epoch has released all that lies before its last run.
        let end = end.or(held.last().map(|run| run.start)).unwrap_or(0).min(blocks.end);
        held.retain(|run| run.start < end);
        let mut from = within.start;
        for run in held.into_iter().chain(std::iter::once(end..end)) {
            lost.extend((from < run.start).then_some(Missing { blocks: from..run.start, silent }));
            from = from.max(run.end);
        }
    }
    Ok(lost)
}

/// The stretches in doubt, among these blocks, that may have been released though no disk that answers says so, and that
/// the present holders have not heard whole. `lost` is what [`find_lost`] has found.
pub async fn find_unwitnessed(
    cluster: &impl Cluster,
    station: Station,
    blocks: Range<Block>,
    lost: &[Range<Block>],
) -> Result<Vec<Range<Block>>> {
    let (history, mut stretches) = (cluster.history(station).await?, Vec::new());
    for (epoch, tail) in tails_in_doubt(cluster, station, &history, &blocks).await {
        // Disks that lack the released blocks before it are old.
        if tail.fenced.is_empty() || lost.iter().any(|run| run.end == epoch.start) {
            let (within, holders) = (epoch.start..epoch.first_sealed, history[history.len() - 1].addresses());
            let heard = join_all(holders.map(|it| heard_whole(cluster, (it, station), within.clone()))).await;
            let mut from = within.start;
            for block in BTreeSet::from_iter(heard.into_iter().flatten()).into_iter().chain([within.end]) {
                stretches.extend((from < block).then_some(from..block));
                from = block + 1;
            }
        }
    }
    Ok(stretches)
}

/// The blocks among these of which a machine says that it has a whole draft.
async fn heard_whole(
    cluster: &impl Cluster,
    (machine, station): (SocketAddr, Station),
    Range { start: mut from, end }: Range<Block>,
) -> Vec<Block> {
    let mut blocks = Vec::new();
    while from < end
        && let Ok(Reply::Drafts(drafts)) =
            ask(cluster, machine, Request::Drafts { station, term: None, from, until: from }).await
        && let Some((last, _)) = drafts.digests.last_key_value()
    {
        blocks.extend(drafts.digests.keys().filter(|&&block| block < end && drafts.whole(block).is_some()));
        from = last + 1;
    }
    blocks
}

/// The epochs that leave in doubt whether the one before released some of these blocks, with what its holders say.
async fn tails_in_doubt<'a>(
    cluster: &impl Cluster,
    station: Station,
    history: &'a [Epoch],
    blocks: &Range<Block>,
) -> Vec<(&'a Epoch, Tail)> {
    let mut tails = Vec::new();
    for (before, epoch) in history.iter().zip(history.iter().skip(1)) {
        if epoch.doubt == Some(Doubt::Tail) && epoch.passes_over(blocks) {
            tails.push((epoch, Tail::ask(cluster, station, before).await));
        }
    }
    tails
}

/// Makes gaps of what [`find_lost`] has found.
pub async fn give_up_lost(cluster: &impl Cluster, station: Station, lost: &[Range<Block>]) -> Result<()> {
    let give_up = |history: &mut Vec<Epoch>| {
        for blocks in lost {
            let at = history.partition_point(|epoch| epoch.start <= blocks.start);
            let has_them = |epoch: &&Epoch| {
                epoch.first_sealed <= blocks.start
                    && history.get(at).is_none_or(|next| blocks.end <= next.start)
            };
            if let Some(epoch) = history[..at].last().filter(has_them) {
                // The same epoch goes on after the gap.
                let rest =
                    Epoch { start: blocks.start, first_sealed: blocks.end, doubt: None, ..epoch.clone() };
                history.insert(at, rest);
            }
        }
    };
    announce(cluster, station, &cluster.amend(station, give_up).await?).await;
    Ok(())
}
