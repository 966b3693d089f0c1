use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::relay::Behaviour;
use super::{Fixture, noise};
use crate::Error;
use crate::endpoints::{Endpoints, Role, Timeouts};
use crate::error::Kind;

#[tokio::test]
async fn a_retry_after_a_lost_reply_finds_its_record() {
    for (record, fault) in [(noise(100), Behaviour::LoseReplies), (noise(1 << 20), Behaviour::LoseOutcomes)] {
        // A long request would break off on a connection that the first fault has spoilt.
        let Some(fixture) = Fixture::directory_and_etcd().await else { return };
        let (log, index) = (fixture.store.log(), 1);
        fixture.etcd_relays.iter().for_each(|relay| relay.set(fault));
        assert!(log.append(index, record.clone()).await.unwrap_err().is_transient());
        fixture.etcd_relays.iter().for_each(|relay| relay.set(Behaviour::Pass));
        assert!(fixture.reopen().await.log().read(index).await.unwrap().records == [record.clone()]);
        let retried = match log.append(index, record.clone()).await {
            // The first try may only find out that the connections are broken.
            Err(_) => log.append(index, record).await,
            answered => answered,
        };
        assert!(retried.unwrap());
    }
}

#[tokio::test]
async fn a_request_that_arrives_after_trimming_loses() {
    let Some(fixture) = Fixture::directory_and_etcd().await else { return };
    let (paused, leader) = (fixture.store.log(), fixture.reopen().await.log());
    // The leader settles on the one relay that stays open, and the paused writer on another.
    let relays = &fixture.etcd_relays;
    for (log, open) in [(&paused, 1), (&leader, 0)] {
        relays.iter().for_each(|relay| relay.set(Behaviour::Pause));
        relays[open].set(Behaviour::Pass);
        log.read(1).await.unwrap();
    }
    let overtake = async {
        assert!(leader.append(1, "leader".into()).await.unwrap());
        leader.compact(1, "state".into()).await.unwrap();
        relays[1].set(Behaviour::Pass);
    };
    let (appended, ()) = tokio::join!(paused.append(1, "zombie".into()), overtake);
    assert!(!appended.unwrap());
    assert!(leader.read(1).await.unwrap().records.is_empty());
}

#[tokio::test]
async fn one_good_server_of_each_kind_is_enough() {
    let Some(fixture) = Fixture::s3_and_etcd().await else { return };
    let store = &fixture.store;
    for (round, fault) in
        [Behaviour::HangUp, Behaviour::Pause, Behaviour::LoseReplies].into_iter().enumerate()
    {
        for relays in [&fixture.etcd_relays, &fixture.s3_relays] {
            relays.iter().for_each(|relay| relay.set(fault));
            relays[round % relays.len()].set(Behaviour::Pass);
        }
        for step in 1..=2 {
            let (index, bytes) = (2 * round as u64 + step, noise(1000));
            store.put(&index.to_string(), vec![bytes.clone()]).await.unwrap();
            assert_eq!(store.get(&index.to_string()).await.unwrap(), bytes);
            assert!(store.log().append(index, bytes).await.unwrap());
        }
    }
    assert_eq!(store.log().read(1).await.unwrap().records.len(), 6);
}

/// Servers are their delays in seconds. Returns the one that answered, and how long the call took.
async fn ask(servers: &Endpoints<u64>) -> (Option<u64>, u64) {
    let timeouts = Timeouts::fixed(Duration::from_secs(2), Duration::from_secs(20));
    let started = Instant::now();
    let answer = servers.call("test", timeouts, async |&delay| {
        sleep(Duration::from_secs(delay)).await;
        Ok(delay)
    });
    (answer.await.ok(), started.elapsed().as_secs())
}

#[tokio::test(start_paused = true)]
async fn a_silent_server_delays_only_one_call() {
    let servers = Endpoints::new(vec![0, 1000], Role::Gateway);
    let mut waited = 0;
    for _ in 0..10 {
        let (answer, seconds) = ask(&servers).await;
        assert_eq!(answer, Some(0));
        waited += seconds;
    }
    assert_eq!(waited, 2);
}

#[tokio::test(start_paused = true)]
async fn slow_servers_may_finish_and_silent_ones_are_given_up() {
    assert_eq!(ask(&Endpoints::new(vec![9; 4], Role::Gateway)).await, (Some(9), 9));
    assert_eq!(ask(&Endpoints::new(vec![1000; 4], Role::ConsensusMember)).await, (None, 20));
}

/// Returns how many attempts a call made, and its milliseconds. Each attempt takes the next of `delays`.
async fn timed_call(servers: &Endpoints<()>, delays: &[u64]) -> (usize, u128) {
    let timeouts = Timeouts::fixed(Duration::from_secs(1), Duration::from_secs(30));
    let (count, started) = (std::cell::Cell::new(0), Instant::now());
    let attempt = async |_| {
        let number = count.replace(count.get() + 1);
        sleep(Duration::from_millis(delays[number.min(delays.len() - 1)])).await;
        Ok(())
    };
    _ = servers.call("test", Timeouts { kind: Some(("put", 0)), ..timeouts }, attempt).await;
    (count.get(), started.elapsed().as_millis())
}

#[tokio::test(start_paused = true)]
async fn a_late_call_is_overtaken_soon_however_many_were_before() {
    let servers = Endpoints::new(vec![()], Role::Gateway);
    assert_eq!(timed_call(&servers, &[20]).await, (1, 20));
    for _ in 0..10 {
        assert_eq!(timed_call(&servers, &[25_000, 20]).await, (2, 270));
        assert_eq!(timed_call(&servers, &[25_000, 25_000, 25_000, 20]).await, (4, 1020));
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_throughout_soon_gets_each_call_once() {
    for (slow, attempts, attempts_then) in [(5000, 3, 1), (60_000, 5, 3)] {
        let servers = Endpoints::new(vec![(); 4], Role::Gateway);
        timed_call(&servers, &[20]).await;
        assert_eq!(timed_call(&servers, &[slow]).await.0, attempts);
        assert_eq!(timed_call(&servers, &[slow]).await.0, attempts_then);
    }
}

#[tokio::test(start_paused = true)]
async fn calls_that_are_late_together_add_little_load_and_still_pass_a_dead_server() {
    for (delays, most_attempts, most_ms) in [([4000, 4000], 102, 4000), ([60_000, 20], 200, 600)] {
        let servers = Endpoints::new(vec![(); 4], Role::Gateway);
        timed_call(&servers, &[20]).await;
        let calls = join_all((0..100).map(|_| timed_call(&servers, &delays))).await;
        assert!(calls.iter().map(|call| call.0).sum::<usize>() <= most_attempts, "{calls:?}");
        assert!(calls.iter().all(|call| call.1 <= most_ms), "{calls:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_outlasts_an_election_that_swallows_requests() {
    let members = Endpoints::new(vec![(); 3], Role::ConsensusMember);
    let timeouts = Timeouts::fixed(Duration::from_millis(500), Duration::from_secs(5));
    let started = Instant::now();
    let swallow_early = async |_| {
        if started.elapsed() < Duration::from_millis(1800) {
            std::future::pending::<()>().await;
        }
        Ok(started.elapsed().as_secs())
    };
    assert_eq!(members.call("test", timeouts, swallow_early).await.unwrap(), 2);
}

#[tokio::test]
async fn calls_are_spread_and_a_definite_answer_is_final() {
    let (servers, asked) = (Endpoints::new(vec![0, 1, 2], Role::Gateway), RefCell::new(Vec::new()));
    let timeouts = Timeouts::fixed(Duration::from_secs(60), Duration::from_secs(60));
    for _ in 0..3 {
        let refuse = async |&server: &i32| {
            asked.borrow_mut().push(server);
            Err::<(), _>(Error::refused("test", "no"))
        };
        assert!(servers.call("test", timeouts, refuse).await.is_err());
    }
    asked.borrow_mut().sort_unstable();
    assert_eq!(asked.into_inner(), [0, 1, 2]);
}

/// Callers spawn these futures on runtimes of any kind.
#[tokio::test]
async fn every_call_can_be_spawned() {
    let fixture = Fixture::directory().await;
    let location = fixture.store.to_string();
    let calls = tokio::spawn(async move {
        crate::Store::init(&location, Default::default()).await?;
        crate::Store::open_existing(&location).await?;
        let store = crate::Store::open(&location).await?;
        store.put("a", Vec::new()).await?;
        store.get("a").await?;
        store.get_range("a", 0..0).await?;
        store.delete("a").await?;
        store.log().append(1, noise(1)).await?;
        store.log().compact(1, noise(1)).await?;
        store.log().read(1).await?;
        store.list("").await
    });
    assert!(calls.await.unwrap().unwrap().is_empty());
}

#[tokio::test]
async fn a_put_that_is_repeated_after_failing_leaves_its_first_key_alone() {
    let Some(fixture) = Fixture::s3_and_etcd().await else { return };
    let (files, bytes) = (fixture.log_files(), noise(1000));
    fixture.s3_relays.iter().for_each(|relay| relay.set(Behaviour::HangUp));
    assert!(files.put("a", vec![bytes.clone()]).await.unwrap_err().is_transient());
    fixture.s3_relays.iter().for_each(|relay| relay.set(Behaviour::Pass));
    files.put("a", vec![bytes.clone()]).await.unwrap();

    let (path, place) = files.locate("a").unwrap();
    assert!(files.get_key(path, place, None).await.unwrap_err().is_not_found());
    assert!(files.get("a", None).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_large_record_needs_nothing_of_the_bucket() {
    let Some(fixture) = Fixture::s3_and_etcd().await else { return };
    let (log, record) = (fixture.store.log(), noise(1 << 20));
    fixture.etcd_relays.iter().for_each(|relay| relay.set(Behaviour::HangUp));
    assert!(log.append(1, record.clone()).await.unwrap_err().is_transient());
    fixture.etcd_relays.iter().for_each(|relay| relay.set(Behaviour::Pass));
    fixture.s3_relays.iter().for_each(|relay| relay.set(Behaviour::HangUp));
    assert!(log.append(1, record).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_server_that_may_be_dead_costs_a_moment_and_is_given_no_work() {
    let greet = |server: usize| sleep(Duration::from_secs(1000 * server as u64)).boxed();
    let servers = Endpoints::new(vec![0, 1000], Role::Gateway).greeted_by(Some(Arc::new(greet)));
    let timeouts = Timeouts::fixed(Duration::from_secs(2), Duration::from_secs(20));
    for _suspicion in 0..3 {
        let started = Instant::now();
        for _ in 0..4 {
            let answer = async |&delay: &u64| Ok(delay);
            assert_eq!(servers.call("test", timeouts, answer).await.unwrap(), 0);
        }
        assert_eq!(started.elapsed().as_millis(), 300);
        sleep(Duration::from_secs(60)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_throttled_call_does_not_go_round_all_the_servers() {
    for (kind, attempts) in [(Kind::Throttled, 2), (Kind::Unavailable, 21)] {
        let (servers, count) = (Endpoints::new(vec![(); 20], Role::Gateway), std::cell::Cell::new(0));
        let fail = async |_| {
            count.set(count.get() + 1);
            Err::<(), _>(Error::new(kind, "test", "no"))
        };
        let error = servers.call("test", crate::objects::timeouts("put", 0), fail).await.unwrap_err();
        assert!(error.is_transient());
        assert_eq!(count.get(), attempts);
    }
}
