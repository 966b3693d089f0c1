//! The journal and its writers, through the public interface.

mod capture;
mod garbage;
mod journal;

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};

use bytes::Bytes;
use kahn_ingest::Journal;
use kahn_store::Store;
use tempfile::TempDir;

const JOB: &str = "jobs/night";

struct Site {
    directory: TempDir,
    store: Store,
}

impl Site {
    async fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path().to_str().unwrap()).await.unwrap();
        Self { directory, store }
    }

    /// Shares nothing with any other, like that of another process.
    fn journal(&self) -> Journal {
        Journal::new(self.store.clone())
    }

    async fn objects(&self) -> Vec<String> {
        self.store.list(JOB).await.unwrap()
    }
}

/// An address that is free for both TCP and UDP, and that no outgoing connection or other test will take.
fn free_address() -> SocketAddr {
    static NEXT_PORT: LazyLock<AtomicU16> = LazyLock::new(|| fastrand::u16(10_000..19_000).into());
    let next = || SocketAddr::from(([127, 0, 0, 1], NEXT_PORT.fetch_add(1, Ordering::Relaxed)));
    std::iter::repeat_with(next)
        .take(100)
        .find(|address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok())
        .unwrap()
}

fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::fill(&mut bytes);
    bytes.into()
}

/// Reads a source to its end, in steps of random sizes.
async fn read_all(journal: &Journal, source: &str, from: usize) -> Vec<u8> {
    let mut all = Vec::new();
    loop {
        let most = fastrand::u64(1..300_000);
        let least = fastrand::u64(1..=most);
        let (bytes, is_last) =
            journal.read(JOB, source, (from + all.len()) as u64, least, most).await.unwrap();
        assert!(bytes.len() as u64 <= most && (is_last || bytes.len() as u64 >= least));
        all.extend(bytes);
        if is_last {
            return all;
        }
    }
}
