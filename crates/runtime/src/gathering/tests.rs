use std::collections::BTreeSet;

use kahn_protocol::plan::Contact;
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
    Silent,
    Dead,
}

/// Has workers 0 to 5 put their numbers through worker 0, and returns how many objects they went to.
async fn objects_with(health: Health) -> usize {
    let directory = TempDir::new().unwrap();
    let store = Store::open(directory.path().to_str().unwrap()).await.unwrap();
    let room = if let Health::Full = health { 0 } else { 1 << 20 };
    let streams = Streams::for_client(store.credentials());
    let workers: Vec<_> = (0..6)
        .map(|id| Arc::new(Puts::new(id, store.clone(), Arc::new(Budget::new(0, room)), streams.clone())))
        .collect();
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), store.credentials()).await.unwrap();
    let (by, gatherer) = (Contact { id: 0, address: listener.local_addr() }, workers[0].gatherer.clone());
    tokio::spawn(async move {
        while let Ok(mut stream) = listener.accept().await {
            let (gatherer, streams) = (gatherer.clone(), streams.clone());
            tokio::spawn(async move {
                _ = wire::read_greeting(&mut stream).await?;
                match health {
                    Health::Well | Health::Full => {
                        gatherer.serve(streams.watched(End::random(), None, stream)).await
                    }
                    Health::Silent => std::future::pending().await,
                    Health::Dead => Ok(()),
                }
            });
        }
    });
    let mut puts = JoinSet::new();
    for worker in workers {
        let store = store.clone();
        puts.spawn(async move {
            let bytes = Bytes::from(vec![worker.id as u8; 1 + worker.id as usize]);
            let gathering = Gathering { by, group: "out/".into(), window: SECOND };
            let put = worker.put(format!("out/{}", worker.id), vec![bytes.clone()], false, Some(gathering));
            let Stored { object, start, .. } = put.await.unwrap();
            assert_eq!(store.get_range(&object, start..start + bytes.len() as u64).await.unwrap(), bytes);
            object
        });
    }
    BTreeSet::from_iter(puts.join_all().await).len()
}

#[tokio::test]
async fn objects_that_come_together_are_put_as_one() {
    assert_eq!(objects_with(Health::Well).await, 1);
}

#[tokio::test]
async fn workers_do_without_a_gatherer_that_fails_them() {
    let counts =
        tokio::join!(objects_with(Health::Full), objects_with(Health::Silent), objects_with(Health::Dead));
    assert_eq!(counts, (6, 6, 6));
}
