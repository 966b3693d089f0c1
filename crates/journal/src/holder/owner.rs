//! Sealing a station's blocks.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::{select_ok, try_join_all};
use tokio::time::{Instant, sleep};

use super::change::DOUBT_AFTER;
use super::health::tolerable_loss;
use super::hearing::{Hearing, Voice};
use super::joining::{Decision, Times};
use super::vigil::LOST_WITHIN;
use super::{Holder, LONGEST_ROUND, WINDOW};
use crate::epoch::decided_end;
use crate::message::{Drafts, Purpose, Record, Room, Supply, Term};
use crate::planted::{Bug, planted};
use crate::world::SILENCE;
use crate::{BLOCK_TIME, Block, Epoch, Member, Notice, Reply, Request, Station, World, blocks};

/// A round costs eight messages and three syncs, however many blocks it has. So it waits for this many.
const ROUND: u64 = 4;
/// A listener that lacks this share of its samples does its holder's work at twice the cost, and is replaced.
pub const DEAF: f32 = 0.5;
/// That is done only while the other listeners lack less than this, or its frames would be missed.
pub const SOUND: f32 = 0.02;
/// Nor is it done sooner in an epoch than this many blocks, since there may be nobody to take its place.
const SHORTEST_TRIAL: u64 = 100;
/// A longer silence is recorded by a new epoch, and not block by block.
const LONGEST_SEALED_SILENCE: u64 = 100;
const SAY_WHY_EVERY: Duration = Duration::from_millis(500);
/// A holder that takes this long to sync, time after time, cannot keep up with the sky.
pub const SLOW: Duration = Duration::from_millis(700);

/// Why a holder's part in an epoch has ended.
pub enum Ending {
    /// Somebody else is making a change.
    Elsewhere,
    /// It needs a change, which should do without this holder if it can.
    Change(Option<SocketAddr>),
}

/// What came of a round.
pub enum Round {
    /// With the time, the end of what was heard, and how long each holder took to sync.
    Sealed { until: Block, present: Option<Block>, latest: Option<Block>, took: Vec<Duration> },
    /// Nobody heard the blocks before this one, which are too many to seal.
    Silent { until: Block },
    /// The next block waits for a listener that is out of reach, and later ones may have been heard.
    /// That `may_pass` by itself, if the listener turns out to be lost.
    Awaits { listener: SocketAddr, resumes: bool, may_pass: bool },
    /// The next block waits for room on this holder's disk.
    Full(SocketAddr),
    /// The next block may still be heard. It `is_sure` that no frames of long ago wait behind that.
    /// If later blocks do, they end at `latest`.
    Open { is_sure: bool, latest: Option<Block> },
}

pub struct Owner<'a, W> {
    pub holder: &'a Holder<W>,
    pub station: Station,
    pub epoch: &'a Epoch,
    /// Where it ends, if it settles a stretch of the past.
    pub until: Option<Block>,
}

impl<W: World> Owner<'_, W> {
    /// Releases round after round.
    pub async fn run(&self) -> Result<Infallible, Ending> {
        let (mut released, mut slow_for) = (self.epoch.first_sealed, [Duration::ZERO; 3]);
        let (mut awaited_since, mut owed, mut lap_end) = (None, None, None);
        let (mut began, mut longest) = (Instant::now(), Duration::ZERO);
        loop {
            let history = self.holder.lock().shelf(self.station).history.clone();
            // Quick rounds come between the slow ones, which are forgotten only by and by.
            longest = longest.saturating_sub(std::mem::replace(&mut began, Instant::now()).elapsed() / 4);
            let round = self.round(&history, released, 2 * blocks(longest)).await?;
            longest = longest.max(began.elapsed());
            let since = awaited_since.take().unwrap_or_else(Instant::now);
            let is_current = match round {
                Round::Sealed { until, present, .. } => {
                    owed = owed.or(present);
                    owed.is_some_and(|owed| until >= owed)
                }
                Round::Open { is_sure, .. } => is_sure && decided_end(&history, released) == released,
                Round::Silent { .. } | Round::Awaits { .. } | Round::Full(_) => {
                    owed = None;
                    false
                }
            };
            self.publish(is_current, None);
            match round {
                Round::Sealed { until, latest, .. } if is_current => self.lap(&mut lap_end, latest, until),
                Round::Open { latest, .. } if is_current => self.lap(&mut lap_end, latest, released),
                _ => {}
            }
            let why = match round {
                Round::Sealed { until, took, .. } => {
                    self.judge_speeds(&took, &mut slow_for).await?;
                    released = until;
                    continue;
                }
                Round::Open { .. } => {
                    sleep(BLOCK_TIME).await;
                    continue;
                }
                Round::Silent { .. } => return Err(Ending::Change(None)),
                Round::Awaits { resumes: true, .. } if since.elapsed() > DOUBT_AFTER => {
                    return Err(Ending::Change(None));
                }
                Round::Awaits { listener, may_pass, .. } => {
                    if since.elapsed() > DOUBT_AFTER && self.is_awaited(released) {
                        self.holder.give_up_if_due(self.station, self.epoch, listener).await;
                    }
                    let advice = match may_pass {
                        true if since.elapsed() < LOST_WITHIN => {
                            "if it is dead, the others go on in a moment"
                        }
                        true => "repair it or end it, or if its machine is gone for good, run `kahn give-up`",
                        false => "if it is gone for good, run `kahn give-up`",
                    };
                    format!("only {listener} may have heard it, and that is out of reach; {advice}")
                }
                Round::Full(holder) if self.can_replace(holder).await => {
                    return Err(Ending::Change(Some(holder)));
                }
                Round::Full(holder) => format!(
                    "the disk of {holder} is full of samples that jobs keep; remove a job, or give it a larger --disk-size"
                ),
            };
            self.publish(false, Some((since, why.clone())));
            self.holder.world.notice(self.station, Notice::Stalled(why));
            awaited_since = Some(since);
            sleep(SAY_WHY_EVERY).await;
        }
    }

    /// A change keeps one listener among the holders, however full that is.
    async fn can_replace(&self, full: SocketAddr) -> bool {
        let listeners = self.holder.listeners(self.station);
        let is_other_listener = |it: &SocketAddr| *it != full && listeners.contains(it);
        (!listeners.contains(&full) || self.epoch.addresses().iter().any(is_other_listener))
            && self.holder.has_roomy_spare(self.epoch).await
    }

    /// Keeps what readers and `stop` ask for.
    fn publish(&self, is_current: bool, why: Option<(Instant, String)>) {
        let mut state = self.holder.lock();
        let shelf = state.shelf(self.station);
        (shelf.current_in, shelf.why) = (is_current.then_some(self.epoch.id), why);
    }

    /// A lap ends once what was the `latest` in its first round is released, or nothing is left to release.
    fn lap(&self, end: &mut Option<Block>, latest: Option<Block>, released: Block) {
        *end = latest.map(|latest| end.unwrap_or(latest).min(latest)).filter(|&end| end > released);
        if end.is_none() {
            let mut state = self.holder.lock();
            let laps = &mut state.shelf(self.station).laps;
            *laps = (laps.0 + 1, released);
        }
    }

    /// Asks the three holders what they have heard, and before any gap all others who may have. Then it joins that,
    /// and waits until all three have synced it. It takes up to `length` blocks, or a window.
    pub async fn round(&self, history: &[Epoch], from: Block, length: u64) -> Result<Round, Ending> {
        let voices = try_join_all(self.epoch.holders.map(|holder| self.voice(holder, from))).await?;
        let mut hearing = Hearing::new(from, voices);
        hearing.borrowed_time = self.holder.lock().borrowed_time;
        if self.until.is_none() {
            self.judge_health(history, &hearing)?;
            if hearing
                .false_future(history, self.holder.world.date())
                .or(hearing.overshoot(history, from))
                .is_some()
            {
                return Err(Ending::Change(None));
            }
        }
        // A listener that answered sooner than another would be sent blocks that it has heard since.
        let in_step = hearing.drafts().map(|drafts| drafts.heard).filter(|&it| it >= self.round_end(from));
        let mut limit = in_step
            .chain(self.until)
            .fold(from + length.clamp(WINDOW, self.longest_round(&hearing)), Block::min);
        let is_broken = |&block: &Block| {
            hearing.whole(block).is_none() && (block >= hearing.over() || hearing.lacks_some(block))
        };
        let first_broken = (from..limit).find(is_broken).unwrap_or(limit);
        // Holders that know no time cannot tell whether others have heard what they lack.
        let is_missed = first_broken < hearing.over().min(limit) || hearing.present().is_none();
        if is_missed || self.until.is_some() || !self.epoch.absent.is_empty() {
            self.holder.hear_all(self.station, history, &mut hearing).await;
            self.record_absence(&hearing)?;
        } else {
            limit = first_broken;
        }
        let expected = |block| hearing.expected(history, block);
        let is_open = |&block: &Block| {
            hearing.whole(block).is_none()
                && (block >= hearing.over()
                    || hearing.lacks_some(block)
                        && expected(block).or(hearing.awaited(history, block)).is_some())
        };
        let until = (from..limit).find(is_open).unwrap_or(limit);
        let is_in_the_way =
            || self.holder.later_start(history, &hearing).is_some_and(|it| self.is_awaited(it));
        if until == from {
            let (awaited, expected) = (hearing.awaited(history, from), expected(from));
            let listener = awaited.or(expected).filter(|_| from < hearing.over());
            // Each lost packet would otherwise need an epoch of its own.
            let resumes = match awaited {
                Some(_) => hearing.resumes_after(from).is_some(),
                None => is_in_the_way(),
            };
            let is_sure = expected.is_none() && (hearing.over() > 0 || hearing.drafted().next().is_none());
            let awaits = |listener| Round::Awaits { listener, resumes, may_pass: awaited.is_none() };
            let latest = hearing.resumes_after(from).and(hearing.latest());
            return Ok(listener.map_or(Round::Open { is_sure, latest }, awaits));
        } else if self.until.is_none() && expected(from).is_none() && is_in_the_way() {
            return Err(Ending::Change(None));
        }
        let silent_until = hearing.silent_until().min(self.until.unwrap_or(Block::MAX));
        let restored_at = self.holder.lock().plan.restored_at;
        let is_long_silence =
            silent_until > from + if from < restored_at { 0 } else { LONGEST_SEALED_SILENCE };
        let is_forgotten = |&block: &Block| block < restored_at && hearing.drafted().all(|it| it != block);
        let until = (from + 1..until).find(is_forgotten).unwrap_or(until);
        let full = || hearing.voices[..3].iter().filter(|holder| holder.drafts.room == Room::None);
        // Even records of gaps would fill such a disk, so a silence is left to grow until an epoch can record it.
        if let Some(holder) = full().next()
            && silent_until >= hearing.over()
            && !(is_long_silence && self.is_awaited(from))
        {
            return Ok(Round::Full(holder.address));
        } else if is_long_silence {
            return Ok(Round::Silent { until: silent_until });
        }
        let mut times = Times::new();
        let Some(mut decisions) = self.decide(from..until, &hearing, &mut times).await? else {
            return Ok(Round::Open { is_sure: false, latest: None });
        };
        if !history.last().is_some_and(|last| last.gives_up) {
            if let Some(listener) = decisions[0].withheld_by {
                return Ok(Round::Awaits { listener, resumes: false, may_pass: false });
            }
            decisions = decisions.into_iter().take_while(|it| it.withheld_by.is_none()).collect();
        }
        let has_no_room = |Decision { block, digest, .. }: &Decision| {
            full().find(|holder| digest.is_some() && holder.drafts.digests.get(block) != digest.as_ref())
        };
        // A job frees a disk only by reading on. Waiting for that costs nothing until no listener keeps new samples.
        let listeners = self.holder.listeners(self.station);
        let keeps_new = |it: &Voice| listeners.contains(&it.address) && it.drafts.room == Room::Ample;
        if !hearing.voices.iter().any(keeps_new) && self.was_just_awaited(from) {
            for decision in decisions.iter_mut().filter(|it| has_no_room(it).is_some()) {
                (decision.digest, decision.content) = (None, None);
            }
        } else if let Some(holder) = has_no_room(&decisions[0]) {
            return Ok(Round::Full(holder.address));
        }
        let decisions = Vec::from_iter(decisions.into_iter().take_while(|it| has_no_room(it).is_none()));
        let (mut until, mut longest) = (from, [Duration::ZERO; 3]);
        for window in decisions.chunks(WINDOW as usize) {
            let seals = self.epoch.holders.iter().zip(hearing.drafts());
            let seals = Vec::from_iter(seals.map(|(&to, drafts)| self.seal(to, window, drafts)));
            let took = match planted(Bug::AllThree) {
                true => vec![select_ok(seals.into_iter().map(Box::pin)).await?.0; 3],
                false => try_join_all(seals).await?,
            };
            longest.iter_mut().zip(took).for_each(|(longest, took)| *longest = took.max(*longest));
            until += window.len() as Block;
            // It is to be judged before it holds up any more.
            if longest.iter().any(|&it| is_slow(it, longest[1].min(longest[2]))) {
                break;
            }
        }
        let fetched = self.epoch.addresses().map(|it| times.remove(&it).unwrap_or_default());
        let took = longest.into_iter().zip(fetched).map(|(sync, fetch)| sync + fetch).collect();
        Ok(Round::Sealed { until, present: hearing.present(), latest: hearing.latest(), took })
    }

    /// A long round holds its blocks in memory, which drafts need only while the disk is slow. Disks that are filling leave
    /// room for a window.
    fn longest_round(&self, hearing: &Hearing) -> u64 {
        let state = self.holder.lock();
        let owned = state.shelves.values().filter(|it| it.owned.is_some()).count().max(1) as u64;
        let share = self.holder.memory.saturating_sub(state.space.unwritten_bytes) / 2 / owned;
        let has_room = hearing.drafts().all(|it| it.room == Room::Ample);
        (share / state.block_bytes()).clamp(WINDOW, if has_room { LONGEST_ROUND } else { WINDOW })
    }

    /// Whether a job has read all that lies before a block, and waits.
    pub fn is_awaited(&self, block: Block) -> bool {
        (block..self.until.unwrap_or(Block::MAX)).contains(&self.holder.lock().shelf(self.station).awaited)
    }

    /// A job takes a second to tell of its wait. With one round for each, it would fall ever further behind the sky.
    fn was_just_awaited(&self, block: Block) -> bool {
        self.is_awaited(block.saturating_sub(2 * WINDOW))
    }

    pub(super) async fn ask(&self, to: SocketAddr, request: Request) -> Result<Reply, Ending> {
        if !self.epoch.addresses().contains(&to) {
            return Ok(self.holder.ask_listener(self.station, to, request).await.unwrap_or(Reply::Missing));
        }
        match self.holder.ask(to, request).await {
            Ok(Reply::Fenced) => Err(Ending::Elsewhere),
            Ok(reply) => Ok(reply),
            // One that refuses at once costs a change no time, and may be back by then.
            Err(_) => Err(Ending::Change(self.holder.is_silent(to).then_some(to))),
        }
    }

    /// Owners take turns, or all antennas' samples would enter the network in one burst.
    fn round_end(&self, from: Block) -> Block {
        from + ROUND - from.wrapping_add(self.holder.me.process) % ROUND
    }

    async fn voice(&self, Member { address, process, .. }: Member, from: Block) -> Result<Voice, Ending> {
        let term = self.until.is_none().then_some(Term { epoch: self.epoch.id, process });
        let request = Request::Drafts { station: self.station, term, from, until: self.round_end(from) };
        let is_other = address != self.holder.me.address;
        let drafts = match self.ask(address, request).await? {
            Reply::Drafts(drafts) if planted(Bug::AskAll) && is_other => {
                Drafts { over: drafts.over, ..Drafts::default() }
            }
            Reply::Drafts(drafts) if planted(Bug::AllClocks) && is_other => Drafts { over: None, ..drafts },
            Reply::Drafts(drafts) => drafts,
            _ => return Err(Ending::Change(Some(address))),
        };
        Ok(Voice { address, drafts })
    }

    /// Returns how long the holder took to sync.
    async fn seal(
        &self,
        holder: Member,
        decisions: &[Decision],
        drafts: &Drafts,
    ) -> Result<Duration, Ending> {
        let record = |Decision { block, digest, content, .. }: &Decision| Record {
            digest: digest.clone(),
            ..Record::new(*block, content.as_ref(), drafts.digests.get(block))
        };
        let (mut records, mut is_whole) = (Vec::from_iter(decisions.iter().map(record)), false);
        let (station, epoch, released) = (self.station, self.epoch.id, decisions[0].block);
        loop {
            let (purpose, asked) = (Purpose::Acknowledge(holder.process), Instant::now());
            let request = Request::Seal { station, epoch, released, records: records.clone(), purpose };
            match self.ask(holder.address, request).await? {
                Reply::Done => return Ok(asked.elapsed()),
                // It heard other frames for the same time, or its draft is damaged.
                Reply::Missing if !is_whole => {
                    records = try_join_all(decisions.iter().map(|decision| self.whole(decision))).await?;
                    is_whole = true;
                }
                _ => return Err(Ending::Change(Some(holder.address))),
            }
        }
    }

    async fn whole(&self, Decision { block, digest, content, .. }: &Decision) -> Result<Record, Ending> {
        let record = |supply| Ok(Record { block: *block, digest: digest.clone(), supply });
        let Some(digest) = digest else { return record(Supply::Nothing) };
        if let Some(content) = content {
            return record(Supply::Whole(content.samples.clone()));
        }
        for holder in self.epoch.addresses() {
            if let Some(samples) = self.fetch_whole(holder, *block, digest).await? {
                return record(Supply::Whole(samples));
            }
        }
        Err(Ending::Change(None))
    }

    /// Which silences wait for a listener depends on when it was lost, so a new epoch records that, and its return.
    fn record_absence(&self, hearing: &Hearing) -> Result<(), Ending> {
        let (before, now) = (&self.epoch.absent, &hearing.absent);
        let may_change = hearing.from >= self.epoch.first_sealed + SHORTEST_TRIAL;
        let has_returned =
            |it: &&SocketAddr| may_change && hearing.voices.iter().any(|voice| voice.address == **it);
        match now.iter().find(|it| !before.contains(it)).or(before.iter().find(has_returned)) {
            Some(&listener) if self.until.is_none() => Err(Ending::Change(Some(listener))),
            _ => Ok(()),
        }
    }

    /// Replaces a holder that is deaf or starved.
    fn judge_health(&self, history: &[Epoch], hearing: &Hearing) -> Result<(), Ending> {
        let plan = &self.holder.lock().plan;
        let listens = |holder: &Member| {
            plan.listeners.get(&self.station).is_some_and(|all| all.contains(&holder.address))
        };
        let is_sound = |drafts: &Drafts| drafts.lacking < SOUND && !drafts.is_starved;
        let holders = || self.epoch.holders.iter().zip(hearing.drafts());
        let is_dispensable = |bad: &Member| {
            let mut others = holders().filter(|(other, _)| *other != bad && listens(other)).peekable();
            others.peek().is_some() && others.all(|(_, drafts)| is_sound(drafts))
        };
        let may_change = hearing.from >= self.epoch.first_sealed + SHORTEST_TRIAL && plan.machines.len() > 3;
        let mut bad =
            holders().filter(|(it, drafts)| drafts.is_starved || listens(it) && drafts.lacking > DEAF);
        // Mending such a listener sends it the more, the fuller its link is.
        let tolerable =
            tolerable_loss(holders().filter(|(it, _)| listens(it)).map(|(_, drafts)| drafts.loss));
        let is_behind = hearing.latest() > Some(hearing.from + WINDOW);
        let is_untried = !matches!(history, [.., before, last] if before.holders.iter().all(|it| last.holders.contains(it)));
        let mut choked = holders().filter(|(_, drafts)| drafts.loss > tolerable);
        let choked =
            choked.next().filter(|_| is_behind && (may_change || is_untried && plan.machines.len() > 3));
        match choked.or(bad.find(|(it, _)| may_change && is_dispensable(it))) {
            Some((holder, _)) => Err(Ending::Change(Some(holder.address))),
            None => Ok(()),
        }
    }

    /// One that is slow in round after round may hold the others up for as long as one that is silent.
    async fn judge_speeds(&self, took: &[Duration], slow_for: &mut [Duration; 3]) -> Result<(), Ending> {
        for (spell, &time) in slow_for.iter_mut().zip(took) {
            let is_at_fault = took.iter().any(|&other| is_slow(time, other))
                && self.holder.round_trip().await.is_some_and(|usual| time > SLOW + 4 * usual);
            *spell = if is_at_fault { *spell + time.min(SILENCE) } else { Duration::ZERO };
        }
        let Some(slow) = (0..3).find(|&index| slow_for[index] > SILENCE) else { return Ok(()) };
        // If both others are slow, the cause is more likely here. Their greetings tell if it is their disks.
        let suspect = if slow_for[1..].contains(&Duration::ZERO) { slow } else { 0 };
        Err(Ending::Change(Some(self.epoch.holders[suspect].address)))
    }
}

fn is_slow(took: Duration, other: Duration) -> bool {
    took > SLOW && took > 3 * other
}
