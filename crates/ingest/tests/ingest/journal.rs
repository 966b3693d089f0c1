use std::time::Duration;

use kahn_ingest::{Feed, Journal, Refused};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::{JOB, Site, noise, read_all};

async fn feed(journal: &Journal, offset: usize, bytes: &[u8], keep_open: bool) -> anyhow::Result<()> {
    Feed { offset: offset as u64, keep_open, acks: true }.run(journal, JOB, "a", bytes, |_, _| {}).await
}

#[tokio::test]
async fn a_reader_waits_for_its_least_or_the_end() {
    let site = Site::new().await;
    let (reader, feeder) = (site.journal(), site.journal());
    let waits =
        async |least| timeout(Duration::from_millis(60), reader.read(JOB, "a", 0, least, 9)).await.is_err();
    assert!(waits(1).await);
    feed(&feeder, 0, b"abc", true).await.unwrap();
    assert!(waits(4).await);
    assert_eq!(reader.read(JOB, "a", 0, 3, 9).await.unwrap(), ("abc".into(), false));
    feed(&feeder, 3, b"", false).await.unwrap();
    assert_eq!(reader.read(JOB, "a", 1, 4, 9).await.unwrap(), ("bc".into(), true));
    assert_eq!(reader.read(JOB, "a", 0, 1, 2).await.unwrap(), ("ab".into(), false));
    assert_eq!(reader.read(JOB, "a", 3, 1, 2).await.unwrap(), ("".into(), true));
    assert_eq!(reader.read(JOB, "a", 4, 2, 2).await.unwrap(), ("".into(), true));
    assert!(reader.read(JOB, "a", 5, 2, 2).await.is_err());
}

#[tokio::test]
async fn known_bytes_are_skipped_and_holes_are_refused() {
    let site = Site::new().await;
    let journal = &site.journal();
    feed(journal, 0, b"abc", true).await.unwrap();
    assert!(feed(journal, 4, b"e", false).await.unwrap_err().is::<Refused>());
    assert!(feed(journal, 1, b"bYde", false).await.unwrap_err().to_string().contains("at byte 2"));
    feed(journal, 1, b"bcde", false).await.unwrap();
    feed(journal, 0, b"abcde", false).await.unwrap();
    assert!(feed(journal, 5, b"f", false).await.unwrap_err().is::<Refused>());
    assert_eq!(read_all(journal, "a", 0).await, b"abcde");
}

#[tokio::test]
async fn other_bytes_are_refused_even_after_the_first_were_trimmed() {
    let (site, first) = (Site::new().await, noise(300_000));
    let journal = &site.journal();
    feed(journal, 0, &first, true).await.unwrap();
    journal.trim(JOB, |_| u64::MAX).await.unwrap();
    let same_start = [&first[..100_000], &noise(400_000)].concat();
    for other in [&noise(10)[..], &noise(300_000), &noise(500_000), &same_start] {
        for keep_open in [true, false] {
            assert!(feed(&site.journal(), 0, other, keep_open).await.unwrap_err().is::<Refused>());
        }
    }
    feed(journal, 0, &[&first[..], b"more"].concat(), false).await.unwrap();
    assert_eq!(read_all(journal, "a", 300_000).await, b"more");
}

#[tokio::test]
async fn one_other_byte_anywhere_in_what_was_trimmed_is_refused() {
    let (site, first) = (Site::new().await, noise(6_000_000));
    let journal = &site.journal();
    for (number, chunk) in first.chunks(200_000).enumerate() {
        feed(journal, number * 200_000, chunk, true).await.unwrap();
    }
    journal.trim(JOB, |_| u64::MAX).await.unwrap();
    for at in (0..first.len()).step_by(333_333) {
        let mut other = first.to_vec();
        other[at] ^= 1;
        assert!(feed(&site.journal(), 0, &other, true).await.unwrap_err().is::<Refused>(), "at {at}");
    }
    for offset in [0, 1, 3_000_000, 5_999_999] {
        feed(&site.journal(), offset, &first[offset..], true).await.unwrap();
    }
}

#[tokio::test]
async fn other_bytes_are_refused_wherever_they_begin_and_end_in_what_was_trimmed() {
    let (site, first) = (Site::new().await, noise(200_000));
    let journal = &site.journal();
    // The second commit begins in the middle of its object.
    feed(journal, 0, &first[..150_000], true).await.unwrap();
    feed(journal, 0, &first, true).await.unwrap();
    journal.trim(JOB, |_| u64::MAX).await.unwrap();
    for start in [1, 70_000, 149_999, 150_001, 196_000, 199_993, 199_999] {
        for length in [1, 1000, 200_000 - start, 300_000] {
            let other = Vec::from_iter(first.iter().cycle().skip(start).take(length).map(|byte| !byte));
            let error = feed(journal, start, &other, true).await.unwrap_err();
            assert!(error.is::<Refused>(), "{length} from {start}");
        }
        feed(journal, start, &first[start..], true).await.unwrap();
    }
    let other_end = [&first[..100_000], &noise(10)].concat();
    assert!(feed(journal, 0, &other_end, true).await.unwrap_err().is::<Refused>());
    assert_eq!(journal.progress(JOB).await.unwrap()["a"].durable, 200_000);
}

/// The feeders disagree on purpose: whichever wins an offset, every reader must see that one, and a feeder that
/// is not refused must find its own bytes there.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racing_and_crashing_feeders_give_every_reader_the_same_bytes() {
    const LENGTH: usize = 3 << 20;
    let site = Site::new().await;
    let feeders = (1..=4).map(|mark| {
        let journal = site.journal();
        tokio::spawn(async move {
            let mut offset = 0;
            while offset < LENGTH {
                let end = LENGTH.min(offset + fastrand::usize(1..100_000));
                let bytes: Vec<_> = (offset..end).map(|at| (at % 31) as u8 * 8 + mark).collect();
                let lifetime = Duration::from_millis(fastrand::u64(..8).pow(3));
                if let Ok(fed) = timeout(lifetime, feed(&journal, offset, &bytes, end < LENGTH)).await {
                    if let Err(error) = fed {
                        assert!(error.is::<Refused>() && error.to_string().contains("differs"), "{error:#}");
                        offset = journal.progress(JOB).await.unwrap()["a"].durable as usize;
                        continue;
                    }
                    let length = bytes.len() as u64;
                    assert!(journal.read(JOB, "a", offset as u64, length, length).await.unwrap().0 == bytes);
                    offset = end;
                }
            }
        })
    });
    let feeders: Vec<_> = feeders.collect();
    let journals = [site.journal(), site.journal()];
    let (first, second) = tokio::join!(read_all(&journals[0], "a", 0), read_all(&journals[1], "a", 0));
    for feeder in feeders {
        feeder.await.unwrap();
    }
    assert!(first.len() == LENGTH && first == second && first == read_all(&site.journal(), "a", 0).await);
    assert!(first.iter().enumerate().all(|(at, byte)| usize::from(byte / 8) == at % 31));
}

#[tokio::test]
async fn acknowledged_bytes_can_be_read_while_the_input_is_quiet() {
    let site = Site::new().await;
    let (mut pipe, input) = tokio::io::duplex(1 << 16);
    let (acknowledge, mut acknowledged) = tokio::sync::watch::channel(0);
    let (journal, bytes) = (site.journal(), noise(20 << 20));
    let feeder = Feed::default().run(&journal, JOB, "a", input, |now, _| _ = acknowledge.send(now.durable));
    let sender = async {
        pipe.write_all(&bytes).await.unwrap();
        acknowledged.wait_for(|&durable| durable == bytes.len() as u64).await.unwrap();
        let length = bytes.len() as u64;
        assert!(site.journal().read(JOB, "a", 0, length, length).await.unwrap() == (bytes.clone(), false));
        drop(pipe);
    };
    tokio::join!(feeder, sender).0.unwrap();
}

#[tokio::test]
async fn a_long_backlog_keeps_the_log_short_and_is_trimmed_away() {
    let site = Site::new().await;
    let (journal, bytes) = (site.journal(), noise(6000));
    for (number, piece) in bytes.chunks(10).enumerate() {
        feed(&journal, number * 10, piece, number < 599).await.unwrap();
    }
    let records = site.directory.path().join("logs").join(JOB).join("journal/lane-0/records");
    while records.read_dir().unwrap().count() > 256 {
        sleep(Duration::from_millis(10)).await;
    }
    for needed in [0, 1285, 3000, 5555] {
        site.journal().trim(JOB, |_| needed as u64).await.unwrap();
        assert!(read_all(&site.journal(), "a", needed).await == bytes[needed..]);
    }
    assert_eq!(site.objects().await.len(), 45);
    assert_eq!(journal.progress(JOB).await.unwrap()["a"].trimmed, 5550);
    let error = journal.read(JOB, "a", 0, 1, 1).await.unwrap_err();
    assert!(format!("{error:#}").contains("trimmed"));
    journal.trim(JOB, |_| u64::MAX).await.unwrap();
    assert_eq!(site.objects().await, [""; 0]);
}

#[tokio::test]
async fn a_feeder_that_slept_through_a_trim_does_not_commit_a_collected_object() {
    let site = Site::new().await;
    let (mut pipe, input) = tokio::io::duplex(64);
    let (sleeper, other) = (site.journal(), site.journal());
    let (acknowledge, mut acknowledged) = tokio::sync::watch::channel(());
    let feeder = Feed::default().run(&sleeper, JOB, "a", input, |_, _| _ = acknowledge.send(()));
    let meanwhile = async {
        acknowledged.changed().await.unwrap();
        feed(&other, 0, b"a", true).await.unwrap();
        feed(&other, 1, b"b", true).await.unwrap();
        other.trim(JOB, |_| 2).await.unwrap();
        pipe.write_all(b"abcd").await.unwrap();
        drop(pipe);
    };
    tokio::join!(feeder, meanwhile).0.unwrap();
    let [stale, _] = site.objects().await.try_into().expect("the stale object was stored again");
    site.store.delete(&stale).await.unwrap();
    assert_eq!(read_all(&other, "a", 2).await, b"cd");
}

#[tokio::test]
async fn a_damaged_or_missing_object_is_never_read_as_data() {
    let site = Site::new().await;
    let (journal, bytes) = (site.journal(), noise(200_000));
    feed(&journal, 0, &bytes, false).await.unwrap();
    let path = site.directory.path().join("objects").join(&site.objects().await[0]);
    let mut damaged = bytes.to_vec();
    damaged[70_000] ^= 1;
    std::fs::write(&path, damaged).unwrap();
    assert_eq!(journal.read(JOB, "a", 0, 9, 9).await.unwrap().0, bytes[..9]);
    assert!(format!("{:#}", journal.read(JOB, "a", 69_990, 1, 99).await.unwrap_err()).contains("corrupt"));
    std::fs::remove_file(path).unwrap();
    assert!(journal.read(JOB, "a", 0, 1, 9).await.is_err());
}

#[tokio::test]
async fn a_feeder_stops_when_its_job_is_removed() {
    let site = Site::new().await;
    let journal = site.journal();
    feed(&journal, 0, b"a", true).await.unwrap();
    site.store.remove_named_logs(JOB).await.unwrap();
    assert!(feed(&journal, 1, b"b", true).await.is_err());
}

#[test]
fn calls_can_run_on_any_thread() {
    fn is_send<T: Send>(_: impl Fn(&'static Journal) -> T) {}
    is_send(|journal| journal.read("", "", 0, 0, 0));
    is_send(|journal| journal.trim("", |_| 0));
    is_send(|journal| journal.progress(""));
}
