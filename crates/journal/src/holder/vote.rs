//! Whether the listeners that have a block, or those that refused its frames for their time, are right.

use std::ops::Range;
use std::time::Duration;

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

/// A side whose time is confirmed beats one whose time is not, and otherwise the larger wins.
pub fn is_mistimed<'a>(all: impl Iterator<Item = &'a Drafts> + Clone, block: Block) -> bool {
    let believers = all.clone().filter(|it| it.digests.contains_key(&block)).map(|it| it.origins.get(&block));
    let refusers = all.filter(|it| believers.clone().any(|draft| it.has_refused(block, draft)));
    let is_refusal_confirmed = refusers.clone().any(|it| it.refusal.is_confirmed);
    // Of an old draft that is not known any more.
    let is_confirmed = |draft: Option<&Origin>| draft.map_or(is_refusal_confirmed, |it| it.is_confirmed);
    (is_refusal_confirmed, refusers.count()) > (believers.clone().any(is_confirmed), believers.count())
}
