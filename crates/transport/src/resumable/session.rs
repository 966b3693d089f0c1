//! One end of a stream. It has no socket, task or clock of its own.
//!
//! A path carries records. Each says at which offset its bytes lie, and how far its sender's program has read. A new
//! path starts again at the last acknowledged byte, and the receiver skips what it has. So an end may change its path at
//! any moment without harm. The paths' numbers only make both ends settle on the same one.

use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use kahn_protocol::limits::{CONNECT_TIMEOUT, LONGEST_ACKNOWLEDGEMENT_DELAY, PATH_LOOK};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::sending::{Allowance, Piece, Sending};
use super::watch::{Sounding, Watch};
use crate::Route;

const HEADER_BYTES: usize = 20;
/// In place of a length, it ends the stream.
const LAST_RECORD: u32 = u32::MAX;
/// Added to a length, it has the bytes acknowledged at the next look. Hundreds of streams that each waited for their usual
/// acknowledgement would use up the allowance, and then be unable to leave a dead path.
const URGENT: u32 = 1 << 31;
/// An acknowledgement waits behind no more than this.
const LONGEST_RECORD: u64 = 4 << 20;
/// This much is acknowledged at the next look, even if there is nothing else to write.
const MOST_OWED: u64 = 256 << 10;
/// An offer, made or taken, can cost a stream its old path and then its new one. So it forgets nothing until that is over.
const CHANGE_OF_PATH: u64 = 2 * CONNECT_TIMEOUT;
const SLICES_IN_A_WRITE: usize = 256;

/// A way to the far process that keeps bytes in order. It need not be direct.
pub trait Path: AsyncRead + AsyncWrite + Send + Unpin {
    /// What the next machine has answered. It must be cheap.
    fn sound(&self) -> Sounding;

    /// Whether that is the far one.
    fn route(&self) -> Route {
        Route::Direct
    }
}

/// Opens a new path for a stream.
#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    /// The higher wins. The ends take odd and even ones.
    pub number: u64,
    pub received: u64,
}

/// What came of an offer.
#[derive(Clone, Copy, Debug)]
pub(super) enum Outcome {
    /// The far end has moved to the new path, and has received this much.
    Taken(u64),
    /// The process at the address has no such stream: it has dropped it, or is another.
    Unknown,
    /// The far machine itself says that nothing listens there. No failure of a go-between may be called this.
    Refused,
    /// Nothing has been learnt.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Sound(Route),
    /// Its path is silent, or has broken.
    Doubted(Option<Route>),
    Ended,
}

/// The state of the records on one path.
struct Course<P> {
    path: P,
    header_out: [u8; HEADER_BYTES],
    /// What is left of the record that is being written: of its header, and of its bytes.
    unwritten: [usize; 2],
    needs_flush: bool,
    /// Why a write has failed. It can then only be read to its end.
    failure: Option<ErrorKind>,
    header_in: [u8; HEADER_BYTES],
    header_read: usize,
    /// The offsets of what is left of the record that is being read.
    unread: std::ops::Range<u64>,
}

impl<P> Course<P> {
    fn new(path: P) -> Self {
        Self {
            path,
            header_out: [0; HEADER_BYTES],
            unwritten: [0; 2],
            needs_flush: false,
            failure: None,
            header_in: [0; HEADER_BYTES],
            header_read: 0,
            unread: 0..0,
        }
    }
}

pub(super) struct Session<P> {
    course: Option<Course<P>>,
    number: u64,
    last_offered: u64,
    /// When it made that offer, the stream's opening may still have been on its way over the first path.
    may_be_early: bool,
    sending: Sending,
    /// Whether it may take another path at all.
    may_resume: bool,
    is_finishing: bool,
    /// How far the program has read, and how far the far end has been told that it has.
    received: u64,
    told: u64,
    /// How long those have differed.
    owed_for: u64,
    must_tell: bool,
    /// Where the last urgent record ends.
    urgent_until: u64,
    watch: Watch,
    must_move: bool,
    /// A record without bytes is on its way, to try the path.
    is_probing: bool,
    /// The far machine had everything up to here, at the last look.
    sounded: u64,
    /// The far program has acknowledged more since the last look.
    has_moved: bool,
    ending: Option<(ErrorKind, &'static str)>,
}

impl<P: Path> Session<P> {
    /// Without an allowance it ends with its first path.
    pub fn new(path: P, has_opened: bool, allowance: Option<Allowance>) -> Self {
        Self {
            course: Some(Course::new(path)),
            number: 0,
            last_offered: has_opened.into(),
            may_be_early: false,
            may_resume: allowance.is_some(),
            sending: Sending::new(allowance.unwrap_or_default()),
            is_finishing: false,
            received: 0,
            told: 0,
            owed_for: 0,
            must_tell: false,
            urgent_until: 0,
            watch: Watch::default(),
            must_move: false,
            is_probing: false,
            sounded: 0,
            has_moved: false,
            ending: None,
        }
    }

    pub fn push(&mut self, piece: Box<dyn Piece>) {
        if self.ending.is_none() {
            self.sending.push(piece);
        }
    }

    /// Ends it, and tells the far end so if that needs no wait. Otherwise that finds out when it seeks a new path.
    pub fn close(&mut self) {
        self.is_finishing = true;
        while let Poll::Ready(Ok(1..)) = self.poll_write(&mut Context::from_waker(Waker::noop())) {}
        self.end(ErrorKind::NotConnected, "the stream has been closed");
    }

    pub fn forget(&mut self) {
        if self.course.is_some() {
            self.sending.forget();
        }
    }

    /// There is no way back from this.
    fn end(&mut self, kind: ErrorKind, why: &'static str) {
        self.ending.get_or_insert((kind, why));
        (self.course, self.sending) = (None, Sending::default());
    }

    fn check(&self) -> io::Result<()> {
        self.ending.map_or(Ok(()), |(kind, why)| Err(io::Error::new(kind, why)))
    }

    pub fn has_ended(&self) -> bool {
        self.ending.is_some()
    }

    fn can_resume(&self) -> bool {
        self.may_resume && self.sending.can_rewind()
    }

    fn leave_path(&mut self, why: ErrorKind) {
        match self.course.take() {
            _ if self.can_resume() => {}
            // That may be the relay's doing, so it must not look like the far end's.
            Some(course) if course.path.route() != Route::Direct => {
                self.end(ErrorKind::TimedOut, "the connection through a relay has ended")
            }
            course => self.end(course.and_then(|it| it.failure).unwrap_or(why), "the connection has ended"),
        }
    }

    /// While there is no path, it is pending.
    pub fn poll_read(&mut self, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let room = into.remaining();
        while self.course.is_some() && into.remaining() == room && room > 0 {
            if let Err(why) = ready!(self.poll_read_part(context, into)) {
                self.leave_path(why);
            }
        }
        self.check()?;
        if self.course.is_some() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn poll_read_part(&mut self, context: &mut Context, into: &mut ReadBuf) -> Poll<Result<(), ErrorKind>> {
        let Course { path, header_in, header_read, unread, .. } =
            self.course.as_mut().expect("it has a path");
        if unread.is_empty() {
            let mut header = ReadBuf::new(&mut header_in[*header_read..]);
            *header_read += ready!(read_some(path, context, &mut header, u64::MAX))? as usize;
            if *header_read == HEADER_BYTES {
                self.take_header();
            }
        } else if unread.start < self.received {
            let mut space = [MaybeUninit::uninit(); 4096];
            let repeated = unread.end.min(self.received) - unread.start;
            unread.start += ready!(read_some(path, context, &mut ReadBuf::uninit(&mut space), repeated))?;
        } else {
            unread.start += ready!(read_some(path, context, into, unread.end - unread.start))?;
            self.received = unread.start;
        }
        Poll::Ready(Ok(()))
    }

    fn take_header(&mut self) {
        let Some(course) = &mut self.course else { return };
        let word = |at: usize| u64::from_le_bytes(course.header_in[at..at + 8].try_into().expect("8 bytes"));
        let (offset, acknowledged, length) = (word(0), word(8), (word(12) >> 32) as u32);
        if offset > self.received {
            self.end(ErrorKind::InvalidData, "the other end has left bytes out");
        } else if length == LAST_RECORD {
            self.end(ErrorKind::UnexpectedEof, "the other end has closed the stream");
        } else {
            (course.header_read, course.unread) = (0, offset..offset + u64::from(length & !URGENT));
            if length & URGENT != 0 {
                self.urgent_until = course.unread.end;
            }
            self.acknowledge(acknowledged);
        }
    }

    fn acknowledge(&mut self, offset: u64) {
        if offset > self.sending.end {
            self.end(ErrorKind::InvalidData, "the other end claims bytes that were never sent");
        } else if offset > self.sending.acknowledged {
            self.sending.acknowledge(offset);
            (self.watch, self.has_moved) = (Watch::default(), self.has_unsounded());
        }
    }

    /// Makes one write, and returns its length. It returns 0 once the path has everything.
    pub fn poll_write(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        self.check()?;
        let Some(course) = self.course.as_mut().filter(|course| course.failure.is_none()) else {
            return Poll::Pending;
        };
        if course.unwritten == [0; 2] {
            let length = (self.sending.end - self.sending.cursor).min(LONGEST_RECORD) as u32;
            let is_last = length == 0 && std::mem::take(&mut self.is_finishing);
            if length > 0 || is_last || self.must_tell {
                let urgency = if self.sending.is_short_of_room() { URGENT } else { 0 };
                course.header_out[..8].copy_from_slice(&self.sending.cursor.to_le_bytes());
                course.header_out[8..16].copy_from_slice(&self.received.to_le_bytes());
                course.header_out[16..]
                    .copy_from_slice(&if is_last { LAST_RECORD } else { length | urgency }.to_le_bytes());
                (course.unwritten, course.needs_flush) = ([HEADER_BYTES, length as usize], true);
                (self.told, self.owed_for, self.must_tell) = (self.received, 0, false);
            }
        }
        let [header, bytes] = course.unwritten;
        let written = if header + bytes > 0 {
            let mut slices = Vec::with_capacity(SLICES_IN_A_WRITE / 4);
            slices.extend((header > 0).then(|| IoSlice::new(&course.header_out[HEADER_BYTES - header..])));
            self.sending.gather(bytes, &mut slices, SLICES_IN_A_WRITE);
            let written = ready!(Pin::new(&mut course.path).poll_write_vectored(context, &slices));
            written
                .and_then(|written| if written > 0 { Ok(written) } else { Err(ErrorKind::WriteZero.into()) })
        } else if course.needs_flush {
            let flushed = ready!(Pin::new(&mut course.path).poll_flush(context));
            course.needs_flush = false;
            flushed.map(|()| 0)
        } else {
            Ok(0)
        };
        let Ok(written) = written.map_err(|error| course.failure = Some(error.kind())) else {
            return Poll::Pending;
        };
        let of_bytes = written.saturating_sub(header);
        course.unwritten = [header.saturating_sub(written), bytes - of_bytes];
        self.sending.advance(of_bytes as u64);
        Poll::Ready(Ok(written))
    }

    fn path(&self) -> Option<&P> {
        self.course.as_ref().filter(|course| course.failure.is_none()).map(|course| &course.path)
    }

    pub fn route(&self) -> Option<Route> {
        self.path().map(P::route)
    }

    pub fn standing(&self) -> Standing {
        match self.route() {
            _ if self.has_ended() => Standing::Ended,
            Some(route) if !self.watch.was_silent() => Standing::Sound(route),
            route => Standing::Doubted(route),
        }
    }

    /// Has it seek another path once, since a stream beside it has found this way dead.
    pub fn follow(&mut self) {
        self.must_move = true;
    }

    /// A relay's machine answers even if the relay is frozen, or cut off from the far end. So there the far program must,
    /// which it does at its next look.
    fn sound(&self, path: &P) -> Sounding {
        if path.route() == Route::Direct || self.sending.acknowledged >= self.sending.cursor {
            path.sound()
        } else {
            let answered = self.sending.acknowledged + self.received;
            Sounding::Waiting { answered, round_trip: Duration::from_nanos(PATH_LOOK / 2) }
        }
    }

    fn has_unsounded(&self) -> bool {
        self.is_probing || self.sending.end > self.sounded.max(self.sending.acknowledged)
    }

    /// While this holds, [`Session::look`] must be called every [`PATH_LOOK`].
    pub fn needs_looks(&self) -> bool {
        let is_unsettled = self.path().is_none() || self.watch.is_troubled() || self.has_unsounded();
        let is_unsettled = is_unsettled || self.sending.must_keep_for > 0;
        self.may_resume && !self.has_ended() && (is_unsettled || self.received > self.told)
    }

    /// It also acknowledges, since the owner may have nothing to write. The context must be the owner's.
    pub fn look(&mut self, context: &mut Context, patience: u64) {
        self.sending.must_keep_for = self.sending.must_keep_for.saturating_sub(PATH_LOOK);
        let is_in_doubt = self.has_unsounded() || self.watch.is_troubled();
        if self.path().is_none() || !std::mem::take(&mut self.has_moved) && is_in_doubt {
            let sounding = self.path().map(|path| self.sound(path));
            if sounding == Some(Sounding::Idle) {
                (self.sounded, self.is_probing) = (self.sending.cursor, false);
            }
            self.watch.look(sounding, self.sending.cursor < self.sending.end, patience);
        }
        if self.watch.has_run_out() {
            self.end(ErrorKind::TimedOut, "nothing gets through to the other end");
        }
        let owed = self.received - self.told;
        self.owed_for += if owed > 0 { PATH_LOOK } else { 0 };
        self.must_tell |= owed >= MOST_OWED || self.owed_for >= LONGEST_ACKNOWLEDGEMENT_DELAY;
        self.must_tell |= owed > 0 && (self.told < self.urgent_until || self.route() != Some(Route::Direct));
        self.tell(context);
    }

    /// Has an idle path show that it works. The context must be the owner's.
    pub fn probe(&mut self, context: &mut Context) {
        if self.may_resume && !self.has_unsounded() {
            (self.is_probing, self.must_tell) = (true, true);
            self.tell(context);
        }
    }

    fn tell(&mut self, context: &mut Context) {
        if self.must_tell && self.sending.cursor == self.sending.end {
            while let Poll::Ready(Ok(1..)) = self.poll_write(context) {}
        }
    }

    /// Whether its path has failed, or is silent at this moment. One that has forgotten bytes can only wait.
    pub fn wants_path(&self) -> bool {
        let is_doubted = self.path().is_none_or(|path| self.watch.is_silent(|| self.sound(path)));
        (is_doubted || self.must_move) && !self.has_ended() && self.can_resume()
    }

    /// Whether no path has proved sound since the last trouble.
    pub fn is_troubled(&self) -> bool {
        self.watch.is_troubled()
    }

    pub fn offer(&mut self) -> Offer {
        self.sending.must_keep_for = CHANGE_OF_PATH;
        self.may_be_early = self.path().is_some() && self.received + self.sending.acknowledged == 0;
        let side = self.last_offered & 1;
        self.last_offered = (self.last_offered.max(self.number) | 1) + 1 + side;
        Offer { number: self.last_offered, received: self.received }
    }

    /// What to answer. After [`Outcome::Taken`] has been sent, the path is to be adopted.
    pub fn consider(&mut self, offer: Offer) -> Outcome {
        if !self.has_ended() {
            self.acknowledge(offer.received);
        }
        if self.has_ended() {
            Outcome::Unknown
        } else if offer.number > self.number && self.can_resume() {
            self.sending.must_keep_for = CHANGE_OF_PATH;
            Outcome::Taken(self.received)
        } else {
            Outcome::Failed
        }
    }

    /// After [`Outcome::Taken`], the path is to be adopted.
    pub fn conclude(&mut self, outcome: Outcome) {
        self.must_move = false;
        match outcome {
            Outcome::Taken(received) => self.acknowledge(received),
            Outcome::Unknown if self.may_be_early => {}
            Outcome::Unknown => {
                self.end(ErrorKind::ConnectionReset, "the other end no longer has the stream")
            }
            // A dead process's machine would have reset the old path too. If that is only silent, this is a firewall.
            Outcome::Refused if self.path().is_none() => {
                self.end(ErrorKind::ConnectionReset, "the connection broke, and a new one was refused")
            }
            Outcome::Refused | Outcome::Failed => {}
        }
    }

    /// Moves to a path, unless it has found a later one meanwhile.
    pub fn adopt(&mut self, number: u64, path: P) {
        if number > self.number && !self.has_ended() {
            (self.number, self.must_move) = (number, false);
            self.leave_path(ErrorKind::ConnectionReset);
            if !self.has_ended() {
                self.sending.rewind();
                self.watch.begin_anew();
                (self.course, self.sounded) = (Some(Course::new(path)), 0);
                self.must_tell = self.received > 0;
            }
        }
    }
}

/// Reads at least one byte, and up to so many.
fn read_some(
    path: &mut impl Path,
    context: &mut Context,
    into: &mut ReadBuf,
    most: u64,
) -> Poll<Result<u64, ErrorKind>> {
    let mut part = into.take(most.try_into().unwrap_or(usize::MAX));
    ready!(Pin::new(path).poll_read(context, &mut part)).map_err(|error| error.kind())?;
    let read = part.filled().len();
    // SAFETY: `part` lies at the start of what is unfilled, and has been filled this far.
    unsafe { into.assume_init(read) };
    into.advance(read);
    Poll::Ready(if read > 0 { Ok(read as u64) } else { Err(ErrorKind::UnexpectedEof) })
}
