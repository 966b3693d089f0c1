//! The dialling side.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use kahn_protocol::limits::CONNECT_TIMEOUT;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::tcp::configure;
use crate::wire::Wire;
use crate::{Credentials, Stream, challenge};

/// Connects to a member of the same cluster, or fails within three seconds.
///
/// The error's kind is `ConnectionRefused` if nothing listens there, `TimedOut` if nothing answers, and
/// `PermissionDenied` if the peer belongs to another cluster.
pub async fn connect(address: SocketAddr, credentials: &Credentials) -> io::Result<Stream> {
    in_time(address, async { secure(dial(address).await?, credentials).await }).await
}

pub(crate) async fn secure(mut socket: TcpStream, credentials: &Credentials) -> io::Result<Stream> {
    let address = socket.peer_addr()?;
    if challenge::applies(&socket)? {
        if challenge::as_client(&mut socket, &credentials.0.challenge).await.is_ok() {
            return Ok(Stream::plain(socket));
        }
        // The port may be the mouth of a tunnel, through which only TLS is safe.
        socket = dial(address).await?;
    }
    encrypt(socket, credentials).await
}

/// Like [`connect`], but uses TLS on loopback too.
pub async fn connect_encrypted(address: SocketAddr, credentials: &Credentials) -> io::Result<Stream> {
    in_time(address, async { encrypt(dial(address).await?, credentials).await }).await
}

pub(crate) async fn in_time<T>(
    address: SocketAddr,
    attempt: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let outcome = timeout(Duration::from_nanos(CONNECT_TIMEOUT), attempt).await;
    let outcome = outcome.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
    outcome.map_err(|error| io::Error::new(error.kind(), format!("connecting to {address}: {error}")))
}

pub(crate) async fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    // Dialling a free local port now and then picks that very port to dial from.
    if socket.local_addr()? == socket.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    configure(&socket)?;
    Ok(socket)
}

pub(crate) async fn encrypt(socket: TcpStream, credentials: &Credentials) -> io::Result<Stream> {
    let name = socket.peer_addr()?.ip().into();
    match credentials.0.tls.connector.connect(name, Wire::new(socket)).await {
        Ok(session) => Ok(Stream::encrypted(session.into())),
        Err(error) => Err(match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => {
                io::Error::new(io::ErrorKind::PermissionDenied, "the peer belongs to another cluster")
            }
            _ => error,
        }),
    }
}
