//! Connections through another member.
//!
//! The asker names its target on an authenticated connection. Both then leave that connection's TLS, and the relay
//! copies bytes between it and a bare connection to the target, over which the two ends shake hands themselves.

use std::io;
use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::net::TcpStream;

use super::{Streams, lock};
use crate::connect::{connect, dial, in_time};
use crate::listener::RELAYED;
use crate::{Route, Stream};

/// The first four bytes of a connection for [`Streams::relay`]. As the length of another greeting it is too great.
pub const RELAY_GREETING: u32 = u32::from_le_bytes(*b"rly\xf1");
pub(super) const MOST_RELAYED: usize = 256;
/// For each direction.
const BUFFER_BYTES: usize = 32 << 10;

impl Streams {
    /// Joins a connection to the member that it names, if this one hears that directly. Its greeting has been read.
    pub async fn relay(&self, mut asker: Stream) -> io::Result<()> {
        let mut target = vec![0; asker.read_u8().await?.into()];
        asker.read_exact(&mut target).await?;
        let target = String::from_utf8_lossy(&target).parse().map_err(io::Error::other)?;
        let room = self.relayed.try_acquire().ok().zip(self.allowance.charge(2 * BUFFER_BYTES));
        let Some(_room) = room.filter(|_| self.heard().contains(&target)) else { return Ok(()) };
        let mut far = in_time(target, dial(target)).await?;
        far.write_u8(RELAYED).await?;
        asker.write_u8(RELAYED).await?;
        asker.flush().await?;
        copy_bidirectional_with_sizes(&mut asker.into_bare()?, &mut far, BUFFER_BYTES, BUFFER_BYTES)
            .await
            .map(drop)
    }

    /// The members to which a stream has a direct path that is not in doubt.
    fn heard(&self) -> Vec<SocketAddr> {
        let open = lock(&self.open);
        let direct = open.values().filter(|shared| *lock(&shared.route) == Some(Route::Direct));
        direct.filter_map(|shared| shared.far).collect()
    }

    /// The relay that a sound stream to that member goes through.
    pub(super) fn known_relay(&self, target: SocketAddr) -> Option<SocketAddr> {
        lock(&self.open).values().filter(|shared| shared.far == Some(target)).find_map(|shared| {
            if let Some(Route::Through(relay)) = *lock(&shared.route) { Some(relay) } else { None }
        })
    }

    /// The members that could be asked, in random order.
    pub(super) fn draw_relays(&self, target: SocketAddr) -> Vec<SocketAddr> {
        let mut relays = self.heard();
        relays.retain(|&relay| relay != target && Some(relay) != self.address);
        relays.sort_unstable();
        relays.dedup();
        fastrand::shuffle(&mut relays);
        relays
    }

    /// A bare connection to the target. A failure says nothing about that, so all are of one kind.
    pub(super) async fn dial_through(&self, relay: SocketAddr, target: SocketAddr) -> io::Result<TcpStream> {
        let ask = async {
            let (mut stream, name) = (connect(relay, &self.credentials).await?, target.to_string());
            stream
                .write_all(
                    &[&RELAY_GREETING.to_le_bytes()[..], &[name.len() as u8], name.as_bytes()].concat(),
                )
                .await?;
            stream.flush().await?;
            stream.read_u8().await?;
            stream.into_bare()
        };
        ask.await.map_err(|error| io::Error::other(format!("{relay} doesn't relay: {error}")))
    }
}
