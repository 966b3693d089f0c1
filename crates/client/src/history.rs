//! Going through a job's saved output or events, across its chapters.

use anyhow::{Context, Result};
use kahn_core::ledger::{self, Chapter, Event, Extent, Job};

use crate::Client;

/// How far a reader has got in one job's events, or in its output. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor(u64);

impl Cursor {
    /// The place after the events that a job has had so far.
    pub fn after_events(job: &Job) -> Self {
        Self(job.recent.first_event + job.recent.events.len() as u64)
    }
}

impl Client {
    /// Hands over the job's events from `cursor` on, and moves it past them.
    pub async fn read_events(
        &self,
        job: &Job,
        cursor: &mut Cursor,
        mut each: impl FnMut(&Event) -> Result<()>,
    ) -> Result<()> {
        let each = async |events: &[Event]| events.iter().try_for_each(&mut each);
        self.replay(job, |chapter| (chapter.first_event, &chapter.events), cursor, each).await
    }

    /// Hands over one of the lists that chapters hold, which `part` picks with the number of its first item.
    /// Chapters are linked from the newest, and are read twice so that only one is held at a time.
    pub(crate) async fn replay<T>(
        &self,
        job: &Job,
        part: fn(&Chapter) -> (u64, &[T]),
        cursor: &mut Cursor,
        mut each: impl AsyncFnMut(&[T]) -> Result<()>,
    ) -> Result<()> {
        let unread_before =
            |chapter: &Chapter| chapter.previous.clone().filter(|_| part(chapter).0 > cursor.0);
        let (mut closed, mut next) = (Vec::new(), unread_before(&job.recent));
        while let Some(extent) = next {
            next = unread_before(&self.read_chapter(&extent).await?);
            closed.push(extent);
        }
        let mut visit = async |chapter: &Chapter| {
            let (first, items) = part(chapter);
            let unread = cursor.0.checked_sub(first).and_then(|read| items.get(read as usize..));
            each(unread.context("the job's chapters do not follow on")?).await?;
            cursor.0 = first + items.len() as u64;
            anyhow::Ok(())
        };
        for extent in closed.iter().rev() {
            visit(&self.read_chapter(extent).await?).await?;
        }
        visit(&job.recent).await
    }

    async fn read_chapter(&self, extent: &Extent) -> Result<Chapter> {
        let bytes = self.read_extent(extent).await?;
        ledger::decode(&bytes).with_context(|| format!("the chapter {} cannot be read", extent.object))
    }
}
