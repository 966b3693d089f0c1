//! Why something happened to a job: in words for users, and as a [`Reason`] for code, which never reads the words.

use std::fmt;
use std::net::SocketAddr;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

/// The causes that some code tells apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// None of those below, or any in a log before format 7.
    #[default]
    Other,
    /// This worker has died, gone silent or reconnected.
    WorkerLost(SocketAddr),
    /// A new leader took over.
    NewLeader,
    /// The store doesn't give the leader the job's network or checkpoint.
    StoreSilent,
    /// The job needs more workers than so many.
    TooFewWorkers(usize),
    /// So many workers have died under the job, which may be killing them.
    Deaths(u32),
    /// A process fails or hangs, and a checkpoint is being taken just before that.
    Rescue,
    /// A worker could not start its part, since other jobs hold its memory.
    NoRoomToStart,
    /// Queues could not grow, since other jobs hold the memory.
    NoRoomToGrow,
    /// Queues could not grow, but might on other workers or in another order.
    QueuesTooLarge,
    /// A worker is drained, or more have joined.
    WorkersChanged,
    /// A backlog needs more room than its workers have.
    Backlog,
    /// Some thread had far more to do than the others.
    UnevenLoad,
    /// A second copy of a worker's processes did not take over.
    CopyDropped,
    /// A sink waits on something that is not moving.
    SinkWaits(Box<SinkWait>),
    /// Workers wait for the store, which has failed none of their requests.
    StoreSlow,
}

/// A sink's wait, without what differs from one report of it to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinkWait {
    /// The sink's name.
    pub sink: String,
    /// What the last wait of its chain is for, in words.
    pub on: String,
    /// The name of that, if it is a source which sends no whole token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quiet_source: Option<String>,
}

/// A reason, and the words for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub struct Cause {
    /// What users are told.
    #[serde(rename = "cause")]
    pub words: String,
    /// What code goes by.
    #[serde(rename = "code", skip_serializing_if = "Reason::is_other")]
    pub reason: Reason,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Stored {
    /// Before format 7.
    Words(String),
    Whole {
        cause: String,
        #[serde(default)]
        code: Reason,
    },
}

impl Reason {
    /// The cause that has this reason and these words.
    pub fn saying(self, words: impl Into<String>) -> Cause {
        Cause { words: words.into(), reason: self }
    }

    fn is_other(&self) -> bool {
        *self == Self::Other
    }
}

impl From<Stored> for Cause {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::Words(words) => words.into(),
            Stored::Whole { cause, code } => code.saying(cause),
        }
    }
}

impl From<String> for Cause {
    fn from(words: String) -> Self {
        Reason::Other.saying(words)
    }
}

impl From<&str> for Cause {
    fn from(words: &str) -> Self {
        Reason::Other.saying(words)
    }
}

impl Deref for Cause {
    type Target = str;

    fn deref(&self) -> &str {
        &self.words
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.words)
    }
}

impl fmt::Display for SinkWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "sink `{}` waits: {}", self.sink, self.on)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json, to_value};

    use crate::ledger::{Event, EventKind, RunChange};

    #[test]
    fn a_cause_stays_a_text_for_users_and_older_logs_have_only_that() {
        let event =
            json!({"time": 1.0, "event": "failure", "cause": "words", "code": {"deaths": 3}, "fatal": false});
        assert_eq!(to_value(from_value::<Event>(event.clone()).unwrap()).unwrap(), event);
        let old =
            from_value::<Event>(json!({"time": 1.0, "event": "move", "cause": "words", "paused_ms": 2.0}));
        assert!(matches!(old.unwrap().kind, EventKind::Move { cause, .. } if cause == "words".into()));
        assert!(
            matches!(from_value(json!({"Hold": "words"})), Ok(RunChange::Hold(cause)) if cause == "words".into())
        );
    }
}
