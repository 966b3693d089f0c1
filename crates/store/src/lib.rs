//! Everything durable that a cluster has: immutable objects, and one linearizable [`Log`].
//!
//! | location | objects | log |
//! | --- | --- | --- |
//! | a directory | synced files | synced files, or etcd |
//! | `s3://bucket/prefix` | S3 | etcd |
//!
//! Every call gives up within a bounded time and is safe to retry. None blocks the runtime's thread.
//!
//! ```
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> kahn_store::Result<()> {
//! # let directory = tempfile::tempdir().unwrap();
//! # let location = directory.path().to_str().unwrap();
//! let store = kahn_store::Store::open(location).await?;
//! store.put("greetings/1", vec!["hello".into()]).await?;
//! assert!(store.log().append(1, "greetings/1 exists".into()).await?);
//! assert!(!store.log().append(1, "too late".into()).await?);
//! assert_eq!(store.log().read(1).await?.records, ["greetings/1 exists"]);
//! # Ok(())
//! # }
//! ```

mod anchor;
mod ballast;
mod bookmark;
mod connections;
mod descriptor;
mod endpoints;
mod error;
mod etcd;
pub mod files;
mod guard;
mod home;
mod http;
mod init;
mod link;
mod location;
mod log;
mod marks;
mod motion;
mod mounts;
mod names;
mod namesakes;
mod objects;
mod origin;
mod patience;
mod place;
mod privacy;
mod repeats;
mod s3;
mod servers;
mod settings;
mod shared_disk;
mod site;
mod store;
#[cfg(test)]
mod tests;
mod tls;
mod traffic;
mod turn;

pub use descriptor::NAME as DESCRIPTOR;
pub use error::{Error, Result};
pub use init::{Adoption, InitOptions};
pub use log::{Direction, FLEETING_LOGS, Log, Share, Tail};
pub use motion::Motion;
pub use patience::Patience;
pub use servers::SERVERS;
pub use shared_disk::is_log_cached;
pub use store::{ReadBack, Store, Urgency};
pub use traffic::{count_repeat, traffic};
