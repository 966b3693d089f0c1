//! What a listener has seen of a station's clock, by which it may outweigh others that have seen less.

use serde::{Deserialize, Serialize};

use super::{Delay, Route, Terms};
use crate::Block;
use crate::assembler::run::Stretch;

/// Why a listener keeps a station's frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Belief {
    /// Where it first heard them, if it had no delay to judge them by.
    pub taken_on_trust: Option<Block>,
    /// From here on, no break has changed their delay.
    pub since: Block,
    /// Whether they had a fringe there.
    pub is_proved: bool,
    /// Whether their delay has changed since, with no break.
    pub has_moved: bool,
}

impl Belief {
    /// One that goes only by the frames from this block on.
    pub(crate) fn on_trust(since: Block) -> Self {
        Self { taken_on_trust: Some(since), since, ..Self::default() }
    }
}

/// Why a listener refuses them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Objection {
    /// The end of the frames that it kept before. Without any, it goes by other antennas or by its last life.
    pub broke_at: Option<Block>,
    /// Whether it knows the delay that they should have.
    pub has_delay: bool,
    /// Whether it has more to go by than a change of delay, such as two frames for one time.
    pub has_seen_step: bool,
    /// Whether their fringe has gone.
    pub is_refuted: bool,
    /// By how many bytes they come later than they are due.
    pub late_by: i64,
    /// Where another listener saw them break off, if it only goes by that one's word.
    pub adopted_from: Option<Block>,
}

/// What a listener learns when others have seen more. It holds only while its own reasons are still these.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Ruling {
    /// The frames that it refuses are right.
    Right(Objection),
    /// Those that it keeps are wrong, for another's reasons.
    Wrong(Belief, Objection),
    /// The operator is about to make the statement with this id, of the clock as it now is.
    Vouched(u64),
}

impl Route {
    /// Notes that a stretch is about to be kept.
    pub(super) fn note_belief(&mut self, stretch: &Stretch, is_proved: bool, terms: &Terms) {
        let (start, lead) = (stretch.first.0, stretch.pace.quickest);
        if self.is_settled_at(lead, terms) && !is_proved && self.belief.is_some() {
            return;
        }
        // An antenna that is heard alone fits any delay.
        let (is_checked, first) = (self.is_measured() && terms.voices > 1, terms.rate.block(start));
        let taken_on_trust = match self.belief {
            _ if is_proved => None,
            Some((old, _)) => old.taken_on_trust,
            None if is_checked => self.inherited_trust.map(|it| it.min(first)),
            None => Some(first),
        };
        let since = terms.rate.block(self.pace().map_or(start, |it| it.last.0.max(start)));
        self.belief =
            Some((Belief { taken_on_trust, since, is_proved, has_moved: false }, terms.time - lead));
    }

    /// Notes a change of its delay, as against the antennas' time, which may drift.
    pub(super) fn review_belief(&mut self, terms: &Terms) {
        let (is_measured, pace) = (self.is_measured(), self.pace());
        let Some(((belief, first), pace)) = self.belief.as_mut().zip(pace) else { return };
        // The first frames may have been held up.
        *first = if is_measured { *first } else { terms.time - pace.quickest };
        belief.has_moved |=
            self.timely_lead.is_some_and(|it| is_measured && (terms.time - it - *first).abs() > terms.jitter);
    }

    pub fn belief(&self) -> Option<Belief> {
        self.belief.map(|(belief, _)| belief)
    }

    /// Where the frames began that gave it its delay, if nothing checked those. A restart does not make that a check.
    pub fn taken_on_trust(&self) -> Option<Block> {
        self.belief().map_or(self.inherited_trust, |it| it.taken_on_trust)
    }

    /// The route that takes its place after a ruling, unless that is out of date.
    pub fn after(&self, ruling: Ruling, terms: &Terms) -> Option<Self> {
        match ruling {
            Ruling::Vouched(_) => None,
            Ruling::Right(old) => {
                let is_same = Objection { late_by: old.late_by, ..self.objection(terms) } == old;
                (is_same && self.is_broken_off()).then(Self::default)
            }
            // An antenna that is heard alone fits any delay.
            Ruling::Wrong(old, _)
                if self.belief() != Some(old) || terms.voices < 2 || self.is_broken_off() =>
            {
                None
            }
            Ruling::Wrong(_, Objection { late_by, is_refuted, broke_at, .. }) => Some(Self {
                delay: Some(Delay::steady(terms.time - self.pace()?.quickest - late_by)),
                is_recalled: false,
                was_refuted: is_refuted,
                adopted_from: broke_at,
                // Its last drafts may yet be voted on.
                belief: self.belief,
                ..Self::new(self.delay, None)
            }),
        }
    }

    pub fn objection(&self, terms: &Terms) -> Objection {
        let run =
            self.runs.iter().find(|(sender, _)| self.sender().is_none_or(|it| it == **sender)).map(|it| it.1);
        let doubt = self.doubts(terms).find(|(sender, ..)| self.sender().is_none_or(|it| it == *sender));
        Objection {
            broke_at: run.and(self.pace()).map(|it| terms.rate.block(it.last.0)),
            has_delay: self.is_measured(),
            has_seen_step: run.is_some_and(|it| it.has_stepped) || self.unproved.is_some(),
            is_refuted: run.is_some_and(|it| it.is_refuted),
            adopted_from: self.adopted_from,
            late_by: doubt.map_or(0, |it| it.2),
        }
    }
}
