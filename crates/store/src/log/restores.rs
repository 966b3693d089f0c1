//! Which history a snapshot of etcd belongs to.
//!
//! A restore gives up whatever came after the point that it goes on from, and then uses the same indexes again. So etcd's
//! key `restores` lists those points. Copies of the log have it too, and only a later state of the same history may be
//! caught up with.
//!
//! The list is JSON. A restore also raises the count under `marks/` to the time in milliseconds.

use serde::{Deserialize, Serialize};

pub const RESTORES: &str = "restores";

/// A point in a history.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Point {
    /// Of the cluster's log.
    pub index: u64,
    /// etcd's [count](crate::marks), which the other logs raise too.
    pub mark: u64,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Restore {
    /// Two restores may go on from one point.
    id: u64,
    from: Point,
}

impl Restore {
    pub fn from(from: Point) -> Self {
        Self { id: fastrand::u64(..), from }
    }
}

/// What a copy of the log is to a snapshot.
#[derive(Debug, PartialEq)]
pub enum Kinship {
    /// All that the snapshot has is in the copy's history.
    Descendant,
    /// The snapshot has been through a restore since, which kept all that the copy has.
    Outdated,
    /// Each has what the other's history has given up.
    Forked,
}

/// A history's restores, and its end.
pub type History<'a> = (&'a [Restore], Point);

pub fn kinship(copy: History, snapshot: History) -> Kinship {
    if is_within(snapshot, copy) {
        Kinship::Descendant
    } else if is_within(copy, snapshot) {
        Kinship::Outdated
    } else {
        Kinship::Forked
    }
}

/// Whether no restore of the other history has given up any of this one.
fn is_within((restores, end): History, (others, _): History) -> bool {
    others.strip_prefix(restores).is_some_and(|later| {
        later.first().is_none_or(|Restore { from, .. }| end.index <= from.index && end.mark <= from.mark)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_is_forked_if_a_restore_gave_up_any_of_it() {
        let point = |index, mark| Point { index, mark };
        let [first, other] = [1, 2].map(|id| [Restore { id, from: point(10, 5) }]);
        let restored = (&first[..], point(30, 20));
        assert_eq!(kinship(restored, (&first, point(20, 9))), Kinship::Descendant);
        assert_eq!(kinship(restored, (&[], point(10, 5))), Kinship::Descendant);
        assert_eq!(kinship(restored, (&other, point(11, 6))), Kinship::Forked);
        assert_eq!(kinship((&[], point(10, 5)), restored), Kinship::Outdated);
        for beyond in [point(11, 5), point(10, 6)] {
            assert_eq!(kinship(restored, (&[], beyond)), Kinship::Forked);
            assert_eq!(kinship((&[], beyond), restored), Kinship::Forked);
        }
    }
}
