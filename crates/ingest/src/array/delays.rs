//! What the operator can do about an antenna whose time is in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail};
use kahn_journal::assembler::Statement;
use kahn_journal::{BLOCK_TIME, Station};
use tokio::time::{Instant, sleep};

use super::map::Change;
use super::{Array, NO_MAP};
use crate::Refused;

/// By then a listener has followed the map, and has found whether the delay fits.
const JUDGED_WITHIN: Duration = Duration::from_secs(5);

impl Array {
    /// Gives these stations' routes a delay, or has their listeners measure it again. It waits for their doubts to
    /// end, so that the next job reads what they have [accepted](super::accepted).
    pub async fn state_delays(&self, delays: &BTreeMap<Station, Option<Duration>>) -> Result<()> {
        let map = self.map().await?.ok_or(Refused(NO_MAP.into()))?;
        for (station, &delay) in delays {
            if !map.routes.contains_key(station) {
                bail!(Refused(format!("the map has no station {station}")));
            } else if delay > Some(map.longest_wait()) {
                let lateness = map.longest_wait();
                bail!(Refused(format!(
                    "the delay of station {station} is over the map's `--lateness` or `--silence` of {lateness:?}"
                )));
            }
        }
        let id = crate::unique();
        let statements = delays.iter().map(|(&station, &delay)| (station, Statement { id, delay }));
        self.log().await?.change(|_| Ok(Some(Change::State(statements.clone().collect())))).await?;
        let listeners = BTreeSet::from_iter(delays.keys().flat_map(|it| map.routes[it].listeners.clone()));
        let started = Instant::now();
        while started.elapsed() < JUDGED_WITHIN
            && self
                .ask_accepted(listeners.clone())
                .await
                .iter()
                .flat_map(|it| &it.2)
                .any(|it| delays.contains_key(it))
        {
            sleep(BLOCK_TIME).await;
        }
        Ok(())
    }
}
