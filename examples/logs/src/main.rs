//! A source and a sink of one's own: picks lines out of a log file, and writes each once to another file,
//! whatever crashes.
//!
//! `cargo run -- run network.toml`
//!
//! On a cluster, both files must be on a file system that every worker has.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read as _, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use kahn::prelude::*;

const LONGEST_LINE: usize = 4096;
const LINE_IN: In<u8> = In::new(0, "line");
const LINE_OUT: Out<u8> = Out::new(0, "line");

/// Writes each line of a file, which must not change while the job lasts.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
struct ReadLines {
    /// The file.
    path: PathBuf,
    #[serde(skip)]
    reader: Option<BufReader<File>>,
    #[serde(skip)]
    length: u64,
}

impl Kind for ReadLines {
    const NAME: &str = "read_lines";
    /// The offset of the next line, from which a restored process reads the same lines again.
    type State = u64;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.output(LINE_OUT, Size::AtMost(LONGEST_LINE));
        declare.table_bytes = 8 << 10;
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        let file = File::open(&self.path).with_context(|| self.path.display().to_string())?;
        (self.length, self.reader) = (file.metadata()?.len(), Some(BufReader::new(file)));
        Ok(())
    }

    fn read(&self, &offset: &u64, reads: &mut Reads) -> Read<()> {
        if offset < self.length { Ok(()) } else { reads.end() }
    }

    fn fire(&mut self, offset: &mut u64, (): (), writes: &mut Writes) -> Result<()> {
        let reader = self.reader.as_mut().context("not open")?;
        let position = reader.stream_position()?;
        reader.seek_relative(*offset as i64 - position as i64)?;
        let mut line = Vec::new();
        *offset += reader.take(LONGEST_LINE as u64).read_until(b'\n', &mut line)? as u64;
        ensure!(
            line.ends_with(b"\n") || *offset == self.length,
            "the line at byte {offset} is too long or cut off"
        );
        writes.write(LINE_OUT, Token::from_slice(&line));
        Ok(())
    }
}

/// Passes on the lines that contain some text.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Containing {
    /// The text.
    text: String,
}

impl Kind for Containing {
    const NAME: &str = "containing";
    type State = ();
    type Input = Token<u8>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(LINE_IN);
        declare.output(LINE_OUT, Size::LikeInputs { first: 0 });
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u8>> {
        reads.read(LINE_IN)
    }

    fn fire(&mut self, (): &mut (), line: Token<u8>, writes: &mut Writes) -> Result<()> {
        if String::from_utf8_lossy(&line).contains(&self.text) {
            writes.write(LINE_OUT, line);
        }
        Ok(())
    }
}

/// Writes its tokens to a file outside the store, in place of any that is there.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
struct WriteFile {
    /// The file.
    path: PathBuf,
    /// There is none in a reference run.
    #[serde(skip)]
    file: Option<File>,
}

impl WriteFile {
    /// It unlinks the old file and doesn't truncate it, since an earlier process may still be writing there.
    fn create(&self) -> io::Result<File> {
        if self.path.exists() {
            fs::remove_file(&self.path)?;
        }
        let file = File::create_new(&self.path)?;
        // A new file's name is durable only once its directory is.
        File::open(self.path.canonicalize()?.with_file_name(""))?.sync_all()?;
        Ok(file)
    }
}

impl Kind for WriteFile {
    const NAME: &str = "write_file";
    /// The bytes written so far.
    type State = u64;
    type Input = Token<u8>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(LINE_IN);
        declare.sink(Size::LikeInputs { first: 0 });
        Ok(())
    }

    fn start(&mut self, _: &u64, start: Start) -> Result<()> {
        let file = match start {
            Start::Fresh => self.create(),
            Start::Restored => File::options().write(true).open(&self.path),
            Start::Reference => return Ok(()),
        };
        self.file = Some(file.with_context(|| self.path.display().to_string())?);
        Ok(())
    }

    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token<u8>> {
        reads.read(LINE_IN)
    }

    /// Writing at an offset makes a replay harmless: it puts the same bytes in the same place.
    fn fire(&mut self, offset: &mut u64, line: Token<u8>, writes: &mut Writes) -> Result<()> {
        let length = line.len() as u64;
        match &self.file {
            Some(file) => file.write_all_at(&line, *offset)?,
            None => writes.write(SAVED, line),
        }
        *offset += length;
        Ok(())
    }

    /// The acknowledgement: no checkpoint passes a line until this has returned.
    fn sync(&mut self, &written: &u64) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let metadata = file.metadata()?;
        ensure!(metadata.nlink() > 0 && metadata.len() >= written, "{} has lost bytes", self.path.display());
        Ok(file.sync_data()?)
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<ReadLines>().add::<Containing>().add::<WriteFile>();
    kahn::main(registry)
}

#[test]
fn each_kind_survives_a_replay_and_a_restore_at_every_line() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (log, errors) = (directory.path().join("log"), directory.path().join("errors"));
    fs::write(&errors, "the longer output of an earlier job")?;
    fs::write(&log, "ok\nerror 1\nok\nerror 2")?;
    let lines = Trial::new(ReadLines { path: log, ..Default::default() }).check()?.tokens(LINE_OUT);
    let picked =
        Trial::new(Containing { text: "error".into() }).feed(LINE_IN, lines).check()?.tokens(LINE_OUT);
    Trial::new(WriteFile { path: errors.clone(), file: None }).feed(LINE_IN, picked).check()?;
    assert_eq!(fs::read_to_string(errors)?, "error 1\nerror 2");
    Ok(())
}
