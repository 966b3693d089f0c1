//! Errors that are expected to pass.

/// Marks an error as one that waiting may mend, such as a locked database or a server that is down:
/// `connect().context(Temporary)?`.
///
/// The job then reports a `stall`, and tries again for as long as it takes. A sink does so alone, from where `sync` last
/// returned. For any other process the whole job waits, and starts again from its checkpoint.
#[derive(Clone, Copy, Debug)]
pub struct Temporary;

impl std::fmt::Display for Temporary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a temporary error")
    }
}
