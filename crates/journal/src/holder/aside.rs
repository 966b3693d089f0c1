//! Samples whose time is undecided, or in doubt. They are on their listener's disk, but in no draft.
//!
//! | they are | on the disk as | after a crash |
//! | --- | --- | --- |
//! | believed, but late, or in a block that is not yet whole | a version that no owner is told of | a draft, unless it was withdrawn |
//! | waiting for answers about the date | an [`Entry::Undated`] | a draft, once the same clock is believed |
//! | waiting after a break, or doubted | an [`Entry::Aside`] | doubted |

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::shelf::Shelf;
use super::{Entry, Holder, Label, State};
use crate::assembler::Frame;
use crate::listener::Leads;
use crate::{Block, Content, Place, Reply, Station, World, blocks};

/// A listener that has refused no frame for this long has stopped doubting.
const DOUBTS_FOR: Duration = Duration::from_millis(500);

impl Shelf {
    pub(super) fn accept(&mut self, positions: Range<u64>) {
        let ends_after =
            |(start, (_, place)): &(&u64, &(u32, Place))| **start + u64::from(place.length) > positions.start;
        self.accepted_aside.extend(self.aside.range(..positions.end).filter(ends_after));
        self.accepted.push(positions);
    }

    pub(super) fn is_doubting(&self) -> bool {
        !self.refused.is_empty() && self.refusal().ago < DOUBTS_FOR
    }

    /// Whether it has a version, which from now on is not withdrawn.
    pub(super) fn claim(&mut self, key: (Block, u32)) -> bool {
        if self.undecided.remove(&key) == Some(true) {
            self.forget(key);
        }
        self.undated.remove(&key);
        self.versions.contains_key(&key)
    }
}

impl State {
    /// Takes back the undecided versions of these blocks, but for one.
    pub(super) fn withdraw(&mut self, station: Station, blocks: Range<Block>, but: Option<u32>) {
        let Some(shelf) = self.shelves.get_mut(&station) else { return };
        for (&(block, checksum), is_withdrawn) in
            shelf.undecided.range_mut((blocks.start, 0)..(blocks.end, 0))
        {
            if but != Some(checksum) && !std::mem::replace(is_withdrawn, true) {
                self.space
                    .push(Label { station, block, entry: Entry::Withdrawn(checksum) }, Default::default());
            }
        }
    }
}

impl<W: World> Holder<W> {
    fn has_room_aside(&self, state: &State) -> bool {
        state.space.has_room(self.world.capacity()) && state.space.unwritten_bytes <= self.memory
    }

    pub(super) fn keep_undecided(
        &self,
        state: &mut State,
        station: Station,
        block: Block,
        new: Option<Content>,
    ) {
        let checksum = new.as_ref().map(|it| it.digest.checksum);
        if let Some(checksum) = checksum {
            state.shelf(station).note_judged(block, checksum);
        }
        if let Some((content, checksum)) = new.zip(checksum).filter(|_| self.has_room_aside(state))
            && !state.shelf(station).versions.contains_key(&(block, checksum))
        {
            state.add_version(station, block, content);
            state.shelf(station).undecided.insert((block, checksum), false);
        }
        state.withdraw(station, block..block + 1, checksum);
        self.wants_sync.notify_one();
    }

    pub(super) fn keep_undated(
        &self,
        state: &mut State,
        station: Station,
        block: Block,
        Content { digest, samples }: Content,
        leads: Leads,
    ) {
        let key = (block, digest.checksum);
        if self.has_room_aside(state) && !state.shelf(station).versions.contains_key(&key) {
            state.space.push(
                Label { station, block, entry: Entry::Undated(digest.clone(), leads) },
                samples.clone(),
            );
            state.shelf(station).add_unwritten(block, digest, samples);
            state.shelf(station).undated.insert(key, leads);
            self.wants_sync.notify_one();
        }
    }

    /// Returns whether there was room.
    pub(super) fn set_aside(&self, state: &mut State, Frame { station, position, samples }: Frame) -> bool {
        let has_room = self.has_room_aside(state);
        if has_room {
            let entry = Entry::Aside { position, checksum: crc32fast::hash(&samples) };
            state.space.push(Label { station, block: state.plan.rate.block(position), entry }, samples);
            self.wants_sync.notify_one();
        }
        has_room
    }

    pub(super) fn note_accepted(&self, state: &mut State, station: Station, positions: Range<u64>) {
        let block = state.plan.rate.block(positions.end);
        state.space.push(Label { station, block, entry: Entry::Accepted(positions) }, Default::default());
        self.wants_sync.notify_one();
    }

    /// It waits for its disk, so the answer covers all that its listener has told it.
    pub(super) async fn list_accepted(&self) -> Reply {
        let statement = |(&station, shelf): (&Station, &Shelf)| match shelf.is_doubting() {
            true => Some((station, None)),
            false if shelf.over? > shelf.drafted + blocks(DOUBTS_FOR) => None,
            false => Some((station, Some(shelf.route?.1.delay?.statement))),
        };
        let heard = self.lock().shelves.iter().filter_map(statement).collect();
        _ = self.sync().await;
        let state = self.lock();
        let accepted = state.shelves.iter().filter(|it| !it.1.accepted.is_empty());
        Reply::Accepted(BTreeMap::from_iter(accepted.map(|(&it, shelf)| (it, shelf.accepted.clone()))), heard)
    }

    /// Where the furthest samples that it has set aside end.
    pub(crate) fn aside_end(&self, station: Station) -> u64 {
        let state = self.lock();
        let last = state.shelves.get(&station).and_then(|it| it.aside.last_key_value());
        last.map_or(0, |(start, (_, place))| start + u64::from(place.length))
    }

    /// Where the first samples that it has set aside begin, from a position on, and how far its listener has come.
    pub fn next_aside(&self, station: Station, from: u64) -> Option<(u64, Option<Block>)> {
        let state = self.lock();
        let shelf = state.shelves.get(&station)?;
        Some((*shelf.aside.range(from..).next()?.0, shelf.over))
    }

    /// The first sound stretch that has any of these positions, and that was not drafted after all.
    pub(super) async fn read_aside(
        &self,
        station: Station,
        mut within: Range<u64>,
        is_accepted: bool,
    ) -> Reply {
        let rate = self.lock().plan.rate;
        loop {
            let next = self.lock().shelves.get(&station).and_then(|shelf| {
                let first = rate.positions(rate.block(within.start)).start;
                let all = if is_accepted { &shelf.accepted_aside } else { &shelf.aside };
                let mut all = all.range(first..).take_while(|(start, _)| **start < within.end);
                let (&start, &it) =
                    all.find(|(start, it)| **start + u64::from(it.1.length) > within.start)?;
                let versions = shelf.versions.range((rate.block(start), 0)..(rate.block(start) + 1, 0));
                let drafts = versions.map(|it| *it.0).filter(|it| !shelf.undecided.contains_key(it));
                Some((start, it, Vec::from_iter(drafts)))
            });
            let Some((position, (checksum, place), drafts)) = next else { return Reply::Missing };
            let offset = (position - rate.positions(rate.block(position)).start) as u32;
            let mut is_drafted = false;
            for (block, draft) in drafts {
                let draft = self.load(station, block, draft).await;
                let part =
                    draft.and_then(|it| it.gather(std::slice::from_ref(&(offset..offset + place.length))));
                is_drafted |= part.is_some_and(|it| crc32fast::hash(&it) == checksum);
            }
            match self.world.read(place).await {
                Ok(samples) if !is_drafted && crc32fast::hash(&samples) == checksum => {
                    return Reply::Aside(position, samples);
                }
                _ => within.start = position + u64::from(place.length),
            }
        }
    }
}
