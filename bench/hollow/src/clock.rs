//! Slow time. These functions take the place of the C library's, so every clock and timeout of the process follows.
//!
//! A wait that asks the kernel directly, as a lane's for its sockets does, ends early and is repeated.

use std::ffi::{c_int, c_long};
use std::sync::OnceLock;

use libc::{CLOCK_MONOTONIC, CLOCK_REALTIME, clockid_t, epoll_event, timespec};
use serde::Deserialize;

pub const SECOND: u64 = 1_000_000_000;

/// The C library's function of this name and type.
macro_rules! original {
    ($name:ident: fn($($argument:ty),*) -> $result:ty) => {{
        static ADDRESS: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
            // SAFETY: the name ends with a zero.
            unsafe { libc::dlsym(libc::RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr().cast()) as usize }
        });
        std::mem::transmute::<usize, unsafe extern "C" fn($($argument),*) -> $result>(*ADDRESS)
    }};
}
pub(crate) use original;

#[derive(Clone, Copy, Deserialize)]
pub struct Dilation {
    /// Real seconds in one that the process sees.
    factor: f64,
    /// The Unix time at which its date is the real one.
    epoch: f64,
}

static DILATION: OnceLock<Dilation> = OnceLock::new();

pub fn dilate(dilation: Dilation) {
    _ = DILATION.set(dilation);
}

pub fn factor() -> f64 {
    DILATION.get().map_or(1.0, |dilation| dilation.factor)
}

/// Nanoseconds, as the process sees them.
pub fn read(clock: clockid_t) -> u64 {
    let mut time = spec(0);
    // SAFETY: it is a place for a time.
    unsafe { clock_gettime(clock, &mut time) };
    nanoseconds(time)
}

fn nanoseconds(time: timespec) -> u64 {
    (time.tv_sec as u64).saturating_mul(SECOND).saturating_add(time.tv_nsec as u64)
}

fn spec(nanoseconds: u64) -> timespec {
    timespec { tv_sec: (nanoseconds / SECOND) as _, tv_nsec: (nanoseconds % SECOND) as _ }
}

/// A span, or a time of the monotonic clock, as the kernel counts it.
fn real(time: timespec) -> timespec {
    spec((nanoseconds(time) as f64 * factor()) as u64)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: the caller gives a place for a time.
    let (code, time) =
        unsafe { (original!(clock_gettime: fn(clockid_t, *mut timespec) -> c_int)(clock, time), &mut *time) };
    let Some(&Dilation { factor, epoch }) = DILATION.get() else { return code };
    let origin = match clock {
        CLOCK_MONOTONIC => 0,
        CLOCK_REALTIME => (epoch * SECOND as f64) as u64,
        _ => return code,
    };
    *time = spec(origin + (nanoseconds(*time).saturating_sub(origin) as f64 / factor) as u64);
    code
}

#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(span: *const timespec, left: *mut timespec) -> c_int {
    // SAFETY: the caller gives a time, and perhaps a place for one.
    unsafe { original!(nanosleep: fn(*const timespec, *mut timespec) -> c_int)(&real(*span), left) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: *const timespec,
    left: *mut timespec,
) -> c_int {
    // SAFETY: as for `nanosleep`.
    unsafe {
        let sleep = original!(clock_nanosleep: fn(clockid_t, c_int, *const timespec, *mut timespec) -> c_int);
        sleep(clock, flags, &real(*time), left)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(epoll: c_int, events: *mut epoll_event, most: c_int, ms: c_int) -> c_int {
    let ms = if ms > 0 { (f64::from(ms) * factor()).ceil() as c_int } else { ms };
    // SAFETY: the other arguments are the caller's.
    unsafe {
        original!(epoll_wait: fn(c_int, *mut epoll_event, c_int, c_int) -> c_int)(epoll, events, most, ms)
    }
}

/// Parked threads, locks and channels all wait through this. On x86 and Arm, its variable arguments are passed as these are.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    first: c_long,
    operation: c_long,
    third: c_long,
    mut timeout: *const timespec,
    fifth: c_long,
    sixth: c_long,
) -> c_long {
    let waits = [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET]
        .contains(&(operation as c_int & !libc::FUTEX_PRIVATE_FLAG));
    let slowed;
    // SAFETY: the fourth argument of these waits is a time or null. The others are the caller's.
    unsafe {
        if number == libc::SYS_futex && waits && !timeout.is_null() {
            slowed = real(*timeout);
            timeout = &slowed;
        }
        let call =
            original!(syscall: fn(c_long, c_long, c_long, c_long, *const timespec, c_long, c_long) -> c_long);
        call(number, first, operation, third, timeout, fifth, sixth)
    }
}
