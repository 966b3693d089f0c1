//! Reading a station's blocks, on any machine.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use kahn_retry::Backoff;
use tokio::time::{Instant, sleep};

use crate::epoch::{epoch_of, keepers, named, next_doubt};
use crate::world::{PATIENCE, ask};
use crate::{BLOCK_TIME, Block, Cluster, Doubt, Epoch, Plan, Reply, Request, Station};

/// While a station is quiet, the log is read this often.
const REFRESH_EVERY: Duration = Duration::from_secs(2);

/// Every machine that may have a station's block at a Unix second has answered, and none has it.
#[derive(Debug)]
pub struct NoCopy(Station, f64);

impl fmt::Display for NoCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(station, second) = self;
        write!(f, "station {station} at Unix second {second} is lost: no holder has a copy. ")?;
        write!(f, "Bring its disks back, or run `kahn give-up`")
    }
}

struct Known {
    history: Arc<[Epoch]>,
    refresh_at: Instant,
    backoff: Backoff,
    /// The blocks before this one are known to be released.
    released: Block,
    /// Who gave the last block.
    helper: Option<SocketAddr>,
    /// Tokens are not blocks, so one read mostly begins in the block in which the last ended.
    kept: Option<(Block, Bytes)>,
}

/// What is known of one station. Its calls may overlap, and may be dropped.
pub struct Reader {
    station: Station,
    /// This machine, whose own disk is tried first.
    here: Option<SocketAddr>,
    /// The map's machines, and when it dropped each former listener.
    map: Option<(Vec<SocketAddr>, BTreeMap<SocketAddr, Block>)>,
    known: Mutex<Known>,
}

impl Reader {
    /// Does no I/O.
    pub fn new(station: Station, here: Option<SocketAddr>) -> Self {
        let known = Known {
            history: Arc::new([]),
            refresh_at: Instant::now(),
            backoff: Backoff::default(),
            released: 0,
            helper: None,
            kept: None,
        };
        Self { station, here, map: None, known: known.into() }
    }

    /// One whose samples stay true, if they are handed on within [`Plan::lease`] of a look at the map. Holders that a map
    /// has dropped may go on behind a partition, while others begin the next epoch.
    pub fn by_plan(station: Station, here: Option<SocketAddr>, mut plan: Plan) -> Self {
        let map = (plan.machines, plan.dropped.remove(&station).unwrap_or_default());
        Self { map: plan.listeners.contains_key(&station).then_some(map), ..Self::new(station, here) }
    }

    /// The first block that the last epoch's holders have no say in, since the map has dropped them.
    fn retired_from(&self, last: &Epoch) -> Option<Block> {
        let (_, dropped) = self.map.as_ref().filter(|(machines, _)| last.is_retired(machines))?;
        let dates = last.addresses().into_iter().filter_map(|holder| dropped.get(&holder).copied());
        Some(dates.max().unwrap_or(0).max(last.first_sealed))
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    /// The end of the blocks, from one on, that can be read without waiting.
    pub fn released(&self, from: Block) -> Block {
        let known = self.known();
        let retired_from = known.history.last().and_then(|last| self.retired_from(last));
        next_doubt(&known.history, from).into_iter().chain(retired_from).fold(known.released, Block::min)
    }

    /// Keeps a block that was read, in place of the last, since it will be asked for again.
    pub fn keep(&self, block: Option<(Block, Bytes)>) {
        self.known().kept = block;
    }

    /// A block's samples, which are empty if it is all gap. Returns `None` after about a second if it has not been
    /// released. An error is never final, since a machine may come back.
    pub async fn read(&self, cluster: &impl Cluster, block: Block) -> Result<Option<Bytes>> {
        if let Some((_, samples)) = self.known().kept.clone().filter(|(kept, _)| *kept == block) {
            return Ok(Some(samples));
        }
        loop {
            let history = self.known().history.clone();
            let outcome = self.read_by(cluster, &history, block).await;
            let is_due = outcome.is_err() || Instant::now() >= self.known().refresh_at;
            if matches!(outcome, Ok(Some(_))) || !is_due && self.known().history == history {
                self.known().backoff.reset();
                return outcome;
            }
            self.refresh(cluster).await?;
            if self.known().history == history {
                let pause = self.known().backoff.pause();
                sleep(pause).await;
                return outcome;
            }
        }
    }

    async fn refresh(&self, cluster: &impl Cluster) -> Result<()> {
        let history: Arc<[Epoch]> = cluster.history(self.station).await?.into();
        let mut known = self.known();
        // What a wrong clock began may have been taken back.
        if history.last().map(|it| it.first_sealed) < known.history.last().map(|it| it.first_sealed) {
            known.released = 0;
        }
        (known.history, known.refresh_at) = (history, Instant::now() + REFRESH_EVERY);
        Ok(())
    }

    async fn read_by(
        &self,
        cluster: &impl Cluster,
        history: &[Epoch],
        block: Block,
    ) -> Result<Option<Bytes>> {
        let station = self.station;
        let Some(last) = history.last() else {
            self.known().refresh_at = Instant::now();
            return Ok(None);
        };
        let Some(index) = epoch_of(history, block) else {
            bail!("the journal no longer reaches back that far")
        };
        self.learn(last.first_sealed);
        let second = block as f64 / 10.0;
        let ask_why = || {
            let (owner, request) = (last.holders[0].address, Request::Why { station, block: Some(block) });
            self.ask_during(cluster, last.id, Duration::ZERO, owner, request)
        };
        if block < history[index].first_sealed {
            let Some(doubt) = history[index].doubt_at(cluster.date()) else { return Ok(Some(Bytes::new())) };
            let why = match doubt {
                Doubt::Tail => {
                    let holders = named(history[..index].last().into_iter().flat_map(Epoch::addresses));
                    format!("the disks that {holders} had then. Bring them back, or run `kahn give-up`")
                }
                Doubt::Frames => {
                    // With a full disk, its owner goes on only for a reader.
                    _ = ask_why().await;
                    "a listener that may have heard it. Bring all back, or run `kahn give-up`".into()
                }
                Doubt::Future => {
                    "the workers' date to reach the antennas' time. Set the wrong one right".into()
                }
            };
            bail!("station {station} at Unix second {second} waits for {why}");
        }
        if self.retired_from(last).is_some_and(|from| block >= from) {
            let holders = named(last.addresses());
            bail!(
                "station {station} at Unix second {second} waits for the map's workers to take over from {holders}"
            );
        }
        let (mut keepers, helper) = (keepers(history, index), self.known().helper);
        // A source is away from its owner mostly because that machine is slow.
        let holders = keepers.len().min(3);
        keepers[..holders].rotate_left(1);
        keepers.sort_by_key(|&keeper| (Some(keeper) != self.here, Some(keeper) != helper));
        let (epoch, is_final, mut failure) = (history[index].id, index + 1 < history.len(), None);
        let mut fenced = 0;
        for keeper in keepers {
            let (held_for, request) = (
                if fenced > 0 { Duration::ZERO } else { PATIENCE },
                Request::Read { station, epoch, block, is_final },
            );
            let Some(reply) = self.ask_during(cluster, last.id, held_for, keeper, request).await else {
                return Ok(None);
            };
            match reply {
                Ok(Reply::Block { content, released }) => {
                    self.learn(released);
                    if Some(keeper) != self.here {
                        self.known().helper = Some(keeper);
                    }
                    return Ok(Some(content.map(|content| content.samples).unwrap_or_default()));
                }
                Ok(Reply::NotYet) => {
                    return match ask_why().await {
                        Some(Ok(Reply::Why(Some(why)))) => {
                            bail!("station {station} at Unix second {second} waits: {why}")
                        }
                        _ => Ok(None),
                    };
                }
                Ok(Reply::Fenced) if failure.is_none() && self.ends(cluster, epoch).await => return Ok(None),
                Ok(Reply::Fenced) => {
                    fenced += 1;
                    failure.get_or_insert("its holders are being changed".into());
                }
                Ok(_) => {}
                Err(error) => {
                    // Each one that is silent costs a wait, in which others may have taken over.
                    self.known().helper.take_if(|helper| *helper == keeper);
                    if !is_final && self.ends(cluster, epoch).await {
                        return Ok(None);
                    }
                    failure = Some(format!("{error:#}"));
                }
            }
        }
        match failure {
            // Most of its holders are up, and release nothing until their change is over. They say so at once, so asking
            // again at once would take the cores that the change needs.
            Some(_) if fenced >= 2 && block >= self.known().released => {
                tokio::time::sleep(Backoff::default().pause()).await;
                Ok(None)
            }
            Some(why) => bail!("no copy of station {station} at Unix second {second} is within reach: {why}"),
            None => bail!(NoCopy(station, second)),
        }
    }

    /// Whether the log has an epoch after this one.
    async fn ends(&self, cluster: &impl Cluster, epoch: u64) -> bool {
        self.refresh(cluster).await.is_ok()
            && self.known().history.last().is_some_and(|last| last.id != epoch)
    }

    /// Asks a machine that may be the silent one which the others are replacing. So once its answer is overdue, the end of
    /// the epoch ends the wait too.
    async fn ask_during(
        &self,
        cluster: &impl Cluster,
        epoch: u64,
        due_in: Duration,
        to: SocketAddr,
        request: Request,
    ) -> Option<Result<Reply>> {
        let end = async {
            sleep(due_in + BLOCK_TIME).await;
            while !self.ends(cluster, epoch).await {
                sleep(BLOCK_TIME).await;
            }
            self.known().helper.take_if(|helper| *helper == to);
        };
        tokio::select! {
            biased;
            reply = ask(cluster, to, request) => Some(reply),
            () = end => None,
        }
    }

    fn learn(&self, released: Block) {
        let mut known = self.known();
        known.released = known.released.max(released);
    }
}
