//! Output that is not kept for ever.

use rustix::process::Signal;

use crate::scene::{eventually, signal};
use crate::{RUN, Scene, scene};

const NETWORK: &str = "
name = 'job'
channels = [{ from = 'numbers', to = 'copy' }, { from = 'copy.0', to = 'out' }, { from = 'copy.1', to = 'tap' }]
[processes]
numbers = { kind = 'count', tokens = 6000, size = 1024, rate = 1000, group = 'a' }
copy = { kind = 'fork', group = 'b' }
out = { kind = 'sink', group = 'c' }
tap = { kind = 'tail', bytes = '100KiB', group = 'c' }
";

fn stored_bytes(path: &std::path::Path) -> u64 {
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(file) if file.is_file() => file.len(),
        _ => stored_bytes(&entry.path()),
    };
    path.read_dir().into_iter().flatten().flatten().map(size).sum()
}

fn freed(scene: &Scene, sink: &str) -> u64 {
    scene.status("job")["sinks"][sink]["freed_bytes"].as_u64().unwrap()
}

#[test]
fn a_tail_and_a_freeing_export_leave_little_in_the_store() {
    let scene = scene(NETWORK);
    scene.expect(0, "reference network.toml right");
    let right = &scene.files("right")["out.bin"];
    let run = scene.start(RUN);
    scene.await_saved("job", "out", 1 << 20);
    eventually("a tail that is freed", || (freed(&scene, "tap") > 0).then_some(()));
    assert_eq!(freed(&scene, "out"), 0);

    scene.expect(0, "export job night --free");
    scene.expect(2, "cat job out --offset 0").complains_of(&["freed below"]);
    scene.expect(2, "export job night").complains_of(&["only copy"]);
    scene.expect(2, "export job right --free").complains_of(&["out.bin already"]);
    signal(run.workers()[0], Signal::KILL);
    scene.await_saved("job", "out", freed(&scene, "out"));
    scene.expect(0, "export job night --free");
    run.expect(0);

    let (rest, tap) = (scene.expect(0, "cat job out").out, scene.expect(0, "cat job tap").out);
    assert!(rest == right[freed(&scene, "out") as usize..]);
    assert!(right.ends_with(&tap) && (100 << 10..2 << 20).contains(&tap.len()), "{}", tap.len());
    scene.expect(0, "export job night --free");
    assert!(scene.files("night")["out.bin"] == *right);
    assert!(stored_bytes(&scene.path("kahn-store/objects")) < tap.len() as u64 + (500 << 10));
}
