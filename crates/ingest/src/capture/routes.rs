//! Keeping the routes' delays in the job's catalog, so that a restart does not take a stepped clock for a route.
//!
//! The design is explained in `journal/decisions/a-capture-records-its-routes.md`.

use anyhow::Result;
use tokio::time::sleep;

use super::inbox::Inbox;
use super::{Capture, LOOK_AT_INBOX_EVERY};
use crate::Journal;
use crate::catalog::{Entry, Post, Routes};

impl Capture {
    pub(super) fn post(&self) -> Post {
        (self.listen.ip(), self.peer)
    }

    pub(super) async fn recall_routes(&self, journal: &Journal, folder: &str) -> Result<Routes> {
        let catalog = journal.catalog(folder).await?;
        catalog.refresh().await?;
        let mut routes = catalog.view().state.routes.clone();
        routes.retain(|(_, station), _| !self.remeasure.contains(station));
        Ok(routes)
    }

    /// Returns only if it fails.
    pub(super) async fn record_routes(&self, journal: &Journal, folder: &str, inbox: &Inbox) -> Result<()> {
        let catalog = journal.troubles.persist(|| journal.catalog(folder)).await?;
        loop {
            let mut news = Routes::new();
            for &station in self.stations.keys() {
                news.extend(inbox.lock().measurement(station).map(|it| ((self.post(), station), it)));
            }
            news.retain(|route, measured| catalog.view().state.routes.get(route) != Some(measured));
            if !news.is_empty() {
                journal
                    .troubles
                    .persist(|| catalog.change(|_| Ok(Some(Entry::Routes(news.clone())))))
                    .await?;
            }
            sleep(LOOK_AT_INBOX_EVERY).await;
        }
    }
}
