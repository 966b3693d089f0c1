//! Measures a store: `store_speed STORE [ETCD_URL,...]`. It writes to the log, so give it a new store.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::try_join_all;
use kahn_store::{InitOptions, Result, Store};

const RECORDS: u64 = 1000;
const WRITERS: usize = 8;
const OBJECTS_PER_WRITER: usize = 16;
const OBJECT_BYTES: usize = 8 << 20;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let location = arguments.next().expect("usage: store_speed STORE [ETCD_URL,...]");
    let store = Store::init(
        &location,
        InitOptions { is_network_trusted: true, etcd: arguments.collect(), ..InitOptions::default() },
    )
    .await?;
    let log = store.log();
    assert!(log.read(1).await? == Default::default(), "the store is in use");

    latency("1 KB append", async |index| log.append(index, vec![7; 1000].into()).await.map(drop)).await?;
    latency("empty read", async |_| log.read(RECORDS + 1).await.map(drop)).await?;
    log.compact(RECORDS, Bytes::new()).await?;
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    println!("{}", status.lines().find(|line| line.starts_with("VmRSS")).unwrap_or_default());

    let object = Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(OBJECT_BYTES));
    throughput("put", async |name| store.put(&name, vec![object.clone()]).await).await?;
    throughput("get", async |name| store.get(&name).await.map(drop)).await?;
    for name in store.list("speed").await? {
        store.delete(&name).await?;
    }
    Ok(())
}

async fn latency(label: &str, call: impl AsyncFn(u64) -> Result<()>) -> Result<()> {
    let mut times: Vec<Duration> = Vec::new();
    for index in 1..=RECORDS {
        let started = Instant::now();
        call(index).await?;
        times.push(started.elapsed());
    }
    times.sort_unstable();
    let [median, high, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{label}: p50 {median:.2?}, p99 {high:.2?}, most {most:.2?}");
    Ok(())
}

async fn throughput(label: &str, call: impl AsyncFn(String) -> Result<()>) -> Result<()> {
    let started = Instant::now();
    let writer = async |writer| {
        for object in 0..OBJECTS_PER_WRITER {
            call(format!("speed/{writer}-{object}")).await?;
        }
        Result::<()>::Ok(())
    };
    try_join_all((0..WRITERS).map(writer)).await?;
    let megabytes = (WRITERS * OBJECTS_PER_WRITER * OBJECT_BYTES) as f64 / 1e6;
    println!("8 MiB {label}s, {WRITERS} at once: {:.0} MB/s", megabytes / started.elapsed().as_secs_f64());
    Ok(())
}
