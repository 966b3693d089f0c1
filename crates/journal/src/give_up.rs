//! The operator's word that what is out of reach is gone for good.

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
    let is_wanted = |epoch: &Epoch| epoch.start < blocks.end && blocks.start < epoch.first_sealed;
    let mut ends = Vec::new();
    for (before, epoch) in history.iter().zip(history.iter().skip(1)) {
        if epoch.doubt == Some(Doubt::Tail) && is_wanted(epoch) {
            ends.push((epoch.id, Tail::ask(cluster, station, before).await.unconfirmed.end));
        }
    }
    let give_up = |history: &mut Vec<Epoch>| {
        for epoch in history.iter_mut().filter(|epoch| epoch.doubt.is_some() && is_wanted(epoch)) {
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

/// Those of these blocks that ended epochs released, and of which no machine that answers has a copy.
pub async fn find_lost(
    cluster: &impl Cluster,
    station: Station,
    blocks: Range<Block>,
) -> Result<Vec<Range<Block>>> {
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
    for (index, (epoch, next)) in history.iter().zip(&history[1..]).enumerate() {
        let within = epoch.first_sealed.max(blocks.start)..next.start.min(blocks.end);
        if within.is_empty() {
            continue;
        }
        let request = Request::Holdings { station, epoch: epoch.id, within: within.clone() };
        let keepers = keepers(&history, index);
        let answers = join_all(keepers.iter().map(|&keeper| ask(cluster, keeper, request.clone()))).await;
        let mut held = Vec::new();
        for (keeper, answer) in keepers.iter().zip(answers) {
            match answer {
                Ok(Reply::Holdings(runs)) => held.extend(runs),
                _ if last.addresses().contains(keeper) => bail!("{keeper} has stopped answering"),
                _ => {}
            }
        }
        held.sort_by_key(|run| run.start);
        let mut from = within.start;
        for run in held.into_iter().chain(std::iter::once(within.end..within.end)) {
            lost.extend((from < run.start).then_some(from..run.start));
            from = from.max(run.end);
        }
    }
    Ok(lost)
}

/// Makes gaps of what [`find_lost`] has found.
pub async fn give_up_lost(cluster: &impl Cluster, station: Station, lost: &[Range<Block>]) -> Result<()> {
    let give_up = |history: &mut Vec<Epoch>| {
        for blocks in lost {
            let at = history.partition_point(|epoch| epoch.start <= blocks.start);
            let has_them =
                |pair: &&[Epoch]| pair[0].first_sealed <= blocks.start && blocks.end <= pair[1].start;
            if let Some([epoch, _]) = history.get(at.saturating_sub(1)..at + 1).filter(has_them) {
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
