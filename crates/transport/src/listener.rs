//! The listening side.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Mutex, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::stream::configure;
use crate::wire::Wire;
use crate::{Credentials, Stream, challenge, tls};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Room for every worker of the largest cluster to dial at once.
const MOST_HANDSHAKES: usize = 1280;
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
        let socket = listen(address)
            .map_err(|error| io::Error::new(error.kind(), format!("listening on {address}: {error}")))?;
        let address = socket.local_addr()?;
        let (sender, members) = mpsc::channel(MOST_HANDSHAKES);
        let doorman = tokio::spawn(admit(socket, credentials, sender)).abort_handle();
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
async fn admit(listener: TcpListener, credentials: Credentials, members: mpsc::Sender<Stream>) {
    let mut handshakes = JoinSet::new();
    let mut oldest_first = VecDeque::<AbortHandle>::new();
    loop {
        tokio::select! {
            accepted = listener.accept() => {
                oldest_first.retain(|handshake| !handshake.is_finished());
                if (accepted.is_err() || oldest_first.len() >= MOST_HANDSHAKES)
                    && let Some(oldest) = oldest_first.pop_front()
                {
                    oldest.abort();
                }
                match accepted {
                    Ok((socket, peer)) => {
                        let handshake = timeout(HANDSHAKE_TIMEOUT, authenticate(socket, credentials.clone()));
                        oldest_first.push_back(handshakes.spawn(async move { (peer, handshake.await) }));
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
    if first != [tls::HANDSHAKE_RECORD] && challenge::applies(&socket)? {
        challenge::as_server(&mut socket, &credentials.0.challenge).await?;
        return Ok(Stream::plain(socket));
    }
    // Boxed, so that a peer that says nothing costs little.
    let session = Box::pin(credentials.0.tls.acceptor.accept(Wire::new(socket))).await?;
    Ok(Stream::encrypted(session.into()))
}
