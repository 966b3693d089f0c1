//! The way to the holders, and to the stations' logs.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::Result;
use kahn_journal::{Block, Cluster, Epoch, Holder, Reply, Request, Station, blocks};
use kahn_store::{FLEETING_LOGS, Store};
use kahn_transport::{End, Resumable, Streams};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;

use super::history::{Amendment, History};
use super::service::Machine;
use crate::journal::Opened;
use crate::lane::unless_absent;
use crate::packets::moment;
use crate::replica::{Replica, State};
use crate::wire::{self, Line};

/// The first four bytes of a connection to a worker's holder. As the length of a worker's own greeting it is too great.
/// A message follows, with where the caller listens and the holder's end of the stream.
pub const HOLDER_GREETING: u32 = u32::from_le_bytes(*b"hld\xf3");
/// Well within the time after which a server hangs up.
const LONGEST_IDLE: Duration = Duration::from_secs(20);

pub struct Links {
    pub store: Store,
    /// This process's own holder, if it has one.
    pub here: OnceLock<(SocketAddr, Arc<Holder<Machine>>)>,
    /// A worker sets its own.
    pub streams: OnceLock<Arc<Streams>>,
    idle: Mutex<HashMap<SocketAddr, Vec<(Instant, Resumable)>>>,
    histories: Opened<Replica<History>>,
    signs: Opened<Replica<Signs>>,
}

/// A [`Sign`](kahn_journal::Sign) as it is stored. Older ones end after their count.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Signs(pub u64, #[serde(deserialize_with = "unless_absent")] pub BTreeMap<Station, Range<Block>>);

impl State for Signs {
    type Change = Self;

    fn apply(&mut self, sign: Self) {
        *self = sign;
    }
}

impl Links {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            here: OnceLock::new(),
            streams: OnceLock::new(),
            idle: Mutex::default(),
            histories: Opened::default(),
            signs: Opened::default(),
        }
    }

    /// Each station has a log of its own, so that changes never contend and a machine reads only what concerns it.
    async fn log_of(&self, station: Station) -> Result<Arc<Replica<History>>> {
        let name = format!("array/stations/{station}");
        self.histories.get(&name, async { Replica::open(self.store.named_log(&name).await?).await }).await
    }

    pub async fn signs_of(&self, listener: SocketAddr) -> Result<Arc<Replica<Signs>>> {
        let name = format!("{FLEETING_LOGS}/{}-{}", listener.ip(), listener.port()).replace(':', "_");
        self.signs.get(&name, async { Replica::open(self.store.named_log(&name).await?).await }).await
    }

    fn take_idle(&self, to: SocketAddr) -> Option<Resumable> {
        let mut idle = self.idle.lock().expect("no holder panics");
        let streams = idle.get_mut(&to)?;
        streams.retain(|(since, _)| since.elapsed() < LONGEST_IDLE);
        streams.pop().map(|(_, stream)| stream)
    }
}

impl Cluster for Links {
    async fn call(&self, to: SocketAddr, request: Request) -> Result<Reply> {
        if let Some((_, holder)) = self.here.get().filter(|(here, _)| *here == to) {
            return holder.answer(request).await;
        }
        let connect = async {
            let streams = self.streams.get_or_init(|| Streams::for_client(self.store.credentials()));
            let (mut first, end) = (streams.connect(to).await?, End::random());
            first.write_u32_le(HOLDER_GREETING).await?;
            let opening = crate::replica::encode(&(streams.address(), end.other()));
            first.send((opening.len() as u32).to_be_bytes(), opening).await?;
            Ok(streams.watched(end, Some(to), first))
        };
        let (reply, stream) = wire::call(self.take_idle(to), connect, &request).await?;
        self.idle.lock().expect("no holder panics").entry(to).or_default().push((Instant::now(), stream));
        Ok(reply)
    }

    async fn history(&self, station: Station) -> Result<Vec<Epoch>> {
        let log = self.log_of(station).await?;
        log.refresh().await?;
        Ok(log.view().state.0.clone())
    }

    async fn amend(
        &self,
        station: Station,
        change: impl Fn(&mut Vec<Epoch>) + Send + Sync,
    ) -> Result<Vec<Epoch>> {
        let log = self.log_of(station).await?;
        let decide = |History(old): &History| {
            let mut new = old.clone();
            change(&mut new);
            Ok(Amendment::between(old, &new))
        };
        log.change(decide).await?;
        Ok(log.view().state.0.clone())
    }

    fn date(&self) -> Block {
        blocks(moment().date)
    }
}

#[cfg(test)]
mod tests {
    use crate::replica::{decode, encode};

    #[test]
    fn a_sign_that_is_only_a_count_is_read() {
        let super::Signs(count, silences) = decode(&encode(&300u64)).unwrap();
        assert_eq!((count, silences.len()), (300, 0));
    }
}
