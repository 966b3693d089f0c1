//! Ending a station's epoch and beginning the next. Any holder may try, and the log picks the winner.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use kahn_retry::Backoff;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Holder;
use super::owner::silent_until;
use crate::message::{Purpose, Record};
use crate::planted::{Bug, planted};
use crate::world::ask;
use crate::{Block, Epoch, Member, Notice, Reply, Request, Station, World};

const GREETING_PATIENCE: Duration = Duration::from_millis(1500);
/// Enough that two destroyed listeners cost one wait, and not one after the other.
const GREETINGS_AT_ONCE: usize = 6;
const LEARNING_TIME: Duration = Duration::from_millis(300);
/// How long restarted holders wait for the others. One that is given up counts as destroyed.
const GIVE_UP_AFTER: Duration = Duration::from_secs(9);
/// The same if none of the three answers, which most likely means that they are still starting.
const GIVE_UP_ALL_AFTER: Duration = Duration::from_secs(600);

/// How an epoch ended.
struct Tail {
    /// The blocks that may have been released, though no holder knows that all three have them.
    unconfirmed: Range<Block>,
    /// The holders that answered, as they then were.
    fenced: Vec<Member>,
    /// Whether one of them has not restarted. A restarted one cannot know that its disk is not old.
    has_witness: bool,
}

impl<W: World> Holder<W> {
    /// Returns without an error if the epoch after `last` is there, whoever made it.
    pub(super) async fn change(
        &self,
        station: Station,
        last: Option<&Epoch>,
        suspect: Option<SocketAddr>,
    ) -> Result<()> {
        let after = last.map(|last| last.id);
        if self.world.history(station).await?.last().map(|last| last.id) != after {
            return Ok(());
        }
        let holders = self.choose(station, last, suspect).await?;
        let start = match last {
            Some(last) => self.close(station, last, holders).await?,
            None => 0,
        };
        let drafts = async |holder: Member| match ask(
            &self.world,
            holder.address,
            Request::Drafts { station, process: holder.process, epoch: None, from: start, until: start },
        )
        .await?
        {
            Reply::Drafts(drafts) => Ok(drafts),
            _ => bail!("{} has restarted", holder.address),
        };
        let first_sealed = silent_until(start, &try_join_all(holders.map(drafts)).await?);
        if first_sealed == 0 {
            // Some listener has yet to learn the time.
            sleep(LEARNING_TIME).await;
            return Ok(());
        }
        let epoch = Epoch { id: self.world.random(), holders, start, first_sealed };
        if self.world.append(station, after, epoch.clone()).await? {
            self.world.notice(station, Notice::Changed(epoch));
        }
        Ok(())
    }

    /// Listeners come first, since the others need every frame forwarded.
    async fn choose(
        &self,
        station: Station,
        last: Option<&Epoch>,
        suspect: Option<SocketAddr>,
    ) -> Result<[Member; 3]> {
        let (mut candidates, mut spares) = {
            let plan = &self.lock().plan;
            (plan.listeners.get(&station).cloned().unwrap_or_default(), plan.machines.clone())
        };
        let listeners = candidates.clone();
        // A dead machine's stations then go to different ones.
        let turn = self.world.random() as usize % spares.len().max(1);
        spares.rotate_left(turn);
        candidates.extend(last.into_iter().flat_map(Epoch::addresses));
        // Workers on one machine are lost together.
        spares.sort_by_key(|spare| candidates.iter().any(|other| other.ip() == spare.ip()));
        candidates.extend(spares);
        let mut seen = BTreeSet::new();
        candidates.retain(|&address| seen.insert(address));
        candidates.sort_by_key(|&address| Some(address) == suspect);

        let greet = async |address| match timeout(GREETING_PATIENCE, self.world.call(address, Request::Hello))
            .await
        {
            Ok(Ok(Reply::Process(process))) => Some((Member { address, process }, false)),
            Ok(Ok(Reply::Starved(process))) => Some((Member { address, process }, true)),
            _ => None,
        };
        let mut answers = stream::iter(candidates).map(greet).buffered(GREETINGS_AT_ONCE);
        let (mut chosen, mut starved) = (Vec::new(), Vec::new());
        while chosen.len() < 3
            && let Some(answer) = answers.next().await
        {
            answer
                .into_iter()
                .for_each(|(it, is_starved)| if is_starved { &mut starved } else { &mut chosen }.push(it));
        }
        // One that is starved is taken if there are too few others, or if none of them listens.
        let listens = |member: &Member| listeners.contains(&member.address);
        if let Some(at) = starved.iter().position(listens).filter(|_| !chosen.iter().any(listens)) {
            chosen.insert(0, starved.remove(at));
        }
        chosen.extend(starved);
        chosen.truncate(3);
        let count = chosen.len();
        chosen
            .try_into()
            .ok()
            .with_context(|| format!("it needs three workers with a disk, and only {count} answer"))
    }

    /// Gives the next holders the end of an epoch, and returns the block after it.
    async fn close(&self, station: Station, epoch: &Epoch, next: [Member; 3]) -> Result<Block> {
        let Tail { unconfirmed, fenced, has_witness } = self.fence(station, epoch).await;
        let keepers = Vec::from_iter(fenced.iter().map(|holder| holder.address));
        let fetched = unconfirmed.clone().map(|block| self.copy_of(station, epoch.id, block, &keepers));
        let records: Vec<_> = try_join_all(fetched).await?.into_iter().flatten().collect();
        // A block that a holder has and cannot read is lost, and must not be decided again. But one that has lost
        // its disk since it listed them may have been alone in having blocks that were never released.
        for holder in fenced.iter().filter(|_| records.len() < unconfirmed.clone().count()) {
            let reply = ask(&self.world, holder.address, Request::Fence { station, epoch: epoch.id }).await?;
            let is_same = matches!(reply, Reply::Listing { process, .. } if process == holder.process);
            ensure!(is_same, "{} has restarted", holder.address);
        }
        let give = async |holder: Member| {
            let (epoch, records, purpose) = (epoch.id, records.clone(), Purpose::Tail);
            let request = Request::Seal { station, epoch, released: unconfirmed.start, records, purpose };
            let is_done = matches!(ask(&self.world, holder.address, request).await?, Reply::Done);
            ensure!(is_done, "{} cannot take the last blocks", holder.address);
            Ok(())
        };
        if !records.is_empty() && !planted(Bug::CopyTail) {
            try_join_all(next.map(give)).await?;
        }
        if has_witness {
            return Ok(unconfirmed.end);
        }
        let absent: Vec<_> =
            epoch.addresses().into_iter().filter(|holder| !keepers.contains(holder)).collect();
        if !absent.is_empty() {
            self.world.notice(station, Notice::GaveUp(absent));
        }
        Ok(unconfirmed.end.max(self.world.mark(station).await?))
    }

    async fn fence(&self, station: Station, epoch: &Epoch) -> Tail {
        let fence = async |holder: Member| {
            let mut backoff = Backoff::default();
            loop {
                match ask(&self.world, holder.address, Request::Fence { station, epoch: epoch.id }).await {
                    Ok(Reply::Listing { process, released, sealed }) => {
                        return (holder, process, released, sealed);
                    }
                    _ => sleep(backoff.pause()).await,
                }
            }
        };
        let (mut answers, started) = (FuturesUnordered::from_iter(epoch.holders.map(fence)), Instant::now());
        let (mut released, mut sealed) = (epoch.first_sealed, BTreeSet::new());
        let (mut fenced, mut has_witness) = (Vec::new(), false);
        while !has_witness {
            let waits_long = fenced.is_empty() || planted(Bug::GiveUp);
            let deadline = started + if waits_long { GIVE_UP_ALL_AFTER } else { GIVE_UP_AFTER };
            let Ok(Some((holder, process, known, blocks))) = timeout_at(deadline, answers.next()).await
            else {
                break;
            };
            has_witness = process == holder.process || planted(Bug::Witness);
            released = released.max(known);
            sealed.extend(blocks);
            fenced.push(Member { process, ..holder });
        }
        let first_hole = (released..).find(|block| !sealed.contains(block)).expect("the list has an end");
        let end = sealed
            .last()
            .filter(|_| planted(Bug::FirstHole))
            .map_or(first_hole, |last| released.max(last + 1));
        Tail { unconfirmed: released..end, fenced, has_witness }
    }

    /// A block as an epoch sealed it, from the first of these machines that has it, or `None` if all lack it.
    pub(super) async fn copy_of(
        &self,
        station: Station,
        epoch: u64,
        block: Block,
        keepers: &[SocketAddr],
    ) -> Result<Option<Record>> {
        let mut outcome = Ok(None);
        for &keeper in keepers {
            match ask(&self.world, keeper, Request::Read { station, epoch, block, is_final: true }).await {
                Ok(Reply::Block { content, .. }) => return Ok(Some(Record::whole(block, content))),
                Ok(_) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}
