//! A stage that panics or hangs, and whose fix changes its output.

use std::io::Write;
use std::process::Stdio;

use kahn::prelude::*;

use crate::scene::Scene;
use crate::{IN, OUT};

/// Writes the running total of its input, times a factor. It panics or hangs half way through a firing at one value.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Total {
    factor: u64,
    panic_at: Option<u64>,
    hang_at: Option<u64>,
    #[serde(default)]
    must_be_fresh: bool,
}

impl Kind for Total {
    const NAME: &str = "total";
    type State = u64;
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }

    fn start(&mut self, _: &u64, start: Start) -> Result<()> {
        ensure!(start != Start::Restored || !self.must_be_fresh, "it has never run, but is told that it has");
        Ok(())
    }

    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, total: &mut u64, token: Token<u64>, writes: &mut Writes) -> Result<()> {
        *total += token[0];
        assert_ne!(Some(token[0]), self.panic_at);
        while Some(token[0]) == self.hang_at {
            std::thread::park();
        }
        writes.write(OUT, Token::from_slice(&[*total * self.factor]));
        Ok(())
    }
}

pub fn a_failed_job_goes_on_from_the_failing_firing() {
    let network = |params: &str| {
        format!(
            "name = 'job'
            channels = [{{ from = 'fed', to = 'sum' }}, {{ from = 'sum', to = 'out' }}]
            [processes]
            fed = {{ kind = 'live', size = 8, group = 'a' }}
            sum = {{ kind = 'total', {params}, group = 'b' }}
            out = {{ kind = 'sink', group = 'a' }}"
        )
    };
    let scene = Scene::new(std::env::current_exe().unwrap(), &network("factor = 1, panic_at = 700"));
    scene.expect(0, "submit network.toml --workers 2");
    let _workers = [(); 2].map(|()| scene.start("worker --threads 1 --memory 128MiB"));
    let mut feeder = scene.command("feed job fed").stdin(Stdio::piped()).spawn().unwrap();
    let mut feed = |values: std::ops::Range<u64>| {
        feeder.stdin.as_mut().unwrap().write_all(bytemuck::cast_slice(&Vec::from_iter(values))).unwrap()
    };
    feed(0..700);
    scene.await_saved("job", "out", 8 * 699);
    feed(700..900);
    scene.expect(1, "wait job").complains_of(&["process `sum` failed"]);
    scene.expect(0, "export job kept --input");
    let kept: Vec<u64> = bytemuck::pod_collect_to_vec(&scene.files("kept")["fed.bin"]);
    assert!(kept[0] <= 700 && kept.contains(&700) && kept.is_sorted_by(|one, next| one + 1 == *next));
    feed(900..1000);

    scene.write_network(&network("factor = 2"));
    scene.expect(0, "submit network.toml --mend");
    assert!(feeder.wait().unwrap().success());
    scene.expect(0, "wait job");
    let saved: Vec<u64> = bytemuck::pod_collect_to_vec(&scene.expect(0, "cat job out").out);
    assert!(
        saved.into_iter().eq((0..1000).map(|last| last * (last + 1) / 2 * if last < 700 { 1 } else { 2 }))
    );
}

/// A live source, and for each of these parameters a `total` with a sink.
fn copies(params: &[String]) -> String {
    let (mut channels, mut processes) = (String::new(), String::new());
    for (n, params) in params.iter().enumerate() {
        channels +=
            &format!(", {{ from = 'split.{n}', to = 'sum_{n}' }}, {{ from = 'sum_{n}', to = 'out_{n}' }}");
        processes +=
            &format!("sum_{n} = {{ kind = 'total', factor = 1{params} }}\nout_{n} = {{ kind = 'sink' }}\n");
    }
    format!(
        "name = 'job'
        channels = [{{ from = 'fed', to = 'split' }}{channels}]
        [processes]
        fed = {{ kind = 'live', size = 8 }}
        split = {{ kind = 'fork' }}
        {processes}"
    )
}

/// Feeds the numbers up to `end`, of which the job skips those that it has.
fn feed_up_to(scene: &Scene, end: u64, flags: &str) {
    let mut feeder = scene.command(&format!("feed job fed {flags}")).stdin(Stdio::piped()).spawn().unwrap();
    feeder.stdin.take().unwrap().write_all(bytemuck::cast_slice(&Vec::from_iter(0..end))).unwrap();
    assert!(feeder.wait().unwrap().success());
}

/// Runs the first network on 600 numbers, then on 900, and after `then` mends it into the second for the rest of 1000.
fn mend_copies(old: &[String], new: &[String], then: impl Fn(&Scene)) -> Scene {
    let scene = Scene::new(std::env::current_exe().unwrap(), &copies(old));
    scene.expect(0, "submit network.toml");
    let _worker = scene.start("worker --threads 1 --memory 128MiB");
    feed_up_to(&scene, 600, "--keep-open");
    (0..old.len()).for_each(|n| _ = scene.await_saved("job", &format!("out_{n}"), 8 * 599));
    feed_up_to(&scene, 900, "--keep-open");
    then(&scene);
    scene.write_network(&copies(new));
    // Copies that change together might have swapped keys.
    scene.expect(
        0,
        &format!("submit network.toml --mend{}", " --keep-state sum_*".repeat((old.len() > 1).into())),
    );
    feed_up_to(&scene, 1000, "");
    scene.expect(0, "wait job");
    for n in 0..old.len() {
        let saved: Vec<u64> = bytemuck::pod_collect_to_vec(&scene.expect(0, &format!("cat job out_{n}")).out);
        assert!(saved.into_iter().eq((0..1000).map(|last| last * (last + 1) / 2)));
    }
    scene
}

pub fn copies_that_fail_at_different_tokens_are_mended_together() {
    let old = Vec::from_iter((0..12).map(|n| format!(", panic_at = {}", 601 + n * 7 % 12)));
    mend_copies(&old, &vec![String::new(); 12], |scene| _ = scene.expect(1, "wait job"));
}

pub fn a_quick_stage_that_hangs_is_mended() {
    mend_copies(&[", hang_at = 700".into()], &[String::new()], |scene| _ = scene.await_stall("job", "sum_0"));
}

pub fn a_stage_that_a_mend_adds_starts_fresh() {
    let new = [String::new(), ", must_be_fresh = true".into()];
    let scene = mend_copies(&new[..1], &new, |scene| _ = scene.await_saved("job", "out_0", 8 * 899));
    assert_eq!(scene.status("job")["sinks"]["out_1"]["saved_bytes"], 800);
}

/// Deals tokens by their values.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct ByValue {
    parts: usize,
}

impl Kind for ByValue {
    const NAME: &str = "by_value";
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        for part in 0..self.parts {
            declare.output(Out::<u64>::new(part, ""), Size::Exactly(8));
        }
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, (): &mut (), token: Token<u64>, writes: &mut Writes) -> Result<()> {
        writes.write(Out::new(token[0] as usize % self.parts, ""), token);
        Ok(())
    }
}

pub fn another_number_of_parts_needs_a_word_on_their_states() {
    let parts = |parts| {
        copies(&vec![String::new(); parts]).replace("'fork'", &format!("'by_value', parts = {parts}"))
    };
    let scene = Scene::new(std::env::current_exe().unwrap(), &parts(2));
    scene.expect(0, "submit network.toml");
    let _worker = scene.start("worker --threads 1 --memory 128MiB");
    feed_up_to(&scene, 100, "--keep-open");
    (0..2).for_each(|part| _ = scene.await_saved("job", &format!("out_{part}"), 8 * 49));
    for count in [1, 3] {
        scene.write_network(&parts(count));
        scene
            .expect(2, "submit network.toml --mend")
            .complains_of(&["--afresh 'sum_*'", "--keep-state 'sum_*'"]);
    }
    scene.expect(2, "submit network.toml --mend --keep-state sun_*").complains_of(&["no process `sun_*`"]);
    scene.expect(2, "submit network.toml --mend --keep-state sum_0");
    scene.expect(0, "submit network.toml --mend --keep-state sum_0 --afresh sum_1");
}

pub fn whatever_picks_a_part_needs_a_word_on_their_states() {
    let hashed = |split: &str, amount: u64| {
        let network = copies(&vec![String::new(); 2]).replace("'fork'", split);
        let network = network.replace("to = 'split' }", "to = 'hash' }, { from = 'hash', to = 'split' }");
        format!("{network}hash = {{ kind = 'add', amount = {amount} }}\n")
    };
    let filtered = |amount, low: u64| {
        (0..2).fold(hashed("'fork'", amount), |network, n| {
            let through = format!("to = 'pick_{n}' }}, {{ from = 'pick_{n}', to = 'sum_{n}' }}");
            let (network, low) = (network.replace(&format!("to = 'sum_{n}' }}"), &through), (low + n) % 2);
            format!(
                "{network}pick_{n} = {{ kind = 'filter', modulus = 2, low = {low}, high = {} }}\n",
                low + 1
            )
        })
    };
    for (old, new) in [
        (hashed("'by_value', parts = 2", 0), hashed("'by_value', parts = 2", 1)),
        (hashed("'deal', counts = [1, 1]", 0), hashed("'deal', counts = [2, 1]", 0)),
        (hashed("'deal'", 0), hashed("'deal'", 0).replace("split", "dealer")),
        (filtered(0, 0), filtered(1, 0)),
        (filtered(0, 0), filtered(0, 1)),
    ] {
        let scene = Scene::new(std::env::current_exe().unwrap(), &old);
        scene.expect(0, "submit network.toml");
        let _worker = scene.start("worker --threads 1 --memory 128MiB");
        feed_up_to(&scene, 100, "--keep-open");
        (0..2).for_each(|part| _ = scene.await_saved("job", &format!("out_{part}"), 8 * 49));
        scene.write_network(&new);
        scene.expect(2, "submit network.toml --mend").complains_of(&["--keep-state 'sum_*'"]);
        scene.expect(0, "submit network.toml --mend --keep-state sum_*");
    }
}
