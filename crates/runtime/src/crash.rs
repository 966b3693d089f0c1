//! Naming the process whose code ends its worker, by a fatal signal or a call of `exit`.
//!
//! Otherwise the job would be restarted on one worker after another, and end them all. The thread that crashed
//! is held for a moment, while the others tell the leader.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU32, AtomicU64};
use std::time::Duration;

use kahn_network::ProcessId;
use kahn_protocol::lives::Tenure;

const SIGNALS: [(c_int, &str); 5] = [
    (libc::SIGSEGV, "a segmentation fault or a stack overflow"),
    (libc::SIGBUS, "a bus error"),
    (libc::SIGILL, "an illegal instruction"),
    (libc::SIGFPE, "an arithmetic fault"),
    (libc::SIGABRT, "an abort, as when an allocation fails"),
];
const EXIT: c_int = -1;
const UNDECLARED_MEMORY: c_int = -2;
/// Time to tell the leader, or to write the log if this worker leads. It is well under what counts as silence.
const HOLD: Duration = Duration::from_secs(1);

thread_local! {
    static CURRENT: Cell<Option<(Tenure, ProcessId)>> = const { Cell::new(None) };
    /// The last process that was refused memory on this thread.
    static REFUSED: Cell<Option<(Tenure, ProcessId)>> = const { Cell::new(None) };
}

static RUN: AtomicU64 = AtomicU64::new(0);
static LIFE: AtomicU32 = AtomicU32::new(0);
static PROCESS: AtomicU32 = AtomicU32::new(0);
/// Set last, and 0 while there has been no crash.
static CAUSE: AtomicI32 = AtomicI32::new(0);

/// Notes whose code this thread runs from now on.
#[inline]
pub(crate) fn enter(process: Option<(Tenure, ProcessId)>) {
    CURRENT.set(process);
}

/// Notes why the current process is about to abort.
pub(crate) fn note_refused_allocation() {
    REFUSED.set(CURRENT.get());
}

/// The process that has just crashed, and what it did.
pub(crate) fn take() -> Option<(Tenure, ProcessId, String)> {
    let cause = Some(CAUSE.swap(0, SeqCst)).filter(|&cause| cause != 0)?;
    let how = match SIGNALS.iter().find(|(signal, _)| *signal == cause) {
        Some((_, how)) => how,
        None if cause == EXIT => "a call of `exit`",
        None => "an allocation past `--memory`: it takes more memory than it declared",
    };
    let tenure = Tenure { run: RUN.load(SeqCst), life: LIFE.load(SeqCst) };
    Some((tenure, PROCESS.load(SeqCst), format!("it ended its worker with {how}")))
}

pub(crate) fn install() {
    // SAFETY: a zeroed `sigaction` is valid, and the handlers do only what is safe in one: they use atomics and a
    // thread-local without a destructor, sleep, and raise a signal.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_signal as extern "C" fn(c_int) as usize;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
        for (signal, _) in SIGNALS {
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
        libc::atexit(on_exit);
    }
}

fn hold(cause: c_int) {
    if let Some((run, process)) = CURRENT.take() {
        RUN.store(run.run, SeqCst);
        LIFE.store(run.life, SeqCst);
        PROCESS.store(process, SeqCst);
        let was_refused = cause == libc::SIGABRT && REFUSED.get() == Some((run, process));
        CAUSE.store(if was_refused { UNDECLARED_MEMORY } else { cause }, SeqCst);
        std::thread::sleep(HOLD);
    }
}

extern "C" fn on_signal(signal: c_int) {
    hold(signal);
    // SAFETY: it takes no pointer. The default action is back in place, and ends the worker.
    unsafe { libc::raise(signal) };
}

extern "C" fn on_exit() {
    // A panic of the runtime's own ends the worker this way, and is not the process's doing.
    if !std::thread::panicking() {
        hold(EXIT);
    }
}
