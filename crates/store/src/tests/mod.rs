//! One suite for every back end. The etcd and S3 cases need the variables from `.ci/services start`,
//! and are skipped without them.

mod congestion;
mod failover;
mod identity;
mod load;
mod log;
mod motion;
mod objects;
mod opening;
mod places;
mod relay;
mod removal;
mod replies;

use std::fmt::Debug;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use relay::Relay;
use tempfile::TempDir;
use tokio::time::{self, Instant};

use crate::objects::Objects;
use crate::settings::Settings;
use crate::site::Site;
use crate::{Error, InitOptions, Result, Store, etcd};

/// Runs each named `async fn(Fixture)` as three tests.
macro_rules! on_every_back_end {
    ($($case:ident),* $(,)?) => {$(
        mod $case {
            use crate::tests::Fixture;

            #[tokio::test]
            async fn directory() {
                super::$case(Fixture::directory().await).await;
            }

            #[tokio::test]
            async fn directory_and_etcd() {
                if let Some(fixture) = Fixture::directory_and_etcd().await {
                    super::$case(fixture).await;
                }
            }

            #[tokio::test]
            async fn s3_and_etcd() {
                if let Some(fixture) = Fixture::s3_and_etcd().await {
                    super::$case(fixture).await;
                }
            }
        }
    )*};
}
use on_every_back_end;

/// A new store, whose servers are all reached through relays.
struct Fixture {
    store: Store,
    site: Site,
    settings: Settings,
    directory: TempDir,
    etcd_relays: Vec<Relay>,
    s3_relays: Vec<Relay>,
}

impl Fixture {
    async fn directory() -> Self {
        Self::new(None, "").await
    }

    async fn directory_and_etcd() -> Option<Self> {
        Some(Self::new(None, &service("KAHN_TEST_ETCD")?).await)
    }

    async fn s3_and_etcd() -> Option<Self> {
        Some(Self::new(Some(service("KAHN_TEST_S3")?), &service("KAHN_TEST_ETCD")?).await)
    }

    async fn new(bucket: Option<String>, etcd: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut settings = Settings::from_environment();
        let etcd_relays: Vec<_> = etcd.split_terminator(',').map(Relay::to).collect();
        let mut s3_relays = Vec::new();
        let mut location = directory.path().display().to_string();
        if let Some(bucket) = bucket {
            s3_relays.extend([(); 2].map(|()| Relay::to(settings.get("AWS_ENDPOINT_URL").unwrap())));
            settings.0.insert("AWS_ENDPOINT_URL_S3".into(), urls(&s3_relays).join(","));
            location = format!("{bucket}/{}", fastrand::u64(..));
        }
        let site = Site::new(&location, settings.clone()).unwrap();
        let store = site.init(on_etcd(urls(&etcd_relays))).await.unwrap();
        Self { store, site, settings, directory, etcd_relays, s3_relays }
    }

    /// The same store, as another process would see it.
    async fn reopen(&self) -> Store {
        self.site.open_existing().await.unwrap()
    }

    /// The files or objects that the log keeps in the store.
    fn log_files(&self) -> Objects {
        Objects::open(&self.store.0.location, &self.settings).unwrap().within("log")
    }

    /// Runs an operation on etcd behind the log's back. It is given the prefix of this store's keys.
    async fn tamper(&self, operation: impl FnOnce(String) -> etcd::Operation) -> etcd::Outcome {
        let client = etcd::Client::new(urls(&self.etcd_relays), &self.settings).unwrap();
        let success = vec![operation(format!("kahn/{}/", self.store.cluster_id()))];
        client.transact(etcd::Transaction { success, ..Default::default() }).await.unwrap()
    }
}

fn on_etcd(etcd: Vec<String>) -> InitOptions {
    InitOptions { etcd, ..InitOptions::default() }
}

fn service(variable: &str) -> Option<String> {
    std::env::var(variable).inspect_err(|_| eprintln!("skipped: {variable} is not set")).ok()
}

fn urls(relays: &[Relay]) -> Vec<String> {
    relays.iter().map(|relay| relay.url.clone()).collect()
}

/// The final error of a call that doubts a denial, and the time that it took by a clock which leaps.
async fn error_after_doubting<T: Debug>(call: impl AsyncFn() -> Result<T>) -> (Error, Duration) {
    loop {
        let (start, mut attempt) = (Instant::now(), pin!(call()));
        let error = loop {
            if let Ok(outcome) = time::timeout(Duration::from_secs(2), &mut attempt).await {
                break outcome.unwrap_err();
            }
            time::pause();
            time::advance(Duration::from_secs(40)).await;
            time::resume();
        };
        // A leap during a request times that out.
        if !error.is_transient() {
            return (error, start.elapsed());
        }
    }
}

fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::fill(&mut bytes);
    bytes.into()
}
