//! Stores that are not where, or not as new as, their log takes them to be.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use super::Fixture;
use super::identity::{adopt, append, assert_says, copy};
use crate::Adoption;

#[tokio::test]
async fn a_store_that_has_left_its_path_takes_nothing_and_denies_nothing() {
    for fixture in [Some(Fixture::directory().await), Fixture::directory_and_etcd().await].iter().flatten() {
        let (store, root) = (&fixture.store, fixture.directory.path());
        store.put("jobs/x/1", vec!["kept".into()]).await.unwrap();
        let away = root.with_extension("away");
        fs::rename(root, &away).unwrap();
        fs::create_dir(root).unwrap();
        assert!(store.put("jobs/x/2", vec!["hidden".into()]).await.unwrap_err().is_transient());
        assert!(store.get("jobs/x/1").await.unwrap_err().is_transient());
        assert!(store.list("jobs").await.unwrap_err().is_transient());
        assert!(store.remove_folder("jobs/x").await.unwrap_err().is_transient());
        _ = store.named_log("x/a").await;
        // It fails unless the bare directory is still empty.
        fs::rename(away, root).unwrap();
        store.put("jobs/x/2", vec!["saved".into()]).await.unwrap();
    }
}

#[tokio::test]
async fn objects_that_are_one_mark_older_than_the_log_are_noticed() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    let (root, backup) = (fixture.directory.path(), tempfile::tempdir().unwrap());
    append(&fixture.store, 1).await;
    let stale = copy(root, backup.path());
    append(&fixture.store, 2).await;
    assert_says(adopt(&stale, Adoption::Moved).await, "older than the log");

    fs::remove_dir_all(root.join("marks")).unwrap();
    copy(&backup.path().join("marks"), &root.join("marks"));
    assert!(fixture.store.log().append(3, "3".into()).await.unwrap());
    assert!(fixture.store.mark_appends().await.is_err(), "a new mark would hide the loss");
    assert!(fixture.site.open().await.unwrap_err().to_string().contains("older than the log"));
    adopt(&fixture.site, Adoption::Restored("restored".into())).await.unwrap();
    fixture.reopen().await;
}

#[tokio::test]
async fn a_directory_reads_the_spare_keys_of_the_bucket_that_it_is_a_copy_of() {
    let fixture = Fixture::directory().await;
    let folder = fixture.directory.path().join("objects/jobs/x/1~");
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join("0123"), "spare").unwrap();
    assert_eq!(fixture.store.get_range("jobs/x/1", 1..5).await.unwrap(), "pare");
}

#[tokio::test]
async fn a_copy_of_hard_links_leaves_the_original_as_it_was() {
    let (fixture, elsewhere) = (Fixture::directory().await, tempfile::tempdir().unwrap());
    append(&fixture.store, 1).await;
    assert!(
        Command::new("cp")
            .arg("-alT")
            .args([&fixture.directory, &elsewhere].map(|it| it.path()))
            .status()
            .unwrap()
            .success()
    );
    append(&crate::Store::open(elsewhere.path().to_str().unwrap()).await.unwrap(), 2).await;
    assert_eq!(fixture.reopen().await.log().read(1).await.unwrap().records, ["1"]);
}

#[tokio::test]
async fn a_store_among_other_files_deletes_none_of_them() {
    for fixture in [Some(Fixture::directory().await), Fixture::directory_and_etcd().await].iter().flatten() {
        let own = fixture.directory.path().join("marks/2026");
        fs::create_dir_all(own.parent().unwrap()).unwrap();
        fs::write(&own, "somebody's").unwrap();
        append(&fixture.store, 1).await;
        adopt(&fixture.site, Adoption::Restored("restored".into())).await.unwrap();
        assert!(own.exists());
    }
}

#[tokio::test]
async fn a_copy_without_empty_folders_is_whole_at_once_and_is_closed_to_others() {
    for is_compacted in [false, true] {
        let (fixture, elsewhere) = (Fixture::directory().await, tempfile::tempdir().unwrap());
        append(&fixture.store, 1).await;
        if is_compacted {
            fixture.store.log().compact(1, "state".into()).await.unwrap();
        }
        let site = copy(fixture.directory.path(), elsewhere.path());
        let mut mirror = Command::new("sh");
        mirror.args(["-c", "find . -type d -empty -delete && chmod -R go+rX ."]).current_dir(&elsewhere);
        assert!(mirror.status().unwrap().success());
        let tail = site.open_existing().await.unwrap().log().read(1).await.unwrap();
        assert_eq!(tail, fixture.store.log().read(1).await.unwrap());
        append(&site.open().await.unwrap(), 2).await;
        for part in ["kahn-store.json", "objects", "log", "marks"] {
            assert_eq!(fs::metadata(elsewhere.path().join(part)).unwrap().mode() & 0o077, 0, "{part}");
        }
    }
}

#[tokio::test]
async fn a_lost_folder_that_held_something_is_not_made_again() {
    for folder in ["log/records", "log/snapshots"] {
        let fixture = Fixture::directory().await;
        append(&fixture.store, 1).await;
        fixture.store.log().compact(1, "state".into()).await.unwrap();
        append(&fixture.store, 2).await;
        fs::remove_dir_all(fixture.directory.path().join(folder)).unwrap();
        assert_says(fixture.reopen().await.log().read(1).await, "lost a folder");
    }
}

#[tokio::test]
async fn a_restore_that_ends_before_its_record_leaves_the_log_refused() {
    let fixture = Fixture::directory().await;
    append(&fixture.store, 1).await;
    append(&fixture.store, 2).await;
    let newest = fixture.directory.path().join("log/records").join(crate::log::padded(2));
    fs::remove_file(&newest).unwrap();
    fs::create_dir(&newest).unwrap();
    let restore = || adopt(&fixture.site, Adoption::Restored("restored".into()));
    restore().await.unwrap_err();
    fs::remove_dir(&newest).unwrap();
    assert_says(fixture.reopen().await.log().read(1).await, "record 2 is missing");
    assert_eq!(restore().await.unwrap().log().read(1).await.unwrap().records, ["1", "restored"]);
}
