use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kahn_ingest::{Feed, Refused, Spool};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::garbage::fuzz;
use crate::{JOB, Site, noise, read_all};

const OBJECTS: usize = 6;
const OBJECT_BYTES: usize = 100_000;

/// A store, and spools numbered from 0. The job exists until the file `removed` does.
struct Cluster {
    site: Site,
    running: BTreeMap<usize, JoinHandle<()>>,
}

async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < Duration::from_secs(60), "gave up waiting");
        sleep(Duration::from_millis(20)).await;
    }
}

impl Cluster {
    async fn new(spools: usize) -> Self {
        let mut cluster = Self { site: Site::new().await, running: BTreeMap::new() };
        for number in 0..spools {
            cluster.start(number, cluster.spool(number)).await;
        }
        cluster
    }

    fn spool(&self, number: usize) -> Spool {
        let directory = self.site.directory.path().join(format!("spool-{number}"));
        Spool {
            directory,
            listen: "127.0.0.1:0".parse().unwrap(),
            machine: Some(number.to_string()),
            size: u64::MAX,
            checkpoints: true,
        }
    }

    async fn start(&mut self, number: usize, spool: Spool) {
        let (journal, removed) = (self.site.journal(), self.site.directory.path().join("removed"));
        let folders =
            move || std::future::ready(Ok(BTreeSet::from_iter((!removed.exists()).then(|| JOB.into()))));
        self.running.insert(number, tokio::spawn(async move { spool.run(&journal, folders).await.unwrap() }));
        let up = async || self.site.journal().spool_status().await.unwrap().map_or(0, |status| status.up);
        eventually(async || up().await == self.running.len()).await;
    }

    async fn stop(&mut self, number: usize) {
        let task = self.running.remove(&number).unwrap();
        task.abort();
        assert!(task.await.unwrap_err().is_cancelled());
        // Its connections close a moment later, and with them goes the directory's lock.
        let directory = std::fs::File::open(self.spool(number).directory).unwrap();
        eventually(async || directory.try_lock().is_ok()).await;
    }

    async fn destroy(&mut self, number: usize) {
        self.stop(number).await;
        std::fs::remove_dir_all(self.spool(number).directory).unwrap();
    }

    fn files(&self, number: usize) -> Vec<PathBuf> {
        let entries =
            |path: PathBuf| path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
        entries(self.spool(number).directory.join("folders")).flat_map(entries).collect()
    }

    /// The running spools that have every object.
    fn holders(&self) -> Vec<usize> {
        self.running.keys().copied().filter(|&number| self.files(number).len() == OBJECTS).collect()
    }

    async fn feed(&self) -> Bytes {
        let (journal, bytes) = (self.site.journal(), noise(OBJECTS * OBJECT_BYTES));
        for (number, piece) in bytes.chunks(OBJECT_BYTES).enumerate() {
            let feed = Feed { offset: (number * OBJECT_BYTES) as u64, keep_open: number + 1 < OBJECTS };
            feed.run(&journal, JOB, "a", piece, |_| {}).await.unwrap();
        }
        bytes
    }

    /// Starts over if a busy disk was passed over, which would scatter the objects.
    async fn feed_to_spools(&self) -> Bytes {
        for _ in 0..10 {
            let bytes = self.feed().await;
            if self.holders().len() >= 3 && self.site.objects().await.is_empty() {
                return bytes;
            }
            self.site.store.remove_named_logs(JOB).await.unwrap();
            for name in self.site.objects().await {
                self.site.store.delete(&name).await.unwrap();
            }
            let files = self.running.keys().flat_map(|&number| self.files(number));
            files.for_each(|file| _ = std::fs::remove_file(file));
        }
        panic!("the spools were not used");
    }

    async fn assert_reads(&self, bytes: &[u8]) {
        assert!(read_all(&self.site.journal(), "a", 0).await == bytes);
    }
}

#[tokio::test]
async fn two_holders_can_be_destroyed_at_once_and_again_after_mending() {
    let mut cluster = Cluster::new(7).await;
    let bytes = cluster.feed_to_spools().await;
    let mut doomed = cluster.holders();
    for _ in 0..2 {
        for number in doomed.drain(..2) {
            cluster.destroy(number).await;
        }
        cluster.assert_reads(&bytes).await;
        eventually(async || cluster.holders().len() >= 3).await;
        // The last of those that the log names goes next.
        doomed.extend(
            cluster.holders().into_iter().filter(|number| !doomed.contains(number)).collect::<Vec<_>>(),
        );
    }
    cluster.assert_reads(&bytes).await;
}

#[tokio::test]
async fn spools_are_found_again_at_new_addresses_and_damage_is_passed_over() {
    let mut cluster = Cluster::new(3).await;
    let bytes = cluster.feed_to_spools().await;
    for number in 0..3 {
        cluster.stop(number).await;
    }
    assert!(cluster.site.journal().read(JOB, "a", 0, 1, 1).await.is_err());
    cluster.files(0).iter().for_each(|file| std::fs::write(file, noise(OBJECT_BYTES + 4)).unwrap());
    cluster.files(1).iter().for_each(|file| std::fs::write(file, "short").unwrap());
    for number in 0..2 {
        cluster.start(number, cluster.spool(number)).await;
    }
    assert!(cluster.site.journal().read(JOB, "a", 0, 1, 1).await.is_err());
    cluster.start(2, cluster.spool(2)).await;
    cluster.assert_reads(&bytes).await;
}

#[tokio::test]
async fn the_store_takes_what_too_few_machines_can() {
    let mut cluster = Cluster::new(2).await;
    cluster.start(2, Spool { machine: Some("1".into()), ..cluster.spool(2) }).await;
    cluster.start(3, Spool { size: 1000, ..cluster.spool(3) }).await;
    let bytes = cluster.feed().await;
    assert_eq!((cluster.site.objects().await.len(), cluster.files(3).len()), (OBJECTS, 0));
    cluster.assert_reads(&bytes).await;
}

#[tokio::test]
async fn the_last_holders_hand_their_objects_to_the_store() {
    let mut cluster = Cluster::new(3).await;
    let bytes = cluster.feed_to_spools().await;
    cluster.destroy(0).await;
    eventually(async || cluster.site.objects().await.len() == OBJECTS).await;
    cluster.destroy(1).await;
    cluster.destroy(2).await;
    cluster.assert_reads(&bytes).await;
}

#[tokio::test]
async fn a_spool_that_hangs_is_replaced() {
    let mut cluster = Cluster::new(3).await;
    // Whichever three rank first, few orders leave out all of these.
    let mut hung = Vec::new();
    for number in 3..6 {
        let listen = crate::free_address();
        cluster.start(number, Spool { listen, ..cluster.spool(number) }).await;
        hung.push((number, listen));
    }
    let mut sockets = Vec::new();
    for (number, listen) in hung {
        cluster.stop(number).await;
        sockets.push(std::net::TcpListener::bind(listen).unwrap());
    }
    let bytes = cluster.feed_to_spools().await;
    assert_eq!(cluster.holders(), [0, 1, 2]);
    cluster.assert_reads(&bytes).await;
}

#[tokio::test]
async fn trimmed_objects_and_removed_jobs_leave_the_disks() {
    let cluster = Cluster::new(3).await;
    let (bytes, journal) = (cluster.feed_to_spools().await, cluster.site.journal());
    let status = journal.spool_status().await.unwrap().unwrap();
    assert!(status.used_bytes >= 3 * bytes.len() as u64 && status.seconds_left.is_some());
    journal.trim(JOB, |_| 250_000).await.unwrap();
    eventually(async || (0..3).all(|number| cluster.files(number).len() == OBJECTS - 2)).await;
    assert!(read_all(&journal, "a", 250_000).await == bytes[250_000..]);
    std::fs::write(cluster.site.directory.path().join("removed"), "").unwrap();
    eventually(async || (0..3).all(|number| cluster.files(number).is_empty())).await;
}

#[tokio::test]
async fn checkpoints_outlast_two_holders_and_are_not_called_missing_while_one_is_down() {
    let mut cluster = Cluster::new(3).await;
    cluster.start(3, Spool { checkpoints: false, ..cluster.spool(3) }).await;
    let (folder, bytes) = (format!("{JOB}/checkpoints"), noise(1000));
    let name = format!("{folder}/1-2-3-4");
    let get = async |site: &Site| site.journal().objects().get(&name, 10..20).await;
    eventually(async || {
        cluster.site.journal().objects().put(&name, vec![bytes.clone()]).await.unwrap();
        // A busy disk sends it to the store.
        let is_spooled = cluster.site.objects().await.is_empty();
        cluster.site.store.delete(&name).await.unwrap();
        is_spooled
    })
    .await;
    assert_eq!([0, 1, 2, 3].map(|number| cluster.files(number).len()), [1, 1, 1, 0]);
    for number in 0..3 {
        cluster.stop(number).await;
    }
    std::fs::remove_dir_all(cluster.spool(0).directory).unwrap();
    std::fs::write(&cluster.files(1)[0], noise(1004)).unwrap();
    cluster.site.store.delete(&name).await.unwrap();
    cluster.start(1, cluster.spool(1)).await;
    assert!(get(&cluster.site).await.is_err());
    cluster.start(2, cluster.spool(2)).await;
    assert_eq!(get(&cluster.site).await.unwrap(), Some(bytes.slice(10..20)));

    let journal = cluster.site.journal();
    assert_eq!(journal.objects().list(&folder).await.unwrap(), std::slice::from_ref(&name));
    journal.objects().delete(vec![name.clone()]).await.unwrap();
    assert!(cluster.files(1).is_empty() && cluster.files(2).is_empty());
}

#[tokio::test]
async fn only_an_empty_directory_or_an_idle_spool_of_this_cluster_is_served() {
    let (mut cluster, stranger) = (Cluster::new(1).await, Site::new().await);
    let refuses = async |site: &Site, spool: Spool| {
        let error = spool.run(&site.journal(), || async { Ok(BTreeSet::new()) }).await.unwrap_err();
        assert!(error.is::<Refused>(), "{error:#}");
    };
    refuses(&cluster.site, cluster.spool(0)).await;
    cluster.stop(0).await;
    refuses(&stranger, cluster.spool(0)).await;
    refuses(&cluster.site, Spool { directory: stranger.directory.path().into(), ..cluster.spool(0) }).await;
}

#[tokio::test]
async fn unnamed_spools_on_one_machine_are_one_copy_whatever_their_addresses() {
    let mut cluster = Cluster::new(0).await;
    for number in 0..3 {
        let listen = ([127, 0, 0, 1 + number as u8], 0).into();
        cluster.start(number, Spool { listen, machine: None, ..cluster.spool(number) }).await;
    }
    cluster.feed().await;
    assert_eq!(cluster.site.objects().await.len(), OBJECTS);
}

#[tokio::test]
async fn garbage_does_a_spool_no_harm() {
    let (mut cluster, listen) = (Cluster::new(2).await, crate::free_address());
    cluster.start(2, Spool { listen, ..cluster.spool(2) }).await;
    let bytes = cluster.feed_to_spools().await;
    let label = std::fs::read_to_string(cluster.spool(2).directory.join("spool")).unwrap();
    let id: u64 = label.split_whitespace().last().unwrap().parse().unwrap();
    assert!(fuzz(&cluster.site, listen, &postcard::to_extend(&id, Vec::new()).unwrap()).await > 100);
    cluster.destroy(0).await;
    cluster.destroy(1).await;
    cluster.assert_reads(&bytes).await;
}
