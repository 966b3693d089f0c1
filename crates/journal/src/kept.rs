//! The blocks that jobs keep.
//!
//! The design is explained in `journal/decisions/side-jobs.md`.

use std::ops::Range;

use crate::Block;

/// What one job may still read, or has yet to log the gaps of.
#[derive(Clone, Debug)]
pub struct Claim {
    /// They end where the job does.
    pub blocks: Range<Block>,
    /// Whether they may be overwritten, once a disk has nothing else to free.
    pub is_expendable: bool,
}

/// All jobs' claims.
#[derive(Clone, Debug, Default)]
pub struct Kept(Vec<Claim>);

impl FromIterator<Claim> for Kept {
    fn from_iter<T: IntoIterator<Item = Claim>>(claims: T) -> Self {
        Self(claims.into_iter().filter(|claim| !claim.blocks.is_empty()).collect())
    }
}

impl Kept {
    /// The first block, or `Block::MAX`.
    pub fn first(&self) -> Block {
        self.0.iter().map(|claim| claim.blocks.start).min().unwrap_or(Block::MAX)
    }

    /// Whether any job keeps a block.
    pub fn contains(&self, block: Block) -> bool {
        self.within(block..block + 1).next().is_some()
    }

    /// The first block after this one at which a claim begins.
    pub(crate) fn next_start(&self, after: Block) -> Option<Block> {
        self.0.iter().map(|claim| claim.blocks.start).filter(|&start| start > after).min()
    }

    /// The claims on any of these blocks.
    pub(crate) fn within(&self, Range { start, end }: Range<Block>) -> impl Iterator<Item = &Claim> {
        self.0.iter().filter(move |claim| claim.blocks.start < end && start < claim.blocks.end)
    }

    /// A run of blocks that ends with the last before `end`.
    pub(crate) fn last_before(&self, end: Block) -> Option<Range<Block>> {
        self.within(0..end).map(|it| it.blocks.start..it.blocks.end.min(end)).max_by_key(|run| run.end)
    }
}
