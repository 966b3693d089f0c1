//! Charges whichever thread reads or writes, by taking the place of the C library's functions.
//!
//! Files cost as sockets do, since the store would be across the network. `/proc/stat` is the reckoned machine's.

use std::ffi::{CStr, c_char, c_int, c_void};

use libc::{iovec, msghdr};

use crate::clock::original;
use crate::machine;

/// No more than this is a wake-up within the process.
const WAKE_BYTES: isize = 8;

macro_rules! charged {
    ($($name:ident($($argument:ident: $type:ty),*);)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> isize {
            // SAFETY: the arguments are the caller's.
            let bytes = unsafe { original!($name: fn($($type),*) -> isize)($($argument),*) };
            if bytes > WAKE_BYTES {
                machine::charge_call(bytes as usize);
            }
            bytes
        }
    )*};
}

charged! {
    read(file: c_int, into: *mut c_void, most: usize);
    readv(file: c_int, into: *const iovec, pieces: c_int);
    recv(socket: c_int, into: *mut c_void, most: usize, flags: c_int);
    write(file: c_int, from: *const c_void, most: usize);
    writev(file: c_int, from: *const iovec, pieces: c_int);
    send(socket: c_int, from: *const c_void, most: usize, flags: c_int);
    sendmsg(socket: c_int, message: *const msghdr, flags: c_int);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the arguments are the caller's, and the text outlives its write.
    unsafe {
        let Some(text) = (CStr::from_ptr(path) == c"/proc/stat").then(machine::stat).flatten() else {
            return original!(open64: fn(*const c_char, c_int, libc::mode_t) -> c_int)(path, flags, mode);
        };
        let file = libc::memfd_create(c"stat".as_ptr(), libc::MFD_CLOEXEC);
        libc::pwrite(file, text.as_ptr().cast(), text.len(), 0);
        file
    }
}
