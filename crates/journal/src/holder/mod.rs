//! A machine's part in the journal.
//!
//! The rules keep two promises: a released block never changes, and no timeout decides that samples never
//! existed.
//!
//! Each station has a log of **epochs**. An epoch names three holders, each by its process and its disk's id,
//! and lasts until the next begins. Any holder or listener may begin the next, and the log picks the winner.
//!
//! # Where an epoch ended
//!
//! A released block is on all three disks, but two of them may come back old or empty, and a disk cannot know
//! that it is old.
//!
//! 1. **A holder that has not restarted is a witness.** It stops acknowledging, and its word is enough.
//! 2. **Otherwise all three must answer**, at least one with its own disk. A disk is sought at every address
//!    of the map. Another disk at its address has no say, and stands for it only once every worker of the map
//!    has answered.
//! 3. **Their blocks must reach what the jobs' logs show as released.** If not, all three are old.
//! 4. **Until then the stretch is in doubt.** After 5 s the next epoch begins at the present, if the last is
//!    surely over: one of its holders has restarted, or the map names none of them. If the antennas are not
//!    heard, the present is the workers' date, and that epoch is dropped again once the stretch is known.
//!    Holders that are only silent are never replaced, since they may be at work behind a partition. So may those
//!    that the map has dropped, but once its lease is over no reader takes what they release.
//!
//! The next holders are chosen after that. A side that lacks most of the listeners waits 3 s longer, so that
//! the other side of a partition wins. After five changes in 10 s, each further one waits longer, up to 2 s.
//!
//! # What is a gap
//!
//! 5. **Every listener is asked before a gap is sealed**, whether or not it is a holder. So are the holders
//!    that were just replaced, and the listeners that a new map has dropped since.
//! 6. **A listener that is out of reach is waited for,** since it may be paused or cut off, until the disks are
//!    about to fill or the operator gives it up. It is not awaited in a silence that its own signs in the store
//!    report, as of a dead antenna. Once its address has refused connections for 4 s, and it has left no sign, it
//!    is lost. It is then done without, unless the antenna may have been lost with it: a silence is in doubt if it
//!    began within a second or so of that listener's loss, if no other listener was running, or if most listeners
//!    are out of reach. A job that starts after the awaited blocks does not wait: they are left in doubt.
//! 7. **A silence that ends over 5 s after the workers' date is in doubt**, until that date comes. If the
//!    antennas return to the workers' date first, the epochs of the wrong time are dropped.
//!
//! # When a holder is replaced
//!
//! | what happens | result |
//! | --- | --- |
//! | a holder dies | another worker takes its place at once, and is sent every block. No gap, if another listener is up |
//! | a holder is silent for 1 to 2 s, or syncs far slower than another | the same. A slow one comes back once its disk is quick again |
//! | a holder's machine is held up for 0.4 s three times in 40 s | the same, if the map has a fourth worker. It comes back once that has stopped |
//! | an owner falls ever further behind for 10 s, or is behind and answers late for 3 s | the same, unless it waits for a listener |
//! | its antenna is behind, and a holder misses over 30% of its frames, and twice what another listener does | the same, if the map has a fourth worker. It comes back once it hears and answers as the others do |
//! | all machines are slow to answer | none is replaced, and calls get longer |
//! | a listener misses over half of its frames for seconds, and the others almost none | the same, if the map has a fourth worker. It comes back once it hears again |
//! | an owner releases nothing in two epochs with the same holders | the same |
//! | a holder's disk is full, and another worker's has room | the same. A listener comes back once it has room |
//! | a listener comes back | it is a holder again |

mod adoption;
mod answers;
mod aside;
mod borrowing;
mod change;
mod choice;
mod copying;
mod dating;
mod deadline;
mod duty;
mod gaps;
mod health;
mod hearing;
mod joining;
mod owner;
mod reach;
mod salvage;
mod settling;
mod shelf;
mod space;
mod starvation;
mod vigil;
mod vote;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

pub use self::deadline::Leeway;
pub(crate) use self::shelf::Entry;
pub use self::shelf::Label;
use self::shelf::Shelf;
#[cfg(test)]
pub(crate) use self::space::ENTRY_BYTES;
use self::space::Space;
pub use self::space::held_bytes;
use crate::assembler::{Noted, Rate, Ruling, Statement};
use crate::block::{FAR, blocks};
use crate::{Block, Content, Epoch, Heard, Kept, Member, Notice, Place, Station, World};

/// An owner seals at most this many blocks beyond those that it has released.
const WINDOW: u64 = 8;
/// After a slow round it decides twice as many blocks as that lasted, up to this many. A slow listener then costs one wait for all.
const LONGEST_ROUND: u64 = 4 * WINDOW;

/// What the cluster wants of its holders.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The antennas' sample rate.
    pub rate: Rate,
    /// Where each antenna sends: one to three machines, of which the first that is up owns it.
    pub listeners: BTreeMap<Station, Vec<SocketAddr>>,
    /// The date at which a new map took each former listener from a station.
    pub dropped: BTreeMap<Station, BTreeMap<SocketAddr, Block>>,
    /// What the operator has said of routes' delays.
    pub statements: BTreeMap<Station, Statement>,
    /// Every machine that may stand in for a holder.
    pub machines: Vec<SocketAddr>,
    /// Their failure domains.
    pub domains: Arc<kahn_retry::Domains>,
    /// What jobs keep.
    pub kept: Kept,
    /// How long after a new map a job may still be given samples by the old one.
    pub lease: Duration,
    /// The logs may have forgotten the release of blocks before this one. Only an epoch passes over a silence there.
    pub restored_at: Block,
}

struct State {
    plan: Plan,
    shelves: BTreeMap<Station, Shelf>,
    has_new_station: Arc<Notify>,
    space: Space,
    /// Oldest first.
    held_up_at: [Option<Instant>; starvation::HOLD_UPS],
    ticked_at: Instant,
    /// See [`Holder::salvages`].
    salvages: u64,
    /// The machines that have let a call run out and not answered since, and when each was last wanted.
    silent: BTreeMap<SocketAddr, Instant>,
    vigils: BTreeMap<SocketAddr, vigil::Vigil>,
    /// What other machines have released, while this one's listener knows no time.
    borrowed_time: Option<Block>,
    /// When its listener last said [`Heard::Astray`], and by how many blocks that antenna was ahead of the date.
    astray: Option<(Instant, i64)>,
    /// Whether other machines' antennas sided with its date, when that was asked, and what the date then was.
    date_checked: Option<(bool, Instant, Block)>,
    /// Those that its listener has yet to follow.
    rulings: BTreeMap<Station, Ruling>,
}

impl State {
    fn shelf(&mut self, station: Station) -> &mut Shelf {
        self.shelves.entry(station).or_insert_with(|| {
            self.has_new_station.notify_one();
            Shelf::default()
        })
    }

    fn add_version(&mut self, station: Station, block: Block, Content { digest, samples }: Content) {
        if !self.shelf(station).claim((block, digest.checksum)) {
            self.space.push(Label { station, block, entry: Entry::Version(digest.clone()) }, samples.clone());
            self.shelf(station).add_unwritten(block, digest, samples);
        }
    }

    fn block_bytes(&self) -> u64 {
        self.plan.rate.positions(0).end
    }
}

/// One life of a worker with a disk.
pub struct Holder<W> {
    world: W,
    me: Member,
    /// The most bytes of drafts that may wait for the disk.
    pub(crate) memory: u64,
    started: Instant,
    state: Mutex<State>,
    census: tokio::sync::Mutex<reach::Census>,
    can_wait_until: tokio::sync::Mutex<Option<Instant>>,
    /// See [`Holder::round_trip`]. With when that was found.
    round_trip: tokio::sync::Mutex<Option<(Instant, Option<Duration>)>>,
    wants_sync: Notify,
}

impl<W: World> Holder<W> {
    /// `found` is what the disk has. Drafts that wait for the disk may take `memory` bytes, and so may its index.
    pub fn new(
        world: W,
        address: SocketAddr,
        memory: u64,
        plan: Plan,
        found: impl IntoIterator<Item = (Label, Place)>,
    ) -> Self {
        let mut state = State {
            plan: plan.clone(),
            shelves: BTreeMap::new(),
            has_new_station: Arc::default(),
            space: Space::new(memory),
            held_up_at: Default::default(),
            ticked_at: Instant::now(),
            salvages: 0,
            silent: BTreeMap::new(),
            vigils: BTreeMap::new(),
            borrowed_time: None,
            astray: None,
            date_checked: None,
            rulings: BTreeMap::new(),
        };
        for (label, place) in found {
            if let Entry::Noted(noted) = label.entry {
                state.shelf(label.station).recall_belief(noted);
            }
            state.add_written(label, place);
        }
        state.shelves.values_mut().for_each(|shelf| shelf.was_found = true);
        let (me, started) =
            (Member { address, process: world.random(), disk: Some(world.disk()) }, Instant::now());
        let (census, can_wait_until, round_trip, wants_sync) = Default::default();
        let holder = Self {
            world,
            me,
            memory,
            started,
            state: state.into(),
            census,
            can_wait_until,
            round_trip,
            wants_sync,
        };
        holder.follow(plan);
        holder
    }

    /// What it was made with.
    pub fn world(&self) -> &W {
        &self.world
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Takes a new plan.
    pub fn follow(&self, plan: Plan) {
        let mut state = self.lock();
        for (&station, _) in
            plan.listeners.iter().filter(|(_, listeners)| listeners.contains(&self.me.address))
        {
            state.shelf(station);
        }
        state.plan = plan;
        state.shelves.values().for_each(|shelf| shelf.changed.notify_waiters());
    }

    /// Whose frames of a station its listener last kept, and with what delay, in this life or an earlier one.
    pub(crate) fn route(&self, station: Station) -> (Statement, Option<Noted>) {
        let state = self.lock();
        let route = state.shelves.get(&station).and_then(|shelf| shelf.route);
        let statement = state.plan.statements.get(&station).copied().unwrap_or_default();
        (statement, route.map(|it| it.1))
    }

    /// Whether its listener must leave packets in their sockets, until the disk has taken the drafts that wait.
    pub fn is_backed_up(&self) -> bool {
        let space = &self.lock().space;
        space.unwritten_bytes > self.memory && !space.is_stuck()
    }

    /// Takes what its listener has heard. It never blocks.
    pub fn hear(&self, station: Station, heard: Heard) {
        let mut state = self.lock();
        let (shelf, date) = (state.shelf(station), self.world.date());
        let knew_time = shelf.over.is_some();
        match heard {
            Heard::Draft(block, content) => {
                // It has a time, and no block is over yet.
                shelf.over.get_or_insert(0);
                self.keep_draft(&mut state, station, block, content);
                state.withdraw(station, block..block + 1, None);
            }
            Heard::Over(over, present) => {
                shelf.note_start(over, self.start_by(present));
                shelf.note_over(Some(over), date);
                state.withdraw(station, 0..over, None);
            }
            Heard::Undecided(block, content) => self.keep_undecided(&mut state, station, block, content),
            Heard::Undated(block, content, leads) => {
                self.keep_undated(&mut state, station, block, content, leads)
            }
            Heard::Dated(leads) => shelf.undated.retain(|_, it| !it.is_same_clock(leads)),
            Heard::Accepted(positions) => self.note_accepted(&mut state, station, positions),
            Heard::Refused(block, objection) => {
                shelf.note_refused(block);
                shelf.objection = objection;
            }
            Heard::Believed(belief) => shelf.note_belief(belief),
            Heard::Confirmed(is_so) => shelf.is_confirmed = is_so,
            Heard::Route(block, mut noted) => {
                // A sender that returns is a guess again at first, but its delay still holds.
                if let Some((_, last)) = shelf.route.filter(|_| noted.sender.is_none()) {
                    (noted.sender, noted.delay) = (last.sender, last.delay);
                }
                // It is noted again and again, since old entries are freed.
                let is_noted = shelf.route.is_some_and(|it| it.1 == noted && it.0.abs_diff(block) < FAR);
                if !is_noted && state.space.has_room(self.world.capacity()) {
                    state.shelf(station).route = Some((block, noted));
                    state
                        .space
                        .push(Label { station, block, entry: Entry::Noted(noted) }, Default::default());
                }
            }
            Heard::SetAside(frame) => _ = self.set_aside(&mut state, frame),
            Heard::Chose(choice) => shelf.choice = Some((choice, Instant::now())),
            Heard::Astray(present) => {
                state.astray = Some((Instant::now(), present.wrapping_sub(date) as i64))
            }
            Heard::NoTime => shelf.note_over(None, date),
            Heard::Doubted => {
                let (now, spell) = (Instant::now(), shelf.doubt.take());
                let goes_on = spell.filter(|spell| spell.end.elapsed() < answers::DEAF_AFTER);
                shelf.doubt = Some(goes_on.map_or(now, |spell| spell.start)..now);
            }
        }
        let shelf = state.shelf(station);
        if shelf.over.is_some() && (!knew_time || shelf.heard() >= shelf.wanted) {
            shelf.changed.notify_waiters();
            shelf.wanted = Block::MAX;
        }
    }

    /// The block in which it started, by a clock that is now in this one.
    fn start_by(&self, present: Block) -> Block {
        present.saturating_sub(blocks(self.started.elapsed()))
    }

    fn keep_draft(&self, state: &mut State, station: Station, block: Block, content: Content) {
        let shelf = state.shelf(station);
        shelf.note_loss(&content.digest);
        if !shelf.history.last().is_some_and(|epoch| epoch.holders.contains(&self.me)) {
            shelf.note_lacking(content.digest.gap_bytes(), &content.digest);
        }
        if !state.space.has_room(self.world.capacity()) {
            state.shelf(station).dropped = block + 1;
            self.world.notice(station, Notice::DiskFull);
        } else {
            state.shelf(station).note_draft(block, content.digest.checksum);
            state.add_version(station, block, content);
            while state.space.unwritten_bytes > self.memory
                && state.space.is_stuck()
                && let Some(station) = state.drop_oldest()
            {
                self.world.notice(station, Notice::DiskFailing("it is too slow".into()));
            }
            self.wants_sync.notify_one();
        }
    }

    /// Writes, seals and changes epochs. It never returns, and dropping it is as safe as a crash.
    pub async fn run(&self) {
        let (mut served, mut duties) = (BTreeSet::new(), FuturesUnordered::new());
        let has_new_station = self.lock().has_new_station.clone();
        let serve = async {
            loop {
                let stations = Vec::from_iter(self.lock().shelves.keys().copied());
                let new = stations.into_iter().filter(|&it| served.insert(it));
                duties.extend(
                    new.map(|it| futures_util::future::join(self.serve(it), self.keep_salvaging(it))),
                );
                tokio::select! {
                    biased;
                    () = has_new_station.notified() => {}
                    Some(_) = duties.next() => {}
                }
            }
        };
        futures_util::future::join5(
            self.keep_writing(),
            serve,
            self.watch_for_hold_ups(),
            futures_util::future::join3(self.probe_the_silent(), self.keep_vigil(), self.show_life()),
            futures_util::future::join3(self.borrow_time(), self.check_date(), self.settle_disputes()),
        )
        .await
        .0
    }

    fn listeners(&self, station: Station) -> Vec<SocketAddr> {
        self.lock().plan.listeners.get(&station).cloned().unwrap_or_default()
    }

    /// Reads a station's epochs, and keeps them on its shelf.
    async fn read_history(&self, station: Station) -> Result<Arc<[Epoch]>> {
        let history = Arc::<[Epoch]>::from(self.world.history(station).await?);
        if self.lock().shelf(station).history != history {
            self.change_shelf(station, |shelf| shelf.history = history.clone());
        }
        Ok(history)
    }

    pub(crate) fn has_sealed(&self, station: Station, block: Block, epoch: u64) -> bool {
        self.lock().shelf(station).has_sealed(block, epoch)
    }

    /// Changes a station's shelf, and wakes whoever waits on it.
    fn change_shelf<T>(&self, station: Station, change: impl FnOnce(&mut Shelf) -> T) -> T {
        let mut state = self.lock();
        state.shelf(station).changed.notify_waiters();
        change(state.shelf(station))
    }

    /// Waits until `look` finds something, and looks again whenever a station's shelf changes.
    async fn wait<T>(
        &self,
        station: Station,
        patience: Duration,
        mut look: impl FnMut(&mut State) -> Option<T>,
    ) -> Option<T> {
        let (deadline, changed) = (Instant::now() + patience, self.lock().shelf(station).changed.clone());
        loop {
            let change = changed.notified();
            if let Some(found) = look(&mut self.lock()) {
                return Some(found);
            }
            timeout_at(deadline, change).await.ok()?;
        }
    }
}
