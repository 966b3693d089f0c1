//! Telling whether a file can be cut into lines at its line feeds.

use std::io::{BufRead, BufReader};

use kahn_process::prelude::*;

/// What a file of lines may hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Encoding {
    /// UTF-8, Latin-1 or any other text with no zero byte.
    #[default]
    Text,
    /// Any bytes.
    Bytes,
}

impl Encoding {
    pub(super) fn is_text(&self) -> bool {
        *self == Self::Text
    }
}

/// Reads all of it. Every line end of UTF-16 or UTF-32 has a zero byte.
pub(super) fn check(file: impl std::io::Read) -> Result<()> {
    let mut file = BufReader::with_capacity(1 << 20, file);
    ensure!(
        !matches!(file.fill_buf()?, [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..]),
        "it is UTF-16 or UTF-32; save it as UTF-8"
    );
    let (mut line_feeds, mut returns, mut last) = (0, 0, 0);
    while let bytes @ &[.., end] = file.fill_buf()? {
        let text =
            if bytes.contains(&0) { bytes.split(|&byte| byte == 0).next().unwrap_or(bytes) } else { bytes };
        let count = |wanted| text.iter().filter(|&&byte| byte == wanted).count();
        (line_feeds, last) = (line_feeds + count(b'\n'), end);
        ensure!(
            text.len() == bytes.len(),
            "line {} has a zero byte; if the file is UTF-16 or UTF-32, save it as UTF-8, or else set `encoding = \"bytes\"`",
            line_feeds + 1
        );
        if line_feeds == 0 {
            returns += count(b'\r');
        }
        let length = bytes.len();
        file.consume(length);
    }
    ensure!(
        line_feeds > 0 || returns == usize::from(last == b'\r'),
        "its lines end in a carriage return alone; save it with line feeds"
    );
    Ok(())
}
