//! Ending a station's epoch and beginning the next. Any holder may try, and the log picks the winner.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use kahn_retry::Backoff;
use tokio::time::{Instant, sleep};

use super::Holder;
use super::hearing::{Hearing, Voice};
use crate::block::{FAR, blocks};
use crate::message::{Purpose, Record, Supply};
use crate::planted::{Bug, planted};
use crate::tail::Tail;
use crate::world::{SILENCE, ask};
use crate::{BLOCK_TIME, Block, Doubt, Epoch, Member, Notice, Reply, Request, Station, World};

const LEARNING_TIME: Duration = Duration::from_millis(300);
/// A stretch holds the later blocks up for this long, and is then left in doubt.
pub const DOUBT_AFTER: Duration = Duration::from_secs(5);
/// Listeners differ by up to so many blocks on what the present is.
const SKEW: u64 = 10;
/// An epoch that would only repeat the last waits this long.
const REPEAT_AFTER: Duration = Duration::from_secs(1);
/// After so many changes within [`FAR`] blocks, each further one waits longer.
const PROMPT_CHANGES: usize = 5;
const REST_PER_CHANGE: Duration = Duration::from_millis(250);
/// Beyond this many epochs, the oldest are forgotten once no job keeps their blocks.
const MOST_EPOCHS: usize = 2048;

/// How the last epoch ended.
enum End {
    Proved(Tail),
    /// The blocks before `released` are its own, and it has released nothing since `over_at`.
    Unknown {
        released: Block,
        over_at: Instant,
    },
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
        let Some((history, end)) = self.end(station, after).await? else { return Ok(()) };
        let heard = self.lock().shelf(station).heard();
        sleep(rest_before_change(&history, heard)).await;
        let suspect = suspect.or(match &end {
            Some(End::Proved(tail)) => barren_owner(&history, tail),
            _ => None,
        });
        // The wait for the end may have been long, so the holders are chosen only now.
        let holders = self.choose(station, &history, suspect).await?;
        let start = match (&end, history.last()) {
            (Some(End::Proved(tail)), Some(last)) => {
                self.hand_on(station, last, tail, holders).await?;
                tail.unconfirmed.end
            }
            (Some(End::Unknown { released, .. }), _) => *released,
            _ => 0,
        };
        let (id, date) = (self.world.random(), self.world.date());
        let blank = Epoch {
            id,
            holders,
            start,
            first_sealed: start,
            doubt: None,
            began: Block::MAX / 2,
            absent: Vec::new(),
            gives_up: false,
        };
        let mut next = [&history[..], &[blank]].concat();
        let mut hearing = self.hear_next(station, &next, end.as_ref()).await?;
        let overshoot = hearing.overshoot(&history, start).filter(|_| matches!(end, Some(End::Proved(_))));
        let dropped = hearing.false_future(&history, date).or(overshoot);
        if let Some(index) = dropped {
            let start = history[index].start;
            next.drain(index..history.len());
            (next[index].start, next[index].first_sealed) = (start, start);
            next[index].gives_up = dropped == overshoot && history[index..].iter().any(|it| it.gives_up);
            hearing = self.hear_next(station, &next, end.as_ref()).await?;
        }
        let over_at = match end {
            Some(End::Unknown { over_at, .. }) if dropped.is_none() => Some(over_at),
            _ => None,
        };
        let epoch = self.begin(&mut next, &hearing, over_at, date);
        if epoch.first_sealed == 0 {
            // Some listener has yet to learn the time.
            sleep(LEARNING_TIME).await;
            return Ok(());
        }
        if hearing.is_outnumbered {
            // If the other listeners are only cut off, their side is to win.
            sleep(SILENCE).await;
        } else if history
            .last()
            .is_some_and(|it| (it.holders, it.first_sealed) == (holders, epoch.first_sealed))
        {
            sleep(REPEAT_AFTER).await;
        }
        let cut = dropped.map(|index| &history[index]);
        let append = |history: &mut Vec<Epoch>| {
            let kept = cut.map_or(Some(history.len()), |cut| history.iter().position(|it| it == cut));
            let is_next = history.last().map(|last| last.id) == after || planted(Bug::Compare);
            if let Some(kept) = kept.filter(|_| is_next) {
                history.truncate(kept);
                history.push(epoch.clone());
            }
        };
        let history = self.world.amend(station, append).await?;
        if history.iter().any(|it| it.id == id) {
            self.lock().shelf(station).has_left_itself_out = !holders.contains(&self.me);
            self.world.notice(station, Notice::Changed(epoch.into()));
        }
        if history.len() > MOST_EPOCHS {
            let keep = self.lock().plan.kept.first();
            self.world.amend(station, |history| forget_spent(history, keep)).await?;
        }
        Ok(())
    }

    /// Waits until the end of the last epoch is proved, or until that is surely over and has been waited for. Returns
    /// nothing once it is not the last any more.
    async fn end(&self, station: Station, last: Option<u64>) -> Result<Option<(Arc<[Epoch]>, Option<End>)>> {
        let mut backoff = Backoff::new(BLOCK_TIME, REPEAT_AFTER);
        loop {
            let (history, date) = (self.read_history(station).await?, self.world.date());
            if history.last().map(|last| last.id) != last {
                return Ok(None);
            }
            let Some(epoch) = history.last() else { return Ok(Some((history, None))) };
            if history.iter().any(|it| it.doubt != it.doubt_at(date)) {
                let doubt =
                    |history: &mut Vec<Epoch>| history.iter_mut().for_each(|it| it.doubt = it.doubt_at(date));
                self.world.amend(station, doubt).await?;
                continue;
            }
            // Workers that the map no longer names may not know that, but readers do within a lease.
            let (is_retired, lease) = {
                let plan = &self.lock().plan;
                (epoch.is_retired(&plan.machines), plan.lease)
            };
            let (asked, tail) = (Instant::now(), Tail::ask(&self.world, station, epoch).await);
            let over_at = (is_retired || tail.is_over()).then(|| {
                let mut state = self.lock();
                let at = if tail.is_over() { Instant::now() } else { asked + lease };
                let known = &mut state.shelf(station).over_since;
                known.insert(known.filter(|(id, _)| *id == epoch.id).unwrap_or((epoch.id, at))).1
            });
            let waited = over_at.filter(|at| at.elapsed() >= DOUBT_AFTER);
            let needs_mark = !tail.has_witness && (tail.is_proved(0) || waited.is_some());
            let mark = if needs_mark { self.world.mark(station).await? } else { 0 };
            // A job that has followed a wrong clock proves nothing.
            let mark = if tail.unconfirmed.end < date + FAR && date + FAR < mark { 0 } else { mark };
            if self.proves(station, &history, &tail, mark).await? {
                return Ok(Some((history, Some(End::Proved(tail)))));
            }
            if self.read_history(station).await? != history {
                continue;
            }
            if let Some(over_at) = waited {
                let released = tail.unconfirmed.start.max(mark);
                return Ok(Some((history, Some(End::Unknown { released, over_at }))));
            }
            sleep(backoff.pause()).await;
        }
    }

    /// Whether a tail is an epoch's true end. Where a holder's disk did not answer, it is sought at other addresses.
    pub(super) async fn proves(
        &self,
        station: Station,
        history: &[Epoch],
        tail: &Tail,
        mark: Block,
    ) -> Result<bool> {
        if tail.is_proved(mark) && (tail.has_witness || !tail.is_shuffled) {
            return Ok(true);
        }
        Ok(self.find_disks(station, history).await? && tail.is_proved(mark))
    }

    /// What all have heard from the start of the last of these epochs.
    async fn hear_next(&self, station: Station, history: &[Epoch], end: Option<&End>) -> Result<Hearing> {
        let Epoch { holders, start: from, .. } = history[history.len() - 1];
        let voice = async |Member { address, .. }| match self
            .ask(address, Request::Drafts { station, term: None, from, until: from })
            .await?
        {
            Reply::Drafts(drafts) => Ok(Voice { address, drafts }),
            _ => bail!("{address} doesn't say what it has heard"),
        };
        let mut hearing = Hearing::new(from, try_join_all(holders.map(voice)).await?);
        if let Some(End::Proved(tail)) = end {
            // They have just answered, though a call to their last life may have run out since.
            self.lock().silent.retain(|address, _| tail.fenced.iter().all(|it| it.address != *address));
        }
        self.hear_all(station, history, &mut hearing).await;
        Ok(hearing)
    }

    /// Gives the next holders the end of an epoch.
    pub(super) async fn hand_on(
        &self,
        station: Station,
        epoch: &Epoch,
        tail: &Tail,
        next: [Member; 3],
    ) -> Result<()> {
        let Tail { unconfirmed, fenced, .. } = tail;
        let keepers = Vec::from_iter(fenced.iter().map(|holder| holder.address));
        let fetched = unconfirmed.clone().map(|block| self.copy_of(station, epoch.id, block, &keepers, None));
        let records: Vec<_> = try_join_all(fetched).await?.into_iter().flatten().collect();
        // A block that a holder has and cannot read is lost, and must not be decided again. But one that has lost
        // its disk since it listed them may have been alone in having blocks that were never released.
        for holder in fenced.iter().filter(|_| records.len() < unconfirmed.clone().count()) {
            let reply = ask(&self.world, holder.address, Request::Fence { station, epoch: epoch.id }).await?;
            let is_same = matches!(reply, Reply::Listing(listing) if listing.member == *holder);
            ensure!(is_same || planted(Bug::SameLife), "{} has restarted", holder.address);
        }
        let give = async |holder: Member| {
            let (epoch, purpose) = (epoch.id, Purpose::Tail);
            let seal = |records| {
                let request = Request::Seal { station, epoch, released: unconfirmed.start, records, purpose };
                ask(&self.world, holder.address, request)
            };
            // Most of them were holders already, and have the samples.
            let bare = records.iter().map(|it| Record { supply: Supply::Nothing, ..it.clone() }).collect();
            let is_done = matches!(seal(bare).await?, Reply::Done)
                || matches!(seal(records.clone()).await?, Reply::Done);
            ensure!(is_done, "{} cannot take the last blocks", holder.address);
            Ok(())
        };
        if !records.is_empty() && !planted(Bug::CopyTail) {
            try_join_all(next.map(give)).await?;
        }
        Ok(())
    }

    /// Says where the last of these epochs begins to seal, and what the blocks before that are. With `over_at`, the one
    /// before it may have released blocks until then.
    fn begin(
        &self,
        history: &mut [Epoch],
        hearing: &Hearing,
        over_at: Option<Instant>,
        date: Block,
    ) -> Epoch {
        let (last, start, present) = (history.len() - 1, hearing.from, hearing.present().unwrap_or(date));
        (history[last].began, history[last].absent) = (present, hearing.absent.clone());
        let is_awaited = hearing.lacks_some(start) && hearing.awaited(history, start).is_some();
        let later_start = self.later_start(history, hearing);
        let (first_sealed, doubt) = match over_at {
            Some(at) => {
                // A listener that hears nothing is seconds behind.
                let present = if date < present + FAR { present.max(date) } else { present };
                let then = present.saturating_sub(blocks(at.elapsed()));
                (then.max(start) + SKEW, Some(Doubt::Tail))
            }
            None if is_awaited => {
                hearing.resumes_after(start).map_or((start, None), |it| (it, Some(Doubt::Frames)))
            }
            None if later_start.is_some() || hearing.expected(history, start).is_some() => {
                later_start.map_or((start, None), |it| (it, Some(Doubt::Frames)))
            }
            None => (hearing.silent_until(), None),
        };
        let epoch = Epoch { first_sealed, doubt, ..history[last].clone() };
        if over_at.is_none() && epoch.leaps(date) {
            Epoch { doubt: Some(Doubt::Future), ..epoch }
        } else {
            epoch
        }
    }
}

/// The owner of the last two epochs, if they had the same holders and neither has released anything. It answers
/// greetings, but may be unable to make calls of its own.
fn barren_owner(history: &[Epoch], tail: &Tail) -> Option<SocketAddr> {
    let [before, last] = history.last_chunk()?;
    let is_repeat = (before.holders, before.first_sealed) == (last.holders, last.first_sealed);
    (is_repeat && tail.unconfirmed.end <= last.first_sealed).then_some(last.holders[0].address)
}

/// Changes that come thick and fast cure nothing, and each takes a record of the log.
fn rest_before_change(history: &[Epoch], heard: Block) -> Duration {
    let present = history.last().map_or(0, |last| last.began).max(heard);
    let recent = history.iter().rev().take_while(|epoch| epoch.began + FAR > present).count();
    (REST_PER_CHANGE * recent.saturating_sub(PROMPT_CHANGES) as u32).min(2 * REPEAT_AFTER)
}

fn forget_spent(history: &mut Vec<Epoch>, keep: Block) {
    let spent = history.iter().skip(1).take_while(|next| next.first_sealed < keep).count();
    history.drain(..spent.min(history.len().saturating_sub(MOST_EPOCHS)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epochs_with_kept_blocks_are_never_forgotten() {
        let member = Member { address: ([10, 0, 0, 1], 1).into(), process: 0, disk: None };
        let epoch = |id| Epoch {
            id,
            holders: [member; 3],
            start: 10 * id,
            first_sealed: 10 * id,
            doubt: None,
            began: 0,
            absent: Vec::new(),
            gives_up: false,
        };
        let mut history = Vec::from_iter((0..3000).map(epoch));
        forget_spent(&mut history, 55);
        assert_eq!(history[0].start, 50);
        forget_spent(&mut history, Block::MAX);
        assert_eq!(history.len(), MOST_EPOCHS);
    }
}
