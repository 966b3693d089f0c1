//! Answering owners, readers and whoever changes an epoch.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use super::change::DOUBT_AFTER;
use super::owner::SLOW;
use super::shelf::{Entry, Shelf};
use super::{Holder, LONGEST_ROUND, Label, State, space};
use crate::block::{FAR, blocks};
use crate::message::{Drafts, Hello, Listing, Part, Purpose, Record, Supply, Term};
use crate::planted::{Bug, planted};
use crate::world::{PATIENCE, SILENCE};
use crate::{Block, Content, Doubt, Epoch, HolderStatus, Reply, Request, Station, StationStatus, World};

/// An owner that gets no news sooner goes on with the blocks that others have whole.
const DRAFT_PATIENCE: Duration = Duration::from_millis(900);
/// No gap waits for a listener that knows no time, and has heard nothing for this long.
pub const DEAF_AFTER: Duration = Duration::from_secs(3);
/// Nor for one that hears too little to learn it in this long.
const LONGEST_DOUBT: Duration = Duration::from_secs(12);
const LOADS_AT_ONCE: usize = 4;

/// A status tells the gaps of so many.
const RECENT_BLOCKS: Block = 20;

impl<W: World> Holder<W> {
    /// Answers a request. The call may be dropped.
    pub async fn answer(&self, request: Request) -> Result<Reply> {
        Ok(match request {
            Request::Hello => {
                let state = self.lock();
                Reply::Hello(Hello {
                    member: self.me,
                    is_fit: state.space.is_fit(self.world.capacity()),
                    is_slow: state.space.write_time() > SLOW,
                    room: state.room(self.world.capacity()),
                    is_starved: state.is_starved(),
                    loss: state.loss(),
                })
            }
            Request::Status(within) => Reply::Status(self.status(within)),
            Request::Gaps { station, within } => {
                let (drops, state) = (self.world.take_drops(station), self.lock());
                let gaps = state.shelves.get(&station).map(|shelf| shelf.gaps(state.plan.rate, within));
                gaps.map_or(Reply::Missing, |gaps| Reply::Gaps(gaps, drops))
            }
            Request::Watch { station, term } => {
                self.enter(station, term, 0);
                let is_over =
                    |state: &mut State| self.is_out(state.shelf(station), term).then_some(Reply::Fenced);
                let over = self.wait(station, PATIENCE, is_over).await;
                let is_at_work = self.lock().shelf(station).owned == Some(term.epoch);
                let why = self.lock().shelf(station).why.clone().map(|(_, why)| Reply::Why(Some(why)));
                let is_delayed =
                    self.lock().shelf(station).delayed_at.is_some_and(|at| at.elapsed() < SILENCE);
                let why = why.or(is_delayed.then_some(Reply::Why(None)));
                over.unwrap_or(if is_at_work { why.unwrap_or(Reply::Done) } else { Reply::NotYet })
            }
            Request::Drafts { term: Some(term), .. } if term.process != self.me.process => Reply::Fenced,
            Request::Drafts { station, term, from, until } => self.drafts(station, term, from..until).await,
            Request::Holdings { station, epoch, within } => {
                Reply::Holdings(self.lock().shelf(station).holdings(epoch, within))
            }
            Request::Aside { station, within } => self.read_aside(station, within, false).await,
            Request::AcceptedAside { station, within } => self.read_aside(station, within, true).await,
            Request::Accepted => self.list_accepted().await,
            Request::Rule { station, ruling } => {
                self.lock().rulings.insert(station, ruling);
                Reply::Done
            }
            Request::Copy { station, epoch, blocks, from } => {
                self.take_over(station, epoch, blocks, from).await?
            }
            Request::Amended { station } => self.read_history(station).await.map(|_| Reply::Done)?,
            Request::Why { station, block } => {
                let why = self.lock().shelves.get_mut(&station).and_then(|shelf| {
                    shelf.awaited = block.unwrap_or(shelf.awaited);
                    shelf.why.clone()
                });
                Reply::Why(why.filter(|(since, _)| since.elapsed() > DOUBT_AFTER).map(|(_, why)| why))
            }
            Request::Epochs { station } => Reply::Epochs(
                self.me,
                self.lock().shelves.get(&station).map(Shelf::epochs).unwrap_or_default(),
            ),
            Request::Fetch { station, parts } => {
                let load = |Part { block, checksum, ranges }| async move {
                    let content = self.load(station, block, checksum).await?;
                    ranges.map_or(Some(content.samples.clone()), |ranges| content.gather(&ranges))
                };
                Reply::Parts(stream::iter(parts).map(load).buffered(LOADS_AT_ONCE).collect().await)
            }
            Request::Mend { station, epoch, block, draft } => {
                match self.read(station, epoch, block, true).await {
                    Reply::Block { content, .. } => {
                        Reply::Record(Record::new(block, content.as_ref(), draft.as_ref()))
                    }
                    reply => reply,
                }
            }
            Request::Seal { station, epoch, released, records, purpose } => {
                self.store(station, epoch, released, records, purpose).await?
            }
            Request::Fence { station, epoch } => self.change_shelf(station, |shelf| {
                shelf.fenced.extend((!planted(Bug::Fence)).then_some(epoch));
                let released = shelf.released_in(epoch);
                let keys = shelf.seals.range((released, 0)..).map(|(key, _)| *key);
                let sealed = keys.filter(|&(_, of)| of == epoch).map(|(block, _)| block).collect();
                Reply::Listing(Listing { member: self.me, has_station: shelf.was_found, released, sealed })
            }),
            Request::Read { station, epoch, block, is_final } => {
                self.read(station, epoch, block, is_final).await
            }
        })
    }

    fn is_out(&self, shelf: &Shelf, term: Term) -> bool {
        term.process != self.me.process || shelf.fenced.contains(&term.epoch)
    }

    /// Learns that it is a holder in an epoch, which has released so far.
    fn enter(&self, station: Station, term: Term, released: Block) {
        self.change_shelf(station, |shelf| {
            shelf.note_release(term.epoch, released);
            shelf.named_in = Some(term.epoch);
        })
    }

    async fn drafts(
        &self,
        station: Station,
        term: Option<Term>,
        Range { start: from, end: until }: Range<Block>,
    ) -> Reply {
        let over = |state: &mut State| {
            let listens =
                state.plan.listeners.get(&station).is_some_and(|all| all.contains(&self.me.address));
            let doubt = state.shelf(station).doubt.clone().unwrap_or(self.started..self.started);
            let starting =
                (doubt.end.elapsed() < DEAF_AFTER && doubt.start.elapsed() < LONGEST_DOUBT).then_some(0);
            // One that the map has dropped goes on hearing for a moment.
            state.shelf(station).over.or(starting.filter(|_| listens))
        };
        if let Some(term) = term {
            self.enter(station, term, from);
            let has_news = |state: &mut State| {
                let (listens, shelf) = (over(state).is_some(), state.shelf(station));
                // The owner has gone on without one that is behind, and must not wait for it in every round.
                let is_due = listens && (from..until).contains(&shelf.heard());
                shelf.wanted = shelf.wanted.min(if is_due { until } else { Block::MAX });
                (self.is_out(shelf, term) || !is_due).then_some(())
            };
            self.wait(station, DRAFT_PATIENCE, has_news).await;
        }
        let state = &mut *self.lock();
        if term.is_some_and(|term| self.is_out(state.shelf(station), term)) {
            return Reply::Fenced;
        }
        let (room, loss) = (state.room(self.world.capacity()), state.loss());
        let (over, is_starved, shelf) = (over(state), state.is_starved(), state.shelf(station));
        shelf.asked_at = term.map(|_| Instant::now()).or(shelf.asked_at);
        let (digests, lacking) = (shelf.digests(from, LONGEST_ROUND), shelf.lacking);
        Reply::Drafts(Drafts {
            over,
            heard: shelf.heard(),
            choice: shelf.choice.filter(|(_, at)| at.elapsed() < DEAF_AFTER).map(|(choice, _)| choice),
            refused: shelf.refused.clone(),
            refusal: shelf.refusal(),
            objection: shelf.objection,
            belief: shelf.belief,
            former_beliefs: shelf.former_beliefs(&digests),
            origins: shelf.origins(&digests),
            started: match shelf.over {
                Some(1..) => shelf.started,
                _ => shelf.started.max(self.start_by(self.world.date())),
            },
            uptime: blocks(self.started.elapsed()),
            heard_before: shelf.heard_before(from),
            is_astray: shelf.astray_since.is_some_and(|since| since.elapsed() > DEAF_AFTER),
            others: shelf.others(&digests),
            digests,
            lacking,
            loss,
            room,
            is_starved,
        })
    }

    /// A version of a block. One that is damaged is forgotten, so that it can be copied again.
    pub(super) async fn load(&self, station: Station, block: Block, checksum: u32) -> Option<Content> {
        let (digest, place, base) = {
            let mut state = self.lock();
            let shelf = state.shelf(station);
            let version = shelf.versions.get(&(block, checksum))?;
            match shelf.in_memory((block, checksum)) {
                Some(samples) => return Some(Content { digest: version.digest.clone(), samples }),
                None => (version.digest.clone(), version.place?, version.base.clone()),
            }
        };
        let (bytes, gaps) = (self.world.read(place).await.ok()?, digest.gaps.clone());
        let content = match base.map(|it| *it) {
            Some((draft, place)) => {
                Content { digest: draft, samples: self.world.read(place).await.ok()? }.patched(&bytes, gaps)
            }
            None => Some(Content::new(bytes, gaps)),
        };
        let content = content.filter(|it| it.digest == digest || planted(Bug::Checksum));
        if content.is_none() {
            self.lock().shelf(station).forget((block, checksum));
        }
        content
    }

    pub(super) async fn store(
        &self,
        station: Station,
        epoch: u64,
        released: Block,
        records: Vec<Record>,
        purpose: Purpose,
    ) -> Result<Reply> {
        let is_out = |shelf: &Shelf| match purpose {
            Purpose::Acknowledge(process) => self.is_out(shelf, Term { epoch, process }),
            Purpose::Tail | Purpose::History => false,
        };
        if self.change_shelf(station, |shelf| is_out(shelf)) {
            return Ok(Reply::Fenced);
        }
        let mut new = Vec::new();
        for Record { block, digest, supply } in &records {
            let Some(digest) = digest else { continue };
            if !self.lock().shelf(station).claim((*block, digest.checksum)) {
                let content = match supply {
                    Supply::Nothing => None,
                    Supply::Whole(samples) => Some(Content::new(samples.clone(), digest.gaps.clone())),
                    Supply::Patch(draft, patch) => {
                        let draft = self.load(station, *block, *draft).await;
                        draft.and_then(|draft| draft.patched(patch, digest.gaps.clone()))
                    }
                };
                let checked = content.filter(|content| content.digest == *digest || planted(Bug::Checksum));
                let Some(content) = checked else { return Ok(Reply::Missing) };
                new.push((*block, Content { digest: digest.clone(), ..content }, supply));
            }
        }
        {
            let (capacity, mut state) = (self.world.capacity(), self.lock());
            ensure!(capacity > 0, "its file system is full");
            if matches!(purpose, Purpose::History) && !state.space.has_room(capacity) {
                return Ok(Reply::Full);
            }
            let lacked = Vec::from_iter(new.iter().map(|it| it.0));
            for (block, content, supply) in new {
                match supply {
                    Supply::Patch(draft, patch) => state.add_mended(station, block, content, *draft, patch),
                    _ => state.add_version(station, block, content),
                }
            }
            for Record { block, digest, supply } in &records {
                if let (Purpose::Acknowledge(_), Some(digest)) = (purpose, digest) {
                    state
                        .shelf(station)
                        .note_lacking(supply.bytes() * u32::from(lacked.contains(block)), digest);
                }
                let entry =
                    Entry::Seal { epoch, checksum: digest.as_ref().map(|digest| digest.checksum), released };
                state.space.push(Label { station, block: *block, entry }, Default::default());
            }
        }
        self.sync().await?;
        let mut state = self.lock();
        let shelf = state.shelf(station);
        if is_out(shelf) {
            return Ok(Reply::Fenced);
        } else if !records.iter().all(|record| shelf.has_sealed(record.block, epoch)) {
            return Ok(Reply::Missing);
        }
        Ok(Reply::Done)
    }

    async fn read(&self, station: Station, epoch: u64, block: Block, is_final: bool) -> Reply {
        let look = |state: &mut State| {
            let shelf = state.shelf(station);
            let (released, seal) = (shelf.released_in(epoch), shelf.seal(block, epoch));
            let is_in = shelf.held_in() == Some(epoch);
            match is_final || block < released {
                true => Some(seal.map(|seal| (seal, released)).ok_or(Reply::Missing)),
                false if is_in => None,
                false => Some(Err(Reply::Fenced)),
            }
        };
        let (seal, released) = match self.wait(station, PATIENCE, look).await {
            Some(Ok(found)) => found,
            Some(Err(reply)) => return reply,
            None => return Reply::NotYet,
        };
        let Some(checksum) = seal.checksum else { return Reply::Block { content: None, released } };
        let content = self.load(station, block, checksum).await;
        content.map_or(Reply::Missing, |content| Reply::Block { content: Some(content), released })
    }

    /// What it holds, with the gaps in a range.
    pub fn status(&self, within: Range<u64>) -> HolderStatus {
        let (capacity, state) = (self.world.capacity(), self.lock());
        let first = if within.is_empty() { Block::MAX } else { state.plan.rate.block(within.start) };
        let date = self.world.date();
        let status = |shelf: &Shelf| {
            // What a wrong clock began does not count, nor an epoch that has only passed over a stretch in doubt.
            let counts = |&(&id, &released): &(&u64, &Block)| {
                let has_sealed = shelf.seals.contains_key(&(released.saturating_sub(1), id));
                match shelf.history.iter().rfind(|epoch| epoch.id == id) {
                    // Only its start tells of the last round before a restart, and an owner at work is believed.
                    _ if shelf.current_in == Some(id) => true,
                    Some(epoch) => {
                        has_sealed
                            || released > epoch.first_sealed
                            || epoch.doubt.is_none() && epoch.start < released
                    }
                    None => has_sealed && released < date + FAR,
                }
            };
            let released = shelf.released.iter().filter(counts).map(|(_, &it)| it).max().unwrap_or(0);
            let is_ahead = |it: &&Epoch| it.doubt == Some(Doubt::Future) && first < it.first_sealed;
            let released =
                shelf.history.iter().filter(is_ahead).fold(released, |it, epoch| it.min(epoch.start));
            let holds = shelf.history.last().is_some_and(|last| last.holders.contains(&self.me));
            let oldest = (holds && within == HolderStatus::WITH_OLDEST).then(|| shelf.whole_from()).flatten();
            let gaps = shelf.gaps(state.plan.rate, within.clone());
            let [from, to] = [released.saturating_sub(RECENT_BLOCKS), released]
                .map(|it| state.plan.rate.positions(it).start);
            let recent = shelf.current_in.map(|_| shelf.gaps(state.plan.rate, from..to));
            // The holders learn of a release with the next round.
            let is_untold = shelf.current_in.is_some_and(|epoch| shelf.released_in(epoch) < shelf.laps.1);
            StationStatus {
                oldest,
                released,
                current_in: shelf.current_in,
                laps: shelf.laps.0 - u64::from(is_untold),
                known_to: gaps.known_to,
                gap_bytes: gaps.bytes,
                recent_gaps: recent.map_or((0, 0), |it| (it.bytes, it.known_to - from)),
            }
        };
        HolderStatus {
            followed: 0,
            capacity_bytes: capacity - space::reserve(capacity),
            kept_bytes: state.space.kept_bytes(capacity, &state.plan.kept),
            expended_to: state.space.expended_to,
            bytes_per_second: state.bytes_per_second(capacity),
            stations: state.shelves.iter().map(|(&station, shelf)| (station, status(shelf))).collect(),
            refusals: self.world.refusals(),
        }
    }
}
