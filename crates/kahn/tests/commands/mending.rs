//! Giving a job another network while it runs, or after it has stopped.

use std::io::Write;
use std::process::Stdio;

use rustix::process::Signal;

use crate::scene::signal;
use crate::{Scene, scene};

const TOKENS: u64 = 6000;

fn network(source: &str, scale: u64, has_tap: bool) -> String {
    let (processes, channels) = match has_tap {
        true => (
            "a_fork = { kind = 'fork' }\na_tap = { kind = 'sink' }",
            "{ from = 'numbers', to = 'a_fork' }, { from = 'a_fork.0', to = 'scale' }, { from = 'a_fork.1', to = 'a_tap' }",
        ),
        false => ("", "{ from = 'numbers', to = 'scale' }"),
    };
    format!(
        "name = 'job'
        channels = [{channels}, {{ from = 'scale', to = 'out' }}]
        [processes]
        numbers = {{ {source}, group = 'a' }}
        scale = {{ kind = 'map', mul = {scale}, group = 'b' }}
        out = {{ kind = 'sink', group = 'a' }}
        {processes}"
    )
}

fn values(scene: &Scene, sink: &str) -> Vec<u64> {
    bytemuck::pod_collect_to_vec(&scene.expect(0, &format!("cat job {sink}")).out)
}

/// The number of the first value after each seam.
fn seams(scene: &Scene) -> Vec<u64> {
    scene.events("job", "mend").iter().map(|seam| seam["sinks"]["out"].as_u64().unwrap() / 8).collect()
}

#[test]
fn a_running_job_gets_other_parameters_and_wiring() {
    let source = format!("kind = 'count', tokens = {TOKENS}, rate = 600");
    let scene = scene(&network(&source, 1, false));
    scene.expect(0, "submit network.toml --workers 2");
    let workers = [(); 3].map(|()| scene.start("worker --threads 1 --memory 128MiB"));
    let follower = scene.start("cat job out --follow");
    scene.await_saved("job", "out", 0);

    scene.write_network(&network(&source, 1, false).replace("'map', mul = 1", "'repeat', times = 2"));
    scene.expect(2, "submit network.toml --mend").complains_of(&["process `scale`", "--afresh scale"]);
    scene.write_network(&network(&source, 3, true));
    scene.expect(2, "submit network.toml").complains_of(&["--mend"]);
    scene.expect(0, "submit network.toml --mend");
    scene.await_saved("job", "a_tap", 0);
    signal(workers[0].id(), Signal::KILL);
    scene.write_network(&network(&source, 5, true));
    scene.expect(0, "submit network.toml --mend");
    scene.expect(0, "wait job");

    let seams = seams(&scene);
    assert!(0 < seams[0] && seams[0] < seams[1] && seams[1] < TOKENS, "{seams:?}");
    let scale = |index| [1, 3, 5][seams.partition_point(|&seam| seam <= index)];
    // The old network may have scaled a few that the sink had yet to read.
    let out = values(&scene, "out");
    let wrong = Vec::from_iter((0..TOKENS).filter(|&index| out[index as usize] != index * scale(index)));
    assert!(out.len() == TOKENS as usize && is_just_after(&wrong, &seams, &out), "{wrong:?} after {seams:?}");
    let tap = values(&scene, "a_tap");
    assert!(tap.iter().copied().eq(tap[0]..TOKENS) && tap[0] >= seams[0]);
    assert_eq!(follower.expect(0).out, bytemuck::cast_slice::<_, u8>(&out));
}

/// Whether these values follow a seam without a break, and have the scale from before it.
fn is_just_after(indexes: &[u64], seams: &[u64], out: &[u64]) -> bool {
    indexes.iter().all(|index| {
        let earlier = seams.partition_point(|seam| seam <= index).checked_sub(1);
        (seams.contains(index) || indexes.contains(&(index - 1)))
            && earlier.is_some_and(|earlier| out[*index as usize] == index * [1, 3][earlier])
    })
}

#[test]
fn a_feeder_goes_on_through_a_mend() {
    let scene = scene(&network("kind = 'live', size = 8", 1, false));
    scene.expect(0, "submit network.toml");
    let _worker = scene.start("worker --threads 1 --memory 128MiB");
    let mut feeder = scene.command("feed job numbers").stdin(Stdio::piped()).spawn().unwrap();
    let mut feed = |values: std::ops::Range<u64>| {
        feeder.stdin.as_mut().unwrap().write_all(bytemuck::cast_slice(&Vec::from_iter(values))).unwrap()
    };
    feed(0..100);
    scene.await_saved("job", "out", 799);
    scene.write_network(&network("kind = 'live', size = 16", 1, false));
    scene.expect(2, "submit network.toml --mend").complains_of(&["live source `numbers`"]);
    scene.write_network(&network("kind = 'live', size = 8", 7, true));
    scene.expect(0, "submit network.toml --mend");
    feed(100..200);
    assert!(feeder.wait().unwrap().success());
    scene.expect(0, "wait job");
    assert_eq!(seams(&scene), [100]);
    assert!(values(&scene, "out").into_iter().eq((0..100).chain((100..200).map(|value| 7 * value))));
    assert!(values(&scene, "a_tap").into_iter().eq(100..200));
}
