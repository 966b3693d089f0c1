//! Each way in which a job stops, and reading what it saved.

use std::fs;

use crate::scene::Scene;
use crate::{DEADLOCK, RUN, UNEVEN, paced_scene, scene};

fn counting(tokens: u64, size: u64) -> Scene {
    scene(&format!(
        r#"name = "job"
        channels = [{{ from = "numbers", to = "out" }}]
        [processes]
        numbers = {{ kind = "count", start = 1234567890123, tokens = {tokens}, size = {size} }}
        out = {{ kind = "sink" }}"#
    ))
}

#[test]
fn an_artificial_deadlock_is_broken_and_the_output_is_right() {
    let scene = scene(UNEVEN);
    scene.expect(0, "reference network.toml right");
    assert!(scene.expect(0, RUN).text().contains("finished"));
    scene.assert_right("uneven");
    assert!(!scene.events("uneven", "grow").is_empty());

    let right = &scene.files("right")["out.bin"];
    assert!(scene.expect(0, "cat uneven out").out == *right);
    assert_eq!(scene.expect(0, "cat uneven out --offset 1KiB --length 13").out, right[1024..1037]);
    assert!(scene.expect(0, RUN).text().contains("finished already"));
    scene.expect(0, "wait uneven");
}

#[test]
fn a_true_deadlock_exits_3_with_its_cycle() {
    let scene = scene(DEADLOCK);
    scene.expect(3, "reference network.toml right");
    assert_eq!(scene.expect(3, RUN).error.matches("of pairs.0->split.0").count(), 1);
    scene.expect(3, RUN).complains_of(&["pairs", "split"]);
    scene.expect(3, "wait deadlock").complains_of(&["pairs", "split"]);
    scene.assert_right("deadlock");
}

#[test]
fn out_of_memory_exits_4_and_more_memory_resumes_it() {
    let scene = scene(&UNEVEN.replace("100000, size = 1024", "6000, size = \"32KiB\""));
    scene.expect(0, "reference network.toml right");
    scene
        .expect(4, "run network.toml --workers 1 --threads 1 --memory 64MiB")
        .complains_of(&["split", "join"]);
    assert_eq!(scene.status("uneven")["state"], "out_of_memory");
    scene.expect(0, "run network.toml --workers 1 --threads 1 --memory 512MiB");
    scene.assert_right("uneven");
}

#[test]
fn a_cancelled_job_exits_1_and_resumes() {
    let scene = paced_scene();
    let run = scene.start(RUN);
    scene.await_saved("uneven", "out", 0);
    scene.expect(0, "cancel uneven");
    run.expect(1).complains_of(&["cancelled"]);
    scene.expect(0, RUN);
    scene.assert_right("uneven");
}

#[test]
fn corrupt_output_is_named_and_not_shown() {
    // The log has no copy of tokens this long.
    let scene = counting(100, 64);
    scene.expect(0, RUN);
    let saved = scene.expect(0, "cat job out").out;
    // Gathered output may lie anywhere in an object, and a late gatherer leaves a second copy.
    let mut damaged = vec![];
    for file in walkdir::WalkDir::new(scene.path("kahn-store/objects")).into_iter().map(Result::unwrap) {
        let mut bytes = fs::read(file.path()).unwrap_or_default();
        if let Some(start) = bytes.windows(8).position(|word| word == &saved[..8]) {
            bytes[start + 3] ^= 1;
            fs::write(file.path(), bytes).unwrap();
            damaged.push(file.file_name().to_str().unwrap().to_owned());
        }
    }

    let said = scene.expect(1, "cat job out");
    said.complains_of(&["corrupt"]);
    assert!(damaged.iter().any(|name| said.error.contains(name)), "{damaged:?} not in: {}", said.error);
    assert!(said.out.is_empty());
    scene.expect(1, "export job saved");
    assert!(!scene.path("saved/out.bin").exists());
}

#[test]
fn a_few_bytes_of_output_are_read_from_the_log() {
    let scene = counting(3, 8);
    scene.expect(0, RUN);
    scene.expect(0, "export job before");
    let job = std::fs::read_dir(scene.path("kahn-store/objects/jobs")).unwrap().next().unwrap().unwrap();
    std::fs::remove_dir_all(job.path().join("output")).unwrap();
    scene.expect(0, "export job after");
    let [before, after] =
        ["before/out.bin", "after/out.bin"].map(|it| std::fs::read(scene.path(it)).unwrap());
    assert_eq!((after.len(), after), (24, before));
}
