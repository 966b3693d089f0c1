//! Telling one build of a user's kinds from another.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::sync::LazyLock;

/// The length and CRC-32 of the running executable. A kind's behaviour can depend on any code that is linked
/// with it, so nothing less will do.
pub(crate) static EXECUTABLE: LazyLock<u64> =
    LazyLock::new(|| of_executable().expect("/proc/self/exe can be read"));

fn of_executable() -> io::Result<u64> {
    // Unlike its path, this leads to the running file even after a rebuild has replaced it.
    let mut file = BufReader::with_capacity(1 << 16, File::open("/proc/self/exe")?);
    let (mut crc, mut length) = (crc32fast::Hasher::new(), 0);
    while let bytes @ [_, ..] = file.fill_buf()? {
        let count = bytes.len();
        crc.update(bytes);
        file.consume(count);
        length += count as u64;
    }
    Ok(length << 32 | u64::from(crc.finalize()))
}
