//! Asking a running cluster.

use std::time::UNIX_EPOCH;

use serde_json::Value;

use crate::scene;
use crate::scene::{Running, eventually};

/// Its second token is due in a quarter of an hour.
const QUIET: &str = r#"
name = "quiet"
channels = [{ from = "slow", to = "relay" }, { from = "relay", to = "out" }]
processes = { slow = { kind = "count", rate = 0.001 }, relay = { kind = "add" }, out = { kind = "sink" } }
"#;

#[test]
fn workers_and_waits_are_shown_as_they_are_now() {
    let scene = scene(QUIET);
    scene.expect(0, "submit network.toml --workers 2");
    scene.expect(1, "workers").complains_of(&["no worker is up"]);
    let _workers = [(); 2].map(|()| scene.start("worker --threads 1 --memory 128MiB"));
    scene.await_saved("quiet", "out", 0);

    let json = |words| serde_json::from_slice::<Value>(&scene.expect(0, words).out).unwrap();
    assert_eq!(json("workers --json")["workers"].as_array().unwrap().len(), 2);
    assert_eq!(scene.expect(0, "workers").text().matches("leader").count(), 1);
    let waits = &json("why quiet out --json")["waits"];
    assert!(waits[0]["process"] == "out" && waits[1]["channel"] == "slow.0->relay.0", "{waits}");
    assert!(scene.expect(0, "why quiet out").text().contains("waits to read token 1"));
    scene.expect(2, "why quiet rely").complains_of(&["`relay`"]);
}

#[test]
fn a_job_that_does_not_run_says_why() {
    let scene = scene(QUIET);
    scene.expect(0, "submit network.toml --workers 2");
    let _worker = scene.start("worker --threads 1 --memory 128MiB");
    eventually("a leader", || scene.command("workers").output().unwrap().status.success().then_some(()));
    assert!(scene.expect(0, "why quiet out").text().contains("is not running: "));

    scene.expect(0, "cancel quiet");
    let status = scene.status("quiet");
    eventually("the leader to know of the end", || {
        let why = serde_json::from_slice::<Value>(&scene.expect(0, "why quiet out --json").out).unwrap();
        assert_eq!(why["waits"], Value::Array(vec![]));
        why["end"].as_str()?.ends_with(status["cause"].as_str().unwrap()).then_some(())
    });
}

/// `hasty` can never keep up with its clock.
const BEHIND: &str = r#"
name = "behind"
channels = [{ from = "hasty", to = "few" }, { from = "few", to = "rare" }, { from = "fed", to = "copy" }]

[processes]
hasty = { kind = "count", rate = 1e12 }
few = { kind = "filter", modulus = 1000000, high = 1 }
rare = { kind = "sink" }
fed = { kind = "live" }
copy = { kind = "sink" }
"#;

#[test]
fn a_status_says_how_far_the_sources_are_behind() {
    let scene = scene(BEHIND);
    scene.expect(0, "submit network.toml");
    std::fs::write(scene.path("input"), [7; 800]).unwrap();
    let input = std::fs::File::open(scene.path("input")).unwrap();
    Running::start(scene.command("feed behind fed --keep-open").stdin(input)).expect(0);
    let status = scene.status("behind");
    assert!(status["unread_bytes"] == 800 && status["lag_seconds"].is_null(), "{status}");

    let _worker = scene.start("worker --threads 1 --memory 128MiB");
    eventually("the lag to pass a second, and the input to be read", || {
        let status = scene.status("behind");
        (status["lag_seconds"].as_f64()? > 1.0 && status["unread_bytes"] == 0).then_some(())
    });
    assert!(scene.expect(0, "status behind").text().contains("behind the clock"));
}

#[test]
fn a_source_that_has_ended_hides_no_unread_input() {
    let scene = scene(&BEHIND.replace(r#""count", rate = 1e12"#, r#""live""#));
    scene.expect(0, "submit network.toml");
    scene.expect(0, "feed behind hasty -- seq 100");
    let run = scene.start(crate::RUN);
    eventually("a checkpoint", || {
        (scene.status("behind")["live_sources"]["hasty"]["trimmed"] == 292).then_some(())
    });
    scene.expect(0, "cancel behind");
    run.expect(1);
    scene.expect(0, "feed behind fed -- head -c 800 /dev/zero");
    assert_eq!(scene.status("behind")["unread_bytes"], 800);
}

#[test]
fn a_status_divides_a_paced_beams_lag_among_its_hops() {
    let scene = scene("");
    scene.expect(0, "init");
    scene.expect(0, "observe --antennas 4 --seconds 3000 --pace 0.5 --submit --workers 2");
    let _workers = [(); 2].map(|()| scene.start("worker --threads 1 --memory 1GiB"));
    scene.await_saved("observation", "beam_0", 0);
    let origin = scene.status("observation")["origin"].as_f64().unwrap();
    eventually("every hop to have its share", || {
        let status = scene.status("observation");
        let stages = status["hops"]["stages"].as_array()?;
        let hop = |name: &str, hop: &str| Some(&stages.iter().find(|it| it["stage"] == name)?[hop]);
        let way = ["antenna_*", "rfi_filter_*", "calibrator_*", "beamformer_*", "assembler_0"];
        let lags = way.map(|name| hop(name, "written")?["mean_seconds"].as_f64());
        let is_saved =
            ["held", "stored", "committed"].map(|it| hop("beam_0", it).is_some_and(Value::is_object));
        let awaited = &status["hops"]["waits_for"]["worker"];
        // Taken for a job at full pace, it would by then be 4 s late.
        let is_old = UNIX_EPOCH.elapsed().unwrap().as_secs_f64() > origin + 8.0;
        (is_old && lags[0].is_some() && lags.is_sorted() && lags[4]? < 2.0 && is_saved == [true; 3])
            .then_some(())?;
        status["workers"].as_array()?.contains(awaited).then_some(())
    });
}
