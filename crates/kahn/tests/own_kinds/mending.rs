//! A stage that panics, and whose fix changes its output.

use std::io::Write;
use std::process::Stdio;

use kahn::prelude::*;

use crate::scene::Scene;
use crate::{IN, OUT};

/// Writes the running total of its input, times a factor. It panics half way through a firing at one value.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Total {
    factor: u64,
    panic_at: Option<u64>,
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

    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, total: &mut u64, token: Token<u64>, writes: &mut Writes) -> Result<()> {
        *total += token[0];
        assert_ne!(Some(token[0]), self.panic_at);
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
