//! A store that an earlier build wrote, by `stored/make.py`. Its key guards nothing else.

use std::process::Command;

use crate::scene::{Scene, eventually};
use crate::{RUN, scene};

fn unpack(scene: &Scene, name: &str) {
    let archive = format!("{}/tests/commands/stored/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(
        Command::new("tar").args(["xzf", &archive]).current_dir(scene.path("")).status().unwrap().success()
    );
}

#[test]
fn an_old_stores_jobs_export_whole_and_resume_from_their_checkpoints() {
    let scene = scene(include_str!("stored/network.toml"));
    unpack(&scene, "4945f33");
    scene.expect(0, "reference network.toml right");
    scene.assert_right("finished");
    assert!(!scene.events("finished", "grow").is_empty());

    let saved = scene.expect(0, "cat halfway out0").out;
    let right = &scene.files("right")["out0.bin"];
    assert!((1..right.len()).contains(&saved.len()) && right.starts_with(&saved));
    scene.expect(2, RUN).complains_of(&["kahn init"]);
    scene.expect(0, "init");
    scene.expect(2, "stop halfway").complains_of(&["cancel"]);
    scene.expect(0, RUN);
    scene.assert_right("halfway");
    scene.assert_right("finished");
}

/// The job was fed 3,000 bytes of `a` and then 2,000 of `b` while three spools were up, of which two are left.
#[test]
fn input_on_an_old_spool_is_imported() {
    let scene = scene("");
    unpack(&scene, "spools-82c55b8");
    scene.expect(0, "init");
    let _worker = scene.start("worker --threads 1");
    scene.await_stall("night", "kahn spool DIR");
    let mut files = walkdir::WalkDir::new(scene.path("spool-1/folders")).min_depth(2).into_iter();
    std::fs::write(files.next().unwrap().unwrap().path(), "damaged").unwrap();
    scene.expect(2, "spool kahn-store").complains_of(&["not a spool"]);
    scene.expect(1, "spool spool-1").complains_of(&["damaged"]);
    scene.expect(0, "spool spool-2");
    scene.expect(0, "wait night");
    assert_eq!(scene.expect(0, "cat night out").text(), "a".repeat(3000) + &"b".repeat(2000));
}

/// `stored/split.toml` was fed a block of `a` under df82f81. Then d23b0ef, which kept the old version of `channelizer`
/// and logged a change that sets `upgraded`, split one more.
fn job_whose_kind_has_changed() -> Scene {
    let scene = scene(include_str!("stored/split.toml"));
    unpack(&scene, "d23b0ef");
    scene
}

#[test]
fn a_job_whose_kind_has_changed_pauses_names_it_and_opens_whole() {
    let scene = job_whose_kind_has_changed();
    let _worker = scene.start("worker --threads 1");
    eventually("a cause", || {
        scene.status("split")["cause"].as_str()?.contains("of the kind `channelizer`, not 2").then_some(())
    });
    let status = scene.status("split");
    assert!(status["state"] == "paused" && status["changes"][0]["values"]["upgraded"] == true, "{status}");
    assert_eq!(scene.expect(0, "cat split out").out.len(), 2 << 20);
    scene.expect(2, "submit network.toml").complains_of(&["`channelizer`", "--mend"]);
    scene.expect(2, "submit network.toml --mend").complains_of(&["--afresh channelizer"]);
}

#[test]
fn a_job_that_was_upgraded_once_goes_on_with_its_changed_kind_afresh() {
    let scene = job_whose_kind_has_changed();
    let before = scene.expect(0, "cat split out").out;
    let _worker = scene.start("worker --threads 1");
    scene.expect(0, "submit network.toml --mend --afresh channelizer");
    std::fs::write(scene.path("samples"), [b'a'; 3 << 19]).unwrap();
    let samples = std::fs::File::open(scene.path("samples")).unwrap();
    assert!(scene.command("feed split input").stdin(samples).status().unwrap().success());
    scene.expect(0, "wait split");
    let after = scene.expect(0, "cat split out").out;
    assert!(after.len() == 3 << 20 && after.starts_with(&before));
}
