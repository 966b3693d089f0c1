//! A job that reads every station, and holds the journal to its promises.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, sleep_until};

use super::drafts::Drafted;
use super::world::{LARGE_DISK, LEASE, Life, Node, Sim};
use super::{FIRST_BLOCK, RATE, STATIONS, frame, milliseconds};
use crate::epoch::epoch_of;
use crate::{
    BLOCK_TIME, Block, Cluster, Plan, Reader, Reply, Request, Station, find_lost, give_up_absent,
    give_up_lost,
};

/// After a repair, the job has this long to read all that was heard by then.
const CATCH_UP: Duration = Duration::from_secs(15);
/// With no spare, a disk that is too small for the job holds it up until the listeners' have filled too, which takes less than this.
const FILLING: Duration = Duration::from_secs(300);

/// A promise that was broken, at a station and a block since dusk.
#[derive(Clone, Debug, PartialEq)]
pub enum Broken {
    /// It was read twice, with different bytes.
    Changed(usize, usize),
    /// It has bytes that no antenna sent.
    Invented(usize, usize),
    /// It was read once, is still kept, and cannot be read again.
    Lost(usize, usize),
    /// One of its station's holders has no copy, long after the faults.
    TooFewCopies(usize, usize),
    /// It lacks a frame that a listener had drafted.
    FalseGap(usize, usize),
    /// It is kept, and no holder lists its gaps, or one lists other gaps than were read.
    Unlisted(usize, usize),
    /// It is not released, though the faults have stopped.
    Stuck(usize, usize),
    /// The disk of this machine, which is no station, took so many blocks beyond its size.
    Oversize(usize, usize),
}

impl Broken {
    pub fn place(&self) -> (Station, Block) {
        use Broken::*;
        let (Changed(station, index)
        | Invented(station, index)
        | Lost(station, index)
        | TooFewCopies(station, index)
        | FalseGap(station, index)
        | Unlisted(station, index)
        | Oversize(station, index)
        | Stuck(station, index)) = *self;
        (station as Station, FIRST_BLOCK + index as Block)
    }
}

#[derive(Default)]
struct Seen {
    blocks: [Vec<Bytes>; STATIONS],
    paused_until: Option<Instant>,
}

#[derive(Clone)]
pub struct Job {
    sim: Sim,
    dusk: Instant,
    trims: bool,
    seen: Arc<Mutex<Seen>>,
}

impl Job {
    pub fn start(sim: &Sim, dusk: Instant, trims: bool) -> Self {
        let job = Self { sim: sim.clone(), dusk, trims, seen: Arc::default() };
        (0..STATIONS).for_each(|station| _ = tokio::spawn(job.clone().read(station)));
        tokio::spawn(job.clone().take_checkpoints());
        job
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().unwrap()
    }

    async fn read(self, station: usize) {
        let follow = |plan: Plan| (plan.machines.clone(), Reader::by_plan(station as Station, None, plan));
        let ((mut machines, mut reader), node) = (follow(self.sim.lock().plan()), Node::apart(&self.sim));
        let mut renewed_at = Instant::now();
        loop {
            let (next, paused_until) = {
                let seen = self.seen();
                (FIRST_BLOCK + seen.blocks[station].len() as Block, seen.paused_until)
            };
            sleep_until(paused_until.unwrap_or(self.dusk)).await;
            let read = reader.read(&node, next).await;
            if renewed_at.elapsed() >= LEASE {
                let plan = self.sim.lock().plan();
                renewed_at = Instant::now();
                if plan.machines != machines {
                    (machines, reader) = follow(plan);
                    continue;
                }
            }
            if let Ok(Some(samples)) = read {
                self.seen().blocks[station].push(samples);
                self.sim.lock().read[station] = next + 1;
            }
        }
    }

    async fn take_checkpoints(self) {
        loop {
            sleep(Duration::from_secs(1)).await;
            let read = self.seen().blocks.each_ref().map(|blocks| FIRST_BLOCK + blocks.len() as Block);
            let (plan, holders) = {
                let mut state = self.sim.lock();
                if self.seen().paused_until < Some(Instant::now()) {
                    state.marks = read;
                }
                if self.trims {
                    state.keep =
                        state.keep.max(state.marks.into_iter().min().unwrap() - state.checkpoint_lag);
                }
                let lives =
                    state.machines.iter().filter(|it| !it.has_old_plan).flat_map(|machine| &machine.life);
                (state.plan(), Vec::from_iter(lives.map(|life| life.holder.clone())))
            };
            holders.iter().for_each(|holder| holder.follow(plan.clone()));
        }
    }

    pub async fn pause(&self, time: Duration) {
        self.seen().paused_until = Some(Instant::now() + time);
        sleep(time - Duration::from_secs(5)).await;
    }

    pub fn lag(&self) -> Duration {
        let read = self.seen().blocks.iter().map(Vec::len).min().unwrap();
        self.dusk.elapsed().saturating_sub(BLOCK_TIME * read as u32)
    }

    /// Waits until every station is read up to what is now the present.
    pub async fn catch_up(&self) -> Result<(), Broken> {
        let present = (self.dusk.elapsed().as_millis() / BLOCK_TIME.as_millis()) as usize;
        let (mut deadline, silence) = (Instant::now() + CATCH_UP, self.sim.lock().silence.clone());
        // Listeners that have restarted know no time until the antennas are back.
        if silence.contains(&(FIRST_BLOCK + present as Block)) {
            deadline = deadline.max(self.dusk + BLOCK_TIME * (silence.end + 20 - FIRST_BLOCK) as u32);
        }
        let latest = deadline + FILLING;
        for station in 0..STATIONS {
            while self.seen().blocks[station].len() < present {
                if self.sim.lock().waits_for_room(station as Station) {
                    deadline = deadline.max(latest.min(Instant::now() + CATCH_UP));
                }
                if Instant::now() > deadline {
                    return Err(Broken::Stuck(station, self.seen().blocks[station].len()));
                }
                sleep(milliseconds(500)).await;
            }
        }
        Ok(())
    }

    /// The operator steps in only where the docs say that the job waits for that. A wait for a silent listener must end by
    /// itself, if the disks can fill.
    pub async fn catch_up_without_the_destroyed(&self) -> Result<(), Broken> {
        let (can_fill, filled_at) =
            (self.sim.lock().machines[0].capacity < LARGE_DISK, Instant::now() + FILLING);
        let mut has_waited = false;
        loop {
            let Err(stuck) = self.catch_up().await else { return Ok(()) };
            let (state, mut needs_the_operator) = (self.sim.lock(), false);
            // With a full disk, a silence is released only in steps of 100 blocks.
            let is_behind = |&(station, block): &(Station, Block)| {
                block + 100 + 100 * u64::from(state.lacks_room(station)) < state.date()
            };
            // The deadline may have come just before the end of the last try.
            let has_just_ended = std::mem::take(&mut has_waited);
            for (station, block) in (0..).zip(state.read).filter(is_behind).chain([stuck.place()]) {
                let is_awaiting = state.awaits_a_silent_listener(station, block);
                has_waited |= is_awaiting;
                if state.needs_the_operator(station, block) || is_awaiting && !can_fill {
                    needs_the_operator = true;
                } else if !(is_awaiting || has_just_ended) || Instant::now() > filled_at {
                    return Err(Broken::Stuck(station.into(), (block - FIRST_BLOCK) as usize));
                }
            }
            if needs_the_operator {
                break;
            }
        }
        self.give_up().await;
        self.catch_up().await
    }

    pub async fn give_up(&self) {
        let node = Node::apart(&self.sim);
        for station in 0..STATIONS as Station {
            let blocks = self.sim.lock().keep..Block::MAX;
            for _ in 0..100 {
                if find_lost(&node, station, blocks.clone()).await.is_ok() {
                    give_up_absent(&node, station, blocks.clone()).await.unwrap();
                    if let Ok(lost) = find_lost(&node, station, blocks.clone()).await {
                        give_up_lost(&node, station, &lost).await.unwrap();
                        break;
                    }
                }
                sleep(Duration::from_secs(1)).await;
            }
        }
    }

    /// Two more machines may be lost once history has been copied, which goes at twice the pace of the sky.
    pub async fn await_copies(&self) {
        let kept = self.dusk.elapsed() - BLOCK_TIME * (self.sim.lock().keep - FIRST_BLOCK) as u32;
        sleep(kept / 2 + Duration::from_secs(8)).await;
    }

    /// Each present holder must have every block that is kept.
    pub async fn count_copies(&self) -> Result<(), Broken> {
        let deadline = Instant::now() + Duration::from_secs(60);
        for station in 0..STATIONS {
            let blocks = self.seen().blocks[station].len();
            for index in 0..blocks {
                while self.lacks_copy(station as Station, FIRST_BLOCK + index as Block) {
                    if Instant::now() > deadline {
                        return Err(Broken::TooFewCopies(station, index));
                    }
                    sleep(milliseconds(500)).await;
                }
            }
        }
        Ok(())
    }

    fn lacks_copy(&self, station: Station, block: Block) -> bool {
        let state = self.sim.lock();
        let history = &state.logs[&station];
        let (epoch, holders) =
            (&history[epoch_of(history, block).unwrap()], history.last().unwrap().addresses());
        let machines =
            (0..).zip(&state.machines).filter(|(index, _)| holders.contains(&super::address(*index)));
        let has_it = |life: &&Life| life.holder.has_sealed(station, block, epoch.id);
        block >= epoch.first_sealed.max(state.keep)
            && machines.flat_map(|(_, it)| &it.life).filter(has_it).count() < 3
    }

    /// Reads the kept blocks again, as other workers would.
    pub async fn replay(&self) -> Result<(), Broken> {
        for station in 0..STATIONS {
            let blocks = self.seen().blocks[station].len();
            self.replay_station(station, blocks, false).await?;
        }
        Ok(())
    }

    async fn replay_station(&self, station: usize, blocks: usize, may_be_lost: bool) -> Result<(), Broken> {
        let (node, count) = (Node::apart(&self.sim), self.sim.lock().machines.len());
        let readers = Vec::from_iter(
            (0..count).map(|here| Reader::new(station as Station, Some(super::address(here)))),
        );
        let is_kept = |index: usize| FIRST_BLOCK + index as Block >= self.sim.lock().keep;
        for index in (0..blocks).rev().take_while(|&index| is_kept(index)) {
            let reader = &readers[self.sim.lock().random.usize(..count)];
            match reader.read(&node, FIRST_BLOCK + index as Block).await.ok().flatten() {
                Some(samples) if samples != self.seen().blocks[station][index] => {
                    return Err(Broken::Changed(station, index));
                }
                None if !may_be_lost && is_kept(index) => return Err(Broken::Lost(station, index)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whatever has befallen them, holders can list the gaps of every block that is kept, just as they were read.
    pub async fn compare_listed_gaps(&self) -> Result<(), Broken> {
        let (node, count) = (Node::apart(&self.sim), self.sim.lock().machines.len());
        for station in 0..STATIONS {
            let (blocks, keep) = (self.seen().blocks[station].clone(), || self.sim.lock().keep);
            // The last ones are known to be released only to their owner.
            let (mut from, end) = (keep(), FIRST_BLOCK + blocks.len() as Block - 8);
            while from < end {
                // A longer stretch could have more gaps than one answer lists.
                let (within, mut reached) =
                    (RATE.positions(from).start..RATE.positions(end.min(from + 150)).start, from);
                for machine in 0..count {
                    let request = Request::Gaps { station: station as Station, within: within.clone() };
                    let Ok(Reply::Gaps(gaps, _)) = node.call(super::address(machine), request).await else {
                        continue;
                    };
                    reached = reached.max(RATE.block(gaps.known_to));
                    for block in from..RATE.block(gaps.known_to) {
                        let index = (block - FIRST_BLOCK) as usize;
                        let is_listed_right = |(at, position): (usize, u64)| {
                            let is_gap = blocks[index].get(at..at + 8).is_none_or(|read| read == [0; 8]);
                            is_gap == gaps.ranges.iter().any(|gap| gap.contains(&position))
                        };
                        if !(0..).step_by(8).zip(RATE.positions(block).step_by(8)).all(is_listed_right) {
                            return Err(Broken::Unlisted(station, index));
                        }
                    }
                }
                if reached.max(keep()) == from {
                    return Err(Broken::Unlisted(station, (from - FIRST_BLOCK) as usize));
                }
                from = reached.max(keep());
            }
        }
        Ok(())
    }

    /// Any number of machines are harmed, which ends the job's run. What its checkpoint used may then be lost,
    /// but must not change. Once that is given up, every block can be read.
    pub async fn meet_disaster(&self) -> Result<(), Broken> {
        sleep(Duration::from_secs(5)).await;
        self.seen().paused_until = Some(Instant::now() + Duration::from_secs(9999));
        self.sim.storm(usize::MAX).await;
        self.sim.replace_destroyed().await;
        sleep(Duration::from_secs(10)).await;
        for station in 0..STATIONS {
            let used = (self.sim.lock().marks[station] - FIRST_BLOCK) as usize;
            self.replay_station(station, used, true).await?;
        }
        sleep(Duration::from_secs(20)).await;
        self.give_up().await;
        let (node, kept) = (Node::apart(&self.sim), self.sim.lock().keep);
        let (present, deadline) = (node.date(), Instant::now() + CATCH_UP);
        for station in 0..STATIONS {
            let reader = Reader::new(station as Station, None);
            for block in kept..present {
                while !matches!(reader.read(&node, block).await, Ok(Some(_))) {
                    if Instant::now() > deadline {
                        return Err(Broken::Stuck(station, (block - FIRST_BLOCK) as usize));
                    }
                }
            }
        }
        Ok(())
    }

    /// A record is larger than a block here, so records alone can use up the room that is left for both stations' tails.
    pub fn check_sizes(&self) -> Result<(), Broken> {
        let state = self.sim.lock();
        let mut excesses = state.machines.iter().map(|machine| machine.excess.1 as usize).enumerate();
        excesses
            .find(|&(_, blocks)| blocks > 8 * STATIONS)
            .map_or(Ok(()), |(it, blocks)| Err(Broken::Oversize(it, blocks)))
    }

    pub fn check_gaps(&self) -> Result<(), Broken> {
        let (state, seen) = (self.sim.lock(), self.seen());
        for (station, blocks) in seen.blocks.iter().enumerate() {
            let key = station as Station;
            for (index, (block, samples)) in (FIRST_BLOCK..).zip(blocks).enumerate() {
                let decided_at = state.decided_at(key, block).expect("it was read");
                // A listener that is down is done without if another
                // went on hearing the antenna, or if that was silent for all when it was lost.
                let is_done_without = |machine: usize| {
                    let silence = &state.silence;
                    let was_silent = (silence.end..silence.end + 400).contains(&block)
                        && state.was_lost(machine, silence.start..silence.end + 40);
                    state.was_lost(machine, block - 20..state.date_at(decided_at).max(block) + 1)
                        && (was_silent
                            || state
                                .heard
                                .range((key, block - 10, 0)..(key, block + 10, 0))
                                .any(|it| it.2 != machine))
                };
                for (at, position) in (0..).step_by(8).zip(RATE.positions(block).step_by(8)) {
                    let has_it = |draft: &&Drafted| draft.had(at, decided_at);
                    let was_drafted =
                        state.drafted.get(&(key, block)).into_iter().flatten().filter(has_it).any(|it| {
                            it.is_a_holders(&state.logs[&key], block)
                                || !is_done_without(it.machine)
                                    && !state.was_given_up(it.machine, (key, block), decided_at)
                        });
                    match samples.get(at as usize..at as usize + 8).unwrap_or(&[0; 8]) {
                        [0, 0, 0, 0, 0, 0, 0, 0]
                            if was_drafted && !state.decisions.without_room.contains(&(key, block)) =>
                        {
                            return Err(Broken::FalseGap(station, index));
                        }
                        read if read == [0; 8]
                            || read == frame(position, 1)
                            || read == frame(position, 2) => {}
                        _ => return Err(Broken::Invented(station, index)),
                    }
                }
            }
        }
        Ok(())
    }

    /// How many of a station's frames in these seconds were not read as they were sent.
    pub fn flaws(&self, station: usize, seconds: Range<usize>) -> usize {
        let (seen, mut flaws) = (self.seen(), 0);
        for index in 10 * seconds.start..10 * seconds.end {
            let mut read = seen.blocks[station].get(index).map_or(&[][..], |block| block).chunks(8);
            let sent =
                RATE.positions(FIRST_BLOCK + index as Block).step_by(8).map(|position| frame(position, 1));
            flaws += sent.filter(|sent| read.next() != Some(sent)).count();
        }
        flaws
    }

    /// Whether the frame at a position was read as zeros.
    pub fn has_gap(&self, station: usize, position: u64) -> bool {
        let block = RATE.block(position);
        let at = (position - RATE.positions(block).start) as usize;
        let samples = &self.seen().blocks[station][(block - FIRST_BLOCK) as usize];
        samples.get(at..at + 8).is_none_or(|read| read == [0; 8])
    }

    pub fn digest(&self) -> Result<u32, Broken> {
        Ok(crc32fast::hash(&self.seen().blocks.concat().concat()))
    }
}
