//! What a spool is asked, and what it replies.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Sent with the id of the spool that it is meant for.
#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    Put {
        folder: String,
        object: String,
    },
    Get {
        folder: String,
        object: String,
        range: Range<u64>,
    },
    Which {
        folder: String,
        objects: Vec<String>,
    },
    List {
        folder: String,
    },
    /// Objects, each with its folder.
    Delete(Vec<(String, String)>),
    Room,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done,
    Missing,
    These(Vec<String>),
    Room(Room),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Room {
    pub used_bytes: u64,
    pub free_bytes: u64,
    pub bytes_per_second: f64,
}
