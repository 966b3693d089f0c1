//! Copies, moves, restores, new keys and lost files.

use std::fs;
use std::path::Path;
use std::process::Command;

use super::{Fixture, on_every_back_end};
use crate::etcd::{KeyValue, Operation};
use crate::site::Site;
use crate::{Adoption, InitOptions, Result, Store, descriptor};

on_every_back_end!(a_new_key_shuts_running_processes_out, a_store_without_its_descriptor_is_not_a_new_one);

pub fn copy(from: &Path, to: &Path) -> Site {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    site(to)
}

fn site(path: &Path) -> Site {
    Site::new(path.to_str().unwrap(), Default::default()).unwrap()
}

pub async fn adopt(site: &Site, adoption: Adoption) -> Result<Store> {
    site.init(InitOptions { adoption: Some(adoption), ..InitOptions::default() }).await
}

pub async fn append(store: &Store, index: u64) {
    assert!(store.log().append(index, index.to_string().into()).await.unwrap());
    store.mark_appends().await.unwrap();
}

pub fn assert_says<T: std::fmt::Debug>(result: Result<T>, words: &str) {
    let error = result.unwrap_err();
    assert!(error.to_string().contains(words) && !error.is_transient(), "{error}");
}

impl Fixture {
    async fn back_etcd_up(&self) -> Vec<KeyValue> {
        self.tamper(|keys| Operation::range(&keys, &format!("{keys}~"))).await.found().cloned().collect()
    }

    async fn restore_etcd(&self, backup: &[KeyValue]) {
        self.tamper(|keys| Operation::delete(&keys, &format!("{keys}~"))).await;
        for KeyValue { key, value, .. } in backup {
            self.tamper(|_| Operation::put(key, value.clone())).await;
        }
    }
}

#[tokio::test]
async fn a_copy_with_a_log_of_its_own_is_a_stranger_to_the_original() {
    let (fixture, elsewhere) = (Fixture::directory().await, tempfile::tempdir().unwrap());
    append(&fixture.store, 1).await;
    let copy = copy(fixture.directory.path(), &elsewhere.path().join("copy")).open().await.unwrap();
    assert_eq!(copy.log().read(1).await.unwrap().records, ["1"]);
    std::os::unix::fs::symlink(fixture.directory.path(), elsewhere.path().join("link")).unwrap();
    let linked = site(&elsewhere.path().join("link")).open().await.unwrap();
    let [original, copy, linked] =
        [&fixture.store, &copy, &linked].map(|store| store.credentials().fingerprint());
    assert!(original != copy && original == linked);
}

#[tokio::test]
async fn a_copy_that_has_got_the_originals_inode_is_a_copy() {
    let fixture = Fixture::directory().await;
    append(&fixture.store, 1).await;
    let Some(born) = fixture.store.0.place.born else { return eprintln!("skipped: it needs times of birth") };
    let (file, names) = (fixture.directory.path().join("marks/origin"), fixture.store.names());
    let mut note: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    // An earlier release noted only the inode.
    note.as_object_mut().unwrap().retain(|key, _| key != "born" && key != "location");
    fs::write(&file, note.to_string()).unwrap();
    let original = fixture.site.open().await.unwrap();
    assert!(!original.is_copy() && original.names() == names);

    let note = fs::read_to_string(&file).unwrap().replace(&born.to_string(), &(born - 1).to_string());
    fs::write(&file, note).unwrap();
    for _ in 0..2 {
        let copy = fixture.site.open().await.unwrap();
        assert!(copy.is_copy() && !copy.names()[1..].iter().any(|name| names.contains(name)));
    }
}

#[tokio::test]
async fn a_copy_gets_the_log_in_etcd_only_by_taking_the_originals_place() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    let (original, elsewhere) = (&fixture.store, tempfile::tempdir().unwrap());
    let stale = copy(fixture.directory.path(), &elsewhere.path().join("stale"));
    append(original, 1).await;
    append(original, 2).await;
    let whole = copy(fixture.directory.path(), &elsewhere.path().join("whole"));
    for opened in [whole.open().await, whole.open_existing().await, whole.init(Default::default()).await] {
        assert_says(opened, "kahn init --moved");
    }
    assert_says(adopt(&stale, Adoption::Moved).await, "older than the log");

    append(&adopt(&whole, Adoption::Moved).await.unwrap(), 3).await;
    assert!(original.log().append(4, "late".into()).await.unwrap_err().is_superseded());
    assert_says(fixture.site.open().await, "is a copy");
    assert_eq!(whole.open().await.unwrap().log().read(1).await.unwrap().records, ["1", "2", "3"]);
}

#[tokio::test]
async fn a_backup_gets_the_originals_etcd_only_if_it_takes_over() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    append(&fixture.store, 1).await;
    let elsewhere = tempfile::tempdir().unwrap();
    let backup = copy(fixture.directory.path(), elsewhere.path());
    let restore = |etcd, takes_over| {
        let adoption = Some(Adoption::Restored("restored".into()));
        backup.init(InitOptions { etcd, adoption, takes_over, ..InitOptions::default() })
    };
    let other_way = super::Relay::to(&fixture.etcd_relays[0].url);
    for etcd in [Vec::new(), super::urls(&fixture.etcd_relays), vec![other_way.url.clone()]] {
        assert_says(restore(etcd, false).await, "--take-over");
    }
    append(&fixture.site.open().await.unwrap(), 2).await;
    restore(Vec::new(), true).await.unwrap();
    assert_says(fixture.site.open().await, "is a copy");
}

#[tokio::test]
async fn a_store_from_before_places_is_claimed_by_init_alone() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    append(&fixture.store, 1).await;
    for key in ["key", "place"] {
        fixture.tamper(|keys| Operation::delete(&(keys + key), "")).await;
    }
    let elsewhere = tempfile::tempdir().unwrap();
    let copy = copy(fixture.directory.path(), elsewhere.path());
    for site in [&copy, &fixture.site] {
        assert_awaits_init(site).await;
    }
    fixture.site.init(InitOptions::default()).await.unwrap();
    append(&fixture.site.open().await.unwrap(), 2).await;
    assert_says(copy.open_existing().await, "is a copy");
}

#[tokio::test]
async fn a_directory_with_no_origin_is_what_init_says() {
    let (fixture, elsewhere) = (Fixture::directory().await, tempfile::tempdir().unwrap());
    append(&fixture.store, 1).await;
    fs::remove_file(fixture.directory.path().join("marks/origin")).unwrap();
    let copy = copy(fixture.directory.path(), elsewhere.path());
    assert_awaits_init(&fixture.site).await;
    fixture.site.init(InitOptions::default()).await.unwrap();
    assert!(!fixture.site.open().await.unwrap().is_copy());
    for takes_over in [false, true] {
        let adoption = Some(Adoption::Restored(takes_over.to_string().into()));
        copy.init(InitOptions { adoption, takes_over, ..InitOptions::default() }).await.unwrap();
        assert_eq!(copy.open().await.unwrap().is_copy(), !takes_over);
    }
}

#[tokio::test]
async fn a_store_whose_maker_was_killed_needs_no_init() {
    let fixture = Fixture::directory().await;
    fs::remove_file(fixture.directory.path().join("marks/origin")).unwrap();
    append(&fixture.site.open_existing().await.unwrap(), 1).await;
    let store = fixture.site.open().await.unwrap();
    append(&store, 2).await;
    assert!(!store.is_copy());
}

async fn assert_awaits_init(site: &Site) {
    assert_says(site.open().await, "Run `kahn init`");
    let store = site.open_existing().await.unwrap();
    assert_eq!(store.log().read(1).await.unwrap().records, ["1"]);
    assert_says(store.log().append(2, "2".into()).await, "Run `kahn init`");
    assert_says(store.put("a", Vec::new()).await, "Run `kahn init`");
}

#[tokio::test]
async fn an_older_etcd_is_noticed_by_all_and_lets_nothing_be_deleted() {
    for fixture in [Fixture::directory_and_etcd().await, Fixture::s3_and_etcd().await].iter().flatten() {
        let writer = &fixture.store;
        append(writer, 1).await;
        let older = fixture.back_etcd_up().await;
        writer.put("jobs/x/1", vec!["kept".into()]).await.unwrap();
        append(writer, 2).await;
        let (reader, idle, newer) =
            (fixture.reopen().await, fixture.reopen().await, fixture.back_etcd_up().await);
        reader.log().read(1).await.unwrap();

        fixture.restore_etcd(&older).await;
        assert_says(fixture.site.open().await, "kahn init --restored");
        assert_says(reader.log().read(3).await, "gone back");
        assert_says(writer.log().append(3, "3".into()).await, "gone back");
        assert!(writer.superseded().await.is_superseded());
        assert_says(idle.confirm_current().await, "gone back");
        assert_says(idle.remove_folder("jobs/x").await, "gone back");

        fixture.restore_etcd(&newer).await;
        assert_eq!(fixture.reopen().await.log().read(1).await.unwrap().records, ["1", "2"]);
        fixture.restore_etcd(&older).await;
        adopt(&fixture.site, Adoption::Restored("restored".into())).await.unwrap();
        let store = fixture.reopen().await;
        assert_eq!(store.log().read(1).await.unwrap().records, ["1", "restored"]);
        assert_eq!(store.get("jobs/x/1").await.unwrap(), "kept");
    }
}

#[tokio::test]
async fn a_backup_of_etcd_is_a_whole_log_whatever_has_been_trimmed_since() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    let (log, [state, record]) = (fixture.store.log(), [1 << 20; 2].map(super::noise));
    append(&fixture.store, 1).await;
    log.compact(1, state.clone()).await.unwrap();
    assert!(log.append(2, record.clone()).await.unwrap());
    let backup = fixture.back_etcd_up().await;
    log.compact(2, "small".into()).await.unwrap();
    fixture.restore_etcd(&backup).await;
    let store = adopt(&fixture.site, Adoption::Restored("restored".into())).await.unwrap();
    let tail = store.log().read(1).await.unwrap();
    assert!(tail.snapshot == Some((1, state)) && tail.records == [record, "restored".into()]);
}

#[tokio::test]
async fn a_process_that_sees_a_loss_too_recent_for_a_mark_tells_the_next() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    append(&fixture.store, 1).await;
    append(&fixture.store, 2).await;
    fixture.tamper(|keys| Operation::put(&(keys + "last"), crate::log::padded(1))).await;
    assert_says(fixture.store.log().read(3).await, "gone back");
    assert_says(fixture.site.open().await, "gone back");
}

async fn a_new_key_shuts_running_processes_out(fixture: Fixture) {
    let (old, journal) = (&fixture.store, fixture.store.named_log("x/a").await.unwrap());
    append(old, 1).await;
    let new = adopt(&fixture.site, Adoption::NewKey).await.unwrap();
    assert_ne!(new.credentials().fingerprint(), old.credentials().fingerprint());
    assert!(journal.append(1, "late".into()).await.unwrap_err().is_superseded());
    assert!(old.log().read(2).await.unwrap_err().is_superseded());
    append(&fixture.reopen().await, 2).await;
}

async fn a_store_without_its_descriptor_is_not_a_new_one(fixture: Fixture) {
    fixture.store.put("jobs/x/1", vec!["kept".into()]).await.unwrap();
    let files = crate::objects::Objects::open(&fixture.store.0.location, &fixture.settings).unwrap();
    files.delete(descriptor::NAME).await.unwrap();
    assert_says(fixture.site.open().await, "has lost its file");
    assert_says(
        fixture.site.init(super::on_etcd(super::urls(&fixture.etcd_relays))).await,
        "has lost its file",
    );
}

#[tokio::test]
async fn a_log_that_lacks_any_file_or_folder_is_read_whole_or_not_at_all() {
    let fixture = Fixture::directory().await;
    let logs = async |store: &Store| Ok([store.log(), store.named_log("x/a").await?]);
    for log in logs(&fixture.store).await.unwrap() {
        for index in 1..=6 {
            assert!(log.append(index, "record".into()).await.unwrap());
        }
        log.compact(3, "state".into()).await.unwrap();
    }
    let whole = fixture.store.log().read(1).await.unwrap();
    let mut errors = 0;
    for entry in walkdir::WalkDir::new(&fixture.directory).min_depth(1) {
        let root = tempfile::tempdir().unwrap();
        let site = copy(fixture.directory.path(), root.path());
        let lost = root.path().join(entry.unwrap().path().strip_prefix(&fixture.directory).unwrap());
        fs::remove_file(&lost).or_else(|_| fs::remove_dir_all(&lost)).unwrap();
        let read = async {
            let [own, named] = logs(&site.open().await?).await?;
            Result::<_>::Ok([own.read(1).await?, named.read(1).await?])
        };
        match read.await {
            Ok(tails) => assert!(tails.iter().all(|tail| *tail == whole), "without {}", lost.display()),
            Err(error) => errors += usize::from(error.is_corrupt()),
        }
    }
    assert_eq!(errors, 18);
}

#[tokio::test]
async fn root_only_reads_another_users_store() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: it needs root");
    }
    let fixture = Fixture::directory().await;
    append(&fixture.store, 1).await;
    std::os::unix::fs::chown(fixture.directory.path().join(descriptor::NAME), Some(65534), None).unwrap();
    assert_says(fixture.site.open().await, "sudo -u");
    let store = fixture.reopen().await;
    assert_eq!(store.log().read(1).await.unwrap().records, ["1"]);
    assert!(store.named_log("x/a").await.unwrap().read(1).await.unwrap().records.is_empty());
    assert_says(store.log().append(2, "2".into()).await, "sudo -u");
    assert_says(store.put("a", Vec::new()).await, "sudo -u");
    assert!(!fixture.directory.path().join("logs").exists());
}

#[tokio::test]
async fn a_restored_etcd_catches_up_with_the_logs_as_they_were_at_the_last_deletion() {
    for fixture in [Fixture::directory_and_etcd().await, Fixture::s3_and_etcd().await].iter().flatten() {
        let (store, state) = (&fixture.store, super::noise(3 << 20));
        append(store, 1).await;
        let (older, journal) = (fixture.back_etcd_up().await, store.named_log("x/a").await.unwrap());
        for index in 2..=150 {
            // Another process's whole copy replaces the start of this one's.
            let deleter = if index == 140 { fixture.reopen().await } else { store.clone() };
            assert!(store.log().append(index, index.to_string().into()).await.unwrap());
            assert!(journal.append(index - 1, "input".into()).await.unwrap());
            if index == 145 {
                store.log().compact(index, state.clone()).await.unwrap();
            }
            if index <= 146 && index % 2 == 0 {
                deleter.delete_all(&["jobs/x/1".into()]).await.unwrap();
            }
        }
        assert_eq!(fixture.store.0.objects.list("marks/copies").await.unwrap().len(), 4);

        fixture.restore_etcd(&older).await;
        let store = adopt(&fixture.site, Adoption::Restored("restored".into())).await.unwrap();
        let tail = store.log().read(1).await.unwrap();
        assert!(tail.snapshot == Some((145, state)) && tail.records == ["146", "restored"]);
        assert_eq!(store.named_log("x/a").await.unwrap().read(1).await.unwrap().records.len(), 145);
        assert_eq!(fixture.store.0.objects.list("marks/copies").await.unwrap().len(), 1);
    }
}

#[tokio::test]
async fn what_was_acknowledged_outlasts_etcd_though_nothing_is_deleted() {
    for fixture in [Fixture::directory_and_etcd().await, Fixture::s3_and_etcd().await].iter().flatten() {
        for index in 1..=2 {
            let (older, store) = (fixture.back_etcd_up().await, fixture.reopen().await);
            assert!(store.named_log("x/a").await.unwrap().append(index, "input".into()).await.unwrap());
            if index == 1 { store.mark_logs().await } else { store.mark_changes().await }.unwrap();
            fixture.restore_etcd(&older).await;
            let store = adopt(&fixture.site, Adoption::Restored("restored".into())).await.unwrap();
            let records = store.named_log("x/a").await.unwrap().read(1).await.unwrap().records;
            assert_eq!(records.len() as u64, index);
        }
    }
}

#[tokio::test]
async fn additions_to_the_copy_have_every_log_that_has_changed() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    let (store, mut records) = (&fixture.store, vec![Vec::new(); 70]);
    append(store, 1).await;
    let older = fixture.back_etcd_up().await;
    for (logs, bytes) in
        [(0..1, 8), (1..3, 8), (0..70, 8), (5..6, 8), (0..60, 8), (9..10, 8), (69..70, 2 << 20)]
    {
        for number in logs {
            let (log, record) = (store.named_log(&format!("x/{number}")).await.unwrap(), super::noise(bytes));
            records[number].push(record.clone());
            assert!(log.append(records[number].len() as u64, record).await.unwrap());
        }
        store.prepare_to_free().await.unwrap();
    }
    assert_eq!(store.0.objects.list("marks/copies").await.unwrap().len(), 7);
    fixture.restore_etcd(&older).await;
    let store = adopt(&fixture.site, Adoption::Restored("restored".into())).await.unwrap();
    for (number, records) in records.into_iter().enumerate() {
        let log = store.named_log(&format!("x/{number}")).await.unwrap();
        assert!(log.read(1).await.unwrap().records == records, "log {number}");
    }
}

#[tokio::test]
async fn a_hole_in_the_copy_of_the_logs_is_passed_only_on_the_users_word() {
    for (lost, is_put_back) in [(0, true), (1, true), (1, false)] {
        let Some(fixture) = Fixture::directory_and_etcd().await else { return };
        let older = fixture.back_etcd_up().await;
        for index in 1..=3 {
            append(&fixture.store, index).await;
            fixture.store.prepare_to_free().await.unwrap();
        }
        let pieces = fixture.store.0.objects.list("marks/copies").await.unwrap();
        let path = |piece: usize| fixture.directory.path().join("objects").join(&pieces[piece]);
        let sound = fs::read(path(lost)).unwrap();
        fixture.restore_etcd(&older).await;
        let restore = || adopt(&fixture.site, Adoption::Restored("restored".into()));
        fs::remove_file(path(lost)).unwrap();
        assert_says(restore().await, "missing or damaged");
        fs::write(path(lost), "damaged").unwrap();
        assert_says(restore().await, "missing or damaged");

        if is_put_back {
            fs::write(path(lost), sound).unwrap();
        } else {
            fs::remove_file(path(2)).unwrap();
            assert_says(restore().await, "cannot be read");
            fs::remove_file(path(lost)).unwrap();
        }
        let records = restore().await.unwrap().log().read(1).await.unwrap().records;
        assert_eq!(records, if is_put_back { &["1", "2", "3", "restored"][..] } else { &["1", "restored"] });
    }
}
