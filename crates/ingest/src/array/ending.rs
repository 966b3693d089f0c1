//! Ending a stopped job's streams where its antennas have fallen silent.
//!
//! They may be heard again at any moment, and a source that has read a sample must get it in every replay. So a cut is
//! first announced, which holds the readers up. Once all must know of it, it is put after all that they can have read.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use kahn_journal::Station;
use tokio::time::{Instant, sleep};

use super::Array;
use super::map::{self, Bound, Change, Cut, Rest};
use super::progress::Cover;
use super::reading::Source;
use crate::Complaints;
use crate::troubles::Troubles;

const SHORTEST_LEASE: Duration = Duration::from_secs(2);
/// Each worker reads the log to renew its lease, so any number of them do that 100 times a second at most.
const LEASE_PER_MACHINE: Duration = Duration::from_millis(10);
/// Far more than two clocks drift apart during a lease.
pub(super) const MARGIN: Duration = Duration::from_millis(200);

/// No samples are handed on by a view of the log that is older than this. No later view has a shorter one, so whoever has
/// announced a cut knows the longest that a reader may have.
pub(super) fn lease(array: &map::Array) -> Duration {
    SHORTEST_LEASE.max(LEASE_PER_MACHINE * array.most_machines)
}

/// Whom samples are read for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// A replay must get the same.
    Job,
    /// It leaves a stopped job's samples free to [give way](super::halts).
    Export,
}

impl Array {
    /// Ends a job's streams. No source may have read beyond `length`, which only a stop in lockstep makes sure of.
    async fn end(&self, folder: &str, length: u64) -> Result<()> {
        let decide = |array: &map::Array| {
            let is_longer = |job: &Bound| job.binding.length.is_none_or(|before| before > length);
            Ok(array.jobs.get(folder).is_some_and(is_longer).then(|| Change::End(folder.into(), length)))
        };
        self.log().await?.change(decide).await
    }

    /// See [`Journal::end`](crate::Journal::end).
    pub(crate) async fn end_streams(
        &self,
        folder: &str,
        mut lengths: BTreeMap<String, u64>,
        troubles: &Troubles,
    ) -> Result<()> {
        if let Some(&length @ 1..) = lengths.values().max() {
            troubles.persist(|| self.end(folder, length)).await?;
        }
        let (mut complaints, mut is_announced) = (Complaints::default(), false);
        while !lengths.is_empty() {
            // A cut never goes back from where it was announced.
            let cover = if is_announced { Cover::Backlog } else { Cover::Heard };
            let progress = troubles.persist(|| self.measure(folder, cover)).await?;
            lengths.retain(|source, _| progress.get(source).is_some_and(|progress| !progress.ended));
            if let Some(source) = lengths.keys().find(|source| progress[*source].is_unknown) {
                complaints
                    .make(format_args!("`{source}` cannot end until three workers with a disk hold it, and have released what its listeners heard. If one is paused, cut off or gone, the job's events name it: bring it back, or run `kahn give-up`"));
                sleep(SHORTEST_LEASE).await;
                continue;
            }
            let rest = |length| match length {
                _ if !is_announced => Rest::Undecided,
                0 => Rest::Nothing,
                _ => Rest::Gap,
            };
            let cut = |(source, &length)| (source, Cut { at: progress[source].durable, rest: rest(length) });
            let cuts = Vec::from_iter(lengths.iter().map(cut));
            troubles.persist(|| self.make_cuts(folder, &cuts)).await?;
            if std::mem::replace(&mut is_announced, true) {
                break;
            } else if !cuts.is_empty() {
                let lease = lease(&self.log().await?.view().state);
                sleep(lease + MARGIN).await;
            }
        }
        Ok(())
    }

    /// Gives a finished job's streams an end, if they lack one, so that its gaps are logged that far and no further.
    pub(super) async fn end_finished(&self, folder: &str) -> Result<()> {
        if self.known_binding(folder).is_none_or(|binding| binding.length.is_some()) {
            return Ok(());
        }
        let progress = self.measure(folder, Cover::Backlog).await?;
        if progress.values().any(|source| source.is_unknown) {
            return Ok(());
        }
        let cuts = progress.iter().map(|(source, it)| (source, Cut { at: it.durable, rest: Rest::Nothing }));
        self.make_cuts(folder, &Vec::from_iter(cuts)).await?;
        self.end(folder, progress.values().map(|source| source.durable).max().unwrap_or(0)).await
    }

    async fn make_cuts(&self, folder: &str, cuts: &[(&String, Cut)]) -> Result<()> {
        let decide = |array: &map::Array| {
            let Some(job) = array.jobs.get(folder) else { return Ok(None) };
            let news = cuts.iter().filter_map(|&(source, cut)| {
                let station = job.binding.stations[source];
                let Some(old) = array.cut(folder, station) else { return Some((station, cut)) };
                let decides = old.rest == Rest::Undecided && cut.rest != Rest::Undecided;
                decides.then_some((station, Cut { at: cut.at.max(old.at), ..cut }))
            });
            let news = BTreeMap::from_iter(news);
            Ok((!news.is_empty()).then(|| Change::Cut(folder.into(), news)))
        };
        self.log().await?.change(decide).await
    }

    /// See [`Journal::read_within`](crate::Journal::read_within).
    pub(crate) async fn read(
        &self,
        (folder, purpose): (&str, Purpose),
        station: Station,
        offset: u64,
        (least, most): (u64, u64),
        patience: Duration,
    ) -> Result<Option<(Vec<Bytes>, bool)>> {
        let log = self.log().await?;
        let known = || {
            let array = &log.view().state;
            let job = array.jobs.get(folder)?;
            Some((
                job.binding.clone(),
                job.moved.blocks.clone(),
                array.cut(folder, station),
                array.halt(folder),
            ))
        };
        loop {
            let map = log.view().state.map.clone();
            let (binding, moved, cut, halt) = known().context("the job was removed")?;
            let mut lengths = (least, most);
            if purpose == Purpose::Job && halt.next_hole.is_some() {
                sleep(patience.min(MARGIN)).await;
                return log.refresh().await.map(|()| None);
            } else if purpose == Purpose::Job && halt.lasts() {
                let end = binding.rate().positions(halt.given_to(&moved).unwrap_or(0)).start;
                let (room, step) = (end.saturating_sub(binding.origin() + offset), least.min(most).max(1));
                if room < step {
                    self.end_halt(folder).await?;
                    continue;
                }
                lengths.1 = most.min(room - room % step);
            }
            let (is_expendable, accepted) = (self.is_expendable(folder), &self.accepted(folder).await?);
            let source = Source {
                folder,
                binding: &binding,
                station,
                holes: &halt.holes,
                moved: &moved,
                is_expendable,
                accepted,
            };
            let read = match cut {
                None => self.read_released(source, offset, lengths, patience).await,
                Some(cut) => self.read_around(cut, source, offset, lengths, patience).await,
            };
            self.renew_lease().await?;
            let array = &log.view().state;
            let has_moved =
                read.is_err() && array.jobs.get(folder).is_some_and(|job| job.moved.blocks != moved);
            // An export may keep what has become a hole since.
            let fits_halt = array.halt(folder) == halt || purpose == Purpose::Export && read.is_ok();
            if !has_moved && fits_halt && array.cut(folder, station) == cut && array.has_map(&map) {
                return read;
            }
        }
    }

    pub(super) async fn renew_lease(&self) -> Result<()> {
        let asked_at = Instant::now();
        let mut until = self.0.lease.lock().await;
        if *until <= asked_at {
            let (renewed_at, log) = (Instant::now(), self.log().await?);
            log.refresh().await?;
            *until = renewed_at + lease(&log.view().state);
        }
        Ok(())
    }

    async fn read_around(
        &self,
        Cut { at, rest }: Cut,
        source: Source<'_>,
        offset: u64,
        (least, most): (u64, u64),
        patience: Duration,
    ) -> Result<Option<(Vec<Bytes>, bool)>> {
        let (real, step) = (at.saturating_sub(offset), least.min(most).max(1));
        let length = if rest == Rest::Nothing { at } else { source.binding.length.unwrap_or(u64::MAX) };
        if real >= step {
            let lengths = (least, most.min(real - real % step));
            return self.read_released(source, offset, lengths, patience).await;
        } else if rest == Rest::Undecided {
            sleep(patience.min(MARGIN)).await;
            return Ok(None);
        }
        let read = self.read_released(source, offset, (real, real), patience).await?;
        let Some((mut pieces, _)) = read else { return Ok(None) };
        let end = offset.saturating_add(most).min(length);
        pieces.push(vec![0; end.saturating_sub(offset + real) as usize].into());
        Ok(Some((pieces, end == length)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AntennaMap;
    use crate::replica::State;

    #[test]
    fn the_lease_grows_with_the_map_and_never_shrinks() {
        let mut array = map::Array::default();
        let leases = [3, 400, 3].map(|machines| {
            array.apply(Change::MapAt(
                AntennaMap {
                    silence: None,
                    spectra: None,
                    sample_rate: 500,
                    sideband: Default::default(),
                    lateness: Duration::ZERO,
                    routes: BTreeMap::new(),
                    spares: (0..machines).map(|port| ([10, 0, 0, 1], port).into()).collect(),
                },
                0,
            ));
            lease(&array).as_secs()
        });
        assert_eq!(leases, [2, 4, 4]);
    }
}
