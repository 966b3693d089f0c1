use std::collections::BTreeSet;

use kahn_protocol::time::SECOND;
use kahn_transport::{End, Listener};
use tempfile::TempDir;
use tokio::task::JoinSet;

use super::*;
use crate::wire;

#[derive(Clone, Copy)]
enum Health {
    Well,
    Full,
    /// It keeps saying that the answer is coming.
    Slow,
    /// It takes offers, and says that its puts have stood for an hour.
    Behind,
    Silent,
    Dead,
}

async fn gatherer(id: WorkerId, store: &Store, health: Health) -> Contact {
    let room = if let Health::Full = health { 0 } else { 1 << 20 };
    let gatherer = Gatherer::new(store.clone(), Arc::new(Budget::new(0, room)));
    let streams = Streams::for_client(store.credentials());
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), store.credentials()).await.unwrap();
    let contact = Contact { id, address: listener.local_addr() };
    tokio::spawn(async move {
        while let Ok(mut stream) = listener.accept().await {
            let (gatherer, streams) = (gatherer.clone(), streams.clone());
            tokio::spawn(async move {
                _ = wire::read_greeting(&mut stream).await?;
                match health {
                    Health::Well | Health::Full => {}
                    Health::Slow => {
                        for _ in 0..40 {
                            tokio::time::sleep(LEAST_WAIT / 10).await;
                            wire::write(&mut stream, &None::<Answer>).await?;
                        }
                    }
                    Health::Behind => {
                        assert!(matches!(wire::read(&mut stream).await?, Ask::Pace));
                        let pace = Outcome::Pace(Duration::from_secs(3600));
                        wire::write(&mut stream, &Some(Answer::Ok(pace))).await?;
                    }
                    Health::Silent => pending().await,
                    Health::Dead => return Ok(()),
                }
                gatherer.serve(streams.watched(End::random(), None, stream)).await
            });
        }
    });
    contact
}

/// Has six workers put their numbers through two gatherers. Returns how many objects they went to, and how many of them
/// say that the first was overtaken.
async fn objects_with(first: Health, second: Health) -> (usize, usize) {
    let directory = TempDir::new().unwrap();
    let store = Store::open(directory.path().to_str().unwrap()).await.unwrap();
    let streams = Streams::for_client(store.credentials());
    let workers =
        (0..6).map(|id| Puts::new(id, store.clone(), Arc::new(Budget::new(0, 1 << 20)), streams.clone()));
    let by = Gatherers {
        first: gatherer(6, &store, first).await,
        second: Some(gatherer(7, &store, second).await),
    };
    let mut puts = JoinSet::new();
    for worker in workers {
        let store = store.clone();
        puts.spawn(async move {
            let bytes = Bytes::from(vec![worker.id as u8; 1 + worker.id as usize]);
            let gathering = Gathering { by, group: "out/".into(), window: SECOND, patience: 0 };
            let put = worker.put(format!("out/{}", worker.id), vec![bytes.clone()], false, Some(gathering));
            let Stored { object, start, overtaken, .. } = put.await.unwrap();
            assert_eq!(store.get_range(&object, start..start + bytes.len() as u64).await.unwrap(), bytes);
            (object, overtaken)
        });
    }
    let (objects, overtaken): (BTreeSet<_>, Vec<_>) = puts.join_all().await.into_iter().unzip();
    (objects.len(), overtaken.into_iter().filter(|&it| it == Some(by.first.id)).count())
}

#[tokio::test]
async fn objects_that_come_together_are_put_as_one() {
    assert_eq!(objects_with(Health::Well, Health::Dead).await, (1, 0));
}

#[tokio::test]
async fn the_second_gatherer_stands_in_for_one_that_fails_or_is_slow() {
    let firsts = [Health::Full, Health::Slow, Health::Silent, Health::Dead];
    let counts = JoinSet::from_iter(firsts.map(|first| objects_with(first, Health::Well))).join_all().await;
    assert_eq!(counts, [(1, 6); 4]);
}

#[tokio::test]
async fn late_output_is_not_repeated_while_the_store_is_slow_for_the_second_too() {
    assert_eq!(objects_with(Health::Slow, Health::Behind).await.1, 0);
}

#[tokio::test]
async fn workers_do_without_gatherers_that_fail_them() {
    let both = [Health::Full, Health::Silent, Health::Dead].map(|health| objects_with(health, health));
    assert_eq!(JoinSet::from_iter(both).join_all().await, [(6, 0); 3]);
}
