//! A block does not say by which map it was heard. So after a change of the spectra, no job may start until every
//! listener has said that it has the new ones.
//!
//! The design is explained in `journal/decisions/channelized-packets.md`.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind::ConnectionRefused};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use kahn_journal::{Cluster, Reply, Request, blocks};
use tokio::time::{sleep, timeout};

use super::map::{Change, FOLLOWED_WITHIN, UNCONFIRMED};
use super::{Array, CALLS_AT_ONCE, NO_MAP};

const CONFIRMED_WITHIN: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(100);

impl Array {
    /// Waits for the listeners to take the map that the log now has, and logs when they had.
    pub(super) async fn confirm_retuning(&self) -> Result<()> {
        let log = self.log().await?;
        let (index, map) = {
            let view = log.view();
            (view.index, view.state.map.clone())
        };
        let routes = &map.as_ref().context(NO_MAP)?.routes;
        let listeners = BTreeSet::from_iter(routes.values().flat_map(|route| route.listeners.clone()));
        let ask = async |listener: SocketAddr| {
            timeout(CONFIRMED_WITHIN, self.await_follower(listener, index)).await.err().map(|_| listener)
        };
        let answers = stream::iter(listeners).map(ask).buffered(CALLS_AT_ONCE).collect::<Vec<_>>().await;
        let behind = Vec::from_iter(answers.into_iter().flatten().map(|it| it.to_string()));
        ensure!(
            behind.is_empty(),
            "the map has its new `spectra`, but {} has not said that it took them, so no job can start. Let it reach the \
             store, or stop it, or give the antennas other listeners; then run this again",
            behind.join(", ")
        );
        // The other half is left for the dates of machines to differ by.
        let date = self.0.links.date() - blocks(FOLLOWED_WITHIN / 2);
        log.change(|array| {
            ensure!(array.map == map, "the map has been changed meanwhile");
            Ok((array.retuned_at == Some(UNCONFIRMED)).then_some(Change::RetunedAt(date)))
        })
        .await
    }

    /// One that is not running hears nothing, and withdraws what it hears by its old map when it starts.
    async fn await_follower(&self, listener: SocketAddr, index: u64) {
        loop {
            match self.0.links.call(listener, Request::Status(0..0)).await {
                Ok(Reply::Status(status)) if status.followed >= index => return,
                Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ConnectionRefused) => return,
                _ => sleep(ASK_EVERY).await,
            }
        }
    }
}
