//! What a machine has heard of a station, and no epoch has decided.

use std::net::SocketAddr;

use crate::block::FAR;
use crate::message::Drafts;
use crate::world::ask;
use crate::{Block, Cluster, Doubt, Epoch, Reply, Request, Station};

/// A listener's last blocks are always on their way to release, for up to 2 s of lateness and a round or two.
const UNDER_WAY: u64 = 40;

/// Over how many blocks a machine's undecided drafts reach. Those before `released` are decided, unless
/// they are in doubt. It is 0 for a machine that doesn't answer.
pub async fn backlog(
    cluster: &impl Cluster,
    (machine, station): (SocketAddr, Station),
    history: &[Epoch],
    released: Block,
) -> u64 {
    let drafts = async |from| -> Option<Drafts> {
        let request = Request::Drafts { station, term: None, from, until: from };
        let Ok(Reply::Drafts(drafts)) = ask(cluster, machine, request).await else { return None };
        Some(drafts)
    };
    // What a wrong clock has put in the future may never be released.
    let (end, mut count) = (cluster.date() + FAR, 0);
    let doubts = history.iter().filter(|epoch| epoch.doubt.is_some_and(|doubt| doubt != Doubt::Future));
    let open = history.last().map_or(0, |last| last.first_sealed).max(released)..end;
    for stretch in doubts.map(|epoch| epoch.start..epoch.first_sealed).chain([open]) {
        let within = stretch.start..stretch.end.min(end);
        if within.is_empty() {
            continue;
        }
        let Some(heard) = drafts(within.start).await else { break };
        let is_overdue = |block: &&Block| heard.over.is_none() || **block + UNDER_WAY < heard.heard;
        if let Some(first) = heard.digests.keys().next().filter(is_overdue).filter(|it| within.contains(it)) {
            count += drafts(within.end).await.map_or(0, |it| it.heard_before.saturating_sub(*first));
        }
    }
    count
}
