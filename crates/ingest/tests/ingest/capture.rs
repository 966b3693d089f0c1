use std::fs::File;
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, SystemTime};

use kahn_ingest::{Antenna, Antennas, Capture, Refused};
use kahn_vdif::FrameHeader;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::garbage::fuzz;
use crate::{JOB, Site, free_address, noise, read_all};

/// Slow enough that no socket overflows on a busy machine.
const RATE: u32 = 100_000;

fn capture(listen: SocketAddr, peer: Option<SocketAddr>, seconds: u64) -> Capture {
    Capture {
        listen,
        peer,
        senders: vec![listen.ip()],
        stations: (0..3).map(|station| (station, station.to_string())).collect(),
        sample_rate: RATE,
        sideband: None,
        start: None,
        samples: Some(seconds * u64::from(RATE)),
        lateness: Duration::from_millis(500),
        remeasure: Vec::new(),
        memory: 64 << 20,
    }
}

fn antennas(seconds: u64) -> Antennas {
    let samples = seconds * u64::from(RATE);
    Antennas { start: None, sample_rate: RATE, samples, seed: 7, loss: 0.0, repeat: 0.1, reorder: 0.1 }
}

impl Site {
    fn capture(&self, capture: Capture) -> JoinHandle<()> {
        let journal = self.journal();
        tokio::spawn(async move { capture.run(&journal, JOB).await.unwrap() })
    }

    /// Returns the sender's record of each station.
    async fn send(&self, to: &[SocketAddr], antennas: Antennas, stations: u16) -> Vec<Vec<u8>> {
        sleep(Duration::from_millis(200)).await;
        let path = |station| self.directory.path().join(format!("record-{station}"));
        let antenna = |station| Antenna {
            station,
            to: to.into(),
            signal: None,
            record: Box::new(File::create(path(station)).unwrap()),
        };
        let each = (0..stations).map(antenna).collect();
        spawn_blocking(move || antennas.send(each)).await.unwrap().unwrap();
        (0..stations).map(|station| std::fs::read(path(station)).unwrap()).collect()
    }

    async fn assert_journalled(&self, records: &[Vec<u8>]) {
        for (station, record) in records.iter().enumerate() {
            assert!(read_all(&self.journal(), &station.to_string(), 0).await == *record, "station {station}");
        }
    }

    async fn gap_bytes(&self) -> Vec<u64> {
        self.journal().progress(JOB).await.unwrap().values().map(|progress| progress.gap_bytes).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gap_is_recorded_only_where_both_captures_missed() {
    let (site, [a, b]) = (Site::new().await, [free_address(), free_address()]);
    let captures = [site.capture(capture(a, Some(b), 2)), site.capture(capture(b, Some(a), 2))];
    // Station 2 is dead.
    let mut records = site.send(&[a, b], Antennas { loss: 0.3, ..antennas(2) }, 2).await;
    records.push(vec![0; records[0].len()]);
    site.assert_journalled(&records).await;
    let lost =
        |record: &Vec<u8>| record.chunks(8000).filter(|frame| **frame == [0; 8000]).count() as u64 * 8000;
    assert_eq!(site.gap_bytes().await, records.iter().map(lost).collect::<Vec<_>>());
    assert!(lost(&records[0]) + lost(&records[1]) > 0);
    for capture in captures {
        capture.await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_each_capture_in_turn_leaves_no_gap() {
    let (site, [a, b]) = (Site::new().await, [free_address(), free_address()]);
    let (first, second) = (site.capture(capture(a, Some(b), 6)), site.capture(capture(b, Some(a), 6)));
    let faults = async {
        let journal = site.journal();
        let after = |tenths: u64| journal.read(JOB, "0", tenths * u64::from(RATE) / 5, 1, 1);
        after(5).await.unwrap();
        first.abort();
        after(20).await.unwrap();
        let restarted = site.capture(capture(a, Some(b), 6));
        after(45).await.unwrap();
        second.abort();
        restarted.await.unwrap();
    };
    let to = [a, b];
    let (records, ()) = tokio::join!(site.send(&to, antennas(6), 3), faults);
    site.assert_journalled(&records).await;
    assert_eq!(site.gap_bytes().await, [0; 3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_capture_still_doubts_a_stepped_clock_unless_it_is_remeasured() {
    remeasure_one_of_two_stepped_clocks([5, 8]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_remeasured_clock_does_not_vouch_for_one_that_has_stepped_alike() {
    remeasure_one_of_two_stepped_clocks([5, 5]).await;
}

/// They step by these parts of a second.
async fn remeasure_one_of_two_stepped_clocks(parts: [u32; 2]) {
    const FRAME_BYTES: usize = 8000;
    const FRAMES: u32 = 2 * RATE / FRAME_BYTES as u32;
    let steps = parts.map(|it| FRAMES / it);
    let (site, [a, b]) = (Site::new().await, [free_address(), free_address()]);
    let five = |listen, remeasure| Capture {
        stations: (0..5).map(|station| (station, station.to_string())).collect(),
        remeasure,
        ..capture(listen, None, 6)
    };
    let first = site.capture(five(a, vec![]));
    let relay = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let to = [relay.local_addr().unwrap()];
    // After 2 s, the clocks of stations 0 and 1 step back by so many frames.
    tokio::spawn(async move {
        let (mut buffer, mut start) = (vec![0; 9000], None);
        while let Ok(length) = relay.recv(&mut buffer).await {
            let (mut header, mut packet) = (FrameHeader::parse(&buffer[..length]).unwrap(), Vec::new());
            let start = *start.get_or_insert(header.second);
            if header.station < 2 && header.second >= start + 2 {
                let frame =
                    (header.second - start) * FRAMES + header.number - steps[usize::from(header.station)];
                (header.second, header.number) = (start + frame / FRAMES, frame % FRAMES);
            }
            header.encode(&mut packet);
            packet.extend(&buffer[packet.len()..length]);
            for address in [a, b] {
                relay.send_to(&packet, address).await.unwrap();
            }
        }
    });
    let restart = async {
        site.journal().read(JOB, "2", 3 * 2 * u64::from(RATE), 1, 1).await.unwrap();
        first.abort();
        site.capture(five(b, vec![1])).await.unwrap();
    };
    let orderly = Antennas { repeat: 0.0, reorder: 0.0, ..antennas(6) };
    let (records, ()) = tokio::join!(site.send(&to, orderly, 5), restart);
    let saved = read_all(&site.journal(), "0", 0).await;
    let frames = saved.chunks(FRAME_BYTES).zip(records[0].chunks(FRAME_BYTES)).enumerate();
    let wrong = frames.filter(|(_, (saved, sent))| saved != sent && **saved != [0; FRAME_BYTES]);
    let wrong = Vec::from_iter(wrong.map(|(number, _)| number));
    assert!(wrong.is_empty(), "frames are saved at a wrong time: {wrong:?}");
    let last = records[0].len() - FRAME_BYTES;
    for (station, step) in [(1, steps[1] as usize * FRAME_BYTES), (2, 0), (3, 0), (4, 0)] {
        let saved = read_all(&site.journal(), &station.to_string(), last - step).await;
        assert!(saved[..FRAME_BYTES] == records[station][last..], "station {station} is not heard");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gaps_go_on_when_the_peer_and_then_every_antenna_is_dead() {
    let (site, a) = (Site::new().await, free_address());
    let silent_peer = TcpListener::bind("127.0.0.1:0").unwrap();
    site.capture(capture(a, Some(silent_peer.local_addr().unwrap()), 2));
    let mut records = site.send(&[a], Antennas { loss: 0.2, ..antennas(1) }, 3).await;
    records.iter_mut().for_each(|record| record.resize(2 * record.len(), 0));
    site.assert_journalled(&records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn garbage_and_unlisted_senders_leave_no_trace() {
    let (site, a) = (Site::new().await, free_address());
    site.capture(capture(a, None, 1));
    let relay = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let [listed, unlisted] = ["127.0.0.1:0", "127.0.0.2:0"].map(|address| UdpSocket::bind(address).unwrap());
    let to = [relay.local_addr().unwrap()];
    tokio::spawn(async move {
        let mut buffer = vec![0; 9000];
        while let Ok(length) = relay.recv(&mut buffer).await {
            let packet = &buffer[..length];
            unlisted.send_to(&[&packet[..32], &noise(length - 32)].concat(), a).unwrap();
            listed.send_to(&packet[..fastrand::usize(..100)], a).unwrap();
            listed.send_to(&noise(fastrand::usize(..100)), a).unwrap();
            listed.send_to(packet, a).unwrap();
        }
    });
    site.assert_journalled(&site.send(&to, antennas(1), 3).await).await;
}

#[tokio::test]
async fn a_capture_that_disagrees_on_the_start_is_refused() {
    let site = Site::new().await;
    let starting = |start| Capture { start: Some(start), ..capture(free_address(), None, 0) };
    starting(1000).run(&site.journal(), JOB).await.unwrap();
    assert!(starting(1001).run(&site.journal(), JOB).await.unwrap_err().is::<Refused>());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn garbage_from_a_peer_does_a_capture_no_harm() {
    let (site, a) = (Site::new().await, free_address());
    site.capture(capture(a, Some(free_address()), 1));
    while TcpStream::connect(a).is_err() {
        sleep(Duration::from_millis(10)).await;
    }
    assert!(fuzz(&site, a, &postcard::to_extend(JOB, Vec::new()).unwrap()).await > 100);
    site.assert_journalled(&site.send(&[a], antennas(1), 3).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_long_ago_is_one_gap_and_costs_no_packet() {
    const YEAR: u64 = 365 * 86_400;
    let (site, [a, b]) = (Site::new().await, [free_address(), free_address()]);
    let start = Some(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() - YEAR);
    for (listen, peer) in [(a, b), (b, a)] {
        site.capture(Capture { start, samples: None, ..capture(listen, Some(peer), 0) });
    }
    let sent = site.send(&[a, b], antennas(1), 3).await.remove(0);
    let journal = site.journal();
    let find = async {
        for offset in (YEAR..).map(|second| second * sent.len() as u64) {
            let length = sent.len() as u64;
            if journal.read(JOB, "0", offset, length, length).await.unwrap().0 == sent {
                return;
            }
        }
    };
    timeout(Duration::from_secs(30), find).await.expect("the second that was sent is in the journal");
}
