//! Rules that the simulation breaks on purpose, to show that it would notice.

/// Each is named after the rule that it removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    AskAll,
    AllClocks,
    Checksum,
    AllThree,
    Fence,
    FirstHole,
    CopyTail,
    SameLife,
    Witness,
    Absent,
    AskHolders,
    CutOff,
    Vigil,
    EpochFromLog,
    NoOverwrite,
    Reserve,
    Recopy,
    KeepEpochsApart,
    Compare,
    // These are planted in the simulated world.
    #[cfg(test)]
    SyncAll,
    #[cfg(test)]
    SyncRecord,
    #[cfg(test)]
    Named,
    #[cfg(test)]
    Mark,
    #[cfg(test)]
    KeepOnLeaving,
}

#[cfg(test)]
thread_local! {
    pub static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

#[cfg(test)]
pub fn planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

#[cfg(not(test))]
pub const fn planted(_: Bug) -> bool {
    false
}
