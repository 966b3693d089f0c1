//! What is wrong with a network, and where.

use std::fmt;
use std::path::PathBuf;

/// A mistake in a network, with its place and the likely fix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkError {
    /// The file, if the network came from one.
    pub file: Option<PathBuf>,
    /// The line, from 1, if the network came from text.
    pub line: Option<usize>,
    /// What is wrong, and how to put it right.
    pub message: String,
    pub(crate) item: Item,
    pub(crate) key: Option<String>,
}

/// A part of a network, by its index in [`Network`](crate::Network).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Item {
    Whole,
    Process(usize),
    Channel(usize),
}

impl NetworkError {
    pub(crate) fn new(item: Item, key: Option<&str>, message: impl fmt::Display) -> Self {
        Self { file: None, line: None, message: message.to_string(), item, key: key.map(str::to_owned) }
    }
}

impl fmt::Display for NetworkError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.file, self.line) {
            (Some(file), Some(line)) => write!(f, "{}:{line}: ", file.display())?,
            (Some(file), None) => write!(f, "{}: ", file.display())?,
            (None, Some(line)) => write!(f, "line {line}: ")?,
            (None, None) => {}
        }
        f.write_str(&self.message)
    }
}

impl std::error::Error for NetworkError {}
