//! The view for stages in any language, and for a server that lacks their kinds: a sink of JSON lines.

use anyhow::{Context, Result, bail, ensure};
use kahn_process::view::{Figure, Saved, View};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

/// The names of the sinks that have it.
pub const SINKS: [&str; 2] = ["kahn_view", "kahn_view_*"];

const LONGEST_LINE: usize = 1 << 20;

/// Shows its sink's last whole line.
pub struct Lines;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Line<Figures> {
    figures: Figures,
    alarms: Vec<String>,
}

/// Each line may be an object of its own in the store, so this reads back no further than it must.
fn last_line<Figures: Default + DeserializeOwned>(saved: &mut dyn Saved) -> Result<Line<Figures>> {
    let (sink, mut length) = (saved.process().to_owned(), 1 << 10);
    loop {
        let (unread, bytes) = saved.last_rows::<u8>(&sink, 1, length)?;
        let whole = bytes.iter().rposition(|&byte| byte == b'\n').map_or(&[][..], |end| &bytes[..end]);
        let mut lines = whole.trim_ascii_end().rsplit(|&byte| byte == b'\n');
        match (lines.next().unwrap_or_default(), lines.next().is_some() || unread <= saved.freed(&sink)?) {
            ([], true) if unread > 0 => bail!("its last line has been freed"),
            ([], true) => return Ok(Line::default()),
            (line, true) => return serde_json::from_slice(line).context("its last line cannot be shown"),
            _ => ensure!(length < LONGEST_LINE, "a line must be under {LONGEST_LINE} bytes"),
        }
        length *= 4;
    }
}

impl View for Lines {
    fn figures(&self, saved: &mut dyn Saved, _: usize) -> Result<Vec<Figure>> {
        Ok(last_line(saved)?.figures)
    }

    fn alarms(&self, saved: &mut dyn Saved) -> Result<Vec<String>> {
        Ok(last_line::<IgnoredAny>(saved)?.alarms)
    }
}
