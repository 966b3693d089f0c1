//! Whether a restore is to catch up with the log's copy, or a backup has been copied over the store in order to go back.
//!
//! A backup brings back two things that later work has deleted: the mark of etcd's snapshot, and a whole copy of the log as
//! it then was. But a delete that fails leaves them too. Either mistake gives up what the user wanted kept, so a doubt is
//! left to the user.
//!
//! The design is explained in `journal/decisions/a-restore-in-doubt-asks.md`.

use super::copies::Lead;

const FORKED: &str = "etcd's snapshot and these objects are of different histories, which an earlier restore has parted. \
                      Put back the snapshot and the whole directory or prefix of one backup, or a snapshot that was \
                      taken since that restore. To use this one without its objects, delete `objects/marks/copies`";

const DOUBT: &str = "the store has later work than etcd's snapshot, beside files that this work had replaced, so nothing \
                     is changed. If you have copied a backup over it, add --go-back, which gives that work up. If only \
                     etcd was lost, add --catch-up";

const NO_BACKUP: &str = "no backup of this snapshot has been copied over the store, so going back would name objects that \
                         are gone. Put the backup back first, or leave out --go-back";

/// What a restore does if the store's copy of the log goes further than etcd's snapshot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    /// It gives up what came after the snapshot.
    Back,
    /// It catches up.
    Forward,
}

/// What has become of the [mark](crate::marks) of etcd's snapshot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OldMark {
    /// It is gone, or there is no later one.
    Unremarkable,
    /// It is beside a later one.
    Replaced,
    /// The same, and it is known to have been deleted.
    Back,
}

/// What has become of the whole copies of the log that have no more than etcd's snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum OldCopy {
    #[default]
    Gone,
    /// Later ones only add to it.
    InUse,
    /// One is beside a later whole one.
    Replaced,
}

/// For a lead that is not empty. The error says why nothing is to be changed.
pub fn direction(lead: &Lead, mark: OldMark, asked: Option<Direction>) -> Result<Direction, &'static str> {
    let shown = match (mark, lead.old_copy) {
        (OldMark::Unremarkable, _) if lead.is_forked => return Err(FORKED),
        _ if lead.is_forked && asked == Some(Direction::Forward) => return Err(FORKED),
        _ if lead.is_forked => Some(Direction::Back),
        (OldMark::Back, _) => Some(Direction::Back),
        (_, OldCopy::Replaced) | (OldMark::Replaced, OldCopy::InUse) => None,
        // The backup of an earlier release may have no copy of the log.
        (OldMark::Replaced, OldCopy::Gone) if lead.cleared.is_none() => None,
        _ => Some(Direction::Forward),
    };
    match (mark, shown, asked) {
        (OldMark::Unremarkable, Some(Direction::Forward), Some(Direction::Back)) => Err(NO_BACKUP),
        _ => asked.or(shown).ok_or(DOUBT),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_work_is_given_up_only_on_proof_or_the_users_word() {
        for old_copy in [OldCopy::Gone, OldCopy::InUse, OldCopy::Replaced] {
            let mut lead = Lead::default();
            (lead.old_copy, lead.cleared) = (old_copy, Some(1));
            for mark in [OldMark::Unremarkable, OldMark::Replaced, OldMark::Back] {
                assert_eq!(direction(&lead, mark, None) == Ok(Direction::Back), mark == OldMark::Back);
                assert_eq!(direction(&lead, mark, Some(Direction::Forward)), Ok(Direction::Forward));
                if direction(&lead, mark, None) == Err(DOUBT) {
                    assert_eq!(direction(&lead, mark, Some(Direction::Back)), Ok(Direction::Back));
                }
            }
        }
        assert_eq!(direction(&Lead::default(), OldMark::Unremarkable, Some(Direction::Back)), Err(NO_BACKUP));
    }
}
