//! The listening side.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Mutex, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::tcp::configure;
use crate::wire::Wire;
use crate::{Credentials, Route, Stream, challenge, tls};

/// A relay sends this and a challenge, before the first byte of the end that has asked it.
pub const RELAYED: u8 = b'r';
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Room for every worker of the largest cluster to dial at once.
const MOST_HANDSHAKES: usize = 1280;
/// The most memory that one can be made to hold.
const HANDSHAKE_BYTES: u64 = 64 << 10;
/// When there is no room for another, the oldest has this long before it gives way.
const HANDSHAKE_GRACE: Duration = Duration::from_millis(50);
const BACKLOG: u32 = 4096;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(10);

/// Accepts members of the cluster, and drops everybody else.
///
/// Handshakes run in the background until the listener is dropped.
#[derive(Debug)]
pub struct Listener {
    address: SocketAddr,
    members: Mutex<mpsc::Receiver<Stream>>,
    doorman: AbortHandle,
}

impl Listener {
    /// Listens on `address`. Port 0 picks a free port.
    pub async fn bind(address: SocketAddr, credentials: Credentials) -> io::Result<Self> {
        Self::bind_within(address, credentials, u64::MAX).await
    }

    /// The same, with no more handshakes at once than fit in so many bytes.
    pub async fn bind_within(address: SocketAddr, credentials: Credentials, memory: u64) -> io::Result<Self> {
        let most = (memory / HANDSHAKE_BYTES).clamp(1, MOST_HANDSHAKES as u64) as usize;
        let socket = listen(address)
            .map_err(|error| io::Error::new(error.kind(), format!("listening on {address}: {error}")))?;
        let address = socket.local_addr()?;
        let (sender, members) = mpsc::channel(MOST_HANDSHAKES);
        let doorman = tokio::spawn(admit(socket, credentials, sender, most)).abort_handle();
        Ok(Self { address, members: Mutex::new(members), doorman })
    }

    /// The address that was bound.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Waits for the next authenticated peer. Cancelling the wait loses no connection.
    pub async fn accept(&self) -> io::Result<Stream> {
        self.members.lock().await.recv().await.ok_or_else(|| io::Error::other("the listener has stopped"))
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.doorman.abort();
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Runs handshakes side by side. When room runs out the oldest gives way: a member needs only
/// milliseconds, so silent peers can't keep it out by holding every place.
async fn admit(listener: TcpListener, credentials: Credentials, members: mpsc::Sender<Stream>, most: usize) {
    let mut handshakes = JoinSet::new();
    let mut oldest_first = VecDeque::<(AbortHandle, Instant)>::new();
    loop {
        oldest_first.retain(|(handshake, _)| !handshake.is_finished());
        let room_at = (oldest_first.len() >= most).then(|| oldest_first[0].1 + HANDSHAKE_GRACE);
        let accept = async {
            if let Some(room_at) = room_at {
                sleep_until(room_at).await;
            }
            listener.accept().await
        };
        tokio::select! {
            accepted = accept => {
                if (accepted.is_err() || oldest_first.len() >= most)
                    && let Some((oldest, _)) = oldest_first.pop_front()
                {
                    oldest.abort();
                }
                match accepted {
                    Ok((socket, peer)) => {
                        let handshake = timeout(HANDSHAKE_TIMEOUT, authenticate(socket, credentials.clone()));
                        let handshake = handshakes.spawn(async move { (peer, handshake.await) });
                        oldest_first.push_back((handshake, Instant::now()));
                    }
                    // Most likely out of file descriptors, which passes.
                    Err(error) => {
                        tracing::debug!(%error, "can't accept a connection");
                        sleep(PAUSE_AFTER_ERROR).await;
                    }
                }
            }
            Some(finished) = handshakes.join_next() => {
                let Ok((peer, outcome)) = finished else { continue };
                match outcome.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                    Ok(stream) => drop(members.send(stream).await),
                    Err(error) => tracing::debug!(%peer, %error, "refused a connection"),
                }
            }
        }
    }
}

async fn authenticate(mut socket: TcpStream, credentials: Credentials) -> io::Result<Stream> {
    configure(&socket)?;
    let mut first = [0];
    socket.peek(&mut first).await?;
    let route = if first == [RELAYED] { Route::Relayed } else { Route::Direct };
    if route == Route::Relayed {
        socket.read_u8().await?;
        challenge::as_target(&mut socket, &credentials.0.challenge).await?;
    } else if first != [tls::HANDSHAKE_RECORD] && challenge::applies(&socket)? {
        challenge::as_server(&mut socket, &credentials.0.challenge).await?;
        return Ok(Stream::plain(socket));
    }
    // Boxed, so that a peer that says nothing costs little.
    let session = Box::pin(credentials.0.tls.acceptor.accept(Wire::new(socket))).await?;
    Ok(Stream::encrypted(session.into()).by(route))
}
