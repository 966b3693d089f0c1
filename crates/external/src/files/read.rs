//! Sources that read a file.
//!
//! A worker reads the file whole again if it has a copy, or the file's times have changed. On a file system whose
//! times are not trusted (`docs/promises.md#your-code-and-input`), each worker reads it whole once, and checks every
//! read too.
//!
//! The design is explained in `journal/decisions/inputs-are-checked-whole.md`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read as _, Seek, SeekFrom, Take};
use std::path::{Path, PathBuf};

use kahn_network::ByteSize;
use kahn_process::prelude::*;
use kahn_process::{FileGuard, FileSum, Params};

use super::{Encoding, Identity, text};

const BUFFER_BYTES: usize = 64 << 10;
const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";

/// Pins the file, and returns its length.
fn declare_file(
    path: &Path,
    pinned: Option<Identity>,
    sums: &[FileSum],
    declare: &mut Declaration,
) -> Result<u64> {
    let identity = pinned.map_or_else(|| Identity::of_data(path, None).map(|(_, own)| own), Ok)?;
    declare.pinned.insert("identity".into(), serde_json::to_value(identity)?);
    declare.reads_file = Some(path.into());
    declare.sum_files(vec![(path.into(), identity.length)], sums);
    declare.table_bytes = BUFFER_BYTES;
    Ok(identity.length)
}

/// The first releases that read files pinned only an identity. A mend opens such a file too, so this waits for the start.
fn check_is_summed(pinned: Option<Identity>, sums: &[FileSum], start: Start) -> Result<()> {
    ensure!(
        !sums.is_empty() || start == Start::Reference || !pinned.is_some_and(Identity::is_of_a_sample),
        "an earlier release summed only parts of its file; if that has not changed since, submit the job with --mend"
    );
    Ok(())
}

/// A file that gives bytes only while it is the one that it was.
#[derive(Debug)]
struct Unchanged {
    file: File,
    path: PathBuf,
    guard: FileGuard,
}

impl io::Read for Unchanged {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let (start, count) = (self.file.stream_position()?, self.file.read(bytes)?);
        let checked = self.guard.check(&self.file, start..start + count as u64);
        checked.map_err(|why| io::Error::other(format!("{}: {why}", self.path.display())))?;
        Ok(count)
    }
}

impl Seek for Unchanged {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}

/// An open file, read up to the length that it had when the job was submitted.
#[derive(Debug)]
struct Reader {
    buffered: BufReader<Unchanged>,
    position: u64,
    length: u64,
}

impl Reader {
    fn open(path: &Path, pinned: Option<Identity>, sums: &[FileSum]) -> Result<Self> {
        let (file, Identity { length, .. }) = Identity::of_data(path, pinned)?;
        let sum = sums.first().cloned().map_or_else(|| FileSum::of(&file, length), Ok);
        let guard = sum.and_then(|sum| sum.guard(&file)).with_context(|| path.display().to_string())?;
        let file = Unchanged { file, path: path.into(), guard };
        Ok(Self { buffered: BufReader::with_capacity(BUFFER_BYTES, file), position: 0, length })
    }

    /// Lets `read` have up to `most` bytes from an offset, and returns how many it took.
    fn read_at(
        &mut self,
        offset: u64,
        most: u64,
        read: impl FnOnce(&mut Take<&mut BufReader<Unchanged>>) -> io::Result<usize>,
    ) -> Result<u64> {
        self.buffered.seek_relative(offset as i64 - self.position as i64)?;
        let count = read(&mut (&mut self.buffered).take(most.min(self.length - offset)))? as u64;
        self.position = offset + count;
        Ok(count)
    }
}

fn is_before_end(reader: &Option<Reader>, offset: u64) -> bool {
    reader.as_ref().is_some_and(|reader| offset < reader.length)
}

fn shortened(path: &Path) -> String {
    format!("{} has become shorter since the job was submitted", path.display())
}

/// Writes the lines of a text file. Each ends in a line feed alone, whatever it has in the file.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct ReadLines {
    /// The file, which every worker must have.
    pub path: PathBuf,
    /// The most lines in a token.
    #[serde(default = "one")]
    pub lines: u64,
    /// The most bytes in a token. No line may be longer.
    #[serde(default = "usual_size")]
    pub size: ByteSize,
    /// Lines to leave out at the start, such as a heading.
    #[serde(default)]
    pub skip: u64,
    /// A file with zero bytes is refused, unless this is `bytes`.
    #[serde(default, skip_serializing_if = "Encoding::is_text")]
    pub encoding: Encoding,
    /// What the file must be on every worker. It is filled in when the job is submitted.
    pub identity: Option<Identity>,
    /// A checksum of all of it, which is filled in then too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub file_sums: Vec<FileSum>,
    #[serde(skip)]
    reader: Option<Reader>,
}

fn one() -> u64 {
    1
}

fn usual_size() -> ByteSize {
    ByteSize(64 << 10)
}

/// Where the next line starts.
#[derive(Default, Serialize, Deserialize)]
pub struct Place {
    offset: u64,
    line: u64,
}

impl ReadLines {
    /// Whole lines.
    pub const OUT: Out = Out::new(0, "lines");

    /// One line to a token.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self {
            path: path.into(),
            lines: 1,
            size: usual_size(),
            skip: 0,
            encoding: Encoding::Text,
            identity: None,
            file_sums: Vec::new(),
            reader: None,
        }
    }

    /// Puts a line in `line`, and returns its length in the file.
    fn read_line(&mut self, place: &Place, line: &mut Vec<u8>) -> Result<u64> {
        let reader = self.reader.as_mut().expect("it is open");
        let most = self.size.0 + (BYTE_ORDER_MARK.len() + b"\r\n".len()) as u64;
        line.clear();
        let length = reader.read_at(place.offset, most, |file| file.read_until(b'\n', line))?;
        let is_whole = line.pop_if(|last| *last == b'\n').is_some() || place.offset + length == reader.length;
        ensure!(is_whole || length == most, shortened(&self.path));
        line.pop_if(|last| *last == b'\r');
        line.push(b'\n');
        if place.offset == 0 && line.starts_with(BYTE_ORDER_MARK) {
            line.drain(..BYTE_ORDER_MARK.len());
        }
        let (path, number) = (self.path.display(), place.line + 1);
        ensure!(
            line.len() as u64 <= self.size.0,
            "line {number} of {path} is over {}; raise `size`",
            self.size
        );
        Ok(length)
    }

    fn check_text(&self) -> Result<()> {
        let (file, identity) = Identity::of_data(&self.path, self.identity)?;
        if self.encoding.is_text() { text::check(file.take(identity.length)) } else { Ok(()) }
    }

    fn survey(params: &Params) -> Result<Option<serde_json::Value>> {
        Self::deserialize(params)?.check_text().map(|()| None)
    }
}

impl Kind for ReadLines {
    const NAME: &str = "read_lines";
    type State = Place;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        ensure!(self.lines > 0, "`lines` must be at least 1");
        ensure!(self.size.0 > 0, "`size` must be at least 1");
        declare_file(&self.path, self.identity, &self.file_sums, declare)?;
        declare.survey = Some(Self::survey);
        declare.output(Self::OUT, Size::AtMost(self.size.0 as usize));
        declare.scratch_bytes = self.size.0.saturating_mul(4) as usize;
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        // A trial or a reference run has had no survey.
        if self.file_sums.is_empty() {
            self.check_text().with_context(|| format!("{} cannot be read", self.path.display()))?;
        }
        self.reader = Some(Reader::open(&self.path, self.identity, &self.file_sums)?);
        Ok(())
    }

    fn start(&mut self, _: &Place, start: Start) -> Result<()> {
        check_is_summed(self.identity, &self.file_sums, start)
    }

    fn read(&self, place: &Place, reads: &mut Reads) -> Read<()> {
        if is_before_end(&self.reader, place.offset) { Ok(()) } else { reads.end() }
    }

    fn fire(&mut self, place: &mut Place, (): (), writes: &mut Writes) -> Result<()> {
        let (mut token, mut line) = (Vec::new(), Vec::new());
        let is_skipping = place.line < self.skip;
        for _ in 0..if is_skipping { 1 } else { self.lines } {
            let length = self.read_line(place, &mut line)?;
            if (token.len() + line.len()) as u64 > self.size.0 {
                break;
            }
            token.extend_from_slice(&line);
            (place.offset, place.line) = (place.offset + length, place.line + 1);
            if !is_before_end(&self.reader, place.offset) {
                break;
            }
        }
        if !is_skipping {
            writes.write(Self::OUT, Token::from_slice(&token));
        }
        Ok(())
    }
}

/// Writes the records of a binary file, which all have one size.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct ReadRecords {
    /// The file, which every worker must have.
    pub path: PathBuf,
    /// The size of a record.
    pub size: ByteSize,
    /// The records in a token. The last token may have fewer.
    #[serde(default = "one")]
    pub records: u64,
    /// Bytes to leave out at the start, such as a header.
    #[serde(default)]
    pub skip: ByteSize,
    /// What the file must be on every worker. It is filled in when the job is submitted.
    pub identity: Option<Identity>,
    /// A checksum of all of it, which is filled in then too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub file_sums: Vec<FileSum>,
    #[serde(skip)]
    reader: Option<Reader>,
}

impl ReadRecords {
    /// Whole records.
    pub const OUT: Out = Out::new(0, "records");

    /// One record to a token.
    pub fn new(path: impl Into<PathBuf>, size: u64) -> Self {
        let (size, skip) = (ByteSize(size), ByteSize(0));
        Self {
            path: path.into(),
            size,
            records: 1,
            skip,
            identity: None,
            file_sums: Vec::new(),
            reader: None,
        }
    }

    fn token_bytes(&self) -> u64 {
        self.size.0.saturating_mul(self.records)
    }
}

impl Kind for ReadRecords {
    const NAME: &str = "read_records";
    /// The bytes that it has written.
    type State = u64;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        ensure!(self.size.0 > 0, "`size` must be at least 1");
        ensure!(self.records > 0, "`records` must be at least 1");
        let (length, path) =
            (declare_file(&self.path, self.identity, &self.file_sums, declare)?, self.path.display());
        let rest = length.checked_sub(self.skip.0);
        let over =
            rest.with_context(|| format!("`skip` is more than the {length} bytes of {path}"))? % self.size.0;
        ensure!(over == 0, "{path} ends {over} bytes into a record; check `size` and `skip`");
        declare.output(Self::OUT, Size::Exactly(self.token_bytes() as usize));
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.reader = Some(Reader::open(&self.path, self.identity, &self.file_sums)?);
        Ok(())
    }

    fn start(&mut self, _: &u64, start: Start) -> Result<()> {
        check_is_summed(self.identity, &self.file_sums, start)
    }

    fn read(&self, written: &u64, reads: &mut Reads) -> Read<()> {
        if is_before_end(&self.reader, self.skip.0 + written) { Ok(()) } else { reads.end() }
    }

    fn fire(&mut self, written: &mut u64, (): (), writes: &mut Writes) -> Result<()> {
        let (offset, most) = (self.skip.0 + *written, self.token_bytes());
        let reader = self.reader.as_mut().expect("it is open");
        let mut token = Token::zeroed(most.min(reader.length - offset) as usize);
        let bytes = token.make_mut();
        let read = reader.read_at(offset, most, |file| file.read_exact(bytes).map(|()| bytes.len()));
        *written += read.with_context(|| format!("{} cannot be read", self.path.display()))?;
        writes.write(Self::OUT, token);
        Ok(())
    }
}
