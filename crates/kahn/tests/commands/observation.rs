//! A small observation saves the reference executor's bytes, however it is run.

use rustix::process::Signal;

use crate::scene::{Running, Scene, signal};

/// Long enough for gains to go round the calibration loop, and for a pulse to be confirmed and dumped.
const OBSERVE: &str = "observe --antennas 6 --seed 3 --seconds 5 --integration 6 --beams 2";

fn scene() -> Scene {
    let scene = crate::scene("");
    scene.expect(0, &format!("{OBSERVE} --reference right"));
    scene
}

#[test]
fn every_shape_of_cluster_and_instruction_set_saves_the_same_bytes() {
    let scene = scene();
    let shapes = [(1, 1), (2, 3), (5, 1)];
    for ((workers, threads), isa) in shapes.into_iter().zip(kahn_dsp::Isa::available().into_iter().cycle()) {
        let mut command = scene.command(&format!("{OBSERVE} --workers {workers} --threads {threads}"));
        let said = Running::start(command.env("KAHN_ISA", isa.name())).expect(0).text();
        assert!(said.contains("confirmed pulses: 1 ") && said.contains("MB/s per core"), "{said}");
        assert!(said.contains("gains: all 1530 are solved"), "{said}");
        scene.assert_right("observation");
        scene.expect(0, "rm observation");
    }
}

#[test]
fn a_killed_worker_changes_no_byte() {
    let scene = scene();
    let run = scene.start(&format!("{OBSERVE} --workers 3 --threads 1 --pace 1"));
    scene.await_saved("observation", "gains", 0);
    signal(run.workers()[1], Signal::KILL);
    run.expect(0);
    scene.assert_right("observation");
    assert!(!scene.events("observation", "recovery").is_empty());
}

#[test]
fn a_paced_night_restarts_from_memory_in_mid_integration() {
    const NIGHT: &str = "observe --antennas 6 --seed 3 --seconds 8 --integration 96 --beams 2";
    let mut scene = crate::scene("");
    scene.expect(0, &format!("{NIGHT} --reference right"));
    scene.set_variable("KAHN_LOG", "kahn_core=debug".into());
    let run = scene.start(&format!("{NIGHT} --workers 4 --threads 1 --pace 1"));
    run.await_logged("every floor of observation is kept");
    signal(run.workers()[0], Signal::KILL);
    run.expect(0).complains_of(&["is restored from its floors"]);
    scene.assert_right("observation");
}

#[test]
fn no_stage_that_keeps_the_time_starts_afresh_in_mid_night() {
    const NIGHT: &str = "observe --antennas 3 --seconds 3000 --integration 4 --pace 1";
    let scene = crate::scene("");
    let run = scene.start(&format!("{NIGHT} --workers 1"));
    scene.await_saved("observation", "gains", 0);
    for stage in ["solver_*", "beamformer_3", "weigher_*", "correlator_*", "sifter", "antenna_0"] {
        scene.expect(2, &format!("{NIGHT} --submit --mend --afresh {stage}")).complains_of(&["wrong time"]);
    }
    scene.expect(0, "stop observation");
    run.expect(0);
}
