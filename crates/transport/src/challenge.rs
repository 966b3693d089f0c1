//! Mutual authentication on loopback, where nothing needs encrypting.
//!
//! The client sends a greeting and a nonce, the server its own nonce and a proof, and the client its
//! proof. A proof covers the role, both nonces and both socket addresses, so it can't be reflected,
//! replayed or relayed.

use std::io;
use std::net::SocketAddr;

use aws_lc_rs::hmac;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The last byte is the version of this exchange.
const GREETING: [u8; 5] = *b"kahn\x01";

type Nonce = [u8; 16];

/// Whether the connection stays inside this machine, as far as this end can tell.
pub fn applies(socket: &TcpStream) -> io::Result<bool> {
    Ok([socket.local_addr()?, socket.peer_addr()?].iter().all(|end| end.ip().to_canonical().is_loopback()))
}

pub async fn as_client(socket: &mut TcpStream, key: &hmac::Key) -> io::Result<()> {
    let ours = nonce()?;
    socket.write_all(&[&GREETING[..], &ours].concat()).await?;
    let theirs = read(socket).await?;
    let transcript = Transcript::new(key, (socket.local_addr()?, ours), (socket.peer_addr()?, theirs));
    transcript.verify("server", read(socket).await?)?;
    socket.write_all(transcript.prove("client").as_ref()).await
}

pub async fn as_server(socket: &mut TcpStream, key: &hmac::Key) -> io::Result<()> {
    if read(socket).await? != GREETING {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the peer doesn't speak this protocol"));
    }
    let (theirs, ours) = (read(socket).await?, nonce()?);
    let transcript = Transcript::new(key, (socket.peer_addr()?, theirs), (socket.local_addr()?, ours));
    socket.write_all(&[&ours[..], transcript.prove("server").as_ref()].concat()).await?;
    transcript.verify("client", read(socket).await?)
}

/// Has a relay's target show that it is a member. It then proves that to the asker by TLS, so no more is needed.
pub async fn as_relay(socket: &mut TcpStream, key: &hmac::Key) -> io::Result<()> {
    let ours = nonce()?;
    socket.write_all(&ours).await?;
    Transcript { key, text: hex::encode(ours) }.verify("target", read(socket).await?)
}

pub async fn as_target(socket: &mut TcpStream, key: &hmac::Key) -> io::Result<()> {
    let theirs: Nonce = read(socket).await?;
    socket.write_all(Transcript { key, text: hex::encode(theirs) }.prove("target").as_ref()).await
}

struct Transcript<'a> {
    key: &'a hmac::Key,
    text: String,
}

impl<'a> Transcript<'a> {
    fn new(key: &'a hmac::Key, client: (SocketAddr, Nonce), server: (SocketAddr, Nonce)) -> Self {
        let ends = [client, server]
            .map(|(end, nonce)| format!("{} {} {}", end.ip().to_canonical(), end.port(), hex::encode(nonce)));
        Self { key, text: ends.join(" ") }
    }

    fn message(&self, role: &str) -> Vec<u8> {
        format!("{role} {}", self.text).into_bytes()
    }

    fn prove(&self, role: &str) -> hmac::Tag {
        hmac::sign(self.key, &self.message(role))
    }

    fn verify(&self, role: &str, proof: [u8; 32]) -> io::Result<()> {
        hmac::verify(self.key, &self.message(role), &proof)
            .map_err(|_| io::Error::new(io::ErrorKind::PermissionDenied, "the peer's proof is wrong"))
    }
}

/// Straight from the kernel: seeding the crypto library's own generator takes 30 ms of CPU.
fn nonce() -> io::Result<Nonce> {
    let mut nonce = Nonce::default();
    getrandom::fill(&mut nonce).map_err(|_| io::Error::other("the system has no random numbers"))?;
    Ok(nonce)
}

async fn read<const LENGTH: usize>(socket: &mut TcpStream) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    socket.read_exact(&mut bytes).await?;
    Ok(bytes)
}
