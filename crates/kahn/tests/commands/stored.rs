//! A store that an earlier build wrote, by `stored/make.py`. Its key guards nothing else.

use std::process::Command;

use crate::{RUN, scene};

#[test]
fn an_old_stores_jobs_export_whole_and_resume_from_their_checkpoints() {
    let scene = scene(include_str!("stored/network.toml"));
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/stored/4945f33.tar.gz");
    assert!(
        Command::new("tar").args(["xzf", archive]).current_dir(scene.path("")).status().unwrap().success()
    );
    scene.expect(0, "reference network.toml right");
    scene.assert_right("finished");
    assert!(!scene.events("finished", "grow").is_empty());

    let saved = scene.expect(0, "cat halfway out0").out;
    let right = &scene.files("right")["out0.bin"];
    assert!((1..right.len()).contains(&saved.len()) && right.starts_with(&saved));
    scene.expect(2, "stop halfway").complains_of(&["cancel"]);
    scene.expect(0, RUN);
    scene.assert_right("halfway");
    scene.assert_right("finished");
}
