//! Sealing a station's blocks.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::{select_ok, try_join_all};
use kahn_retry::Backoff;
use tokio::time::{Instant, sleep};

use super::{Holder, WINDOW};
use crate::block::common;
use crate::message::{Drafts, Purpose, Record, Supply};
use crate::planted::{Bug, planted};
use crate::world::{SILENCE, ask};
use crate::{BLOCK_TIME, Block, Content, Digest, Epoch, Member, Notice, Reply, Request, Station, World};

/// A round costs eight messages and three syncs, however many blocks it has. So it waits for this many.
const ROUND: u64 = 4;
/// A listener that lacks this share of its samples does its holder's work at twice the cost, and is replaced.
pub const DEAF: f32 = 0.5;
/// That is done only while the other listeners lack less than this, or its frames would be missed.
const SOUND: f32 = 0.02;
/// Nor is it done sooner in an epoch than this many blocks, since there may be nobody to take its place.
const SHORTEST_TRIAL: u64 = 100;
/// A longer silence is recorded by a new epoch, and not block by block.
const LONGEST_SEALED_SILENCE: u64 = 100;
/// A listener that is this many blocks behind another, and holds a gap up, is replaced.
const MOST_LAG: u64 = 100;
/// A holder that takes this long to sync, time after time, cannot keep up with the sky.
pub const SLOW: Duration = Duration::from_millis(700);

/// Why a holder's part in an epoch has ended.
pub enum Ending {
    /// Somebody else is making a change.
    Elsewhere,
    /// It needs a change, which should do without this holder if it can.
    Change(Option<SocketAddr>),
}

/// The version of a block that the owner has chosen.
struct Decision {
    block: Block,
    digest: Option<Digest>,
    /// At hand if the holders' drafts differ.
    content: Option<Content>,
}

pub struct Owner<'a, W> {
    pub holder: &'a Holder<W>,
    pub station: Station,
    pub epoch: &'a Epoch,
}

impl<W: World> Owner<'_, W> {
    /// Each round asks the three holders what they have heard, joins that, and waits until all three have synced it.
    pub async fn run(&self) -> Result<Infallible, Ending> {
        let (mut released, mut slow_for) = (self.epoch.first_sealed, [Duration::ZERO; 3]);
        loop {
            let heard = try_join_all(self.epoch.holders.map(|holder| self.drafts(holder, released))).await?;
            self.judge_health(released, &heard)?;
            let blocks = self.decidable(released, &heard)?;
            let decisions = try_join_all(blocks.clone().map(|block| self.decide(block, &heard))).await?;
            let Some(decisions) =
                decisions.into_iter().collect::<Option<Vec<_>>>().filter(|all| !all.is_empty())
            else {
                sleep(BLOCK_TIME).await;
                continue;
            };
            let seals =
                self.epoch.holders.iter().zip(&heard).map(|(&to, drafts)| self.seal(to, &decisions, drafts));
            if planted(Bug::AllThree) {
                select_ok(seals.map(Box::pin)).await?;
            } else {
                self.judge_speeds(&try_join_all(seals).await?, &mut slow_for)?;
            }
            released = blocks.end;
        }
    }

    async fn ask(&self, holder: Member, request: Request) -> Result<Reply, Ending> {
        let asked = Instant::now();
        match ask(&self.holder.world, holder.address, request).await {
            Ok(Reply::Fenced) => Err(Ending::Elsewhere),
            Ok(reply) => Ok(reply),
            // One that refuses at once costs a change no time, and may be back by then.
            Err(_) => Err(Ending::Change((asked.elapsed() >= SILENCE).then_some(holder.address))),
        }
    }

    /// Owners take turns, or all antennas' samples would enter the network in one burst.
    fn round_end(&self, from: Block) -> Block {
        from + ROUND - from.wrapping_add(self.holder.me.process) % ROUND
    }

    async fn drafts(&self, holder: Member, from: Block) -> Result<Drafts, Ending> {
        let (process, epoch) = (holder.process, Some(self.epoch.id));
        let until = self.round_end(from);
        match self.ask(holder, Request::Drafts { station: self.station, process, epoch, from, until }).await?
        {
            Reply::Drafts(drafts) if planted(Bug::AskAll) && holder != self.holder.me => {
                Ok(Drafts { over: drafts.over, ..Drafts::default() })
            }
            Reply::Drafts(drafts) if planted(Bug::AllClocks) && holder != self.holder.me => {
                Ok(Drafts { over: None, ..drafts })
            }
            Reply::Drafts(drafts) => Ok(drafts),
            _ => Err(Ending::Change(Some(holder.address))),
        }
    }

    /// The next blocks that some holder has whole, or of which none will hear more.
    fn decidable(&self, from: Block, heard: &[Drafts]) -> Result<Range<Block>, Ending> {
        if silent_until(from, heard) > from + LONGEST_SEALED_SILENCE {
            return Err(Ending::Change(None));
        }
        let is_open = |&block: &Block| {
            block >= over(heard) && !heard.iter().any(|drafts| drafts.whole(block).is_some())
        };
        // A listener that answered sooner than another would be sent blocks that it has heard since.
        let in_step = heard.iter().map(|drafts| drafts.heard).filter(|&it| it >= self.round_end(from));
        let limit = in_step.fold(from + WINDOW, Block::min);
        let end = (from..limit).find(is_open).unwrap_or(limit);
        let furthest = heard.iter().filter_map(|drafts| drafts.over).max().unwrap_or(0);
        let lags = |drafts: &Drafts| drafts.over.is_some_and(|over| over > 0 && over + MOST_LAG < furthest);
        match heard.iter().position(lags).filter(|_| end == from) {
            Some(laggard) => Err(Ending::Change(Some(self.epoch.holders[laggard].address))),
            None => Ok(from..end),
        }
    }

    /// Joins the drafts. Where they differ, a whole one wins, and then the earlier holder. Returns `None` if one was damaged.
    async fn decide(&self, block: Block, heard: &[Drafts]) -> Result<Option<Decision>, Ending> {
        let digests: Vec<_> = heard.iter().map(|drafts| drafts.digests.get(&block)).collect();
        let holders = || self.epoch.holders.iter().zip(heard);
        let others = holders().flat_map(|(it, has)| has.others.iter().map(move |other| (it, other)));
        let others =
            Vec::from_iter(others.filter(|(_, other)| other.0 == block).map(|(it, other)| (it, &other.1)));
        if others.is_empty() && digests.iter().all(|digest| *digest == digests[0]) {
            return Ok(Some(Decision { block, digest: digests[0].cloned(), content: None }));
        }
        let whole = holders().find_map(|(&it, has)| Some((it, has.whole(block)?)));
        let mut joined: Option<Content> = None;
        for (&holder, digest) in
            self.epoch.holders.iter().zip(digests).filter_map(|(it, has)| Some((it, has?))).chain(others)
        {
            let ranges = joined.as_ref().map(|joined| joined.digest.gaps.clone());
            let gaps = ranges.as_ref().map_or(digest.gaps.clone(), |gaps| common(gaps, &digest.gaps));
            if joined.as_ref().is_some_and(|it| it.digest.gaps == gaps || it.digest.length != digest.length) {
                continue;
            }
            let fetch = Request::Fetch { station: self.station, block, checksum: digest.checksum, ranges };
            let Reply::Bytes(bytes) = self.ask(holder, fetch).await? else { return Ok(None) };
            joined = match joined {
                Some(joined) => joined.patched(&bytes, gaps),
                None => Some(Content { digest: digest.clone(), samples: bytes }),
            };
        }
        // A draft that is not its listener's last word may have frames with a wrong time.
        if let Some((holder, digest)) =
            whole.filter(|(_, whole)| joined.as_ref().is_none_or(|it| it.digest != **whole))
        {
            let fetch =
                Request::Fetch { station: self.station, block, checksum: digest.checksum, ranges: None };
            let Reply::Bytes(samples) = self.ask(holder, fetch).await? else { return Ok(None) };
            joined = Some(Content { digest: digest.clone(), samples });
        }
        Ok(joined.map(|content| Decision {
            block,
            digest: Some(content.digest.clone()),
            content: Some(content),
        }))
    }

    /// Returns how long the holder took to sync.
    async fn seal(
        &self,
        holder: Member,
        decisions: &[Decision],
        drafts: &Drafts,
    ) -> Result<Duration, Ending> {
        let record = |Decision { block, digest, content }: &Decision| {
            let supply = match (content, drafts.digests.get(block)) {
                (Some(content), None) => Supply::Whole(content.samples.clone()),
                (Some(content), Some(draft)) if *draft != content.digest => content
                    .gather(&draft.gaps)
                    .map_or(Supply::Nothing, |patch| Supply::Patch(draft.checksum, patch)),
                _ => Supply::Nothing,
            };
            Record { block: *block, digest: digest.clone(), supply }
        };
        let (mut records, mut is_whole) = (Vec::from_iter(decisions.iter().map(record)), false);
        let (station, epoch, released) = (self.station, self.epoch.id, decisions[0].block);
        let mut backoff = Backoff::default();
        loop {
            let (purpose, asked) = (Purpose::Acknowledge(holder.process), Instant::now());
            let request = Request::Seal { station, epoch, released, records: records.clone(), purpose };
            match self.ask(holder, request).await? {
                Reply::Done => return Ok(asked.elapsed()),
                Reply::Full => {
                    let why = format!("the disk of {} is full", holder.address);
                    self.holder.world.notice(station, Notice::Stalled(why));
                    sleep(backoff.pause()).await;
                }
                // It heard other frames for the same time, or its draft is damaged.
                Reply::Missing if !is_whole => {
                    records = try_join_all(decisions.iter().map(|decision| self.whole(decision))).await?;
                    is_whole = true;
                }
                _ => return Err(Ending::Change(Some(holder.address))),
            }
        }
    }

    async fn whole(&self, Decision { block, digest, content }: &Decision) -> Result<Record, Ending> {
        let record = |supply| Ok(Record { block: *block, digest: digest.clone(), supply });
        let Some(&Digest { checksum, .. }) = digest.as_ref() else { return record(Supply::Nothing) };
        if let Some(content) = content {
            return record(Supply::Whole(content.samples.clone()));
        }
        for holder in self.epoch.holders {
            let fetch = Request::Fetch { station: self.station, block: *block, checksum, ranges: None };
            if let Reply::Bytes(samples) = self.ask(holder, fetch).await? {
                return record(Supply::Whole(samples));
            }
        }
        Err(Ending::Change(None))
    }

    /// Replaces a holder that is deaf or starved.
    fn judge_health(&self, released: Block, heard: &[Drafts]) -> Result<(), Ending> {
        let plan = &self.holder.lock().plan;
        let listens = |holder: &Member| {
            plan.listeners.get(&self.station).is_some_and(|all| all.contains(&holder.address))
        };
        let is_sound = |drafts: &Drafts| drafts.lacking < SOUND && !drafts.is_starved;
        let holders = || self.epoch.holders.iter().zip(heard);
        let is_dispensable = |bad: &Member| {
            let mut others = holders().filter(|(other, _)| *other != bad && listens(other)).peekable();
            others.peek().is_some() && others.all(|(_, drafts)| is_sound(drafts))
        };
        let may_change = released >= self.epoch.first_sealed + SHORTEST_TRIAL && plan.machines.len() > 3;
        let mut bad =
            holders().filter(|(it, drafts)| drafts.is_starved || listens(it) && drafts.lacking > DEAF);
        match bad.find(|(it, _)| may_change && is_dispensable(it)) {
            Some((holder, _)) => Err(Ending::Change(Some(holder.address))),
            None => Ok(()),
        }
    }

    /// One that is slow in round after round may hold the others up for as long as one that is silent.
    fn judge_speeds(&self, took: &[Duration], slow_for: &mut [Duration; 3]) -> Result<(), Ending> {
        for (index, spell) in slow_for.iter_mut().enumerate() {
            let is_much_slower = |other: usize| other == index || took[index] > 3 * took[other];
            let is_slow = took[index] > SLOW && (0..3).all(is_much_slower);
            *spell = if is_slow { *spell + took[index] } else { Duration::ZERO };
            if *spell > SILENCE {
                return Err(Ending::Change(Some(self.epoch.holders[index].address)));
            }
        }
        Ok(())
    }
}

/// No holder will hear more of the blocks before this one. One right clock is enough to hold a gap back.
fn over(heard: &[Drafts]) -> Block {
    let drafted = || heard.iter().filter_map(|drafts| Some(drafts.digests.last_key_value()?.0 + 1)).min();
    heard.iter().filter_map(|drafts| drafts.over).min().or_else(drafted).unwrap_or(0)
}

/// The end of the blocks, from one on, of which no holder has or will have anything.
pub fn silent_until(from: Block, heard: &[Drafts]) -> Block {
    let first_drafts = heard.iter().filter_map(|drafts| drafts.digests.keys().next().copied());
    first_drafts.fold(over(heard), Block::min).max(from)
}
