//! Naming the builds of another protocol. They hang up on each other, which would otherwise look like a fault of the network.
//!
//! A connection that begins with [`QUESTION`] is answered with one frame, an [`Answer`]. Neither may ever change.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use kahn_protocol::plan::Contact;
use kahn_store::Store;
use kahn_transport::{Credentials, Stream};
use tokio::io::AsyncWriteExt;

use crate::wire::{self, PROTOCOL};

/// Builds that don't know it take it for the length of too long a frame, and hang up.
pub(crate) const QUESTION: u32 = u32::from_le_bytes(*b"rel\xf1");
/// The last protocol that does so.
const LAST_UNANSWERING: u32 = 12;
/// A worker that is refused tries again well within this time.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
const REMEDY: &str = "give every worker and client the same release";

/// A worker's own protocol, and the hosts that it has lately refused, with theirs.
type Answer = (u32, Vec<(IpAddr, u32)>);

/// The builds that a worker has lately refused.
#[derive(Default)]
pub(crate) struct Strangers(Mutex<BTreeMap<(IpAddr, u32), Instant>>);

impl Strangers {
    fn recent(&self) -> std::sync::MutexGuard<'_, BTreeMap<(IpAddr, u32), Instant>> {
        let mut refused = self.0.lock().expect("no holder panics");
        refused.retain(|_, at| at.elapsed() < REMEMBERED_FOR);
        refused
    }

    /// Warns of each once, for as long as it keeps trying.
    pub fn refuse(&self, stream: &Stream, protocol: u32) {
        let Ok(host) = stream.peer_addr().map(|peer| peer.ip().to_canonical()) else { return };
        if self.recent().insert((host, protocol), Instant::now()).is_none() {
            tracing::warn!("{}", describe_refused(&[(host, protocol)]).expect("there is one"));
        }
    }

    pub async fn answer(&self, mut stream: Stream) {
        let answer: Answer = (PROTOCOL, self.recent().keys().copied().collect());
        _ = wire::write(&mut stream, &answer).await;
    }
}

/// Has a worker warn of a leader that cannot talk to it.
#[derive(Default)]
pub(crate) struct Redials(Option<(Contact, u32)>);

impl Redials {
    /// Only a leader that is dialled again is asked, since hundreds of workers dial a new one at once.
    pub fn note(&mut self, leader: Contact, store: &Store) {
        let earlier = self.0.filter(|(last, _)| *last == leader).map_or(0, |(_, count)| count);
        self.0 = Some((leader, earlier.saturating_add(1)));
        if earlier == 1 {
            let credentials = store.credentials();
            tokio::spawn(async move {
                if let Err(mismatch) = refused_by(leader.address, &credentials).await {
                    tracing::warn!("{mismatch}");
                }
            });
        }
    }
}

/// Says so if the leader is of another release than this build, or has lately refused one that is.
pub async fn other_releases(store: &Store, leader: Contact) -> Option<String> {
    refused_by(leader.address, &store.credentials()).await.map_or_else(Some, |it| describe_refused(&it))
}

/// Those that the leader has refused, if it can be asked. The error says that it speaks another protocol.
async fn refused_by(leader: SocketAddr, credentials: &Credentials) -> Result<Vec<(IpAddr, u32)>, String> {
    // One that dies hangs up too, but only once.
    let answer = match ask(leader, credentials).await {
        Ok(None) => ask(leader, credentials).await,
        answer => answer,
    };
    let protocol = match answer {
        Err(_) => return Ok(Vec::new()),
        Ok(Some((PROTOCOL, refused))) => return Ok(refused),
        Ok(Some((other, _))) => other.to_string(),
        Ok(None) => format!("{LAST_UNANSWERING} or an earlier one"),
    };
    Err(format!(
        "the leader at {leader} is of another release: it speaks protocol {protocol}, and this build {PROTOCOL}; {REMEDY}"
    ))
}

/// `None` if a member of the cluster is there, and hangs up.
async fn ask(worker: SocketAddr, credentials: &Credentials) -> io::Result<Option<Answer>> {
    let mut stream = kahn_transport::connect(worker, credentials).await?;
    stream.write_u32_le(QUESTION).await?;
    stream.flush().await?;
    match wire::read(&mut stream).await {
        Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset) => {
            Ok(None)
        }
        answer => answer.map(Some),
    }
}

fn describe_refused(refused: &[(IpAddr, u32)]) -> Option<String> {
    let ((host, protocol), others) = refused.split_first()?;
    let others = if others.is_empty() { String::new() } else { format!(", like {} more", others.len()) };
    Some(format!(
        "a worker or client at {host} is of another release and is refused{others}: it speaks protocol {protocol}, and this \
         build {PROTOCOL}; {REMEDY}"
    ))
}
