//! What a holder has of one station.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::WINDOW;
use crate::assembler::{Belief, Choice, Measurement, Noted, Objection};
use crate::block::{FAR, common};
use crate::listener::Leads;
use crate::message::Origin;
use crate::planted::{Bug, planted};
use crate::{Block, Digest, Epoch, Place, Station};

/// So many blocks stay in memory after they are written, for their repair and their first reading.
const CACHED: usize = 12;
/// The share that a listener lacks is a mean over about so many blocks.
const LACKING_BLOCKS: f32 = 64.0;
const LOSS_BLOCKS: f32 = 12.0;
const MOST_NEWEST: usize = 256;
const MOST_BELIEFS: usize = 64;

/// What an entry on a disk is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    pub(crate) station: Station,
    pub(crate) block: Block,
    pub(crate) entry: Entry,
}

impl Label {
    /// The CRC-32 of the entry's bytes, if the label tells it.
    pub fn checksum(&self) -> Option<u32> {
        match &self.entry {
            Entry::Version(digest) if digest.gaps.is_empty() => Some(digest.checksum),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The entry's bytes are this version of the block.
    Version(Digest),
    /// An epoch chose the version with this checksum, or none, when it had released so far.
    Seal { epoch: u64, checksum: Option<u32>, released: Block },
    /// The earliest builds' [`Entry::Noted`].
    Sender(SocketAddr),
    /// Earlier builds' [`Entry::Noted`].
    Route(SocketAddr, Option<Measurement>),
    /// The entry's bytes are samples that the listener doubted, with the position that they claimed.
    Aside { position: u64, checksum: u32 },
    /// The listener has taken back the undecided version with this checksum.
    Withdrawn(u32),
    /// The operator has vouched for the time of what has so far been set aside at these positions.
    Accepted(Range<u64>),
    /// A version that no owner is told of, until a clock with these leads is believed.
    Undated(Digest, Leads),
    /// The listener kept a sender's frames, for these reasons.
    Noted(Noted),
    /// This version is an earlier [`Entry::Version`], which has that checksum, with the entry's bytes in its gaps.
    Mended(Digest, u32),
}

pub struct Version {
    pub digest: Digest,
    /// Absent until it is synced.
    pub place: Option<Place>,
    /// If only what a draft lacks is at that place: the draft, and its place. It may since have been withdrawn.
    pub base: Option<Box<(Digest, Place)>>,
}

impl Version {
    fn places(&self) -> impl Iterator<Item = Place> {
        self.place.into_iter().chain(self.base.as_ref().map(|it| it.1))
    }
}

#[derive(Clone, Copy)]
pub struct Seal {
    pub checksum: Option<u32>,
    pub segment: u32,
}

#[derive(Default)]
pub struct Shelf {
    /// By block and checksum. None is ever rewritten.
    pub versions: BTreeMap<(Block, u32), Version>,
    /// By block and epoch. All are synced.
    pub seals: BTreeMap<(Block, u64), Seal>,
    /// By epoch, how far it is known to have been released.
    pub released: BTreeMap<u64, Block>,
    /// Whether the disk had anything of the station when this process started.
    pub was_found: bool,
    pub fenced: BTreeSet<u64>,
    /// The listener takes no more frames for blocks before this one.
    pub over: Option<Block>,
    /// When this process started, by the listener's last time. It is 0 until that has had one.
    pub started: Block,
    /// Since when `over` has been far from the machine's date.
    pub astray_since: Option<Instant>,
    /// See [`Drafts::refused`](crate::message::Drafts::refused).
    pub refused: Range<Block>,
    /// How far the listener had heard when it last refused a frame.
    refused_at: Block,
    /// When that was, and whether its time was confirmed.
    refusal: Option<(Instant, bool)>,
    /// Why it refused that frame, and why it keeps those that it does.
    pub objection: Objection,
    pub belief: Option<Belief>,
    /// Its last beliefs, each by its first block. Drafts are voted on for longer than a belief may last.
    beliefs: BTreeMap<Block, Belief>,
    /// See [`Origin::is_confirmed`].
    pub is_confirmed: bool,
    /// Whether the last epoch that this life began is without it, as when its disk is full.
    pub has_left_itself_out: bool,
    /// The last that was noted on the disk, and at which block.
    pub route: Option<(Block, Noted)>,
    /// Each [`Entry::Aside`] by its position, with its checksum.
    pub aside: BTreeMap<u64, (u32, Place)>,
    /// Each [`Entry::Accepted`].
    pub accepted: Vec<Range<u64>>,
    /// What was aside at those positions by then. A clock that steps later may claim the same.
    pub accepted_aside: BTreeMap<u64, (u32, Place)>,
    /// The versions that no owner is told of, and whether each is being withdrawn.
    pub undecided: BTreeMap<(Block, u32), bool>,
    /// The others that no owner is told of: see [`Entry::Undated`].
    pub undated: BTreeMap<(Block, u32), Leads>,
    /// How the listener last chose between two senders, and when.
    pub choice: Option<(Choice, Instant)>,
    /// The listener's last spell of hearing frames whose time it did not yet believe.
    pub doubt: Option<Range<Instant>>,
    /// An epoch whose end is not known, and since when it has been known to be over.
    pub over_since: Option<(u64, Instant)>,
    /// The epoch that this process is at work in as the owner.
    pub owned: Option<u64>,
    /// See [`StationStatus::current_in`](crate::StationStatus::current_in).
    pub current_in: Option<u64>,
    /// See [`StationStatus::laps`](crate::StationStatus::laps). With the block at which the last one ended.
    pub laps: (u64, Block),
    /// Since when it has been waiting as the owner, and for what.
    pub why: Option<(Instant, String)>,
    /// When a listener that is no holder was last slow to answer.
    pub delayed_at: Option<Instant>,
    /// The last block that a reader has waited for in vain.
    pub awaited: Block,
    /// The end of the census in which other machines were last asked for its epochs.
    pub surveyed_at: Option<Instant>,
    /// The last epoch in whose name it was asked something.
    pub named_in: Option<u64>,
    /// When an owner that was at work last asked for its drafts.
    pub asked_at: Option<Instant>,
    /// The station's epochs, as they were last read.
    pub history: Arc<[Epoch]>,
    /// The block after the last that the listener has drafted, finally or not.
    pub drafted: Block,
    /// The block after the last whose draft had to be dropped.
    pub dropped: Block,
    /// The checksum of its newest version of each of the last blocks, when it was heard, and whether its time was confirmed.
    newest: BTreeMap<Block, (u32, (Instant, bool))>,
    /// See [`Drafts::lacking`](crate::message::Drafts::lacking). Outside an epoch, it follows the drafts' gaps.
    pub lacking: f32,
    /// The share of gaps in its last few drafts.
    pub loss: f32,
    /// Drafts wake those who wait only once they reach this block.
    pub wanted: Block,
    pub changed: Arc<Notify>,
    unwritten: BTreeMap<(Block, u32), Bytes>,
    cached: VecDeque<((Block, u32), Bytes)>,
}

fn origin((at, is_confirmed): (Instant, bool)) -> Origin {
    Origin { ago: at.elapsed(), is_confirmed }
}

impl Shelf {
    pub fn add_unwritten(&mut self, block: Block, digest: Digest, samples: Bytes) {
        self.unwritten.insert((block, digest.checksum), samples);
        self.versions.insert((block, digest.checksum), Version { digest, place: None, base: None });
    }

    pub fn note_draft(&mut self, block: Block, checksum: u32) {
        // A listener believes a jump once it has lasted as long as it is wide. So one that ended well before that has
        // left no drafts to outvote, and must not count against the right frames when their time comes.
        let Range { start, end } = self.refused;
        if block > self.refused_at && 2 * (end - start) < end.saturating_sub(self.refused_at) {
            self.refused = 0..0;
        }
        self.drafted = self.drafted.max(block + 1);
        self.note_judged(block, checksum);
    }

    /// Dates a version by when it was first heard. One with gaps is drafted only once those are overdue, and would
    /// then pass for later frames than those that another listener has refused.
    pub fn note_judged(&mut self, block: Block, checksum: u32) {
        let earlier = self.newest.get(&block).filter(|(known, _)| *known == checksum);
        let heard = earlier.map_or_else(Instant::now, |&(_, (heard, _))| heard);
        self.newest.insert(block, (checksum, (heard, self.is_confirmed)));
        if self.newest.len() > MOST_NEWEST {
            self.newest.pop_first();
        }
    }

    pub fn note_belief(&mut self, belief: Option<Belief>) {
        self.belief = belief;
        belief.into_iter().for_each(|it| self.add_belief(it));
    }

    /// Takes the notes of earlier lives, in order. They tell only what was taken on trust, and not where that ended.
    pub fn recall_belief(&mut self, noted: Noted) {
        match noted.taken_on_trust {
            Some(block) => self.add_belief(Belief::on_trust(block)),
            None if noted.delay.is_some() => self.beliefs.clear(),
            None => {}
        }
    }

    fn add_belief(&mut self, belief: Belief) {
        self.beliefs.retain(|&since, _| since < belief.since);
        self.beliefs.insert(belief.since, belief);
        if self.beliefs.len() > MOST_BELIEFS {
            self.beliefs.pop_first();
        }
    }

    /// See [`Drafts::former_beliefs`](crate::message::Drafts::former_beliefs). What it has drafted before it had any
    /// belief, it has taken on trust.
    pub fn former_beliefs(&self, digests: &BTreeMap<Block, Digest>) -> BTreeMap<Block, Belief> {
        let of = |&block: &Block| {
            let last = self.beliefs.range(..=block).next_back().map(|(_, &it)| it);
            Some((block, last.or(self.newest.contains_key(&block).then(|| Belief::on_trust(block)))?))
        };
        digests
            .keys()
            .filter(|&&block| self.belief.is_none_or(|it| block < it.since))
            .filter_map(of)
            .collect()
    }

    /// The listener has drafted all that it is likely to hear before this block.
    pub fn heard(&self) -> Block {
        self.drafted.max(self.over.unwrap_or(0))
    }

    /// The versions of these blocks that owners are told of.
    fn told(&self, blocks: Range<Block>) -> impl DoubleEndedIterator<Item = (Block, &Digest)> {
        let all = self.versions.range((blocks.start, 0)..(blocks.end, 0));
        all.filter(|(key, _)| !self.undecided.contains_key(key) && !self.undated.contains_key(key))
            .map(|(key, it)| (key.0, &it.digest))
    }

    /// See [`Drafts::heard_before`](crate::message::Drafts::heard_before).
    pub fn heard_before(&self, block: Block) -> Block {
        let kept = self.told(0..block).next_back().map_or(0, |(block, _)| block + 1);
        kept.max(self.dropped.min(block))
    }

    /// Takes the start that goes with the next `over`. Any delay makes it seem earlier, and an earlier one ends waits for
    /// absent listeners. So it goes back only with a new time.
    pub fn note_start(&mut self, over: Block, started: Block) {
        let is_same_time = self.over.is_some_and(|last| (1..=over).contains(&last));
        self.started = if is_same_time { self.started.max(started) } else { started };
    }

    /// Takes the listener's time, which goes back only if it was wrong.
    pub fn note_over(&mut self, over: Option<Block>, date: Block) {
        if over.is_some() && over < self.over {
            (self.drafted, self.dropped) = (0, 0);
            self.newest.clear();
        }
        if over.is_none() {
            self.cached.clear();
        }
        let is_astray = over.is_some_and(|over| over.abs_diff(date) > FAR);
        (self.over, self.astray_since) =
            (over, is_astray.then(|| self.astray_since.unwrap_or_else(Instant::now)));
    }

    pub fn note_refused(&mut self, block: Block) {
        let Range { start, end } = self.refused;
        self.refused =
            if (start..end + FAR).contains(&block) { start..end.max(block + 1) } else { block..block + 1 };
        (self.refused_at, self.refusal) = (self.heard(), Some((Instant::now(), self.is_confirmed)));
    }

    pub fn refusal(&self) -> Origin {
        self.refusal.map(origin).unwrap_or_default()
    }

    pub fn origins(&self, digests: &BTreeMap<Block, Digest>) -> BTreeMap<Block, Origin> {
        let of = |(&block, digest): (&Block, &Digest)| {
            let &(checksum, made) = self.newest.get(&block)?;
            (checksum == digest.checksum).then(|| (block, origin(made)))
        };
        digests.iter().filter_map(of).collect()
    }

    /// How many blocks it has of each epoch whose release it has seen. A copy of the past says nothing of that.
    pub fn epochs(&self) -> BTreeMap<u64, u64> {
        let mut epochs = BTreeMap::new();
        self.seals.keys().for_each(|&(_, epoch)| *epochs.entry(epoch).or_default() += 1);
        epochs.retain(|&epoch, _| self.released_in(epoch) > 0);
        epochs
    }

    pub fn note_lacking(&mut self, bytes: u32, of: &Digest) {
        self.lacking += (bytes as f32 / of.length as f32 - self.lacking) / LACKING_BLOCKS;
    }

    pub fn note_loss(&mut self, draft: &Digest) {
        self.loss += (draft.gap_bytes() as f32 / draft.length as f32 - self.loss) / LOSS_BLOCKS;
    }

    /// Takes in an entry that is on the disk.
    pub fn add_written(&mut self, Label { block, entry, .. }: Label, place: Place) {
        // Unless it is found at a start, it may have been believed while it was being written.
        if let Entry::Undated(digest, leads) = &entry
            && !self.versions.contains_key(&(block, digest.checksum))
        {
            self.undated.insert((block, digest.checksum), *leads);
        }
        match entry {
            Entry::Version(digest) | Entry::Undated(digest, _) => {
                self.add_placed(block, Version { digest, place: Some(place), base: None })
            }
            Entry::Mended(digest, draft) => {
                let draft = self.versions.get(&(block, draft)).filter(|it| it.base.is_none());
                match draft.and_then(|it| Some(Box::new((it.digest.clone(), it.place?)))) {
                    base @ Some(_) => self.add_placed(block, Version { digest, place: Some(place), base }),
                    // The draft has been freed or lost.
                    None if self.has_written(block, Some(digest.checksum)) => {}
                    None => self.forget((block, digest.checksum)),
                }
            }
            Entry::Sender(sender) => {
                self.route = Some((block, Noted { sender: Some(sender), delay: None, taken_on_trust: None }))
            }
            Entry::Route(sender, delay) => {
                self.route = Some((block, Noted { sender: Some(sender), delay, taken_on_trust: None }))
            }
            Entry::Noted(noted) => self.route = Some((block, noted)),
            Entry::Aside { position, checksum } => _ = self.aside.insert(position, (checksum, place)),
            // It has been added again since.
            Entry::Withdrawn(checksum) if self.unwritten.contains_key(&(block, checksum)) => {}
            Entry::Withdrawn(checksum) => self.forget((block, checksum)),
            Entry::Accepted(positions) => self.accept(positions),
            Entry::Seal { epoch, checksum, released } => {
                self.note_release(epoch, released);
                // A write that was torn may have left the record without its samples, and was never acknowledged.
                if !self.has_written(block, checksum) {
                    return;
                }
                checksum.into_iter().for_each(|it| _ = self.undated.remove(&(block, it)));
                self.seals
                    .extract_if((block, 0)..(block + 1, 0), |_, _| planted(Bug::KeepEpochsApart))
                    .count();
                self.seals.insert((block, epoch), Seal { checksum, segment: place.segment });
            }
        }
    }

    fn add_placed(&mut self, block: Block, version: Version) {
        let key = (block, version.digest.checksum);
        self.versions.insert(key, version);
        // Memory is set aside only for the antennas that a worker listens to.
        self.cached.extend(self.unwritten.remove_entry(&key).filter(|_| self.over.is_some()));
        if self.cached.len() > CACHED {
            self.cached.pop_front();
        }
    }

    pub fn forget(&mut self, key: (Block, u32)) {
        self.versions.remove(&key);
        self.unwritten.remove(&key);
        self.undecided.remove(&key);
        self.undated.remove(&key);
    }

    /// Forgets the entries in a segment, none of which is after `newest`. As a witness, it must still list its last seals.
    pub fn free(&mut self, segment: u32, newest: Block) {
        let is_in = |place: Place| place.segment == segment;
        self.versions.extract_if(..(newest + 1, 0), |_, version| version.places().any(is_in)).count();
        let held = self.held_in().map(|epoch| (self.released_in(epoch), epoch));
        let is_last =
            |&(block, of): &(Block, u64)| held.is_some_and(|(next, epoch)| of == epoch && block >= next);
        self.seals
            .extract_if(..(newest + 1, 0), |key, seal| seal.segment == segment && !is_last(key))
            .count();
        self.undated.retain(|key, _| self.versions.contains_key(key));
        self.aside.retain(|_, (_, place)| !is_in(*place));
        self.accepted_aside.retain(|_, (_, place)| !is_in(*place));
    }

    pub fn in_memory(&self, key: (Block, u32)) -> Option<Bytes> {
        let cached = || self.cached.iter().find(|(cached, _)| *cached == key).map(|(_, samples)| samples);
        self.unwritten.get(&key).or_else(cached).cloned()
    }

    pub fn seal(&self, block: Block, epoch: u64) -> Option<Seal> {
        let any = self.seals.range((block, 0)..(block + 1, 0)).next().filter(|_| planted(Bug::EpochFromLog));
        any.map(|(_, seal)| seal).or(self.seals.get(&(block, epoch))).copied()
    }

    /// Whether it has a block as an epoch sealed it, with its samples.
    pub fn has_sealed(&self, block: Block, epoch: u64) -> bool {
        self.seals.get(&(block, epoch)).is_some_and(|seal| self.has_written(block, seal.checksum))
    }

    /// The unbroken runs of these blocks that it has, as an epoch sealed them.
    pub fn holdings(&self, epoch: u64, within: Range<Block>) -> Vec<Range<Block>> {
        let keys = self.seals.range((within.start, 0)..).map(|(key, _)| *key);
        let mut runs = Vec::<Range<Block>>::new();
        for (block, of) in keys.take_while(|&(block, _)| block < within.end) {
            match runs.last_mut() {
                _ if of != epoch || !self.has_sealed(block, epoch) => {}
                Some(run) if run.end == block => run.end += 1,
                _ => runs.push(block..block + 1),
            }
        }
        runs
    }

    /// The block from which it has all that is sealed.
    pub fn whole_from(&self) -> Option<Block> {
        let (mut from, mut next_start) = (None, None);
        for epoch in self.history.iter().rev() {
            let end = next_start.replace(epoch.start).unwrap_or_else(|| self.released_in(epoch.id));
            let mut block = end.max(epoch.first_sealed);
            for (&(earlier, _), _) in self
                .seals
                .range((epoch.first_sealed, 0)..(block, 0))
                .rev()
                .filter(|((_, of), _)| *of == epoch.id)
            {
                if earlier + 1 < block || !self.has_sealed(earlier, epoch.id) {
                    break;
                }
                (block, from) = (earlier, Some(earlier));
            }
            if block > epoch.first_sealed || epoch.doubt.is_some() {
                break;
            }
        }
        from
    }

    fn has_written(&self, block: Block, checksum: Option<u32>) -> bool {
        checksum
            .is_none_or(|checksum| self.versions.get(&(block, checksum)).is_some_and(|it| it.place.is_some()))
    }

    /// The epoch in which this process holds the station now.
    pub fn held_in(&self) -> Option<u64> {
        self.named_in.filter(|epoch| !self.fenced.contains(epoch))
    }

    /// The segments that have entries of the blocks around its owner's next.
    pub fn segments_at_work(&self) -> impl Iterator<Item = u32> {
        self.held_in().map(|epoch| self.released_in(epoch)).into_iter().flat_map(|next| {
            let (first, end) = (next.saturating_sub(WINDOW), next + WINDOW + 1);
            let versions = self.versions.range((first, 0)..(end, 0)).flat_map(|(_, it)| it.places());
            let seals = self.seals.range((first, 0)..(end, 0)).map(|(_, it)| it.segment);
            versions.map(|place| place.segment).chain(seals)
        })
    }

    pub fn released_in(&self, epoch: u64) -> Block {
        self.released.get(&epoch).copied().unwrap_or(0)
    }

    pub fn note_release(&mut self, epoch: u64, released: Block) {
        let known = self.released.entry(epoch).or_default();
        *known = released.max(*known);
    }

    /// The fullest version of each of the first blocks that it has, from one on. Among equals the newest draft wins.
    pub fn digests(&self, from: Block, most: u64) -> BTreeMap<Block, Digest> {
        let mut digests = BTreeMap::<_, Digest>::new();
        for (block, digest) in self.told(from..Block::MAX) {
            let rank =
                |it: &Digest| (it.gap_bytes(), self.newest.get(&block).map(|it| it.0) != Some(it.checksum));
            match digests.get(&block) {
                None if digests.len() as u64 == most => break,
                Some(other) if rank(other) <= rank(digest) => {}
                _ => _ = digests.insert(block, digest.clone()),
            }
        }
        digests
    }

    /// The versions that have frames which these lack.
    pub fn others(&self, digests: &BTreeMap<Block, Digest>) -> Vec<(Block, Digest)> {
        let mut others = Vec::new();
        for (&block, Digest { gaps, .. }) in digests {
            let versions = self.told(block..block + 1).map(|(_, it)| it);
            others
                .extend(versions.filter(|it| common(gaps, &it.gaps) != *gaps).map(|it| (block, it.clone())));
        }
        others
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::planted::PLANTED;

    /// Few seeds of the simulation get to read a block that two epochs have sealed differently.
    #[test]
    fn a_block_is_read_as_the_given_epoch_sealed_it() {
        let mut shelf = Shelf::default();
        for (epoch, checksum) in [(1, None), (2, Some(22))] {
            shelf.seals.insert((7, epoch), Seal { checksum, segment: 0 });
        }
        for bug in [Some(Bug::EpochFromLog), None] {
            PLANTED.set(bug);
            let read = [1, 2, 3].map(|epoch| shelf.seal(7, epoch).map(|seal| seal.checksum));
            assert_eq!(read == [Some(None), Some(Some(22)), None], bug.is_none());
        }
    }

    #[test]
    fn only_a_brief_jump_that_is_over_is_forgotten() {
        for (length, is_right_again, left) in
            [(10, true, 0..0), (10, false, 1050..1060), (60, true, 1050..1110)]
        {
            let mut shelf = Shelf::default();
            for now in 1000..1000 + length {
                shelf.note_over(Some(now), now);
                shelf.note_refused(now + 50);
            }
            shelf.note_draft(if is_right_again { 1000 + length } else { 999 }, 0);
            assert_eq!(shelf.refused, left);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_draft_is_as_old_as_its_frames_however_long_it_waited() {
        let (mut shelf, wait) = (Shelf::default(), Duration::from_secs(1));
        let [first, fuller] = [1, 2].map(|it| crate::Content::new(vec![it; 8].into(), [].into()).digest);
        shelf.note_judged(7, first.checksum);
        for (digest, age) in [(first, wait), (fuller, Duration::ZERO)] {
            tokio::time::advance(wait).await;
            shelf.note_draft(7, digest.checksum);
            assert_eq!(shelf.origins(&[(7, digest)].into())[&7].ago, age);
        }
    }
}
