//! Standard output and standard error, and the forms in which things are shown there.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;

use anyhow::Result;
use kahn_client::Status;
use kahn_client::ledger::JobState;
use kahn_network::{ByteSize, stage_of};
use serde::Serialize;

use crate::log::Log;

/// Whoever read standard output has closed it, as `head` does. That is no failure.
#[derive(Debug, thiserror::Error)]
#[error("standard output was closed")]
pub struct ReaderGone;

/// Standard output, with no search for line ends and no panic on a closed pipe.
pub struct Output(File);

impl Output {
    pub fn open() -> Result<Self> {
        Ok(Self(io::stdout().as_fd().try_clone_to_owned()?.into()))
    }

    /// A pipe's usual 64 KiB costs a context switch for each. This does nothing to a file or a terminal.
    pub fn widen_pipe(&self) {
        rustix::pipe::fcntl_setpipe_size(&self.0, 1 << 20).ok();
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.0.write_all(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::BrokenPipe => ReaderGone.into(),
            _ => anyhow::Error::new(error).context("standard output"),
        })
    }

    pub fn line(&mut self, text: impl Display) -> Result<()> {
        self.write(format!("{}\n", inert(text).trim_end()).as_bytes())
    }
}

/// Causes and alarms hold stages' own text, which a terminal must not obey. JSON reads these escapes too.
fn inert(text: impl Display) -> String {
    let mut shown = String::new();
    for letter in text.to_string().chars() {
        match letter.is_control() && !matches!(letter, '\n' | '\t') {
            true => shown += &format!("\\u{:04x}", u32::from(letter)),
            false => shown.push(letter),
        }
    }
    shown
}

pub fn print(text: impl Display) -> Result<()> {
    Output::open()?.line(text)
}

/// Prints that something is done, which it is whether or not that can be printed.
pub fn confirm(text: impl Display) {
    print(text).ok();
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print(serde_json::to_string(value)?)
}

/// Writes a line to standard error, if anybody is there.
pub fn note(text: impl Display) {
    Log.write_all(format!("{}\n", inert(text)).as_bytes()).ok();
}

/// A state as it is spelled in JSON.
pub fn state_name(state: JobState) -> String {
    serde_json::json!(state).as_str().unwrap_or_default().into()
}

/// Like `1 worker` or `2 workers`.
pub fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Unix seconds as local time.
pub fn local_time(seconds: f64) -> String {
    let time = jiff::Timestamp::from_millisecond((seconds * 1e3) as i64).unwrap_or_default();
    time.to_zoned(jiff::tz::TimeZone::system()).strftime("%F %T%.3f").to_string()
}

/// Rows with their columns lined up.
pub fn table<const COLUMNS: usize>(
    heading: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> String {
    let rows: Vec<_> = std::iter::once(heading.map(String::from)).chain(rows).collect();
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; COLUMNS]| {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", cells.trim_end())
    };
    rows.iter().map(line).collect()
}

/// What a job has saved, with like sinks folded into one row.
pub fn sink_table(status: &Status) -> String {
    let mut stages = BTreeMap::<_, Vec<_>>::new();
    status.sinks.iter().for_each(|sink| stages.entry(stage_of(sink.0)).or_default().push(sink));
    let rows = stages.into_iter().map(|(stage, sinks)| {
        let saved = ByteSize(sinks.iter().map(|(_, sink)| sink.saved_bytes).sum());
        let ended = sinks.iter().filter(|(_, sink)| sink.ended).count();
        let name = if let [(name, _)] = sinks[..] { name.to_string() } else { stage };
        [name, saved.to_string(), format!("{ended} of {}", sinks.len())]
    });
    table(["SINK", "SAVED", "ENDED"], rows)
}
