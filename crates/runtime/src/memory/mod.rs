//! Keeping the resident size under `--memory`.
//!
//! The budget bounds what is in use, but not what the allocator keeps for reuse, nor the holes between
//! tokens. So the resident size is read whenever enough has been allocated to have brought it near the cap.
//! Far from the cap nothing is given back early, and page faults cost a steady job nothing.

mod allocator;

use std::cell::Cell;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, Once, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use kahn_process::engine::{heap, renew_spares};
use kahn_protocol::budget::{Budget, Claim};
use rustix::mm::{Advice, madvise};
use rustix::thread::disable_transparent_huge_pages;

use self::allocator::collect;

const MIB: u64 = 1 << 20;
/// Huge pages round memory up, also behind the allocator's back, so they are only for large workers that
/// have runs, and are between this much and half full.
const HUGE_PAGES_ABOVE: u64 = 32 * MIB;
const LARGE_WORKER: u64 = 1 << 30;
/// The program's pages come in with no allocation, and so unseen. Below this there is little slack for that, so each
/// fault brings few.
const SMALL_WORKER: u64 = 256 * MIB;
/// The pages of the program that a busy worker touches, which come back soon after they are dropped.
const HOT_CODE_BYTES: u64 = 9 * MIB;
/// What they come to within seconds, without any allocation, if the kernel maps the file in large pieces.
const WARM_CODE_BYTES: u64 = 16 * MIB;
/// Spare tokens take up to this part of the memory, and up to this much in one lane.
const SPARES_PART: u64 = 128;
const MOST_SPARE_BYTES: u64 = 16 * MIB;
/// What a lane keeps from the end of a run until it next tidies.
const SPARE_BYTES_MEANWHILE: usize = 64 << 10;
/// The code and symbols that an abort brings in, to say why and where.
const ABORT_BYTES: u64 = 5 * MIB;
/// What naming a backtrace's functions takes and keeps, for the symbols and debug files of the system's libraries.
const BACKTRACE_BYTES: u64 = 64 * MIB;
/// How long threads wait for one that is in a long firing, or has many tokens to move.
const RELIEF_PATIENCE: Duration = Duration::from_secs(2);
/// Giving memory back costs page faults, so a worker that is short of it does that no more often.
const PURGE_GAP: Duration = Duration::from_millis(250);
/// How long a thread that makes blocking calls outlives the last. Until it ends, it keeps the pages of whatever it
/// has read, even once other threads have freed all that.
pub(crate) const BLOCKING_THREAD_LIFE: Duration = Duration::from_millis(1);

static GAUGE: OnceLock<Mutex<Gauge>> = OnceLock::new();
/// All the bytes ever allocated, and the count at which the next reading is due.
static ALLOCATED: AtomicU64 = AtomicU64::new(0);
static LOOK_AT: AtomicU64 = AtomicU64::new(0);
/// How often every thread has been asked to give back all that it can.
static PURGES: AtomicU64 = AtomicU64::new(0);
static IS_CRAMPED: AtomicBool = AtomicBool::new(false);

/// It is used inside the allocator, so none of its methods may allocate.
struct Gauge {
    budget: Arc<Budget>,
    memory: u64,
    /// Above this, all free memory is given back.
    ceiling: u64,
    /// Above this even so, tokens are moved together.
    cramped_above: u64,
    has_runs: bool,
    has_huge_pages: bool,
    /// What had been allocated at the last call of [`follow`].
    followed: u64,
    purged_at: Instant,
    statm: File,
    code: Range<usize>,
}

impl Gauge {
    fn open(memory: u64, budget: Arc<Budget>) -> Option<Self> {
        let code = program_pages(&std::fs::read_to_string("/proc/self/maps").ok()?, rest as fn() as usize)?;
        split_mapping(&code, if memory < SMALL_WORKER { 8 << 10 } else { 64 << 10 });
        let (ceiling, statm) = (memory - (memory / 32).max(3 * MIB), File::open("/proc/self/statm").ok()?);
        Some(Self {
            budget,
            memory,
            ceiling,
            cramped_above: ceiling,
            has_runs: false,
            has_huge_pages: false,
            followed: 0,
            purged_at: Instant::now(),
            statm,
            code,
        })
    }

    /// The resident bytes of data, with all of stages' own programs, and of mapped files.
    fn read(&self) -> Option<(u64, u64)> {
        let mut text = [0; 128];
        let length = self.statm.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1);
        let mut next = || Some(fields.next()?.parse::<u64>().ok()? * rustix::param::page_size() as u64);
        let (all, files) = (next()?, next()?);
        Some((all.saturating_sub(files) + heap::children(), files))
    }

    /// What the resident size can come to if nothing is allocated.
    fn warm((data, files): (u64, u64)) -> u64 {
        data + files.max(WARM_CODE_BYTES)
    }

    /// Makes room for the bytes that are about to be allocated. Returns the resident size.
    fn look(&mut self, coming: u64) -> Option<u64> {
        let resident = |(data, files): (u64, u64)| data + files.max(HOT_CODE_BYTES);
        // An overdrawn worker has no reservation for its next firings, so it keeps room for them.
        let coming = if self.budget.is_overdrawn() { coming.max(self.budget.transient()) } else { coming };
        let mut sizes = self.read()?;
        if Self::warm(sizes) + coming > self.ceiling {
            PURGES.fetch_add(1, Relaxed);
            collect(true);
            sizes = self.read()?;
        }
        if resident(sizes) + coming > self.ceiling && sizes.1 > HOT_CODE_BYTES / 2 {
            self.drop_code();
            sizes = self.read()?;
        }
        let wants_huge_pages = self.memory >= LARGE_WORKER
            && self.has_runs
            && (HUGE_PAGES_ABOVE..self.memory / 2).contains(&sizes.0);
        if std::mem::replace(&mut self.has_huge_pages, wants_huge_pages) != wants_huge_pages {
            _ = disable_transparent_huge_pages(!wants_huge_pages);
        }
        let resident = resident(sizes);
        self.budget.note_resident(resident);
        self.budget.note_exhausted(resident + coming > self.ceiling.midpoint(self.memory));
        if resident > self.cramped_above {
            IS_CRAMPED.store(true, Relaxed);
        } else if resident < self.ceiling / 8 * 7 {
            self.cramped_above = self.ceiling;
        }
        // Half, because what has been allocated may not have been touched yet.
        let headroom = self.ceiling.saturating_sub(Self::warm(sizes) + coming) / 2;
        let allowance = if sizes.0 < HUGE_PAGES_ABOVE { headroom.min(HUGE_PAGES_ABOVE) } else { headroom };
        LOOK_AT.store(ALLOCATED.load(Relaxed) + allowance.max(self.memory / 256), Relaxed);
        Some(resident)
    }

    /// If moving tokens didn't help, it is tried again only as the cap comes closer.
    fn note_relief(&mut self) {
        let resident = self.look(0).unwrap_or(0);
        self.cramped_above =
            self.ceiling.max(resident.midpoint(self.memory)).max(resident + self.memory / 256);
    }

    /// Most of the program's resident code ran only at start-up, or merely lies near code that did.
    fn drop_code(&self) {
        // SAFETY: these pages of the executable have never been written, and are mapped again when touched.
        _ = unsafe { madvise(self.code.start as *mut _, self.code.len(), Advice::LinuxDontNeed) };
    }
}

/// One fault maps a whole piece of the file's cache, of up to 2 MiB, but never beyond a mapping. Stripes with other
/// advice are mappings of their own.
fn split_mapping(code: &Range<usize>, stripe: usize) {
    let stripe = stripe.max(rustix::param::page_size());
    for start in (code.start.next_multiple_of(stripe)..code.end).step_by(2 * stripe) {
        // SAFETY: this advice only changes how far the kernel reads ahead.
        _ = unsafe { madvise(start as *mut _, stripe.min(code.end - start), Advice::Random) };
    }
}

/// The mapping of a file that holds the code at `address`, with the constants that lie before it. What follows
/// has been relocated, and so cannot be read again from the file.
fn program_pages(maps: &str, address: usize) -> Option<Range<usize>> {
    let mappings = maps.lines().filter_map(|line| {
        let [range, access, offset, _, inode] = line.split(' ').take(5).collect::<Vec<_>>()[..] else {
            return None;
        };
        let number = |text| usize::from_str_radix(text, 16).ok();
        let (start, end) = range.split_once('-')?;
        (inode != "0").then_some((number(start)?..number(end)?, access, number(offset)?, inode))
    });
    let mappings: Vec<_> = mappings.collect();
    let (code, .., file) =
        mappings.iter().find(|(range, access, ..)| *access == "r-xp" && range.contains(&address))?;
    let constants = mappings.iter().find(|(range, access, offset, inode)| {
        (range.end, *access, *offset, inode) == (code.start, "r--p", 0, file)
    });
    Some(constants.map_or(code.start, |(range, ..)| range.start)..code.end)
}

fn with_gauge(act: impl FnOnce(&mut Gauge)) {
    if let Some(gauge) = GAUGE.get() {
        act(&mut gauge.lock().unwrap_or_else(PoisonError::into_inner));
    }
}

/// Returns false if a process that is far past its declaration would take the worker over its cap.
#[cold]
fn before_allocating(bytes: u64) -> bool {
    // The allocator's first pages would be huge, and stay resident however little of them is used.
    static FIRST: Once = Once::new();
    FIRST.call_once(|| _ = disable_transparent_huge_pages(true));
    let mut fits = true;
    // Any thread's look puts the next one off, so a process that may be refused cannot wait for its turn.
    if ALLOCATED.fetch_add(bytes, Relaxed) + bytes > LOOK_AT.load(Relaxed) || heap::is_past_limit() {
        with_gauge(|gauge| {
            fits = gauge.look(bytes).is_none_or(|resident| resident + bytes + ABORT_BYTES <= gauge.ceiling);
        });
    }
    // A panic that is refused memory for its backtrace would wait for ever on the lock that it holds.
    let is_refused = !fits && heap::is_past_limit() && !std::thread::panicking();
    if is_refused {
        crate::crash::note_refused_allocation();
    }
    !is_refused
}

pub(crate) fn configure(memory: u64, budget: Arc<Budget>) {
    allocator::keep_free_memory();
    budget.set_gauge(|| {
        collect(true);
        with_gauge(|gauge| _ = gauge.look(0));
    });
    heap::set_room_for_children(|undeclared| {
        let mut has_room = true;
        with_gauge(|gauge| {
            has_room = undeclared <= gauge.budget.room_for_undeclared()
                && gauge.look(0).is_none_or(|resident| resident <= gauge.memory);
        });
        has_room
    });
    match Gauge::open(memory, budget) {
        Some(gauge) => _ = GAUGE.set(Mutex::new(gauge)),
        None => tracing::warn!("/proc/self cannot be read, so the resident size may pass --memory"),
    }
}

/// The worker's `--memory`, or 0 if it cannot be kept to.
pub(crate) fn cap() -> u64 {
    let mut memory = 0;
    with_gauge(|gauge| memory = gauge.memory);
    memory
}

/// Whether this process could print a backtrace within its `--memory`, if it has one. What that keeps must fit in the
/// allocator's slack, and the program's own symbols may all be read besides.
pub fn can_spare_backtrace() -> bool {
    let program = std::fs::metadata("/proc/self/exe").map_or(0, |file| file.len());
    let mut can = true;
    with_gauge(|gauge| {
        let has_room = |sizes| Gauge::warm(sizes) + BACKTRACE_BYTES + program <= gauge.ceiling;
        can = gauge.memory / 16 >= BACKTRACE_BYTES && gauge.read().is_some_and(has_room);
    });
    can
}

/// Lets go of the pages that this thread has emptied. It is cheap enough to call often.
pub(crate) fn tidy() {
    thread_local!(static TIDIED: Cell<(Instant, u64)> = Cell::new((Instant::now(), 0)));
    let ((tidied_at, known), purges) = (TIDIED.get(), PURGES.load(Relaxed));
    if purges > known || tidied_at.elapsed() >= Duration::from_secs(1) {
        TIDIED.set((Instant::now(), purges));
        collect(purges > known);
    }
}

/// As [`tidy`] for a lane, which keeps more spare tokens than other threads do, though none for long.
pub(crate) fn tidy_lane(lanes: usize) {
    renew_spares((cap() / SPARES_PART / lanes as u64).min(MOST_SPARE_BYTES) as usize);
    tidy();
}

/// Lets other threads have the pages that a run has just left, since the next may need them elsewhere.
pub(crate) fn hand_over() {
    renew_spares(SPARE_BYTES_MEANWHILE);
    collect(false);
}

/// Gives free memory back after a burst: if far more is resident than has been granted, or than has been
/// allocated since the last call, a few seconds ago.
pub(crate) fn follow(budget: &Budget) {
    let (granted, allocated) =
        (budget.limit() - budget.room() + budget.staging_limit(), ALLOCATED.load(Relaxed));
    with_gauge(|gauge| {
        let lately = allocated - std::mem::replace(&mut gauge.followed, allocated);
        if gauge.read().is_some_and(|(data, _)| data > (granted + granted / 2 + 32 * MIB).min(8 * lately)) {
            collect(true);
        }
        gauge.has_runs = true;
        gauge.look(0);
    });
}

/// Tells the budget how much memory is really unused, while its own sums say that little is.
pub(crate) fn measure_unused(budget: &Budget) {
    if !budget.is_short() {
        return budget.note_unused(0);
    }
    with_gauge(|gauge| {
        // What the allocator keeps for reuse is unused too, but only shows once it is given back.
        if budget.room_for(Claim::Needed) < budget.limit() / 16 && gauge.purged_at.elapsed() >= PURGE_GAP {
            collect(true);
            // So is code that has run once, however much of it this build has.
            if gauge.read().is_some_and(|(_, files)| files > WARM_CODE_BYTES) {
                gauge.drop_code();
            }
            gauge.purged_at = Instant::now();
        }
        let sizes = gauge.look(0).and_then(|_| gauge.read());
        budget.note_unused(sizes.map_or(0, |sizes| gauge.ceiling.saturating_sub(Gauge::warm(sizes))));
    });
}

/// Gives back all that an idle worker can. Each thread does its part in [`tidy`].
pub(crate) fn rest() {
    PURGES.fetch_add(1, Relaxed);
    with_gauge(|gauge| {
        gauge.has_runs = false;
        gauge.drop_code();
        gauge.look(0);
    });
}

/// Whether the threads that fill queues must stop, and call [`relieve`].
#[inline]
pub(crate) fn is_cramped() -> bool {
    IS_CRAMPED.load(Relaxed)
}

/// Has each of some threads move its own tokens together, and wait for the rest. Only the thread that owns
/// a page can free it.
pub(crate) fn relieve(threads: usize, relocate_tokens: impl FnOnce()) {
    static FINISHED: Mutex<usize> = Mutex::new(0);
    let finished = || FINISHED.lock().unwrap_or_else(PoisonError::into_inner);
    renew_spares(0);
    relocate_tokens();
    let began = Instant::now();
    {
        let mut finished = finished();
        *finished += usize::from(is_cramped());
    }
    while is_cramped() {
        collect(true);
        let mut finished = finished();
        if is_cramped() && (*finished >= threads || began.elapsed() >= RELIEF_PATIENCE) {
            with_gauge(Gauge::note_relief);
            *finished = 0;
            IS_CRAMPED.store(false, Relaxed);
        }
        drop(finished);
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pages_that_the_file_can_give_again_are_dropped() {
        let maps = "1000-3000 r--p 00000000 fd:00 7 /bin/kahn\n3000-8000 r-xp 00002000 fd:00 7 /bin/kahn\n\
                    8000-9000 r--p 00007000 fd:00 7 /bin/kahn\na000-b000 r-xp 00000000 00:00 0 \n";
        assert_eq!(program_pages(maps, 0x4000), Some(0x1000..0x8000));
        assert_eq!(program_pages(maps, 0xa800), None);
    }
}
