use std::fs::File;
use std::time::SystemTime;

use super::{Fixture, noise, on_every_back_end};

on_every_back_end!(
    objects_come_back_whole_and_in_part,
    names_stay_text,
    a_unique_put_never_takes_a_used_name,
    many_objects_are_deleted_with_their_spares,
    listings_cover_whole_folders,
    a_folder_is_removed_whole_and_alone,
    a_repeated_put_leans_on_nothing_that_an_earlier_one_left
);

async fn objects_come_back_whole_and_in_part(fixture: Fixture) {
    let (store, chunks) = (&fixture.store, [3_000_000, 0, 17].map(noise).to_vec());
    let whole = chunks.concat();
    for _retry in 0..2 {
        store.put("jobs/x/1", chunks.clone()).await.unwrap();
    }
    assert!(fixture.reopen().await.get("jobs/x/1").await.unwrap() == whole);
    assert_eq!(store.get_range("jobs/x/1", 2_999_990..3_000_017).await.unwrap(), whole[2_999_990..]);
    assert_eq!(store.get_range("jobs/x/1", 5..5).await.unwrap(), "");
    for past_the_end in [2_999_990..3_000_018, 3_000_017..3_000_018] {
        let error = store.get_range("jobs/x/1", past_the_end).await.unwrap_err();
        assert!(error.is_corrupt(), "{error}");
    }

    if store.to_string().starts_with("s3://") {
        store.put("jobs/x/1", vec![noise(whole.len())]).await.unwrap();
        assert!(store.get("jobs/x/1").await.unwrap() == whole, "a bucket's object was overwritten");
    }

    store.put("empty", Vec::new()).await.unwrap();
    assert_eq!(store.get("empty").await.unwrap(), "");

    for _retry in 0..2 {
        store.delete("jobs/x/1").await.unwrap();
    }
    let error = store.get("jobs/x/1").await.unwrap_err();
    assert!(error.is_not_found() && error.to_string().contains("jobs/x/1"), "{error}");
}

async fn a_unique_put_never_takes_a_used_name(fixture: Fixture) {
    let store = &fixture.store;
    let first = store.put_unique("jobs/x/1-2", vec!["first".into()], crate::ReadBack::Soon).await.unwrap();
    let second = store.put_unique("jobs/x/1-2", vec!["second".into()], crate::ReadBack::Later).await.unwrap();
    assert!(first.starts_with("jobs/x/1-2."));
    assert_eq!([store.get(&first).await.unwrap(), store.get(&second).await.unwrap()], ["first", "second"]);
}

async fn many_objects_are_deleted_with_their_spares(fixture: Fixture) {
    let (store, names) = (&fixture.store, ["x/1", "x/2 <&>", "y/1", "absent/1"].map(String::from));
    for name in ["x/1", "x/1", "x/2 <&>", "x/3", "y/1"] {
        store.put(name, vec!["bytes".into()]).await.unwrap();
    }
    store.delete_all(&names).await.unwrap();
    assert_eq!(store.list("").await.unwrap(), ["x/3"]);
}

async fn names_stay_text(fixture: Fixture) {
    let store = &fixture.store;
    let names = ["a b+c&d=e?", "b#1", "c%231", "d\\é*/<x>", "kahn-store.json"];
    for name in names {
        store.put(name, vec![name.into()]).await.unwrap();
    }
    assert_eq!(store.list("").await.unwrap(), names);
    for name in names {
        assert_eq!(fixture.reopen().await.get(name).await.unwrap(), name);
    }
    for name in ["", "/a", "a/", "a//b", "../kahn-store.json"] {
        assert!(!store.put(name, Vec::new()).await.unwrap_err().is_transient());
    }
}

async fn listings_cover_whole_folders(fixture: Fixture) {
    let store = &fixture.store;
    for name in ["jobs/x/1", "jobs/x/deep/2", "jobs/xy/3"] {
        store.put(name, vec!["bytes".into()]).await.unwrap();
    }
    for prefix in ["jobs/x", "jobs/x/"] {
        assert_eq!(store.list(prefix).await.unwrap(), ["jobs/x/1", "jobs/x/deep/2"]);
    }
    assert!(store.list("nothing/here").await.unwrap().is_empty());
}

async fn a_folder_is_removed_whole_and_alone(fixture: Fixture) {
    let store = &fixture.store;
    for name in ["jobs/x/1", "jobs/x/1", "jobs/x/deep/2", "jobs/xy/3"] {
        store.put(name, vec!["bytes".into()]).await.unwrap();
    }
    store.delete("jobs/x").await.ok();
    assert_eq!(store.list("jobs").await.unwrap().len(), 3);
    for _retry in 0..2 {
        store.remove_folder("jobs/x").await.unwrap();
    }
    assert_eq!(store.list("jobs").await.unwrap(), ["jobs/xy/3"]);

    let before = store.removed_objects();
    store.put("jobs/xy/deep/4", vec!["bytes".into()]).await.unwrap();
    store.remove_folder("jobs/xy").await.unwrap();
    assert_eq!(store.removed_objects() - before, if fixture.s3_relays.is_empty() { 0 } else { 2 });
}

#[tokio::test]
async fn listing_clears_abandoned_staging_files_and_names_the_others() {
    let fixture = Fixture::directory().await;
    fixture.store.put("jobs/old#1", Vec::new()).await.unwrap();
    let [object, abandoned, busy] = ["old%231", "abandoned#1", "busy#1"]
        .map(|name| fixture.directory.path().join("objects/jobs").join(name));
    for old in [&object, &abandoned] {
        File::create(old).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    File::create(&busy).unwrap();
    assert_eq!(fixture.store.list("jobs").await.unwrap(), ["jobs/busy", "jobs/old#1"]);
    assert!(!abandoned.exists() && busy.exists());
    fixture.store.delete_all(&["jobs/old#1".into()]).await.unwrap();
    assert!(busy.exists());
    fixture.store.delete_all(&["jobs/busy".into()]).await.unwrap();
    assert!(!fixture.directory.path().join("objects/jobs").exists());
}

async fn a_repeated_put_leans_on_nothing_that_an_earlier_one_left(fixture: Fixture) {
    let (files, bytes) = (fixture.log_files(), noise(1000));
    for _retry in 0..3 {
        files.put("a/b~", vec![bytes.clone()]).await.unwrap();
    }
    assert_eq!(files.list("a").await.unwrap(), ["a/b~"]);
    if fixture.store.to_string().starts_with("s3://") {
        let (path, place) = files.locate("a/b~").unwrap();
        files.delete_key(&path, &place).await.unwrap();
    }
    assert!(files.get("a/b~", Some(10..20)).await.unwrap() == bytes[10..20]);
    files.delete("a/b~").await.unwrap();
    assert!(files.list("a").await.unwrap().is_empty());
    assert!(files.get("a/b~", None).await.unwrap_err().is_not_found());
}

#[tokio::test]
async fn a_store_of_many_servers_gives_a_spread_object_a_second_key_that_is_deleted_with_it() {
    let Some(mut fixture) = Fixture::s3_and_etcd().await else { return };
    let relays = [(); 8].map(|()| super::Relay::to(fixture.settings.get("AWS_ENDPOINT_URL").unwrap()));
    fixture.settings.0.insert("AWS_ENDPOINT_URL_S3".into(), super::urls(&relays).join(","));
    let objects = fixture.log_files().within("spread");
    // A busy server may not take the second key in time.
    for name in (0..100).map(|number| number.to_string()) {
        objects.put_spread(&name).await.unwrap();
        assert_eq!(objects.list("").await.unwrap().iter().filter(|listed| **listed == name).count(), 1);
        if objects.find_spread(&name, 1).await == Some(1) {
            objects.delete_all(std::slice::from_ref(&name)).await.unwrap();
            return assert_ne!(objects.find_spread(&name, 1).await, Some(1));
        }
    }
    panic!("no object had a second key");
}
