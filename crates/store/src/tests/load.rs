//! Sparing etcd: what must hold though it is asked less.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::Notify;

use super::Fixture;
use super::identity::append;
use super::relay::Behaviour;
use crate::etcd::Operation;
use crate::marks::MEMORY;
use crate::{ReadBack, Tail, turn};

const MOMENT: Duration = Duration::from_millis(100);

#[tokio::test]
async fn a_reader_makes_no_log_and_hears_of_its_making_and_its_removal() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    let named_keys = async || {
        let all = fixture.tamper(|keys| Operation::range(&keys, &format!("{keys}~"))).await;
        all.found().filter(|entry| entry.key.contains("/x/a")).count()
    };
    let reader = fixture.reopen().await.named_log("x/a").await.unwrap();
    assert_eq!(reader.wait(1, MOMENT).await.unwrap(), Tail::default());
    assert_eq!(named_keys().await, 0);

    let writer = fixture.store.named_log("x/a").await.unwrap();
    for (index, record) in (1..).zip(["small".into(), super::noise(2 << 20)]) {
        let (heard, won) =
            tokio::join!(reader.wait(index, 600 * MOMENT), writer.append(index, record.clone()));
        assert!(won.unwrap() && heard.unwrap().records == [record]);
    }
    assert_eq!(reader.read_news(2).await.unwrap().records.len(), 1);
    let (heard, removed) = tokio::join!(reader.wait(3, 600 * MOMENT), fixture.store.remove_named_logs("x"));
    assert!(removed.is_ok() && heard.unwrap_err().is_not_found());
    assert_eq!(named_keys().await, 0);
}

#[tokio::test]
async fn a_watch_leaves_a_silent_member_though_other_calls_succeed() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    let log = fixture.store.log();
    for (index, relay) in (1..).zip(&fixture.etcd_relays) {
        assert_eq!(log.wait(index, MOMENT).await.unwrap(), Tail::default());
        relay.set(Behaviour::Pause);
        append(&fixture.store, index).await;
        assert_eq!(log.wait(index, 100 * MOMENT).await.unwrap().records, [index.to_string()]);
        relay.set(Behaviour::Pass);
    }
}

#[tokio::test]
async fn puts_fail_while_etcd_is_away_and_are_not_sent_again_and_again() {
    let Some(fixture) = Fixture::s3_and_etcd().await else { return };
    let put = || fixture.store.put_unique("jobs/x/1", vec!["out".into()], ReadBack::Later);
    fixture.etcd_relays.iter().for_each(|relay| relay.set(Behaviour::HangUp));
    tokio::time::sleep(MEMORY).await;
    for _ in 0..3 {
        assert!(put().await.unwrap_err().is_transient());
    }
    assert_eq!(fixture.store.list("jobs/x").await.unwrap().len(), 1);
    fixture.etcd_relays.iter().for_each(|relay| relay.set(Behaviour::Pass));
    put().await.unwrap();
}

#[tokio::test]
async fn one_process_at_a_time_has_the_turn() {
    for fixture in [Some(Fixture::directory().await), Fixture::s3_and_etcd().await].iter().flatten() {
        let folder = fixture.log_files().within("turns");
        for _ in 0..2 {
            let (worked, settled, all_settled) = (Cell::new(0), Cell::new(0), Notify::new());
            let settle = || {
                settled.set(settled.get() + 1);
                if settled.get() >= 8 {
                    all_settled.notify_one();
                }
            };
            let work = || async {
                worked.set(worked.get() + 1);
                settle();
                all_settled.notified().await;
                Ok(())
            };
            // No period ends meanwhile, at which both of two rivals may give way.
            let contend = |_| async {
                turn::alone(&folder, Duration::from_secs(1 << 32), work()).await.unwrap();
                settle();
            };
            join_all((0..8).map(contend)).await;
            assert_eq!(worked.get(), 1);
        }
    }
}
