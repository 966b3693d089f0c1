//! What `object_store`'s errors mean for a caller: above all, whether to try again.

use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::time::Duration;

use object_store::Error::{InvalidPath, NotFound, PermissionDenied, Unauthenticated};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::error::Kind;

/// How long a bucket must deny a stored object for it to count as lost.
pub const DISBELIEF: Duration = Duration::from_secs(120);

const FULL: [&str; 3] = ["QuotaExceeded", "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded"];

pub fn convert(place: &str, error: object_store::Error) -> Error {
    match error {
        // The bucket was there when the store was opened, and a server that restarts can deny it.
        _ if has_code(&error, "NoSuchBucket") => Error::unavailable(place, "the server denies the bucket"),
        // This is a 403 too, but passes when a clock is set.
        _ if has_code(&error, "RequestTimeTooSkewed") => {
            Error::unavailable(place, "this machine's date is too far from the S3 server's")
        }
        // Ceph says this with a 403.
        _ if FULL.iter().any(|code| has_code(&error, code)) => Error::new(Kind::Full, place, error),
        _ if is_disk_full(&error) => Error::caused_by(Kind::Full, place, &error),
        NotFound { .. } => Error::new(Kind::NotFound, place, "not found"),
        InvalidPath { .. } => Error::refused(place, error),
        // These keys opened the store, so a policy or a key may be being changed.
        PermissionDenied { .. } | Unauthenticated { .. } => Error::new(Kind::Denied, place, error),
        // object_store has no variant for this, in either back end.
        _ if has_code(&error, "InvalidRange") || error.to_string().contains("range was invalid") => {
            Error::corrupt(place, "it ends before the bytes wanted")
        }
        // MinIO's `SlowDownWrite` and the like mean that one server is cut off, and another may not be.
        _ if has_code(&error, "SlowDown")
            || error.to_string().contains("429 Too Many")
            || has_code(&error, "TooManyRequests")
            || is_head(&error) && is_throttling(&error) =>
        {
            Error::caused_by(Kind::Throttled, place, &error)
        }
        _ => Error::caused_by(Kind::Unavailable, place, &error),
    }
}

/// Like [`convert`], for a bucket that has yet to be seen.
pub fn convert_at_opening(place: &str, error: object_store::Error) -> Error {
    if has_code(&error, "NoSuchBucket") {
        return Error::refused(place, "the bucket doesn't exist");
    }
    let cause = error.to_string();
    match convert(place, error) {
        denial if denial.is_denied() => Error::refused(place, cause),
        other => other,
    }
}

/// What a call makes of "not found", which a gateway says to everything while it has no server behind it.
#[derive(Clone, Copy)]
pub enum Absence {
    /// It reads a key. Whoever knows that this was stored has [doubts](Doubt) of their own.
    Believed,
    /// It has nothing to do if its key is missing, so the server must say just that.
    IfNamed,
    /// It is a put or a listing.
    Impossible,
}

impl Absence {
    pub fn judge(self, error: object_store::Error) -> object_store::Error {
        let is_believed = match self {
            Self::Believed => true,
            Self::IfNamed => has_code(&error, "NoSuchKey"),
            Self::Impossible => false,
        };
        if matches!(error, NotFound { .. }) && !is_believed { passing(error) } else { error }
    }
}

/// Whether the server asks for fewer calls.
pub fn is_throttling(error: &object_store::Error) -> bool {
    ["SlowDown", "503 Service Unavailable", "429 Too Many"]
        .iter()
        .any(|sign| error.to_string().contains(sign))
}

/// Makes any error one that may pass, for a server that denies an object which it has just stored.
pub fn passing(error: object_store::Error) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source: error.into() }
}

fn is_disk_full(error: &(dyn std::error::Error + 'static)) -> bool {
    let mut causes = std::iter::successors(Some(error), |error| error.source());
    causes.any(|cause| {
        cause
            .downcast_ref::<io::Error>()
            .is_some_and(|cause| matches!(cause.kind(), StorageFull | QuotaExceeded))
    })
}

/// Its reply has no body, and so no code.
fn is_head(error: &object_store::Error) -> bool {
    error.to_string().contains("performing HEAD ")
}

/// The message quotes S3's reply, and also the object's name, in which `<` is escaped.
fn has_code(error: &object_store::Error, code: &str) -> bool {
    error.to_string().contains(&format!("<Code>{code}</Code>"))
}

/// An S3 cluster that is restarting says for a while that its objects don't exist.
pub struct Doubt {
    is_warranted: bool,
    /// Not the start of the read, which may have waited for the server to come back.
    first_denial: Option<Instant>,
}

impl Doubt {
    pub fn new(is_warranted: bool) -> Self {
        Self { is_warranted, first_denial: None }
    }

    /// Returns, after a pause, whether a read that has just been denied should be made again.
    pub async fn remains(&mut self) -> bool {
        let since = self.first_denial.get_or_insert_with(Instant::now);
        let remains = self.is_warranted && since.elapsed() < DISBELIEF;
        if remains {
            sleep(DISBELIEF / 300).await;
        }
        remains
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_denial_after_a_long_wait_is_doubted_in_full() {
        let mut doubt = Doubt::new(true);
        sleep(2 * DISBELIEF).await;
        let denied = Instant::now();
        while doubt.remains().await {}
        assert!(denied.elapsed() >= DISBELIEF);
    }
}
