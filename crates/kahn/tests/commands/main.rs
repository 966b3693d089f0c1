//! The `kahn` binary from outside, with real worker processes.

mod backlogs;
mod endings;
mod eventful;
mod freeing;
mod gate;
mod holders;
mod live;
mod memory;
mod mending;
mod moving;
mod nights;
mod observation;
mod offline;
mod operations;
mod outages;
mod recovery;
mod rehearsal;
mod scale;
mod scene;
mod servers;
mod settings;
mod stalls;
mod stopping;
mod stored;
mod watching;

use scene::Scene;

const UNEVEN: &str = include_str!("../../../../examples/uneven.toml");
const DEADLOCK: &str = include_str!("../../../../examples/deadlock.toml");

/// A small cluster, for a small machine.
const RUN: &str = "run network.toml --workers 3 --threads 1 --memory 128MiB";

fn scene(network: &str) -> Scene {
    Scene::new(env!("CARGO_BIN_EXE_kahn"), network)
}

/// [`UNEVEN`], drawn out to five seconds, with its right output in `right`.
fn paced_scene() -> Scene {
    let scene = scene(&UNEVEN.replace("size = 1024", "size = 64, rate = 20000"));
    scene.expect(0, "reference network.toml right");
    scene
}
