//! Drafts that the stream must do without. Frames that a listener brings back after they have become gaps are set aside.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use tokio::time::sleep;

use super::{Entry, Holder, Label};
use crate::assembler::Frame;
use crate::block::common;
use crate::world::announce;
use crate::{Block, Digest, Epoch, Gaps, Reply, Request, Station, World};

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl<W: World> Holder<W> {
    /// How often it has set samples aside that are older than others which it had.
    pub fn salvages(&self) -> u64 {
        self.lock().salvages
    }

    /// Takes back for good these stations' drafts that no epoch has sealed, from a segment on.
    pub async fn withdraw_drafts(&self, stations: &[Station], first_segment: u32) -> Result<()> {
        for &station in stations {
            let state = &mut *self.lock();
            let Some(shelf) = state.shelves.get(&station) else { continue };
            for (&(block, checksum), version) in &shelf.versions {
                let is_sealed = shelf.seals.range((block, 0)..(block + 1, 0)).next().is_some();
                if !is_sealed && version.place.is_none_or(|place| place.segment >= first_segment) {
                    state.space.push(
                        Label { station, block, entry: Entry::Withdrawn(checksum) },
                        Default::default(),
                    );
                }
            }
        }
        self.sync().await
    }

    /// Goes once through each stretch that was decided without this machine. It never returns.
    pub(super) async fn keep_salvaging(&self, station: Station) {
        let mut done = Vec::<Range<Block>>::new();
        loop {
            sleep(LOOK_EVERY).await;
            let history = self.lock().shelf(station).history.clone();
            let mut was_given_up = false;
            for pair in history.windows(2) {
                let is_absent = pair[0].absent.contains(&self.me.address);
                was_given_up = is_absent && (was_given_up || pair[0].gives_up);
                let blocks =
                    if pair[0].doubt.is_some() { pair[0].first_sealed } else { pair[0].start }..pair[1].start;
                if is_absent
                    && !done.contains(&blocks)
                    && self.salvage(station, &history, blocks.clone(), was_given_up).await.is_ok()
                {
                    done.push(blocks);
                }
            }
        }
    }

    async fn salvage(
        &self,
        station: Station,
        history: &[Epoch],
        Range { start, end }: Range<Block>,
        was_given_up: bool,
    ) -> Result<()> {
        let (mut after, mut has_announced) = (Included((start, 0)), false);
        let next = |after| {
            let mut state = self.lock();
            let (&key, version) = state.shelf(station).versions.range((after, Unbounded)).next()?;
            (key.0 < end).then(|| (key, version.digest.clone()))
        };
        while let Some((key, digest)) = next(after) {
            // Holders place gaps by the epochs that they have read.
            if !std::mem::replace(&mut has_announced, true) {
                announce(&self.world, station, history).await;
            }
            let (rate, holders) = (self.lock().plan.rate, history[history.len() - 1].addresses());
            let within = rate.positions(key.0).start..rate.positions(end).start;
            let ask = |holder| self.ask(holder, Request::Gaps { station, within: within.clone() });
            let gaps = |reply| if let Reply::Gaps(gaps, _) = reply { gaps } else { Gaps::default() };
            let answers = try_join_all(holders.map(ask)).await?.into_iter().map(gaps);
            let Gaps { known_to, mut ranges, .. } = answers.max_by_key(|it| it.known_to).unwrap_or_default();
            // The holders have overwritten it, so any frame may be a gap. A sealed one is none.
            let is_sealed =
                self.lock().shelf(station).seals.range((key.0, 0)..(key.0 + 1, 0)).next().is_some();
            if was_given_up && known_to <= within.start && !is_sealed {
                ranges.push(rate.positions(key.0));
            }
            let whole_to = rate.block(ranges.first().map_or(known_to, |first| first.start));
            after = if whole_to > key.0 { Included((whole_to, 0)) } else { Excluded(key) };
            self.salvage_draft(station, key.0, digest, &ranges).await?;
        }
        Ok(())
    }

    async fn salvage_draft(
        &self,
        station: Station,
        block: Block,
        draft: Digest,
        gaps: &[Range<u64>],
    ) -> Result<()> {
        let within = self.lock().plan.rate.positions(block);
        let offset = |position: u64| (position.min(within.end) - within.start) as u32;
        let gaps =
            gaps.iter().take_while(|it| it.start < within.end).map(|it| offset(it.start)..offset(it.end));
        let late = common(&Vec::from_iter(gaps), &draft.frames());
        if late.is_empty() {
            return Ok(());
        }
        let Some(content) = self.load(station, block, draft.checksum).await else { return Ok(()) };
        for Range { start, end } in late {
            let samples = content.samples.slice(start as usize..end as usize);
            let frame = Frame { station, position: within.start + u64::from(start), samples };
            ensure!(self.set_aside(&mut self.lock(), frame), "its disk has no room");
        }
        self.sync().await?;
        // What a draft has is not exported.
        self.lock()
            .space
            .push(Label { station, block, entry: Entry::Withdrawn(draft.checksum) }, Default::default());
        self.sync().await?;
        self.lock().salvages += 1;
        Ok(())
    }
}
