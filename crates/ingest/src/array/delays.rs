//! What the operator can do about an antenna whose time is in doubt.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use kahn_journal::assembler::Statement;
use kahn_journal::{Reply, Request, Station};

use super::map::Change;
use super::{Array, NO_MAP};
use crate::Refused;

impl Array {
    /// Gives these stations' routes a delay, or has their listeners measure it again.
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
        self.log().await?.change(|_| Ok(Some(Change::State(statements.clone().collect())))).await
    }

    /// Hands over what the workers that answer have doubted of a job's sources, each piece with the offset that it
    /// claimed. Several listeners give the same piece.
    pub async fn read_doubted(
        &self,
        folder: &str,
        mut take: impl FnMut(&str, u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let Some((binding, map)) = self.binding(folder).await?.zip(self.map().await?) else { return Ok(()) };
        let (origin, end) = (binding.origin(), binding.origin() + binding.length.unwrap_or(u64::MAX / 4));
        for (worker, status) in self.ask_holders(map.machines(), 0..0).await {
            for (source, &station) in binding.stations.iter().filter(|it| status.stations.contains_key(it.1))
            {
                let mut from = origin;
                while from < end {
                    let (start, samples) =
                        match self.ask_holder(worker, Request::Aside { station, within: from..end }).await {
                            Some(Reply::Aside(start, samples)) => (start, samples),
                            Some(_) => break,
                            None => bail!("{worker} has stopped answering; try again"),
                        };
                    let (first, last) = (start.max(from), end.min(start + samples.len() as u64));
                    take(
                        source,
                        first - origin,
                        &samples[(first - start) as usize..(last - start) as usize],
                    )?;
                    from = last;
                }
            }
        }
        Ok(())
    }
}
