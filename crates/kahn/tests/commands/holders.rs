//! Antennas that the workers listen to themselves.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, SystemTime};

use kahn_client::Client;
use kahn_ingest::{AntennaMap, Binding, Journal, Route};
use rustix::process::Signal;

use crate::scene::{Running, Said, Scene, eventually, parent_if_alive, signal};

const STATIONS: u16 = 2;
/// Slow enough that no socket overflows on a busy machine.
const RATE: u32 = 200_000;
const SECOND: usize = 2 * RATE as usize;
const TOKEN_BYTES: u64 = 65_536;

const NETWORK: &str = r#"
lockstep = true
channels = [{ from = "antenna_0", to = "out_0" }, { from = "antenna_1", to = "out_1" }]

[processes]
antenna_0 = { kind = "live", size = 65536 }
antenna_1 = { kind = "live", size = 65536 }
out_0 = { kind = "sink" }
out_1 = { kind = "sink" }
"#;

struct Night {
    scene: Scene,
    addresses: Vec<SocketAddr>,
    workers: Vec<Option<Running>>,
    flags: &'static str,
    listeners: usize,
}

/// An address that is free for both TCP and UDP, and that no outgoing connection or other test will take.
pub fn free_address() -> SocketAddr {
    static NEXT_PORT: LazyLock<AtomicU16> = LazyLock::new(|| fastrand::u16(10_000..19_000).into());
    let next = || SocketAddr::from(([127, 0, 0, 1], NEXT_PORT.fetch_add(1, Ordering::Relaxed)));
    std::iter::repeat_with(next)
        .take(100)
        .find(|address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok())
        .unwrap()
}

fn unix_second() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

impl Night {
    /// Returns once every worker follows the map.
    fn new(workers: usize, listeners: usize, flags: &'static str) -> Self {
        let (scene, addresses) = (crate::scene(""), Vec::from_iter((0..workers).map(|_| free_address())));
        scene.expect(0, "init");
        let mut night =
            Self { scene, addresses, workers: (0..workers).map(|_| None).collect(), flags, listeners };
        let (listeners, spares) = night.addresses.split_at(listeners);
        let route =
            Route { listeners: listeners.into(), group: None, senders: vec![Ipv4Addr::LOCALHOST.into()] };
        let map = AntennaMap {
            sample_rate: RATE,
            sideband: Default::default(),
            lateness: Duration::from_secs(1),
            silence: None,
            routes: (0..STATIONS).map(|station| (station, route.clone())).collect(),
            spares: spares.into(),
            spectra: None,
        };
        night.with_journal(async |_, journal| journal.array().set_map(map).await.unwrap());
        night.start_all();
        night
    }

    fn start_all(&mut self) {
        (0..self.workers.len()).for_each(|worker| self.start(worker));
        let up =
            async |_: &Client, journal: &Journal| journal.array().disk_status().await.unwrap().unwrap().up;
        eventually("the workers", || (self.with_journal(up) == self.workers.len()).then_some(()));
    }

    /// Returns once all that was sent so far is released, with the seconds from the start that cover it.
    fn await_present(&self, job: &str, start: u64) -> usize {
        let seconds = (unix_second() + 1 - start) as usize;
        let durable = |source: &str| self.scene.status(job)["live_sources"][source]["durable"].as_u64();
        let is_durable = |source| durable(source) >= Some((seconds * SECOND) as u64);
        eventually("the samples", || (is_durable("antenna_0") && is_durable("antenna_1")).then_some(seconds))
    }

    fn with_journal<T>(&self, work: impl AsyncFnOnce(&Client, &Journal) -> T) -> T {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let client = Client::open(self.scene.path("kahn-store").to_str().unwrap()).await.unwrap();
            work(&client, &Journal::new(client.store().clone())).await
        })
    }

    fn start(&mut self, worker: usize) {
        let (at, flags) = (self.addresses[worker], self.flags);
        let words = format!("worker --threads 1 --listen {at} --disk disk-{worker} {flags}");
        self.workers[worker] = Some(self.scene.start(&words));
    }

    fn destroy(&mut self, worker: usize) {
        self.workers[worker] = None;
        fs::remove_dir_all(self.scene.path(format!("disk-{worker}"))).unwrap();
    }

    fn submit(&self, name: &str, start: u64, seconds: Option<usize>) {
        self.scene.write_network(&format!("name = '{name}'{NETWORK}"));
        self.scene.expect(0, "submit network.toml");
        let stations = (0..STATIONS).map(|station| (format!("antenna_{station}"), station)).collect();
        let length = seconds.map(|seconds| (seconds * SECOND) as u64);
        let binding =
            Binding { start, sample_rate: RATE, length, token_bytes: TOKEN_BYTES, stations, spectra: None };
        self.with_journal(async |client, journal| {
            journal.bind(&client.job(name).unwrap().submission.folder, binding).await.unwrap()
        });
    }

    /// Submits a job that saves some seconds of the first antenna.
    fn ask_for(&self, name: &str, (start, seconds): (u64, u32), flags: &str, code: i32) -> Said {
        let antenna =
            format!("{{ station = 0, sample_rate = {RATE}, start = {start}, samples = {} }}", seconds * RATE);
        self.scene.write_network(&format!(
            "name = '{name}'\nlockstep = true\nchannels = [{{ from = 'in', to = 'out_0' }}]\n\
             processes = {{ in = {{ kind = 'live', size = 1000, antenna = {antenna} }}, out_0 = {{ kind = 'sink' }} }}"
        ));
        self.scene.expect(code, &format!("submit network.toml {flags}"))
    }

    fn send(&self, seconds: usize, flags: &str) -> Running {
        let to = Vec::from_iter(self.addresses[..self.listeners].iter().map(SocketAddr::to_string)).join(",");
        let streams = format!("--stations 0-1 --sample-rate {RATE} --seconds {seconds}");
        self.scene.start(&format!("antenna-sim --to {to} {streams} --record sent {flags}"))
    }

    fn await_second(&self, job: &str, second: usize) {
        self.scene.await_saved(job, "out_0", (second * SECOND) as u64);
    }

    /// What a station sent, and what the job saved from the second in which that began.
    fn sent_and_saved(&self, job: &str, station: u16) -> (Vec<u8>, Vec<u8>) {
        let sent = fs::read(self.scene.path(format!("sent/antenna_{station}.bin"))).unwrap();
        let mut saved = self.scene.expect(0, &format!("cat {job} out_{station}")).out;
        saved.drain(..saved.iter().position(|&byte| byte != 0).unwrap() / SECOND * SECOND);
        (sent, saved)
    }

    /// How many events of a kind place each of the first antenna's first bytes.
    fn reports(&self, job: &str, kind: &str, length: usize) -> Vec<u8> {
        let mut reports = vec![0; length];
        for event in self.scene.events(job, kind) {
            let ranges: Option<Vec<[usize; 2]>> =
                serde_json::from_value(event["ranges"]["antenna_0"].clone()).unwrap();
            for [from, to] in ranges.into_iter().flatten() {
                reports[from.min(length)..to.min(length)].iter_mut().for_each(|it| *it += 1);
            }
        }
        reports
    }

    /// Waits until the events place every gap and loss in what the job saved, once each, and nothing else.
    fn await_gap_events(&self, job: &str) {
        let saved = self.scene.expect(0, &format!("cat {job} out_0")).out;
        eventually("every gap to be reported", || {
            let [gaps, lost] = ["gap", "lost"].map(|kind| self.reports(job, kind, saved.len()));
            let is_right = |(index, bytes): (usize, &[u8])| {
                let is_zero = bytes.iter().all(|&byte| byte == 0);
                (400 * index..400 * (index + 1)).all(|at| gaps[at].max(lost[at]) == u8::from(is_zero))
            };
            saved.chunks_exact(400).enumerate().all(is_right).then_some(())
        });
    }

    /// Stops the job once the antennas have ended, and checks that it saved all that they sent.
    fn assert_whole(&self, job: &str, antennas: Running, start: u64) {
        antennas.expect(0);
        self.await_second(job, (unix_second() + 1 - start) as usize);
        self.scene.expect(0, &format!("stop {job}"));
        for station in 0..STATIONS {
            let (sent, saved) = self.sent_and_saved(job, station);
            let differs = sent.iter().zip(&saved).position(|(sent, saved)| sent != saved);
            assert_eq!((differs, saved.len() >= sent.len()), (None, true), "station {station}");
        }
    }
}

#[test]
fn lossy_listeners_make_up_for_each_other_and_a_later_job_reads_the_same() {
    let (night, start) = (Night::new(3, 3, ""), unix_second());
    night.submit("night", start, None);
    night
        .scene
        .expect(2, "capture night --listen 127.0.0.1:0 --senders 127.0.0.1 --stations 0")
        .complains_of(&["workers listen"]);
    night.assert_whole("night", night.send(4, "--loss 0.3 --repeat 0.05 --reorder 0.05"), start);
    let status = night.scene.status("night");
    assert!(
        status["live_sources"]["antenna_0"]["gap_bytes"].as_u64() > Some(0) && status["disks"]["up"] == 3
    );
    night.await_gap_events("night");

    night.submit("again", start + 1, Some(3));
    night.scene.expect(0, "wait again");
    let [first, second] =
        ["night", "again"].map(|job| night.scene.expect(0, &format!("cat {job} out_1")).out);
    assert!(second == first[SECOND..4 * SECOND]);
}

#[test]
fn events_place_every_gap_though_all_holders_die_and_two_disks_are_lost() {
    let (mut night, start) = (Night::new(3, 3, ""), unix_second());
    night.submit("night", start, Some(9));
    let _antennas = night.send(60, "--loss 0.5");
    night.await_second("night", 4);
    night.workers[2] = None;
    (0..2).for_each(|worker| night.destroy(worker));
    (0..3).for_each(|worker| night.start(worker));
    night.scene.expect(0, "wait night");
    night.await_gap_events("night");
    let zeros = night.scene.expect(0, "cat night out_0").out.chunks(400).filter(|it| *it == [0; 400]).count();
    assert_eq!(night.scene.status("night")["live_sources"]["antenna_0"]["gap_bytes"], 400 * zeros);
}

#[test]
fn two_listeners_destroyed_at_once_leave_no_gap() {
    let (mut night, start) = (Night::new(5, 3, ""), unix_second());
    night.submit("night", start, None);
    let antennas = night.send(10, "");
    night.await_second("night", 3);
    night.destroy(0);
    night.destroy(1);
    night.await_second("night", 6);
    night.start(0);
    night.assert_whole("night", antennas, start);
}

#[test]
fn with_two_listeners_a_silent_owner_leaves_no_gap() {
    let (night, start) = (Night::new(4, 2, ""), unix_second());
    night.submit("night", start, None);
    let antennas = night.send(10, "");
    night.await_second("night", 3);
    signal(night.workers[0].as_ref().unwrap().id(), Signal::STOP);
    night.await_second("night", 7);
    signal(night.workers[0].as_ref().unwrap().id(), Signal::CONT);
    night.assert_whole("night", antennas, start);
}

/// It is never silent for long enough to be taken for dead.
#[test]
fn an_owner_that_keeps_being_held_up_is_replaced_and_stays_out() {
    let (night, start) = (Night::new(4, 3, ""), unix_second());
    let antennas = night.send(20, "");
    let lag = |worker: usize| {
        let ask = async |_: &Client, journal: &Journal| {
            journal.array().ask_holders([night.addresses[worker]], 0..0).await
        };
        let released = night.with_journal(ask).into_values().next()?.stations.get(&0)?.released;
        Some(unix_second().saturating_sub(released / 10))
    };
    let owner = night.workers[0].as_ref().unwrap().id();
    eventually("a first release", || lag(0).filter(|&lag| lag < 5));
    eventually("the spare to hold, and the owner to stay out", || {
        signal(owner, Signal::STOP);
        std::thread::sleep(Duration::from_secs(1));
        signal(owner, Signal::CONT);
        (lag(0)? > 5 && lag(3)? < 3).then_some(())
    });
    antennas.expect(0);
    night.submit("night", start, Some((unix_second() + 1 - start) as usize));
    night.scene.expect(0, "wait night");
    let (sent, saved) = night.sent_and_saved("night", 0);
    assert!(saved.starts_with(&sent));
}

#[test]
fn what_was_acknowledged_outlives_a_crash_of_all_and_the_loss_of_two_disks() {
    let (mut night, start) = (Night::new(3, 3, ""), unix_second());
    night.submit("keeper", start, None);
    night.scene.expect(0, "cancel keeper");
    night.send(3, "").expect(0);
    let seconds = night.await_present("keeper", start);
    night.workers[2] = None;
    (0..2).for_each(|worker| night.destroy(worker));
    (0..3).for_each(|worker| night.start(worker));
    night.submit("night", start, Some(seconds));
    night.scene.expect(0, "wait night");
    let (sent, saved) = night.sent_and_saved("night", 1);
    assert!(saved.starts_with(&sent));
}

#[test]
fn samples_whose_disks_are_all_lost_are_waited_for_until_they_are_given_up() {
    let (mut night, start) = (Night::new(3, 3, ""), unix_second());
    night.submit("keeper", start, None);
    night.scene.expect(0, "cancel keeper");
    night.send(3, "--loss 0.3").expect(0);
    let seconds = night.await_present("keeper", start);
    (0..3).for_each(|worker| night.destroy(worker));
    night.scene.expect(1, "give-up keeper").complains_of(&["three holders"]);
    night.start_all();
    let _antennas = night.send(60, "");
    night.submit("night", start, Some(seconds));
    let waits = |cause: &str| cause.contains("Unix second") && cause.contains("kahn give-up");
    eventually("the cause", || {
        night.scene.status("night")["cause"].as_str().filter(|it| waits(it)).map(drop)
    });
    // Only the silence before the antennas began is in the log.
    let saved = night.scene.expect(0, "cat night out_0").out.len();
    assert!(saved <= (seconds - 3) * SECOND, "{saved}");

    night.submit("later", unix_second() + 1, Some(1));
    night.scene.expect(0, "wait later");
    night.scene.expect(0, "give-up night");
    night.scene.expect(0, "wait night");
    assert!(night.scene.expect(0, "cat night out_0").out == vec![0; seconds * SECOND]);
    night.await_gap_events("night");
    eventually("the other job's events", || {
        let [gaps, lost] = ["gap", "lost"].map(|kind| night.reports("keeper", kind, seconds * SECOND));
        (lost.contains(&1) && gaps.iter().zip(&lost).all(|(gap, lost)| *gap.max(lost) == 1)).then_some(())
    });
}

#[test]
fn gaps_that_were_logged_beyond_a_jobs_end_are_not_its_own() {
    let (night, start) = (Night::new(3, 3, ""), unix_second());
    night.scene.write_network(&format!(
        "name = 'night'\nlockstep = true\nchannels = [{{ from = 'antenna_0', to = 'first' }}, {{ from = 'first', to = 'out_0' }}]\n\
         [processes]\nfirst = {{ kind = 'slice', take = 1 }}\nout_0 = {{ kind = 'sink' }}\n\
         antenna_0 = {{ kind = 'live', size = 400, antenna = {{ station = 0, sample_rate = {RATE}, start = {} }} }}",
        start - 1000
    ));
    night.scene.expect(0, "submit network.toml --workers 4");
    let _antennas = night.send(60, "");
    let counts = || {
        let told =
            night.scene.events("night", "gap").iter().filter_map(|it| it["gap_bytes"].as_u64()).sum::<u64>();
        [told, night.scene.status("night")["live_sources"]["antenna_0"]["gap_bytes"].as_u64().unwrap()]
    };
    eventually("the silence to be logged", || (counts()[0] >= 1000 * SECOND as u64).then_some(()));
    night.scene.expect(0, "submit network.toml");
    night.scene.expect(0, "wait night");
    let [told, counted] = counts();
    assert!(told == counted && (400..200 * SECOND as u64).contains(&told), "{told} and {counted}");
}

#[test]
fn a_full_disk_makes_a_gap_and_keeps_what_a_job_needs() {
    let (night, start) = (Night::new(3, 3, "--disk-size 6MB"), unix_second());
    night.submit("keeper", start, None);
    night.scene.expect(0, "cancel keeper");
    night.send(9, "").expect(0);
    let is_full = |event: &serde_json::Value| event["cause"].as_str().unwrap().contains("disk is full");
    eventually("an event", || night.scene.events("keeper", "gap").into_iter().find(is_full));
    let disks = &night.scene.status("keeper")["disks"];
    assert_eq!((&disks["kept_for"], &disks["seconds_left"]), (&"keeper".into(), &0.into()));

    night.submit("night", start, Some((unix_second() + 1 - start) as usize));
    night.scene.expect(0, "wait night");
    let (sent, saved) = night.sent_and_saved("night", 0);
    let blocks = || sent.chunks(SECOND / 10).zip(saved.chunks(SECOND / 10));
    let kept = blocks().take_while(|(sent, saved)| sent == saved).count();
    assert!((45..70).contains(&kept), "{kept} blocks were kept");
    assert!(blocks().all(|(sent, saved)| sent == saved || saved.iter().all(|&byte| byte == 0)));

    night.scene.expect(0, "rm keeper");
    eventually("the disks to be freed", || {
        (night.scene.status("night")["disks"]["kept_bytes"] == 0).then_some(())
    });
}

#[test]
fn a_side_job_keeps_only_its_own_second_and_one_that_comes_too_late_is_refused() {
    let night = Night::new(3, 3, "--disk-size 16MB");
    let (start, antennas) = (unix_second(), night.send(20, ""));
    let ask_for = |name, second, flags, code| night.ask_for(name, (start + second, 1), flags, code);
    night.submit("night", start, None);
    ask_for("stuck", 2, "--workers 9", 0);
    night.await_second("night", 19);
    ask_for("late", 8, "", 2).complains_of(&["no longer hold", "or later"]);
    night.scene.expect(2, "status late");
    ask_for("kept", 2, "", 0);
    night.scene.expect(0, "wait kept");
    night.assert_whole("night", antennas, start);
    let [all, kept] = ["night", "kept"].map(|job| night.scene.expect(0, &format!("cat {job} out_0")).out);
    assert!(kept == all[2 * SECOND..3 * SECOND]);
}

#[test]
fn an_expendable_job_fails_before_the_night_loses_a_sample() {
    let night = Night::new(3, 3, "--disk-size 16MB");
    let (start, antennas) = (unix_second(), night.send(20, ""));
    night.submit("night", start, None);
    night.ask_for("side", (start, 1000), "--expendable --workers 9", 0);
    night.assert_whole("night", antennas, start);
    assert_eq!(night.scene.status("side")["expendable"], true);
    night.ask_for("side", (start, 1000), "--expendable", 0);
    night.scene.expect(1, "wait side").complains_of(&["expendable", "overwritten"]);
}

#[test]
fn a_job_for_later_is_placed_only_near_its_start() {
    let night = Night::new(3, 3, "");
    let (_antennas, start) = (night.send(60, ""), unix_second() + 6);
    night.ask_for("tomorrow", (start + 86_400, 1), "", 0);
    night.ask_for("soon", (start, 1), "", 0);
    night.scene.expect(0, "wait soon");
    let status = night.scene.status("tomorrow");
    assert!(
        status["state"] == "waiting" && status["cause"].as_str().unwrap().contains("first sample"),
        "{status}"
    );
    assert!(night.scene.events("tomorrow", "stall").is_empty());
    night.scene.expect(0, "stop tomorrow --end-short");
}

#[test]
fn disks_keep_their_samples_while_the_log_is_too_old_a_backup() {
    let (mut night, start) = (Night::new(3, 3, ""), unix_second());
    let store = night.scene.path("kahn-store");
    let copy = |from: &str, to: &str| {
        let script = r#"mkdir -p "$1" && rm -rf "$1/log" "$1/logs" && cp -a "$0/log" "$0/logs" "$1""#;
        let mut command = Command::new("sh");
        assert!(
            command
                .args(["-c", script, from, to])
                .current_dir(store.parent().unwrap())
                .status()
                .unwrap()
                .success()
        );
    };
    night.workers.fill_with(|| None);
    copy("kahn-store", "old");
    night.start_all();
    night.submit("keeper", start, None);
    night.scene.expect(0, "cancel keeper");
    night.send(2, "").expect(0);
    let seconds = night.await_present("keeper", start);
    night.workers.fill_with(|| None);
    copy("kahn-store", "new");

    copy("old", "kahn-store");
    (0..3).for_each(|worker| night.start(worker));
    let is_refused = |worker: &Running| parent_if_alive(worker.id()).is_none();
    eventually("the workers to refuse the log", || {
        night.workers.iter().flatten().all(is_refused).then_some(())
    });
    copy("new", "kahn-store");
    night.start_all();
    night.submit("night", start, Some(seconds));
    night.scene.expect(0, "wait night");
    let (sent, saved) = night.sent_and_saved("night", 1);
    assert!(saved.starts_with(&sent));
}

#[test]
fn a_night_whose_antennas_never_sent_can_be_stopped() {
    let night = Night::new(3, 3, "");
    night.submit("filled", unix_second(), None);
    night.submit("short", unix_second(), None);
    let stops = ["stop filled --fill-gaps", "stop short --end-short"].map(|words| night.scene.start(words));
    stops.into_iter().for_each(|stop| _ = stop.expect(0));
    assert!(night.scene.expect(0, "cat short out_0").out.is_empty());
    assert!(night.scene.expect(0, "cat filled out_0").out == [0; TOKEN_BYTES as usize]);
    night.await_gap_events("filled");
}

#[test]
fn a_stop_with_no_holder_up_keeps_what_was_released() {
    let (mut night, start) = (Night::new(3, 3, ""), unix_second());
    night.submit("night", start, None);
    night.scene.expect(0, "cancel night");
    night.send(2, "").expect(0);
    let seconds = night.await_present("night", start);
    night.workers.fill_with(|| None);
    assert!(night.scene.status("night")["live_sources"]["antenna_0"]["durable"].is_null());
    night.scene.expect(1, "export night input --input").complains_of(&["unknown"]);
    night.scene.expect(0, "stop night").complains_of(&["don't answer", "kahn give-up night"]);
    night.start_all();
    night.scene.expect(0, "submit network.toml");
    night.scene.expect(0, "stop night --fill-gaps");
    assert!(night.scene.expect(0, "cat night out_0").out.len() >= seconds * SECOND);
    let (sent, saved) = night.sent_and_saved("night", 0);
    assert!(saved.starts_with(&sent));
}
