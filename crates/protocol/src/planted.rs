//! Simpler rules for floors and lives, each of which is wrong. The simulator plants them, to show that it would notice.
//!
//! Only a build with debug assertions can have one planted. In any other, the code that asks is compiled away.
//!
//! `journal/decisions/judging-floors.md` explains this.

use std::cell::Cell;

/// A rule that is simpler than the real one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Planted {
    /// A shard releases its input as soon as it has a floor, before the keeper does.
    EarlyRelease,
    /// A floor is the newest snapshots, with no tokens.
    NewestSnapshot,
    /// A reader that ends releases all of its input at once.
    CloseReleases,
    /// A restored writer does not keep what its reader already has.
    DropReplayed,
    /// A reader that attaches releases all that it has read, though no keeper has a floor there.
    AttachReleases,
    /// A keeper still takes the floors of a life that has been replaced.
    OpenKeeper,
    /// The leader still takes the output of a life that has been replaced.
    AnySaves,
    /// A writer takes credit from any life of its reader.
    AnyCredit,
    /// A reader takes tokens from any life of its writer.
    AnyTokens,
    /// A proof waits for its outcome through a new epoch.
    KeepProofs,
    /// The probes of an earlier epoch are still followed.
    AnyProbes,
    /// The order that stops a stuck process stops any life of it.
    StickAnyLife,
    /// A hold for a change of settings still counts after a new life, without a wait for its replay.
    LastingHold,
    /// A floor is restored although checkpoints have freed input that it would read.
    FreedInput,
    /// A sink that may write outside the store runs in a copy too.
    CopyAnySink,
    /// A copy runs on through a change of settings, and takes over after it.
    CopyOutlastsSet,
    /// A copy sends all that a logged life would.
    CopySpeaks,
    /// A keeper goes on taking floors while a copy runs from an earlier one.
    NoPin,
}

thread_local! {
    static PLANTED: Cell<Option<Planted>> = const { Cell::new(None) };
}

impl Planted {
    /// Whether this thread is to follow it.
    #[inline]
    pub fn is_on(self) -> bool {
        cfg!(debug_assertions) && PLANTED.get() == Some(self)
    }

    /// Has this thread follow it during a call, which must not unwind.
    pub fn during<T>(self, call: impl FnOnce() -> T) -> T {
        PLANTED.set(Some(self));
        let outcome = call();
        PLANTED.set(None);
        outcome
    }
}
