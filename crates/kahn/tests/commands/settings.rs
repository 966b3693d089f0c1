//! Changing a running job.

use rustix::process::Signal;

use crate::scene::signal;
use crate::{RUN, Scene, scene};

const NETWORK: &str = "
name = 'job'
channels = [
  { from = 'numbers', to = 'scale' },
  { from = 'scale', to = 'choose' },
  { from = 'choose', to = 'out' },
]
[processes]
numbers = { kind = 'count', tokens = 5000, rate = 1000, group = 'a' }
scale = { kind = 'map', group = 'b' }
choose = { kind = 'filter', modulus = 2, group = 'c' }
out = { kind = 'sink', group = 'c' }
";

fn log_changes(scene: &Scene, job: &str) {
    std::fs::write(scene.path("status.json"), scene.status(job).to_string()).unwrap();
}

#[test]
fn changes_outlive_a_kill_and_the_reference_agrees() {
    let scene = scene(NETWORK);
    let run = scene.start(RUN);
    let saved = scene.await_saved("job", "out", 0);
    scene.expect(2, "set job scale size=16").complains_of(&["not a setting", "`mul`"]);
    scene.expect(2, "set job choose modulus=0").complains_of(&["process `choose`"]);
    scene.expect(2, "set job --flag 1").complains_of(&["not an observation"]);
    scene.expect(0, "set job scale mul=3 add=1");
    scene.await_saved("job", "out", saved + 4000);
    signal(run.workers()[1], Signal::KILL);
    scene.expect(0, "set job choose high=1");
    run.expect(0);

    log_changes(&scene, "job");
    scene.expect(0, "reference network.toml right --changes status.json");
    scene.assert_right("job");
    let at = scene.events("job", "change")[0]["at"].as_u64().unwrap();
    let values: Vec<u64> = bytemuck::pod_collect_to_vec(&scene.files("right")["out.bin"]);
    assert_eq!(values[at as usize - 1..][..2], [at - 1, 3 * at + 1]);
    assert!(values.len() < 5000);
    scene.expect(2, "set job scale mul=5").complains_of(&["has ended"]);
}

#[test]
fn a_recorded_change_is_made_as_soon_as_the_saved_output_allows() {
    let scene = scene(&NETWORK.replace("kind = 'count', tokens = 5000, rate = 1000", "kind = 'live'"));
    let feed = |tokens: u64, flags: &str| {
        std::fs::write(scene.path("input"), bytemuck::cast_slice(&Vec::from_iter(0..tokens))).unwrap();
        let input = std::fs::File::open(scene.path("input")).unwrap();
        assert!(scene.command(&format!("feed job numbers {flags}")).stdin(input).status().unwrap().success());
    };
    scene.expect(0, "submit network.toml");
    scene.expect(0, "set job scale add=7");
    feed(1000, "--keep-open");
    let _workers = [(); 2].map(|()| scene.start("worker --threads 1 --memory 128MiB"));
    scene.await_saved("job", "out", 7999);
    scene.expect(0, "cancel job");
    scene.expect(0, "set job scale mul=3");
    scene.expect(0, "set job scale add=1");
    feed(20_000, "");
    scene.expect(0, "submit network.toml");
    scene.expect(0, "wait job");

    let at = [0, 1, 2].map(|number| scene.status("job")["changes"][number]["at"].as_u64().unwrap());
    // The last step of the replay may be too long by a part of it.
    assert!(at[0] == 1 && (1000..2000).contains(&at[1]) && at[2] == at[1], "{at:?}");
    let right = (0..20_000)
        .map(|value| [value, value + 7, 3 * value + 1][at[..2].partition_point(|&at| at <= value)]);
    let saved: Vec<u64> = bytemuck::pod_collect_to_vec(&scene.expect(0, "cat job out").out);
    assert!(saved.into_iter().eq(right));
}

#[test]
fn a_live_night_is_steered_with_no_gap() {
    const SKY: &str = "--antennas 6 --seed 3 --seconds 8 --integration 2 --beams 1 --sample-rate 500000";
    let scene = scene("");
    let run = scene.start(&format!("observe {SKY} --live --workers 4 --threads 1"));
    scene.await_saved("observation", "beam_0", 0);
    scene.expect(2, "set observation --point 1=0,0").complains_of(&["no beam 1"]);
    scene.expect(2, "set observation --threshold 2").complains_of(&["from 6"]);
    scene.expect(0, "set observation --point 0=0.3,-0.1 --flag 2 --threshold 9.5");
    let flagged_at = scene.status("observation")["changes"][1]["at"].as_u64().unwrap();
    scene.await_saved("observation", "weights_0", (flagged_at + 1) * 6 * 256);
    signal(run.workers()[0], Signal::KILL);
    scene.expect(0, "set observation --unflag 2");
    run.expect(0);

    log_changes(&scene, "observation");
    scene.expect(0, &format!("observe {SKY} --reference right --changes status.json"));
    scene.assert_right("observation");
    scene.expect(0, &format!("observe {SKY} --reference unchanged"));
    let [right, unchanged] = ["right", "unchanged"].map(|directory| scene.files(directory));
    assert!(["beam_0.bin", "weights_0.bin"].iter().all(|&sink| right[sink] != unchanged[sink]));
}
