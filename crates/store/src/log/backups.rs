//! Whether a restore is to catch up with the log's copy, or a backup has been copied over the store in order to go back.
//!
//! A backup brings back two things that later work has deleted: the mark of etcd's snapshot, and a whole copy of the log as
//! it then was. But a delete that fails, or a put that lands late, leaves them too. So their absence shows that no backup has
//! come, while nothing shows that one has: later work is given up only on the user's word.
//!
//! The design is explained in `journal/decisions/a-restore-in-doubt-asks.md`.

use super::copies::Lead;

const FORKED: &str = "etcd's snapshot and these objects are of different histories, which an earlier restore has parted. \
                      Put back the snapshot and the whole directory or prefix of one backup and add --go-back, or a \
                      snapshot that was taken since that restore. To use this one without its objects, delete \
                      `objects/marks/copies`";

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

/// What has become of the whole copies of the log that have no more than etcd's snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum OldCopy {
    /// There is none, and a backup as old as the snapshot may have none either.
    #[default]
    Unknown,
    Gone,
    /// Later ones only add to it.
    InUse,
    /// One is beside a later whole one.
    Replaced,
}

/// For a lead that is not empty. `has_old_mark` says whether the snapshot's [mark](crate::marks) is beside a later one. The
/// error says why nothing is to be changed.
pub fn direction(
    lead: &Lead,
    has_old_mark: bool,
    asked: Option<Direction>,
) -> Result<Direction, &'static str> {
    let may_be_backup = match lead.old_copy {
        OldCopy::Replaced => true,
        OldCopy::Unknown | OldCopy::InUse => has_old_mark,
        OldCopy::Gone => false,
    };
    match asked {
        Some(Direction::Back) if has_old_mark => Ok(Direction::Back),
        _ if lead.is_forked => Err(FORKED),
        Some(Direction::Back) if !may_be_backup => Err(NO_BACKUP),
        None if may_be_backup => Err(DOUBT),
        _ => Ok(asked.unwrap_or(Direction::Forward)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_work_is_given_up_only_on_the_users_word() {
        for old_copy in [OldCopy::Unknown, OldCopy::Gone, OldCopy::InUse, OldCopy::Replaced] {
            for (has_old_mark, is_forked) in [(false, false), (false, true), (true, false), (true, true)] {
                let mut lead = Lead::default();
                (lead.old_copy, lead.is_forked) = (old_copy, is_forked);
                let chosen = |asked| direction(&lead, has_old_mark, asked);
                assert_ne!(chosen(None), Ok(Direction::Back));
                let forward = if is_forked { Err(FORKED) } else { Ok(Direction::Forward) };
                assert_eq!(chosen(Some(Direction::Forward)), forward);
                if has_old_mark || chosen(None) == Err(DOUBT) {
                    assert_eq!(chosen(Some(Direction::Back)), Ok(Direction::Back));
                }
            }
        }
        assert_eq!(direction(&Lead::default(), false, None), Ok(Direction::Forward));
        assert_eq!(direction(&Lead::default(), false, Some(Direction::Back)), Err(NO_BACKUP));
    }
}
