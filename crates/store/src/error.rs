//! The one error type.

use std::fmt::Display;
use std::io;
use std::path::Path;

/// The result of a call to a store or its log.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What went wrong, and where.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{place}: {cause}")]
pub struct Error {
    kind: Kind,
    place: String,
    cause: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    NotFound,
    /// The request or the configuration is wrong.
    Refused,
    Corrupt,
    Unavailable,
    /// The server works, and asks for fewer calls.
    Throttled,
    Denied,
    Full,
    Superseded,
}

impl Error {
    /// Whether the object, or the store itself, doesn't exist.
    pub fn is_not_found(&self) -> bool {
        self.kind == Kind::NotFound
    }

    /// Whether stored bytes are damaged or gone.
    pub fn is_corrupt(&self) -> bool {
        self.kind == Kind::Corrupt
    }

    /// Whether the same call may succeed later, with nobody changing the settings.
    pub fn is_transient(&self) -> bool {
        self.is_unavailable() || matches!(self.kind, Kind::Denied | Kind::Full)
    }

    /// Whether a server that once took this process's keys now denies them. It may pass.
    pub fn is_denied(&self) -> bool {
        self.kind == Kind::Denied
    }

    /// Whether the store or its log has no room, for any process. It may pass.
    pub fn is_full(&self) -> bool {
        self.kind == Kind::Full
    }

    /// Whether the log has gone back, or the store has been moved or given a new key, since this process opened
    /// it. Every later call fails too.
    pub fn is_superseded(&self) -> bool {
        self.kind == Kind::Superseded
    }

    /// Whether another server of the same store might do better.
    pub(crate) fn is_unavailable(&self) -> bool {
        matches!(self.kind, Kind::Unavailable | Kind::Throttled)
    }

    pub(crate) fn is_refused(&self) -> bool {
        self.kind == Kind::Refused
    }

    pub(crate) fn is_throttled(&self) -> bool {
        self.kind == Kind::Throttled
    }

    pub(crate) fn superseded(place: impl Display, cause: impl Display) -> Self {
        Self::new(Kind::Superseded, place, cause)
    }

    pub(crate) fn new(kind: Kind, place: impl Display, cause: impl Display) -> Self {
        Self { kind, place: place.to_string(), cause: cause.to_string() }
    }

    pub(crate) fn refused(place: impl Display, cause: impl Display) -> Self {
        Self::new(Kind::Refused, place, cause)
    }

    pub(crate) fn corrupt(place: impl Display, cause: impl Display) -> Self {
        Self::new(Kind::Corrupt, place, cause)
    }

    pub(crate) fn unavailable(place: impl Display, cause: impl Display) -> Self {
        Self::new(Kind::Unavailable, place, cause)
    }

    /// The same, for callers that are not to wait for it to pass.
    pub(crate) fn for_good(self) -> Self {
        Self { kind: Kind::Refused, ..self }
    }

    /// The same, with what follows from it.
    pub(crate) fn leading_to(self, consequence: &str) -> Self {
        Self { cause: format!("{}; {consequence}", self.cause), ..self }
    }

    /// Names the root cause too, which HTTP clients leave out of their messages.
    pub(crate) fn caused_by(kind: Kind, place: impl Display, error: &dyn std::error::Error) -> Self {
        let mut cause = error.to_string();
        let root = std::iter::successors(error.source(), |error| error.source()).last();
        if let Some(root) = root.map(ToString::to_string).filter(|root| !cause.contains(root)) {
            cause = format!("{cause}: {root}");
        }
        Self::new(kind, place, cause)
    }
}

/// Names the file that an I/O error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        use io::ErrorKind::{
            AlreadyExists, NotADirectory, NotFound, PermissionDenied, QuotaExceeded, StorageFull,
        };
        self.map_err(|error| {
            let kind = match error.kind() {
                NotFound => Kind::NotFound,
                AlreadyExists | NotADirectory | PermissionDenied => Kind::Refused,
                QuotaExceeded | StorageFull => Kind::Full,
                _ => Kind::Unavailable,
            };
            Error::new(kind, path.display(), error)
        })
    }
}

/// Turns "not found" into `None`.
pub(crate) fn optional<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_not_found() => Ok(None),
        other => other.map(Some),
    }
}
