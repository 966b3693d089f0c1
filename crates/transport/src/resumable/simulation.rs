//! Two sessions, over connections that behave like TCP's, through random faults.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use fastrand::Rng;
use kahn_protocol::limits::{CONNECT_TIMEOUT, PATH_DOUBT, PATH_LOOK, PATH_TIMEOUT};
use kahn_protocol::time::{MILLISECOND, SECOND, Time};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::sending::{Allowance, Piece};
use super::session::{Offer, Outcome, Path, Session};
use super::{Sounding, lock};
use crate::Route;

const STEP: Time = 20 * MILLISECOND;
const SOCKET_BYTES: usize = 300;
const PLENTY: usize = 1 << 20;

/// Each pair is indexed by the end that has it.
#[derive(Default)]
struct Connection {
    unanswered: [VecDeque<u8>; 2],
    arrived: [VecDeque<u8>; 2],
    answered: [u64; 2],
    is_closed: [bool; 2],
    has_heard_close: [bool; 2],
    is_reset: [bool; 2],
    /// For good, whereas a new connection works.
    is_silent: bool,
    is_relayed: bool,
}

impl Connection {
    fn carry(&mut self, from: usize, most: usize) {
        let to = 1 - from;
        if self.is_reset[to] || self.is_closed[to] {
            self.is_reset[from] |= !self.unanswered[from].is_empty();
        } else if !self.is_reset[from] {
            let bytes = most.min(self.unanswered[from].len()).min(SOCKET_BYTES - self.arrived[to].len());
            self.arrived[to].extend(self.unanswered[from].drain(..bytes));
            self.answered[from] += bytes as u64;
            self.has_heard_close[to] = self.is_closed[from] && self.unanswered[from].is_empty();
        }
    }
}

struct Socket(Arc<Mutex<Connection>>, usize);

impl Drop for Socket {
    fn drop(&mut self) {
        lock(&self.0).is_closed[self.1] = true;
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (mut connection, end) = (lock(&self.0), self.1);
        match connection.arrived[end].len().min(into.remaining()) {
            0 if connection.is_reset[end] => return Poll::Ready(Err(ErrorKind::ConnectionReset.into())),
            0 if !connection.has_heard_close[end] => return Poll::Pending,
            bytes => into.put_slice(&Vec::from_iter(connection.arrived[end].drain(..bytes))),
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        _: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let (mut connection, end) = (lock(&self.0), self.1);
        let had = connection.unanswered[end].len();
        if connection.is_reset[end] {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        } else if had == SOCKET_BYTES {
            return Poll::Pending;
        }
        connection.unanswered[end]
            .extend(slices.iter().flat_map(|slice| &slice[..]).take(SOCKET_BYTES - had));
        Poll::Ready(Ok(connection.unanswered[end].len() - had))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        unreachable!()
    }
}

impl Path for Socket {
    fn route(&self) -> Route {
        if lock(&self.0).is_relayed { Route::Relayed } else { Route::Direct }
    }

    fn sound(&self) -> Sounding {
        let (connection, end) = (lock(&self.0), self.1);
        let is_open =
            !connection.is_silent && !connection.is_reset[1 - end] && !connection.is_closed[1 - end];
        // A relay's machine answers, whatever lies beyond it.
        if connection.unanswered[end].is_empty() || connection.is_relayed {
            Sounding::Idle
        } else if is_open && connection.arrived[1 - end].len() == SOCKET_BYTES {
            Sounding::Full
        } else {
            Sounding::Waiting { answered: connection.answered[end], round_trip: Duration::ZERO }
        }
    }
}

/// In several chunks, of which some are empty.
struct Chunks(Vec<Vec<u8>>);

impl Piece for Chunks {
    fn size(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    fn weight(&self) -> usize {
        self.size()
    }

    fn visit<'a>(&'a self, take: &mut dyn FnMut(&'a [u8])) {
        self.0.iter().for_each(|chunk| take(chunk))
    }
}

/// A try for a new path. Each stage takes a while, and its dialler may have given up meanwhile.
enum Stage {
    Dialling,
    Offered(Offer, Socket),
    /// The far end has answered, and has yet to adopt the path.
    Answered(Offer, Outcome, Option<Socket>),
}

struct Try {
    from: usize,
    began: Time,
    /// `None` once the dialler has done with it.
    socket: Option<Socket>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
enum Fault {
    /// Of the connections that there are.
    Silence,
    /// Seen by one end or both.
    Reset,
    /// Nothing passes, for under a third of the patience.
    Cut,
    /// The program does nothing, for longer than the patience. Its machine answers.
    Freeze,
    /// A firewall refuses new connections for a while.
    Refusals,
    Forgetting,
    /// Another stream has found a dead path.
    Alarm,
    Closing,
    Kill,
    /// New connections open, but carry no records. It lasts.
    SmallPacketsOnly,
}

struct Program {
    /// `None` once it is dead.
    session: Option<Session<Socket>>,
    allowance: (Allowance, usize),
    sent: Vec<u8>,
    read: usize,
    frozen_until: Time,
    ending: Option<(Time, ErrorKind)>,
}

struct World {
    random: Rng,
    now: Time,
    programs: [Program; 2],
    connections: Vec<Arc<Mutex<Connection>>>,
    tries: Vec<Try>,
    cut_until: Time,
    refuses_until: Time,
    /// New connections are always refused.
    is_walled: bool,
    has_relays: bool,
    /// Until then, the second end has not heard of the stream.
    opens_at: Time,
    drops_records: bool,
    offers: usize,
}

impl World {
    fn new(seed: u64, memory: usize) -> Self {
        let first = Arc::<Mutex<Connection>>::default();
        let programs = [0, 1].map(|end| {
            let allowance = Allowance::new(memory);
            let session = Some(Session::new(Socket(first.clone(), end), end == 0, Some(allowance.clone())));
            Program {
                session,
                allowance: (allowance, memory),
                sent: vec![],
                read: 0,
                frozen_until: 0,
                ending: None,
            }
        });
        let (random, connections) = (Rng::with_seed(seed), vec![first]);
        Self {
            random,
            now: 0,
            programs,
            connections,
            tries: vec![],
            cut_until: 0,
            refuses_until: 0,
            is_walled: false,
            has_relays: seed % 4 > 1,
            opens_at: 0,
            drops_records: false,
            offers: 0,
        }
    }

    fn inflict(&mut self, fault: Fault) {
        let (end, both) = (self.random.usize(..2), self.random.bool());
        let program = &mut self.programs[end];
        match fault {
            Fault::Silence => self.connections.iter().for_each(|it| lock(it).is_silent = true),
            Fault::Reset => self.connections.iter().for_each(|it| {
                let is_reset = &mut lock(it).is_reset;
                (is_reset[end], is_reset[1 - end]) = (true, both || is_reset[1 - end]);
            }),
            Fault::Cut => self.cut_until = self.now + self.random.u64(..PATH_TIMEOUT / 3),
            Fault::Freeze => program.frozen_until = self.now + self.random.u64(..2 * PATH_TIMEOUT),
            Fault::Refusals => self.refuses_until = self.now + self.random.u64(..PATH_TIMEOUT / 3),
            Fault::Forgetting => program.session.iter_mut().for_each(Session::forget),
            Fault::Alarm if both => program.session.iter_mut().for_each(Session::follow),
            Fault::Alarm => {
                program.session.iter_mut().for_each(|it| it.probe(&mut Context::from_waker(Waker::noop())))
            }
            Fault::Closing => program.session.iter_mut().for_each(Session::close),
            Fault::Kill => program.session = None,
            Fault::SmallPacketsOnly => self.drops_records = true,
        }
    }

    fn step(&mut self, sends: bool) {
        self.now += STEP;
        self.connections.retain(|connection| Arc::strong_count(connection) > 1);
        for connection in self.connections.iter().filter(|_| self.now >= self.cut_until) {
            let mut connection = lock(connection);
            if !connection.is_silent && !self.drops_records {
                (0..2).for_each(|from| connection.carry(from, self.random.usize(1..2 * SOCKET_BYTES)));
            }
        }
        for end in 0..2 {
            if self.now >= self.programs[end].frozen_until {
                self.run_program(end, sends);
            }
        }
        for mut attempt in std::mem::take(&mut self.tries) {
            if self.now >= attempt.began + CONNECT_TIMEOUT {
                attempt.socket = None;
            }
            if self.now < self.cut_until || self.random.bool() {
                self.tries.push(attempt);
            } else if let Some(attempt) = self.advance(attempt) {
                self.tries.push(attempt);
            }
        }
    }

    fn run_program(&mut self, end: usize, sends: bool) {
        let Ok([own, far]) = self.programs.get_disjoint_mut([end, 1 - end]) else { unreachable!() };
        let (Some(session), random) = (&mut own.session, &mut self.random) else { return };
        let context = &mut Context::from_waker(Waker::noop());
        if sends && random.u32(..4) == 0 {
            let chunks = Vec::from_iter(
                (0..3).map(|_| Vec::from_iter((0..random.usize(..60)).map(|_| random.u8(..)))),
            );
            own.sent.extend(chunks.iter().flatten());
            session.push(Box::new(Chunks(chunks)));
        }
        while let Poll::Ready(Ok(1..)) = session.poll_write(context) {}
        for _ in 0..random.usize(1..8) {
            let mut space = vec![0; random.usize(1..200)];
            let mut into = ReadBuf::new(&mut space);
            match session.poll_read(context, &mut into) {
                Poll::Ready(Err(error)) => _ = own.ending.get_or_insert((self.now, error.kind())),
                _ => assert_eq!(own.ending, None, "a stream that had ended is back"),
            }
            assert!(far.sent[own.read..].starts_with(into.filled()), "these are not the next bytes");
            own.read += into.filled().len();
        }
        if self.now.is_multiple_of(PATH_LOOK) && session.needs_looks() {
            session.look(context, PATH_DOUBT);
        }
        let is_open = end == 0 || self.now >= self.opens_at;
        if is_open
            && session.wants_path()
            && !self.tries.iter().any(|it| it.from == end && it.socket.is_some())
        {
            let socket = Some(Socket(Arc::default(), end));
            self.tries.push(Try { from: end, began: self.now, socket, stage: Stage::Dialling });
        }
    }

    fn advance(&mut self, mut attempt: Try) -> Option<Try> {
        let Ok([own, far]) = self.programs.get_disjoint_mut([attempt.from, 1 - attempt.from]) else {
            unreachable!()
        };
        let [own_runs, far_runs] = [&own, &far].map(|program| self.now >= program.frozen_until);
        let (own, far) = (own.session.as_mut(), far.session.as_mut());
        attempt.stage = match attempt.stage {
            Stage::Dialling if own_runs => {
                let (own, socket) = (own?, attempt.socket.as_ref()?);
                if far.is_none() || self.is_walled || self.now < self.refuses_until {
                    own.conclude(Outcome::Refused);
                    return None;
                }
                own.wants_path().then_some(())?;
                lock(&socket.0).is_relayed = self.has_relays && self.random.bool();
                self.offers += 1;
                self.connections.push(socket.0.clone());
                Stage::Offered(own.offer(), Socket(socket.0.clone(), 1 - attempt.from))
            }
            Stage::Offered(offer, socket) if far_runs => {
                let outcome = if self.now < self.opens_at { Outcome::Unknown } else { far?.consider(offer) };
                Stage::Answered(offer, outcome, matches!(outcome, Outcome::Taken(_)).then_some(socket))
            }
            Stage::Answered(offer, outcome, mut socket) => {
                if self.random.bool() {
                    let socket = socket.take_if(|_| far_runs);
                    far.zip(socket).into_iter().for_each(|(far, socket)| far.adopt(offer.number, socket));
                } else if let Some((own, socket)) = own.zip(attempt.socket.take_if(|_| own_runs)) {
                    own.conclude(outcome);
                    if let Outcome::Taken(_) = outcome {
                        own.adopt(offer.number, socket);
                    }
                }
                (socket.is_some() || attempt.socket.is_some())
                    .then_some(Stage::Answered(offer, outcome, socket))?
            }
            stage => stage,
        };
        Some(attempt)
    }

    /// Bursts of faults, with calm after each.
    fn suffer(&mut self, faults: &[Fault]) {
        for _ in 0..3 {
            for _ in 0..50 {
                if self.random.u32(..12) == 0 {
                    let fault = faults[self.random.usize(..faults.len())];
                    self.inflict(fault);
                }
                self.step(true);
            }
            let frozen_until = self.programs.iter().map(|program| program.frozen_until).max().unwrap();
            self.run_until(
                frozen_until.max(self.cut_until).max(self.refuses_until).max(self.now) + 2 * SECOND,
                true,
            );
        }
    }

    fn run_until(&mut self, time: Time, sends: bool) {
        while self.now < time {
            self.step(sends);
        }
    }

    fn endings(&self) -> [Option<(Time, ErrorKind)>; 2] {
        self.programs.each_ref().map(|program| program.ending)
    }

    /// Every byte has arrived, nothing is kept, and both ends are at rest.
    fn assert_settles(&mut self, seed: u64) {
        self.run_until(self.now + 12 * SECOND, false);
        assert_eq!(self.endings(), [None; 2], "seed {seed}");
        for (own, far) in [(0, 1), (1, 0)].map(|(own, far)| (&self.programs[own], &self.programs[far])) {
            assert_eq!(own.read, far.sent.len(), "seed {seed}");
            assert_eq!(own.allowance.0.left(), own.allowance.1, "seed {seed}");
            assert!(!own.session.as_ref().unwrap().needs_looks(), "seed {seed}");
        }
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("KAHN_SEEDS").map_or(500, |seeds| seeds.parse().unwrap())
}

#[test]
fn no_live_process_is_called_dead_and_every_byte_arrives_once() {
    let mut offers = 0;
    for seed in seeds() {
        let mut world = World::new(seed, PLENTY);
        world.suffer(&[Fault::Silence, Fault::Reset, Fault::Cut]);
        world.assert_settles(seed);
        offers += world.offers;
    }
    assert!(offers > seeds().count());
}

#[test]
fn following_and_probing_lose_nothing_and_come_to_rest() {
    for seed in seeds() {
        let mut world = World::new(seed, PLENTY);
        world.suffer(&[Fault::Silence, Fault::Reset, Fault::Alarm, Fault::Alarm]);
        world.assert_settles(seed);
        world.inflict(Fault::Silence);
        world.inflict(Fault::Alarm);
        world.assert_settles(seed);
    }
}

#[test]
fn a_relay_that_dies_does_not_pass_for_the_far_end() {
    for seed in seeds() {
        let mut world = World::new(seed, 0);
        lock(&world.connections[0]).is_relayed = true;
        world.run_until(SECOND, true);
        world.programs[0].session.as_mut().unwrap().push(Box::new(vec![7]));
        world.programs[0].sent.push(7);
        world.step(false);
        lock(&world.connections[0]).is_reset = [true; 2];
        world.run_until(2 * SECOND, true);
        assert_eq!(world.endings()[0].map(|(_, kind)| kind), Some(ErrorKind::TimedOut), "seed {seed}");
    }
}

#[test]
fn a_full_window_is_no_silence() {
    for seed in seeds() {
        let mut world = World::new(seed, PLENTY);
        world.suffer(&[Fault::Freeze]);
        world.run_until(world.now + 20 * SECOND, false);
        world.assert_settles(seed);
        assert_eq!(world.offers, 0, "seed {seed}");
    }
}

#[test]
fn a_stream_that_keeps_nothing_waits_out_cuts() {
    for seed in seeds() {
        let mut world = World::new(seed, 0);
        world.suffer(&[Fault::Cut]);
        world.assert_settles(seed);
    }
}

#[test]
fn a_firewall_that_refuses_new_connections_ends_no_stream_whose_own_heals() {
    for seed in seeds() {
        let mut world = World::new(seed, PLENTY);
        world.is_walled = true;
        world.suffer(&[Fault::Cut]);
        world.assert_settles(seed);
    }
}

#[test]
fn an_offer_that_overtakes_the_opening_ends_nothing() {
    for seed in seeds() {
        let mut world = World::new(seed, PLENTY);
        world.opens_at = 2 * SECOND;
        world.inflict(Fault::Silence);
        world.run_until(SECOND, true);
        world.assert_settles(seed);
    }
}

/// Only a reset may cost a stream that is short of memory its life. Seeking another path must not.
#[test]
fn a_change_of_path_never_ends_a_stream_that_is_short_of_memory() {
    let mut offers = 0;
    for seed in seeds() {
        let mut world = World::new(seed, 100 + seed as usize % 20 * 50);
        for _ in 0..8 {
            // The old path heals while a new one is being offered.
            world.inflict(Fault::Silence);
            let heals_at = world.now + world.random.u64(..SECOND);
            world.run_until(heals_at, true);
            world.connections.iter().for_each(|it| lock(it).is_silent = false);
            world.run_until(world.now + 2 * SECOND, true);
        }
        world.assert_settles(seed);
        offers += world.offers;
    }
    assert!(offers > 0);
}

/// Between two usual acknowledgements it sends more than it can keep.
#[test]
fn a_stream_asks_for_acknowledgements_before_it_must_forget() {
    for seed in seeds() {
        let mut world = World::new(seed, 1000);
        for _ in 0..100 + seed % 200 {
            world.programs[0].session.as_mut().unwrap().push(Box::new(vec![7; 10]));
            world.programs[0].sent.extend([7; 10]);
            world.step(false);
        }
        world.inflict(Fault::Reset);
        world.assert_settles(seed);
    }
}

#[test]
fn another_path_is_sought_within_half_a_second() {
    for seed in seeds() {
        let mut world = World::new(seed, PLENTY);
        world.run_until(seed % 50 * STEP, true);
        world.inflict(Fault::Silence);
        let session = world.programs[seed as usize % 2].session.as_mut().unwrap();
        session.push(Box::new(vec![7]));
        world.programs[seed as usize % 2].sent.push(7);
        world.run_until(world.now + 5 * PATH_LOOK + STEP, false);
        assert!(world.offers + world.tries.len() > 0, "seed {seed}");
        world.assert_settles(seed);
    }
}

#[test]
fn a_killed_process_is_found_at_once_and_a_useless_path_in_time() {
    for seed in seeds() {
        let (fault, within) = match seed % 2 {
            0 => (Fault::Kill, SECOND),
            _ => (Fault::SmallPacketsOnly, 2 * PATH_TIMEOUT),
        };
        let mut world = World::new(seed, PLENTY);
        world.run_until(SECOND, true);
        world.inflict(fault);
        world.run_until(SECOND + within, true);
        assert!(world.programs.iter().all(|it| it.session.is_none() || it.ending.is_some()), "seed {seed}");
        assert!(fault == Fault::Kill || world.endings().iter().flatten().all(|&(at, _)| at >= PATH_TIMEOUT));
    }
}

/// Each step checks that the bytes are a prefix, and that no stream comes back.
#[test]
fn whatever_happens_the_bytes_are_a_prefix_and_both_ends_go_on_or_end() {
    use Fault::*;
    let mut ended = 0;
    for seed in seeds() {
        let mut world = World::new(seed, [PLENTY, 1500, 200][seed as usize % 3]);
        let faults = [Silence, Reset, Cut, Reset, Freeze, Refusals, Forgetting, Closing, Kill];
        world.suffer(&faults[..4 + seed as usize / 3 % 6]);
        world.run_until(world.now + 3 * PATH_TIMEOUT, true);
        let is_over = world.programs.each_ref().map(|it| it.session.is_none() || it.ending.is_some());
        assert_eq!(is_over[0], is_over[1], "seed {seed}");
        if is_over[0] {
            ended += 1;
        } else {
            world.assert_settles(seed);
        }
    }
    assert!((seeds().count() / 10..seeds().count() * 9 / 10).contains(&ended), "{ended}");
}
