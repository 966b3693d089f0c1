//! The text of a header: a key and a value on each line.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::str::FromStr;

use anyhow::{Result, anyhow, ensure};

/// Whether these first bytes are lines of text. A VDIF header never is, since its length's top byte is at most 2,
/// and nor are the fill pattern or most other junk in its place.
pub(crate) fn starts_header(start: &[u8]) -> bool {
    let text = start.split(|&byte| byte == 0).next().unwrap_or_default();
    let is_text = |byte: &u8| !byte.is_ascii_control() || byte.is_ascii_whitespace();
    text.len() >= 12 && text.iter().take(64).all(is_text) && text.iter().any(u8::is_ascii_whitespace)
}

pub(super) struct Text(String);

impl Text {
    pub fn read(mut file: &File, offset: u64, most_bytes: u64) -> Result<Self> {
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(offset))?;
        file.take(most_bytes).read_to_end(&mut bytes)?;
        bytes.truncate(bytes.iter().position(|&byte| byte == 0).unwrap_or(bytes.len()));
        Ok(Self(String::from_utf8_lossy(&bytes).trim_start_matches('\u{feff}').to_owned()))
    }

    /// All that follows a key on its line, up to any comment. Readers differ on which of two values counts, so
    /// they must be the same.
    pub fn value(&self, key: &str) -> Result<Option<&str>> {
        let values = self.0.split(['\n', '\r']).filter_map(|line| {
            let line = line.split('#').next()?.trim();
            let length = line.find(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
            let (name, value) = line.split_at(length.unwrap_or(line.len()));
            name.eq_ignore_ascii_case(key).then_some(value.trim())
        });
        let mut values = values.filter(|value| !value.is_empty() && !value.eq_ignore_ascii_case("unset"));
        let Some(first) = values.next() else { return Ok(None) };
        let is_same =
            |other: &str| other == first || other.parse::<f64>().is_ok_and(|it| first.parse() == Ok(it));
        let other = values.find(|other| !is_same(other));
        ensure!(other.is_none(), "{key} is both {first:.40?} and {:.40?}", other.unwrap_or_default());
        Ok(Some(first))
    }

    /// A value that is a name, in capitals.
    pub fn name(&self, key: &str) -> Result<Option<String>> {
        Ok(self.value(key)?.map(str::to_ascii_uppercase))
    }

    pub fn number<T: FromStr>(&self, key: &str) -> Result<Option<T>> {
        let parse = |value: &str| value.parse().map_err(|_| anyhow!("{key} cannot be {value:.40?}"));
        self.value(key)?.map(parse).transpose()
    }
}
