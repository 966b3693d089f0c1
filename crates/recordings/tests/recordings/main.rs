//! Tests of the readers, the writers and the kind, on files that they make.

mod dada;
mod damage;
mod fuzz;
mod kind;
mod lone_faults;
mod timestamps;
mod vdif;

use std::path::{Path, PathBuf};

use anyhow::Result;
use kahn_recordings::{Position, Reader, SAMPLE_RATE, Sample, Selection, Writer};
use tempfile::TempDir;

/// SplitMix64.
struct Random(u64);

impl Random {
    fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((x ^ x >> 31) % limit as u64) as usize
    }
}

fn noise(samples: usize) -> Vec<Sample> {
    let mut random = Random(samples as u64);
    (0..samples).map(|_| Sample { re: random.below(256) as i8, im: random.below(256) as i8 }).collect()
}

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn file(&self, name: &str, bytes: &[u8]) -> PathBuf {
        std::fs::write(self.path(name), bytes).unwrap();
        self.path(name)
    }

    fn recording(&self, name: &str, samples: &[Sample]) -> PathBuf {
        let mut writer = Writer::create(&self.path(name), SAMPLE_RATE).unwrap();
        samples.chunks(7001).for_each(|part| writer.write(part).unwrap());
        writer.finish().unwrap();
        self.path(name)
    }
}

/// All of a stream, read in pieces of this many samples.
fn read_in_pieces(path: &Path, selection: &Selection, piece: usize) -> Result<Vec<Sample>> {
    let reader = Reader::open(path, selection)?;
    let mut samples = vec![Sample { re: 1, im: 1 }; reader.description().samples as usize];
    let mut position = Position::default();
    samples.chunks_mut(piece).try_for_each(|part| reader.read(&mut position, part))?;
    Ok(samples)
}

/// The real parts of a stream, which must not depend on how it is cut into reads.
#[track_caller]
fn real_parts(path: &Path, selection: &Selection) -> Vec<i8> {
    let whole = read_in_pieces(path, selection, usize::MAX).unwrap();
    for piece in [1, 3, 4] {
        assert_eq!(read_in_pieces(path, selection, piece).unwrap(), whole, "in pieces of {piece}");
    }
    whole.iter().map(|sample| sample.re).collect()
}

#[track_caller]
fn assert_refused(path: &Path, selection: &Selection, cause: &str) {
    for piece in [1, 4, usize::MAX] {
        let message = format!("{:#}", read_in_pieces(path, selection, piece).expect_err(cause));
        assert!(message.contains(path.to_str().unwrap()) && message.contains(cause), "{message}");
    }
}

#[test]
fn a_writer_replaces_no_file() {
    let folder = Folder::new();
    let path = folder.file("night.vdif", b"precious");
    assert!(Writer::create(&path, SAMPLE_RATE).is_err());
    assert_eq!(std::fs::read(path).unwrap(), b"precious");
}

/// The reader tells how the file was cut.
fn assert_truncated(path: &Path, cause: &str) {
    let reader = Reader::open(path, &Selection::default()).unwrap();
    assert!(reader.description().truncation.as_ref().unwrap().contains(cause), "{:?}", reader.description());
}

#[test]
fn an_unfinished_dada_file_reads_as_truncated() {
    let folder = Folder::new();
    let path = folder.path("cut.dada");
    Writer::create(&path, SAMPLE_RATE).unwrap().write(&noise(100)).unwrap();
    assert_truncated(&path, "truncated");
}

#[test]
fn what_is_no_recording_is_refused() {
    let (folder, all) = (Folder::new(), Selection::default());
    assert_refused(&folder.path("absent"), &all, "No such file");
    assert_refused(&folder.path(""), &all, "not a regular file");
    assert_refused(&folder.file("empty", b""), &all, "empty");
    assert_refused(&folder.file("text", b"name = \"observation\"\n"), &all, "neither VDIF nor DADA");
    assert_refused(&folder.file("zeros", &[0; 9000]), &all, "neither VDIF nor DADA");
}

/// By this thread so far, from any file.
fn bytes_read() -> usize {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.split_whitespace().nth(1).unwrap().parse().unwrap()
}
