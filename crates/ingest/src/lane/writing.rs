//! Adding to a lane: bytes are first made durable, and then committed.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;

use super::Lane;
use super::contents::{Batch, CHECKED_BYTES, Change, Contents, Page, Part, Stored};
use crate::replica::encode;

const BATCHES_PER_PAGE: usize = 128;

/// Something for a source's stream at an offset.
pub struct Piece {
    pub source: usize,
    pub offset: u64,
    pub content: Content,
}

pub enum Content {
    Bytes(Bytes),
    /// This many zeros, which take no space.
    Gap(u64),
    /// The stream ends here, or after what it has if that is more.
    End,
}

/// Pieces whose bytes are durable, but not yet part of the journal.
pub struct Staged {
    batch: Batch,
    ending: Vec<usize>,
    chunks: Vec<Bytes>,
}

enum Attempt {
    Done,
    Unwanted,
    /// The object must be stored again under a newer name.
    TooOld,
}

/// Its calls wait for as long as the store is out of reach or full.
#[derive(Clone)]
pub struct Writer {
    pub lane: Arc<Lane>,
    pub id: u64,
}

impl Writer {
    /// Stores pieces, which must be in order of source and then of offset.
    pub async fn stage(&self, pieces: Vec<Piece>) -> Result<Staged> {
        let batch = Batch { object: self.lane.new_object(), holders: Vec::new(), parts: Vec::new() };
        let mut staged = Staged { batch, ending: Vec::new(), chunks: Vec::new() };
        let mut at = 0;
        for Piece { source, offset, content } in pieces {
            let (length, stored) = match content {
                Content::Bytes(bytes) => {
                    let checksums = bytes.chunks(CHECKED_BYTES as usize).map(crc32fast::hash).collect();
                    let (length, stored) = (bytes.len() as u64, Stored { offset, at, checksums });
                    at += length;
                    staged.chunks.push(bytes);
                    (length, Some(stored))
                }
                Content::Gap(length) => (length, None),
                Content::End => {
                    staged.ending.push(source);
                    (0, None)
                }
            };
            staged.batch.parts.push(Part { source, offsets: offset..offset + length, stored });
        }
        self.upload(&staged).await?;
        Ok(staged)
    }

    async fn upload(&self, Staged { batch, chunks, .. }: &Staged) -> Result<()> {
        if chunks.is_empty() {
            return Ok(());
        }
        let name = self.lane.object_name(batch.object);
        self.lane
            .troubles
            .persist(|| async { Ok(self.lane.store.put(&name, chunks.clone()).await?) })
            .await?;
        Ok(())
    }

    /// Makes whatever the journal lacks of these pieces a part of it, for good.
    pub async fn commit(&self, mut staged: Staged) -> Result<()> {
        self.commit_if(&mut staged, |_| true).await.map(drop)
    }

    /// Like [`Writer::commit`], but returns false unless the condition holds at the moment of the commit.
    pub async fn commit_if(
        &self,
        staged: &mut Staged,
        condition: impl Fn(&Contents) -> bool,
    ) -> Result<bool> {
        loop {
            match self.lane.troubles.persist(|| self.try_commit(staged, &condition)).await? {
                Attempt::Done => break,
                Attempt::Unwanted => return Ok(false),
                Attempt::TooOld => staged.batch.object = self.lane.new_object(),
            }
            self.upload(staged).await?;
        }
        // The next commit tries again.
        if let Err(error) = self.fold().await {
            tracing::warn!("cannot shorten the journal's log: {error:#}");
        }
        Ok(true)
    }

    async fn try_commit(
        &self,
        Staged { batch, ending, chunks }: &Staged,
        condition: impl Fn(&Contents) -> bool,
    ) -> Result<Attempt> {
        let mut attempt = Attempt::Done;
        let decide = |contents: &Contents| {
            if !condition(contents) {
                attempt = Attempt::Unwanted;
                return Ok(None);
            }
            let change = contents.admit(self.id, batch, chunks, ending)?;
            let is_old = change.is_some() && batch.object.born < contents.sealed;
            attempt = if is_old { Attempt::TooOld } else { Attempt::Done };
            Ok(change.filter(|_| !is_old))
        };
        self.lane.contents.change(decide).await?;
        Ok(attempt)
    }

    async fn fold(&self) -> Result<()> {
        let lane = &self.lane;
        let batches: Vec<_> = match &lane.contents.view().state.recent {
            recent if recent.len() < 2 * BATCHES_PER_PAGE => return Ok(()),
            recent => recent.iter().take(BATCHES_PER_PAGE).cloned().collect(),
        };
        let (object, bytes) = (lane.new_object(), encode(&batches));
        let page = Page::new(object, crc32fast::hash(&bytes), &batches);
        lane.store.put(&lane.object_name(object), vec![bytes]).await?;
        // While the first batch is kept, the horizon stays below the page, which was born later.
        let decide = |contents: &Contents| {
            let is_unchanged = contents.recent.front().is_some_and(|first| first.object == batches[0].object);
            Ok(is_unchanged.then(|| Change::Fold { page: page.clone(), batches: batches.len() }))
        };
        lane.contents.change(decide).await
    }
}
