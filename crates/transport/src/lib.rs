//! Connections between the members of a cluster, authenticated in both directions.
//!
//! A member is whoever holds the cluster's [`Credentials`]. Between machines a [`Stream`] is TLS 1.3.
//! When both ends are on loopback it is a challenge and response followed by plain TCP. A [`Resumable`] stream
//! outlives such connections.
//!
//! ```
//! use kahn_transport::{Credentials, Listener, connect};
//! use tokio::io::{AsyncReadExt, AsyncWriteExt};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> std::io::Result<()> {
//! let credentials = Credentials::generate();
//! let listener = Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).await?;
//! let mut client = connect(listener.local_addr(), &credentials).await?;
//! client.write_u8(7).await?;
//! client.flush().await?;
//! assert_eq!(listener.accept().await?.read_u8().await?, 7);
//! # Ok(())
//! # }
//! ```
//!
//! The design is explained in `journal/decisions/transport.md`.

mod address;
mod challenge;
mod connect;
mod credentials;
mod listener;
mod resumable;
mod socket;
mod stream;
mod tcp;
mod tls;
mod wire;

pub use address::advertised_address;
pub use connect::{connect, connect_encrypted};
pub use credentials::Credentials;
pub use listener::Listener;
pub use resumable::{
    End, Lease, Opening, Path, Piece, RELAY_GREETING, RESUMPTION_GREETING, Resumable, Servers, Sounding,
    Streams,
};
pub use stream::{Route, Stream};
