//! The state of a Python stage, which lives in Python and is fetched only to be saved.

use std::cell::{Cell, OnceCell};
use std::sync::{Arc, Mutex};

use kahn_process::prelude::*;
use serde::{Deserializer, Serializer, ser};
use serde_bytes::ByteBuf;

use super::interpreter::{Interpreter, Member};
use super::program::NextReads;
use crate::child::lock;

/// One process in an interpreter.
#[derive(Clone)]
pub struct Remote {
    pub interpreter: Arc<Mutex<Interpreter>>,
    pub process: Arc<Member>,
}

/// It is stored as what the next firing reads and the pickle, or as nothing before the first firing.
#[derive(Default)]
pub enum State {
    #[default]
    First,
    /// Restored, and not yet fired. Once Python has been given it, it has what the present code reads next.
    Saved(NextReads, ByteBuf, OnceCell<NextReads>),
    /// With its pickle, if that has been fetched since the last firing.
    InPython(NextReads, Remote, OnceCell<ByteBuf>),
    /// Its next firing has been begun with the last batch, and has failed. Whatever is asked of it next gives that error.
    Failed(Cell<Option<anyhow::Error>>),
}

impl State {
    /// A pickle is a tuple of the state's attributes, a number and more. This one's begins with an empty dictionary and that number.
    pub fn has_no_attributes(&self) -> bool {
        const HEADER: usize = 11;
        let Self::Saved(_, pickle, _) = self else { return false };
        matches!(pickle.get(HEADER..), Some([b'(', b'}', 0x94, b'J' | b'K' | b'M', ..]))
    }

    pub fn stored(&self) -> Result<Option<(&NextReads, &ByteBuf)>> {
        Ok(match self {
            Self::First => None,
            Self::Failed(error) => return Err(error.take().context("a firing has failed")?),
            Self::Saved(reads, pickle, _) => Some((reads, pickle)),
            Self::InPython(reads, remote, pickle) => {
                if pickle.get().is_none() {
                    _ = pickle.set(lock(&remote.interpreter).save(remote.process.number)?.into());
                }
                pickle.get().map(|pickle| (reads, pickle))
            }
        })
    }
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.stored().map_err(ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let stored = Option::deserialize(deserializer)?;
        Ok(stored.map_or(Self::First, |(reads, pickle)| Self::Saved(reads, pickle, OnceCell::new())))
    }
}
