//! Damaged files are read or refused: never a panic, and never much memory. `FUZZ_SEEDS` sets how many.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::path::Path;

use anyhow::Result;
use kahn_recordings::vdif::{FrameFormat, FrameHeader};
use kahn_recordings::{Position, Reader, Sample, Selection};

use crate::dada::dada;
use crate::vdif::{frames, header};
use crate::{Folder, Random};

thread_local! {
    /// The bytes that this thread holds, and their peak.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

fn count(bytes: isize) {
    HELD.with(|held| held.update(|(now, peak)| (now + bytes, peak.max(now + bytes))));
}

struct Counting;

// SAFETY: every request goes unchanged to the system's allocator, and counting does not allocate.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: `pointer` came from `System.alloc`, above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn sound_file(random: &mut Random) -> Vec<u8> {
    if random.below(3) == 0 {
        let part = |offset| format!("NDIM 2\nNPOL 2\nNCHAN 2\nORDER TFP\nFILE_SIZE 64\nOBS_OFFSET {offset}");
        return [800, 864, 992].map(|offset| dada(&part(offset), &[7; 64])).concat();
    }
    let legacy = random.below(4) == 0;
    let format = FrameFormat {
        frame_bytes: if legacy { 24 } else { 40 },
        legacy,
        channels: 1 << random.below(3),
        bits: 1 << random.below(4),
        complex: random.below(2) == 0,
    };
    let extended = [[0; 4], [1 << 24 | 8, 0xacab_feed, 0, 0]][random.below(2)];
    let frame =
        |index: u32| FrameHeader { format, extended, ..header(index as u16 % 2, index / 10, index / 2 % 5) };
    frames(&Vec::from_iter((0..40).map(frame)))
}

fn damage(bytes: &mut Vec<u8>, random: &mut Random) {
    const EXTREMES: [&[u8]; 6] =
        [b"\xff\xff\xff\xff", b"\0\0\0\0", b"0", b"-1", b"999999", b"18446744073709551615"];
    // Half of the damage goes to the first header, which the rest is held to.
    let reach = [bytes.len().min(90), bytes.len()][random.below(2)];
    let at = random.below(reach);
    match random.below(12) {
        0 => bytes.truncate(at + 1),
        1 => bytes.insert(at, random.below(256) as u8),
        2..=4 => {
            let extreme = EXTREMES[random.below(EXTREMES.len())];
            bytes[at..].iter_mut().zip(extreme).for_each(|(byte, new)| *byte = *new);
        }
        _ => bytes[at] ^= 1 << random.below(8),
    }
}

fn read_some(path: &Path, random: &mut Random) -> Result<()> {
    let selection = Selection {
        thread: [None, None, Some(1)][random.below(3)],
        channel: random.below(4) / 3,
        polarization: random.below(10) / 9,
        sample_rate: [None, None, None, Some(8000.0)][random.below(4)],
        ..Selection::default()
    };
    let (reader, mut position) = (Reader::open(path, &selection)?, Position::default());
    for length in [1 + random.below(50), 1 + random.below(500), 50_000] {
        reader.read(&mut position, &mut vec![Sample::default(); length])?;
    }
    Ok(())
}

#[test]
fn damaged_files_are_read_or_refused_in_bounded_memory() {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(10_000, |seeds| seeds.parse().unwrap());
    let (folder, mut refused) = (Folder::new(), 0);
    for seed in 0..seeds {
        let mut random = Random(seed);
        let mut bytes = sound_file(&mut random);
        (0..=random.below(3)).for_each(|_| damage(&mut bytes, &mut random));
        let path = folder.file("damaged", &bytes);
        HELD.set((0, 0));
        let outcome =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| read_some(&path, &mut random)));
        let (_, peak) = HELD.get();
        if let Err(error) = outcome.unwrap_or_else(|_| panic!("seed {seed} panicked")) {
            assert!(error.to_string().contains("damaged"), "seed {seed}: {error:#}");
            refused += 1;
        }
        assert!(peak < 2 << 20, "seed {seed} took {peak} bytes");
        std::fs::remove_file(path).unwrap();
    }
    assert!((seeds / 10..seeds * 9 / 10).contains(&refused), "{refused} of {seeds} were refused");
}
