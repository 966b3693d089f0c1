use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;

use super::{Fixture, noise, on_every_back_end};
use crate::etcd::Operation;
use crate::{Log, Tail};

on_every_back_end!(
    records_come_back_in_order,
    gaps_are_refused,
    a_waiting_reader_gets_the_next_record,
    named_logs_stand_apart_and_can_be_removed,
    one_racer_wins_each_index,
    a_distant_writer_gets_in_beside_a_busy_one,
    trimming_shuts_a_paused_writer_out,
    racers_agree_while_the_log_is_trimmed,
    large_entries_are_stored_and_collected,
    a_damaged_record_is_an_error,
    a_missing_record_is_an_error,
    damaged_or_missing_large_entries_are_errors,
);

const LARGE: usize = 2 << 20;

fn record(index: u64) -> Bytes {
    format!("record {index}").into()
}

async fn filled(fixture: &Fixture, last: u64) -> Log {
    let log = fixture.store.log();
    for index in 1..=last {
        assert!(log.append(index, record(index)).await.unwrap());
    }
    log
}

async fn a_distant_writer_gets_in_beside_a_busy_one(fixture: Fixture) {
    let (near, distant) = (fixture.store.log(), fixture.reopen().await.log());
    let keep_busy = async {
        for index in 1.. {
            near.append(index, record(index)).await.unwrap();
        }
    };
    let get_in = async {
        let mut next = 1;
        for _ in 0..20 {
            next += distant.read(next).await.unwrap().records.len() as u64;
            tokio::time::sleep(Duration::from_millis(200)).await;
            if distant.append(next, "from afar".into()).await.unwrap() {
                return true;
            }
        }
        false
    };
    assert!(tokio::select! { has_won = get_in => has_won, () = keep_busy => unreachable!() });
}

async fn records_come_back_in_order(fixture: Fixture) {
    assert_eq!(fixture.store.log().read(1).await.unwrap(), Tail::default());
    let log = filled(&fixture, 130).await;
    let reader = fixture.reopen().await.log();
    for from in [1, 66, 67, 130, 131, 500] {
        let records = (from..=130).map(record).collect();
        assert_eq!(reader.read(from).await.unwrap(), Tail { snapshot: None, records });
    }
    assert!(log.append(7, record(7)).await.unwrap(), "a retry recognizes its own record");
    assert!(!log.append(7, record(8)).await.unwrap());
    assert!(log.append(131, Bytes::new()).await.unwrap());
    assert_eq!(reader.read(131).await.unwrap().records, [""]);
}

async fn named_logs_stand_apart_and_can_be_removed(fixture: Fixture) {
    let store = &fixture.store;
    let (removed, kept) = (store.named_log("x/a").await.unwrap(), store.named_log("xy/a").await.unwrap());
    let large = noise(LARGE);
    assert!(removed.append(1, noise(LARGE)).await.unwrap() && kept.append(1, large.clone()).await.unwrap());
    assert_eq!(store.log().read(1).await.unwrap(), Tail::default());
    store.remove_named_logs("x").await.unwrap();
    assert!(removed.read(1).await.unwrap_err().to_string().contains("has been removed"));
    assert!(removed.append(1, record(1)).await.is_err());
    let reopened = fixture.reopen().await.named_log("xy/a").await.unwrap();
    assert_eq!(reopened.read(1).await.unwrap().records, [large]);
    assert!(store.remove_named_logs("..").await.is_err() && store.named_log("").await.is_err());
}

async fn a_waiting_reader_gets_the_next_record(fixture: Fixture) {
    let (log, reader) = (filled(&fixture, 1).await, fixture.reopen().await.log());
    let for_ever = Duration::from_secs(3600);
    assert_eq!(reader.wait(1, for_ever).await.unwrap().records, [record(1)]);
    assert_eq!(reader.wait(2, Duration::from_millis(50)).await.unwrap(), Tail::default());
    let append = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        log.append(2, record(2)).await.unwrap()
    };
    assert_eq!(tokio::join!(reader.wait(2, for_ever), append).0.unwrap().records, [record(2)]);
    log.check_room().await.unwrap();
}

async fn gaps_are_refused(fixture: Fixture) {
    let log = filled(&fixture, 2).await;
    assert!(log.append(0, record(0)).await.is_err() && log.read(0).await.is_err());
    assert!(log.append(4, record(4)).await.unwrap_err().to_string().contains("doesn't reach record 3"));
    assert!(log.compact(3, "state".into()).await.unwrap_err().to_string().contains("doesn't reach record 3"));
    log.compact(0, "state".into()).await.unwrap();
    assert_eq!(log.read(1).await.unwrap().records.len(), 2);
}

async fn one_racer_wins_each_index(fixture: Fixture) {
    let racers = join_all((0..8).map(|_| fixture.reopen())).await;
    let mut winners = Vec::new();
    for index in 1..=25 {
        let attempts = racers.iter().map(|racer| async move {
            let record = noise(16);
            racer.log().append(index, record.clone()).await.unwrap().then_some(record)
        });
        winners.extend(join_all(attempts).await.into_iter().flatten());
        assert_eq!(winners.len() as u64, index);
    }
    assert_eq!(fixture.store.log().read(1).await.unwrap().records, winners);
}

async fn trimming_shuts_a_paused_writer_out(fixture: Fixture) {
    let log = filled(&fixture, 10).await;
    log.compact(8, "after 8".into()).await.unwrap();
    log.compact(5, "stale".into()).await.unwrap();
    log.compact(8, "late".into()).await.unwrap();
    let paused = fixture.reopen().await.log();
    for index in 1..=10 {
        assert!(!paused.append(index, "zombie".into()).await.unwrap());
    }
    let expected = Tail { snapshot: Some((8, "after 8".into())), records: vec![record(9), record(10)] };
    for from in 1..=8 {
        assert_eq!(paused.read(from).await.unwrap(), expected);
    }
    assert_eq!(paused.read(9).await.unwrap(), Tail { snapshot: None, ..expected });

    log.compact(10, "after 10".into()).await.unwrap();
    assert_eq!(
        log.read(10).await.unwrap(),
        Tail { snapshot: Some((10, "after 10".into())), records: vec![] }
    );
    assert!(log.append(11, record(11)).await.unwrap());
}

/// Each racer keeps the whole history as its state, so any disagreement lasts to the end.
async fn racers_agree_while_the_log_is_trimmed(fixture: Fixture) {
    const RECORD_BYTES: usize = 8;
    const LAST: usize = 120;
    let fixture = &fixture;
    let racers = (0..6).map(|_| async move {
        let (log, mut history) = (fixture.reopen().await.log(), Vec::new());
        loop {
            let tail = log.read((history.len() / RECORD_BYTES) as u64 + 1).await.unwrap();
            if let Some((index, state)) = tail.snapshot {
                assert!(state.starts_with(&history), "a record that was seen or won has changed");
                history = state[..index as usize * RECORD_BYTES].to_vec();
            }
            history.extend(tail.records.concat());
            if history.len() == LAST * RECORD_BYTES {
                return history;
            }
            let (index, record) = ((history.len() / RECORD_BYTES) as u64 + 1, noise(RECORD_BYTES));
            if log.append(index, record.clone()).await.unwrap() {
                history.extend(record);
                if fastrand::bool() {
                    let padding = vec![0; if fastrand::bool() { 300_000 } else { 0 }];
                    log.compact(index, [&history[..], &padding].concat().into()).await.unwrap();
                }
            }
        }
    });
    let histories = join_all(racers).await;
    assert!(histories.iter().all(|history| *history == histories[0]));
}

async fn large_entries_are_stored_and_collected(fixture: Fixture) {
    let (log, [first, second, state]) = (fixture.store.log(), [LARGE, LARGE, 10 * LARGE].map(noise));
    let ballast = fixture.log_files().list("ballast").await.unwrap();
    assert!(log.append(1, first.clone()).await.unwrap() && log.append(1, first).await.unwrap());
    assert!(!log.append(1, second.clone()).await.unwrap());
    assert!(log.append(2, second.clone()).await.unwrap());
    log.compact(1, state.clone()).await.unwrap();
    assert!(log.read(1).await.unwrap() == Tail { snapshot: Some((1, state)), records: vec![second] });

    log.compact(2, noise(LARGE)).await.unwrap();
    let mut files = fixture.log_files().list("").await.unwrap();
    files.retain(|name| !name.starts_with("reserve/") && !ballast.contains(name));
    assert_eq!(files.len(), usize::from(fixture.etcd_relays.is_empty()), "{files:?}");
    assert!(fixture.store.list("").await.unwrap().is_empty());
    if !fixture.etcd_relays.is_empty() {
        let left = fixture.tamper(|keys| Operation::range(&format!("{keys}r"), &format!("{keys}~"))).await;
        assert_eq!(left.found().count(), 2, "the snapshot and its counter");
        let left = fixture
            .tamper(|keys| Operation::range(&format!("{keys}pieces/"), &format!("{keys}pieces0")))
            .await;
        assert_eq!(left.found().map(|piece| piece.value.len()).sum::<usize>(), LARGE);
    }
}

async fn a_damaged_record_is_an_error(fixture: Fixture) {
    let log = filled(&fixture, 3).await;
    let name = |index: u64| format!("records/{index:020}");
    // The second is a sound frame in the wrong place.
    let misplaced = match fixture.etcd_relays.is_empty() {
        true => fixture.log_files().get(&name(1), None).await.unwrap(),
        false => fixture
            .tamper(|keys| Operation::get(&(keys + &name(1))))
            .await
            .found()
            .next()
            .unwrap()
            .value
            .clone(),
    };
    for damage in [Bytes::new(), misplaced, noise(12)] {
        match fixture.etcd_relays.is_empty() {
            true => fixture.log_files().put(&name(2), vec![damage]).await.unwrap(),
            false => drop(fixture.tamper(|keys| Operation::put(&(keys + &name(2)), damage)).await),
        }
        let error = log.read(1).await.unwrap_err();
        assert!(error.is_corrupt() && error.to_string().contains("record-2 fails its checksum"), "{error}");
    }
}

async fn a_missing_record_is_an_error(fixture: Fixture) {
    let log = filled(&fixture, 3).await;
    let name = format!("records/{:020}", 2);
    match fixture.etcd_relays.is_empty() {
        true => fixture.log_files().delete(&name).await.unwrap(),
        false => drop(fixture.tamper(|keys| Operation::delete(&(keys + &name), "")).await),
    }
    assert!(log.read(1).await.unwrap_err().to_string().contains("record 2 is missing"));
}

async fn damaged_or_missing_large_entries_are_errors(fixture: Fixture) {
    let (log, files) = (filled(&fixture, 1).await, fixture.log_files());
    let state = noise(LARGE);
    log.compact(1, state.clone()).await.unwrap();
    let mut name = format!("snapshots/{:020}", 1);
    if !fixture.etcd_relays.is_empty() {
        let pieces = fixture
            .tamper(|keys| Operation::range(&format!("{keys}pieces/"), &format!("{keys}pieces0")))
            .await;
        let key = &pieces.found().next().unwrap().key;
        for damage in [Operation::put(key, "other"), Operation::delete(key, "")] {
            fixture.tamper(|_| damage).await;
            let fresh = fixture.reopen().await.log();
            assert!(super::error_after_doubting(async || fresh.read(1).await).await.0.is_corrupt());
        }
        // Earlier versions kept it as an object.
        let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &state);
        name = format!("snapshot-1-{}", hex::encode(digest));
        files.put(&name, vec![state.clone()]).await.unwrap();
        let pointer = [&[1], digest.as_ref()].concat();
        let header = crc32fast::hash(&[b"snapshot-1", &pointer[..]].concat()).to_le_bytes();
        fixture.tamper(|keys| Operation::put(&(keys + "snapshot"), [&header[..], &pointer].concat())).await;
    }
    let log = fixture.reopen().await.log();
    assert!(log.read(1).await.unwrap().snapshot == Some((1, state)));
    files.put_in_place(&name, noise(LARGE), object_store::PutMode::Overwrite).await.unwrap();
    assert!(log.read(1).await.unwrap_err().is_corrupt());
    files.delete(&name).await.unwrap();
    let fresh = fixture.reopen().await.log();
    let (error, doubted) = super::error_after_doubting(async || fresh.read(1).await).await;
    assert!(error.is_corrupt());
    assert_eq!(doubted.as_secs() >= 120, !fixture.s3_relays.is_empty());
}

#[tokio::test]
async fn an_etcd_that_lost_its_data_is_not_an_empty_log() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    let log = filled(&fixture, 1).await;
    fixture.tamper(|keys| Operation::delete(&keys, &format!("{keys}~"))).await;
    assert!(log.read(1).await.unwrap_err().to_string().contains("has lost its data"));
    assert!(log.append(1, record(1)).await.unwrap_err().is_corrupt());
}
