//! Whether the listeners that have a block, or those that refused its frames for their time, are right.

use std::ops::Range;
use std::time::Duration;

use crate::assembler::{Belief, Objection};
use crate::message::{Drafts, Origin};
use crate::{BLOCK_TIME, Block};

/// One that has been refusing for half as many blocks may not have said so of this many more yet.
const UNTOLD: u64 = 10;
/// Frames that were judged this far apart were not the same. A wrong clock is mostly wrong by whole seconds.
const APART: Duration = Duration::from_millis(600);

impl Drafts {
    /// Whether it refused the very frames of another listener's draft. Others may have had that time by mistake.
    fn has_refused(&self, block: Block, draft: Option<&Origin>) -> bool {
        let Range { start, end } = self.refused;
        let ago = |block: Block| {
            self.refusal.ago + BLOCK_TIME * end.saturating_sub(block + 1).min(u32::MAX.into()) as u32
        };
        let is_apart = |draft: &Origin| {
            draft.ago < self.refusal.ago && draft.ago + APART < ago(block) || draft.ago > ago(start) + APART
        };
        (start..end + if end - start > UNTOLD / 2 { UNTOLD } else { 0 }).contains(&block)
            && !self.digests.contains_key(&block)
            && !draft.is_some_and(is_apart)
    }
}

/// Whether a listener has heard what explains another's objection: a fringe since, or no break there.
fn answers(belief: &Belief, objection: &Objection) -> bool {
    match objection.broke_at {
        _ if objection.is_refuted => false,
        Some(block) if belief.since < block => !objection.has_seen_step,
        Some(_) => belief.is_proved,
        // It may have been only the other's route that changed, and one that knew the delay before then can tell.
        None if objection.adopted_from.is_some_and(|at| belief.taken_on_trust < Some(at)) => true,
        None => objection.has_delay && (belief.is_proved || belief.has_moved),
    }
}

/// Whether a listener knows what another cannot: that the fringe has gone, or of a break before that one listened.
fn overrules(objection: &Objection, belief: &Belief) -> bool {
    let is_later = objection.broke_at.zip(belief.taken_on_trust).is_some_and(|(at, first)| at <= first);
    !belief.is_proved && (objection.is_refuted || is_later)
}

/// Those that have drafted a block, and those that have refused its frames.
fn sides<'a>(all: impl Iterator<Item = &'a Drafts> + Clone, block: Block) -> [Vec<&'a Drafts>; 2] {
    let believers = Vec::from_iter(all.clone().filter(|it| it.digests.contains_key(&block)));
    let has_refused =
        |it: &&Drafts| believers.iter().any(|other| it.has_refused(block, other.origins.get(&block)));
    let refusers = all.filter(has_refused).collect();
    [believers, refusers]
}

/// It is unknown if they agree, or if neither side has seen more.
pub fn is_mistimed_by_evidence<'a>(
    all: impl Iterator<Item = &'a Drafts> + Clone,
    block: Block,
) -> Option<bool> {
    let [believers, refusers] = sides(all, block);
    let objections = || refusers.iter().map(|it| &it.objection);
    objections().next()?;
    let mut beliefs = believers.iter().filter_map(|it| it.belief_at(block));
    if beliefs.any(|belief| objections().all(|it| answers(&belief, it))) {
        return Some(false);
    }
    // A former belief may have ended at a break before this block, so it answers nothing. But it can be overruled.
    let mut beliefs =
        believers.iter().map(|it| it.belief_at(block).or(it.former_beliefs.get(&block).copied()));
    beliefs
        .all(|belief| belief.is_some_and(|belief| objections().any(|it| overrules(it, &belief))))
        .then_some(true)
}

/// Evidence comes first, so that a restart, a new disk or a new map changes no verdict. Failing that, a side whose time
/// is confirmed beats one whose time is not, and otherwise the larger wins.
pub fn is_mistimed<'a>(all: impl Iterator<Item = &'a Drafts> + Clone, block: Block) -> bool {
    is_mistimed_by_evidence(all.clone(), block).unwrap_or_else(|| {
        let [believers, refusers] = sides(all, block);
        let is_refusal_confirmed = refusers.iter().any(|it| it.refusal.is_confirmed);
        // An old draft is not known any more.
        let is_confirmed =
            |it: &&Drafts| it.origins.get(&block).map_or(is_refusal_confirmed, |it| it.is_confirmed);
        (is_refusal_confirmed, refusers.len()) > (believers.iter().any(is_confirmed), believers.len())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Content;
    use crate::holder::shelf::Shelf;

    const BLOCK: Block = 100;

    fn is_outvoted(beliefs: &[Belief], objections: &[Objection]) -> bool {
        let digests = [(BLOCK, Content::new(vec![1; 8].into(), [].into()).digest)].into();
        let believer = Drafts { digests, ..Drafts::default() };
        let believers = beliefs.iter().map(|&it| Drafts { belief: Some(it), ..believer.clone() });
        let refusers =
            objections.iter().map(|&objection| Drafts { refused: 90..110, objection, ..Drafts::default() });
        is_mistimed(Vec::from_iter(believers.chain(refusers)).iter(), BLOCK)
    }

    /// The verdict on a block that a listener drafted, which has had these beliefs in turn.
    fn verdict_after(
        beliefs: &[Option<Belief>],
        objection: Objection,
        is_of_this_life: bool,
    ) -> Option<bool> {
        let (mut shelf, digest) = (Shelf::default(), Content::new(vec![1; 8].into(), [].into()).digest);
        beliefs.iter().for_each(|&it| shelf.note_belief(it));
        if is_of_this_life {
            shelf.note_draft(BLOCK, digest.checksum);
        }
        let digests = [(BLOCK, digest)].into();
        let (belief, former_beliefs) = (shelf.belief, shelf.former_beliefs(&digests));
        let believer = Drafts { belief, former_beliefs, digests, ..Drafts::default() };
        let refuser = Drafts { refused: 90..110, objection, ..Drafts::default() };
        is_mistimed_by_evidence([believer, refuser].iter(), BLOCK)
    }

    #[test]
    fn a_draft_is_overruled_though_the_belief_that_it_was_made_by_has_ended() {
        let since = |since| Some(Belief { since, ..Belief::default() });
        let trust = |since| Some(Belief::on_trust(since));
        let proved = |since| Some(Belief { is_proved: true, since, ..Belief::default() });
        let broken = Objection { broke_at: Some(50), has_delay: true, ..Objection::default() };
        let refuted = Objection { is_refuted: true, ..broken };
        for later in [None, trust(102), proved(102)] {
            assert_eq!(verdict_after(&[trust(99), later], broken, true), Some(true));
            assert_eq!(verdict_after(&[later], broken, true), Some(true));
            assert_eq!(verdict_after(&[since(52), later], refuted, true), Some(true));

            assert_eq!(verdict_after(&[since(10), later], broken, true), None);
            assert_eq!(verdict_after(&[trust(80), proved(90), later], refuted, true), None);
            // Its clock went back.
            assert_eq!(verdict_after(&[trust(99), proved(90), later], broken, true), None);
            assert_eq!(verdict_after(&[later], broken, false), None);
        }
    }

    #[test]
    fn evidence_outweighs_heads() {
        let since = |since| Belief { since, ..Belief::default() };
        let (unbroken, guessed) = (since(10), since(52));
        let newcomer = Belief { taken_on_trust: Some(80), ..since(80) };
        let restarted = Objection { has_delay: true, ..Objection::default() };
        let broken = Objection { broke_at: Some(50), ..restarted };
        assert!(!is_outvoted(&[unbroken], &[broken; 2]));
        assert!(!is_outvoted(&[Belief { has_moved: true, ..unbroken }], &[restarted; 2]));
        assert!(!is_outvoted(&[Belief { is_proved: true, ..guessed }], &[broken, restarted]));
        assert!(is_outvoted(&[newcomer; 2], &[broken]));
        assert!(is_outvoted(&[guessed, unbroken], &[Objection { is_refuted: true, ..broken }]));

        let adopted = Objection { adopted_from: Some(50), ..restarted };
        assert!(!is_outvoted(&[Belief { taken_on_trust: Some(10), ..guessed }], &[adopted; 2]));
        assert!(is_outvoted(&[newcomer], &[adopted; 2]));

        let stepped = Objection { has_seen_step: true, ..broken };
        for (belief, objection) in [(guessed, broken), (unbroken, stepped), (newcomer, restarted)] {
            assert!(is_outvoted(&[belief], &[objection; 2]) && !is_outvoted(&[belief; 2], &[objection]));
        }
    }
}
