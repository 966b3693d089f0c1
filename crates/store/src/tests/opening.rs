use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use futures_util::future::join_all;

use super::{Fixture, on_etcd, on_every_back_end, urls};
use crate::site::Site;
use crate::{InitOptions, Store, descriptor};

on_every_back_end!(initialising_again_changes_nothing);

fn mode(path: PathBuf) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

async fn open(path: &Path) -> crate::Result<Store> {
    Store::open(path.to_str().unwrap()).await
}

async fn initialising_again_changes_nothing(fixture: Fixture) {
    assert!(fixture.store.log().append(1, "kept".into()).await.unwrap());
    for etcd in [Vec::new(), urls(&fixture.etcd_relays)] {
        let again = fixture.site.init(on_etcd(etcd)).await.unwrap();
        assert_eq!(again.cluster_id(), fixture.store.cluster_id());
        assert_eq!(again.log().read(1).await.unwrap().records, ["kept"]);
    }
}

#[tokio::test]
async fn racers_for_a_new_directory_join_one_cluster() {
    let parent = tempfile::tempdir().unwrap();
    let root = parent.path().join("not/yet/there");
    let stores = join_all((0..200).map(|_| async { open(&root).await.unwrap() })).await;
    let identity = |store: &Store| serde_json::to_string(&(store.cluster_id(), store.credentials())).unwrap();
    assert!(stores.iter().all(|store| identity(store) == identity(&stores[0])));
    assert_eq!(fs::read_dir(&root).unwrap().count(), 4);
    assert_eq!([mode(root.join(descriptor::NAME)), mode(root)], [0o600, 0o700]);
}

#[tokio::test]
async fn only_an_empty_directory_is_closed_to_others() {
    for (in_use, expected) in [(false, 0o700), (true, 0o755)] {
        let root = tempfile::tempdir().unwrap();
        fs::set_permissions(&root, fs::Permissions::from_mode(0o755)).unwrap();
        if in_use {
            fs::write(root.path().join("notes.txt"), "").unwrap();
        }
        open(root.path()).await.unwrap();
        let modes = ["", "objects", "log", descriptor::NAME].map(|name| mode(root.path().join(name)));
        assert_eq!(modes, [expected, 0o700, 0o700, 0o600]);
    }
}

#[tokio::test]
async fn a_client_creates_nothing() {
    let parent = tempfile::tempdir().unwrap();
    for root in [parent.path().to_owned(), parent.path().join("absent")] {
        assert!(Store::open_existing(root.to_str().unwrap()).await.unwrap_err().is_not_found());
    }
    assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);
}

#[tokio::test]
async fn a_later_format_or_a_damaged_descriptor_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join(descriptor::NAME);
    for (text, cause) in [(r#"{"format": 2}"#, "use a newer kahn"), (r#"{"format": 1"#, "damaged")] {
        fs::write(&path, text).unwrap();
        assert!(open(root.path()).await.unwrap_err().to_string().contains(cause));
        assert_eq!(fs::read_to_string(&path).unwrap(), text);
    }
    assert!(!open(&path).await.unwrap_err().is_transient(), "a file is not a store");
}

#[tokio::test]
async fn bad_locations_and_addresses_are_refused() {
    for location in ["", "s3://", "s3:/bucket", "s3://host:9000/bucket", "gs://bucket"] {
        assert!(Store::open(location).await.unwrap_err().to_string().contains("expected a"), "{location}");
    }
    let fixture = Fixture::directory().await;
    for (address, cause) in
        [("store1:2379", "expected http://"), ("http://127.0.0.1:1", "can't move it to etcd")]
    {
        let error = fixture.site.init(on_etcd(vec![address.into()])).await.unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[tokio::test]
async fn new_etcd_addresses_are_taken_only_if_they_lead_to_the_log() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    let relays = &fixture.etcd_relays;
    relays[0].set(super::relay::Behaviour::HangUp);
    assert!(fixture.site.init(on_etcd(urls(&relays[..1]))).await.is_err());
    assert_eq!(fixture.reopen().await.0.descriptor.etcd, urls(relays));
    fixture.site.init(on_etcd(urls(&relays[1..]))).await.unwrap();
    assert_eq!(fixture.reopen().await.0.descriptor.etcd, urls(&relays[1..]));
}

#[tokio::test]
async fn mistakes_with_s3_are_named() {
    let Some(fixture) = Fixture::s3_and_etcd().await else { return };
    let site = |location: &str| Site::new(location, fixture.settings.clone()).unwrap();
    let unused = site(&format!("{}/unused", fixture.store));
    let mut wrong_key = fixture.settings.clone();
    wrong_key.0.insert("AWS_SECRET_ACCESS_KEY".into(), "wrong".into());
    let mistakes = [
        (unused.open().await, "kahn init"),
        (unused.init(InitOptions::default()).await, "needs etcd"),
        (site("s3://no-such-bucket/x").open().await, "the bucket doesn't exist"),
        (Site::new(&fixture.store.to_string(), wrong_key).unwrap().open().await, "SignatureDoesNotMatch"),
    ];
    for (result, cause) in mistakes {
        let error = result.unwrap_err();
        assert!(error.to_string().contains(cause) && !error.is_transient(), "{error}");
    }
}

/// Only builds the clients, which sends nothing.
#[test]
fn s3_without_keys_is_refused_rather_than_asking_the_cloud() {
    let error = crate::s3::servers("s3://bucket", "bucket", &Default::default()).err().unwrap();
    assert!(error.to_string().contains("AWS_ACCESS_KEY_ID"));
}

#[test]
fn only_plain_http_to_another_machine_is_exposed() {
    let endpoints = ["http://192.0.2.1:9000", "https://192.0.2.1", "http://[::1]:1", "http://localhost:2379"];
    assert_eq!(endpoints.map(crate::http::is_exposed), [true, false, false, false]);
}

/// The refusal comes before any call.
#[tokio::test]
async fn plain_http_to_another_machine_needs_a_trusted_network() {
    let root = tempfile::tempdir().unwrap();
    // It counts as another machine's, yet leads nowhere but to this one.
    let far = "http://0.0.0.0:1";
    let settings = crate::settings::Settings([("AWS_ENDPOINT_URL".into(), far.into())].into());
    for (location, etcd) in [("s3://bucket", "https://127.0.0.1:1"), (root.path().to_str().unwrap(), far)] {
        let site = Site::new(location, settings.clone()).unwrap();
        let error = site.init(on_etcd(vec![etcd.into()])).await.unwrap_err();
        assert!(
            error.to_string().starts_with(far) && error.to_string().contains("--trusted-network"),
            "{error}"
        );
    }
    assert_eq!(fs::read_dir(&root).unwrap().count(), 0);
}
