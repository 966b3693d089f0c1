//! A machine whose cores are only reckoned. Its workers share a file that says until when each core is taken.
//!
//! A thread runs up a debt of CPU time. It pays by booking the core that is free first, and sleeping until the work would be done.

use std::cell::Cell;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use libc::{CLOCK_MONOTONIC, CLOCK_THREAD_CPUTIME_ID};
use serde::Deserialize;

use crate::clock::{self, SECOND};

const CORES: usize = 4;
/// A thread pays once it owes this many nanoseconds. Less would wake it too often for the real cores.
const LEAST_PAYMENT: f64 = 1.5e6;
/// Other threads get a turn on the core after this many.
const SLICE: f64 = 5e6;

/// Times are in seconds, and costs in seconds of a core at full speed.
#[derive(Deserialize)]
pub struct Model {
    /// Holds a [`Books`].
    file: PathBuf,
    /// The part of each second in which its cores run. They repeat.
    speeds: Vec<f64>,
    /// It runs for the first part of each period of this length, and stands still for the rest.
    period: f64,
    /// For each second that a stage declares.
    stage_cost: f64,
    /// For each second that the real runtime and the light stages take here.
    runtime_cost: f64,
    /// For each read or write.
    call_cost: f64,
    /// For each byte that is read or written.
    byte_cost: f64,
    /// The part of those two that falls to the kernel and the tunnel, which take a core but not the thread.
    beside: f64,
    /// The size of packed samples, over their plain size.
    packed: f64,
}

/// In nanoseconds. `bench/spells.py` has this layout too.
#[repr(C)]
struct Books {
    /// When the speeds begin to count, by the monotonic clock. Nothing is charged before.
    began: AtomicU64,
    stages: AtomicU64,
    runtime: AtomicU64,
    network: AtomicU64,
    /// The time for which cores were taken, stalls included.
    taken: AtomicU64,
    /// How much longer threads slept than they should have, because the real cores were busy.
    overslept: AtomicU64,
    payments: AtomicU64,
    free_at: [AtomicU64; CORES],
}

struct Machine {
    model: Model,
    books: &'static Books,
}

/// What a thread has yet to pay, in nanoseconds.
#[derive(Clone, Copy, Default)]
struct Debt {
    stages: f64,
    network: f64,
}

/// A thread's last payment.
#[derive(Clone, Copy, Default)]
struct Paid {
    cpu_clock: u64,
    overslept: u64,
}

static MACHINE: OnceLock<Machine> = OnceLock::new();

thread_local! {
    static DEBT: Cell<Debt> = Cell::default();
    static PAID: Cell<Paid> = Cell::default();
}

/// Makes this process one of a machine's.
pub fn join(model: Model) {
    let file = File::options().read(true).write(true).open(&model.file).expect("the machine has a file");
    assert!(file.metadata().is_ok_and(|it| it.len() >= size_of::<Books>() as u64), "its file is too short");
    // SAFETY: the file is long enough, stays mapped, and any bytes are valid for these atomics.
    let books = unsafe {
        let (length, access) = (size_of::<Books>(), libc::PROT_READ | libc::PROT_WRITE);
        let address = libc::mmap(std::ptr::null_mut(), length, access, libc::MAP_SHARED, file.as_raw_fd(), 0);
        assert_ne!(address, libc::MAP_FAILED, "the machine's file cannot be mapped");
        &*address.cast::<Books>()
    };
    _ = MACHINE.set(Machine { model, books });
}

/// What `/proc/stat` would say. It has the recorded ratio of withheld time, as if one core were always wanted.
pub fn stat() -> Option<String> {
    let Machine { model, books } = running()?;
    let age = clock::read(CLOCK_MONOTONIC).saturating_sub(books.began.load(Relaxed)) as f64 / SECOND as f64;
    let seconds = (0..=age as usize).zip(model.speeds.iter().cycle());
    let had: f64 = seconds.map(|(second, speed)| speed * (age - second as f64).min(1.0)).sum();
    let [had, idle, withheld] = [had, age * (CORES - 1) as f64, age - had].map(|it| (it * 100.0) as u64);
    let cores: String = (0..CORES).map(|core| format!("cpu{core}\n")).collect();
    Some(format!("cpu  {had} 0 0 {idle} 0 0 0 {withheld}\n{cores}"))
}

fn running() -> Option<&'static Machine> {
    MACHINE.get().filter(|machine| machine.books.began.load(Relaxed) > 0)
}

/// A stage has done work that it declares to take so many seconds.
pub fn charge_stage(seconds: f64) {
    charge(|model| Debt { stages: seconds * model.stage_cost * SECOND as f64, network: 0.0 });
}

/// One call has moved so many bytes.
pub fn charge_call(bytes: usize) {
    charge_network(|model| model.call_cost + bytes as f64 * model.byte_cost);
}

/// So many bytes of samples would have been packed, and have crossed the network.
pub fn charge_samples(bytes: usize) {
    charge_network(|model| bytes as f64 * model.packed * model.byte_cost);
}

fn charge_network(seconds: impl FnOnce(&Model) -> f64) {
    charge(|model| Debt { stages: 0.0, network: seconds(model) * SECOND as f64 });
}

fn charge(cost: impl FnOnce(&Model) -> Debt) {
    let Some(machine) = running() else { return };
    let (old, more) = (DEBT.take(), cost(&machine.model));
    let debt = Debt { stages: old.stages + more.stages, network: old.network + more.network };
    if debt.stages + debt.network < LEAST_PAYMENT { DEBT.set(debt) } else { machine.pay(debt) }
}

impl Machine {
    fn pay(&self, Debt { stages, network }: Debt) {
        let (Self { model, books }, last) = (self, PAID.get());
        let cpu_clock = clock::read(CLOCK_THREAD_CPUTIME_ID);
        // What a thread did before the replay began is free.
        let really = if last.cpu_clock == 0 { 0.0 } else { (cpu_clock - last.cpu_clock) as f64 };
        let runtime = really * model.runtime_cost;
        for (sum, more) in [(&books.stages, stages), (&books.runtime, runtime), (&books.network, network)] {
            sum.fetch_add(more as u64, Relaxed);
        }
        // The thread has already spent this long on the real work, and on waking late.
        let head_start = (really / clock::factor()) as u64 + last.overslept;
        let mut time = clock::read(CLOCK_MONOTONIC) - head_start;
        let slices = ((stages + runtime + network) / SLICE).ceil();
        let (own, beside) = (stages + runtime + network * (1.0 - model.beside), network * model.beside);
        let mut overslept = 0;
        for _ in 0..slices as u64 {
            self.book(time, beside / slices);
            time = self.book(time, own / slices);
            let wait = time.saturating_sub(clock::read(CLOCK_MONOTONIC));
            if wait > 0 {
                std::thread::sleep(Duration::from_nanos(wait));
                overslept = clock::read(CLOCK_MONOTONIC).saturating_sub(time);
            }
        }
        books.overslept.fetch_add(overslept, Relaxed);
        books.payments.fetch_add(1, Relaxed);
        PAID.set(Paid { cpu_clock: clock::read(CLOCK_THREAD_CPUTIME_ID), overslept });
    }

    /// Returns when the work is done.
    fn book(&self, from: u64, work: f64) -> u64 {
        let core = self.books.free_at.iter().min_by_key(|core| core.load(Relaxed)).expect("it has cores");
        let start = core.update(Relaxed, Relaxed, |free| self.finish(free.max(from), work)).max(from);
        let end = self.finish(start, work);
        self.books.taken.fetch_add(end - start, Relaxed);
        end
    }

    /// When a core that starts on some work has done it.
    fn finish(&self, start: u64, mut work: f64) -> u64 {
        let (began, period) = (self.books.began.load(Relaxed), self.model.period * SECOND as f64);
        let mut time = start.saturating_sub(began) as f64;
        for turn in (time / period) as u64.. {
            let opens = turn as f64 * period;
            let speed = self.model.speeds[(opens / SECOND as f64) as usize % self.model.speeds.len()];
            time = time.max(opens);
            let room = (opens + speed * period - time).max(0.0);
            if work <= room {
                break;
            }
            work -= room;
        }
        (began + (time + work) as u64).max(start)
    }
}
