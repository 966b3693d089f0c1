//! A stage's code may block or go wrong anywhere, and only its own job suffers.

use kahn::Registry;
use kahn::prelude::*;

use crate::scene::{Scene, eventually};
use crate::{IN, OUT};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema)]
enum Call {
    Read,
    Fire,
    Sync,
    Drop,
}

/// A sink that, once it has been quick for 500 tokens, blocks for ever in one call.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Blocking {
    blocks_in: Option<Call>,
    #[serde(skip)]
    tokens: u64,
}

impl Blocking {
    fn enter(&self, call: Call) {
        if self.tokens >= 500 {
            let thread = std::thread::current();
            assert!(thread.name().unwrap().starts_with("lane"), "called on {:?}", thread.name());
            if self.blocks_in == Some(call) {
                std::thread::sleep(std::time::Duration::MAX);
            }
        }
    }
}

impl Kind for Blocking {
    const NAME: &str = "blocking";
    type State = ();
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.sink(Size::AtMost(1));
        Ok(())
    }

    fn start(&mut self, (): &(), _: Start) -> Result<()> {
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<()> {
        self.enter(Call::Read);
        reads.read(IN).map(drop)
    }

    fn fire(&mut self, (): &mut (), (): (), _: &mut Writes) -> Result<()> {
        self.enter(Call::Fire);
        self.tokens += 1;
        Ok(())
    }

    fn sync(&mut self, (): &()) -> Result<()> {
        self.enter(Call::Sync);
        Ok(())
    }
}

impl Drop for Blocking {
    fn drop(&mut self) {
        self.enter(Call::Drop);
    }
}

/// Passes tokens on in long firings. Its codec keeps only a token's first two bytes.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Slow {
    milliseconds: u64,
}

impl Kind for Slow {
    const NAME: &str = "slow";
    const CODECS: &[Codec] = &[Codec {
        outputs: 0..1,
        pack: |token, packed| packed.extend(&token[..2]),
        unpack: |packed, token| token[..2].copy_from_slice(packed),
    }];
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, (): &mut (), token: Token<u64>, writes: &mut Writes) -> Result<()> {
        std::thread::sleep(std::time::Duration::from_millis(self.milliseconds));
        writes.write(OUT, token);
        Ok(())
    }
}

/// A sink that saves nothing.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Ahead<const IS_TRUSTED: bool> {
    /// It waits for every so many tokens to take its snapshots, and is then ahead of its writer.
    every: u64,
}

impl<const IS_TRUSTED: bool> Kind for Ahead<IS_TRUSTED> {
    const NAME: &str = if IS_TRUSTED { "ahead" } else { "outside" };
    type State = u64;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.sink(Size::AtMost(1));
        Ok(())
    }

    fn read(&self, _: &u64, reads: &mut Reads) -> Read<()> {
        reads.read(IN).map(drop)
    }

    fn fire(&mut self, tokens: &mut u64, (): (), _: &mut Writes) -> Result<()> {
        *tokens += 1;
        Ok(())
    }

    fn is_cheap_to_save(&self, tokens: &u64) -> bool {
        tokens.is_multiple_of(self.every)
    }
}

/// Call it before any kind that should not be trusted is added. A built-in sink's input is not checked in the log.
pub fn register(registry: &mut Registry) {
    registry.add::<Ahead<true>>().trust_all().mark_built_in();
    registry.add::<Blocking>().add::<Slow>().add::<Ahead<false>>();
}

/// A job whose processes, given as TOML tables, form one line.
fn line(name: &str, processes: &[(&str, &str)]) -> String {
    let channels =
        processes.windows(2).map(|pair| format!("{{ from = '{}', to = '{}' }},", pair[0].0, pair[1].0));
    let tables = processes.iter().map(|(name, table)| format!("{name} = {{ {table} }}\n"));
    format!(
        "name = '{name}'\nchannels = [{}]\n[processes]\n{}",
        String::from_iter(channels),
        String::from_iter(tables)
    )
}

fn scene(network: &str) -> Scene {
    Scene::new(std::env::current_exe().unwrap(), network)
}

const WORKER: &str = "worker --threads 1 --memory 128MiB";
const SINK: (&str, &str) = ("out", "kind = 'sink'");

pub fn a_blocked_stage_holds_up_only_its_job(call: &str) {
    let scene = scene(&line("good", &[("numbers", "kind = 'count', rate = 100"), SINK]));
    let _worker = scene.start(WORKER);
    scene.expect(0, "submit network.toml");
    let source = if call == "Drop" { "kind = 'count', tokens = 600" } else { "kind = 'count', rate = 1000" };
    scene.write_network(&line(
        "bad",
        &[("numbers", source), ("culprit", &format!("kind = 'blocking', blocks_in = '{call}'"))],
    ));
    scene.expect(0, "submit network.toml");
    scene.await_stall("bad", "process `culprit`");
    eventually("the cause", || {
        scene.status("bad")["stall"]["cause"].as_str()?.contains("`culprit`").then_some(())
    });
    let saved = scene.await_saved("good", "out", 0);
    scene.await_saved("good", "out", saved + 800);

    scene.expect(0, "cancel bad");
    scene.write_network(&line("next", &[("numbers", "kind = 'count', tokens = 5"), SINK]));
    scene.expect(0, "submit network.toml");
    scene.expect(0, "wait next");
    assert_eq!(scene.status("bad")["state"], "cancelled");
}

/// Orders for a checkpoint come while the lane is in a long firing, and so are opened by another thread.
pub fn a_sink_is_synced_on_its_lane() {
    let network = r#"name = "job"
        channels = [{ from = "many", to = "outside" }, { from = "few", to = "nap" }, { from = "nap", to = "out" }]
        [processes]
        many = { kind = "count", tokens = 6000, rate = 2000 }
        outside = { kind = "blocking" }
        few = { kind = "count", tokens = 60 }
        nap = { kind = "slow", milliseconds = 50 }
        out = { kind = "sink" }"#;
    scene(network).expect(0, "run network.toml --workers 1 --threads 1 --memory 128MiB");
}

pub fn a_codec_is_used_between_machines_and_must_lose_nothing() {
    let scene = scene("");
    let _workers = [1, 2].map(|host| scene.start(&format!("{WORKER} --listen 127.0.0.{host}:0")));
    let submit = |name: &str, start: u64| {
        let source = format!("kind = 'count', tokens = 300, start = {start}, group = 'a'");
        let packer = ("packer", "kind = 'slow', milliseconds = 0, group = 'a'");
        scene.write_network(&line(
            name,
            &[("numbers", &source), packer, ("out", "kind = 'sink', group = 'b'")],
        ));
        scene.expect(0, "submit network.toml --workers 2");
    };
    submit("small", 0);
    scene.expect(0, "wait small");
    assert_eq!(scene.expect(0, "cat small out").out, Vec::from_iter((0..300).flat_map(u64::to_le_bytes)));
    submit("large", 65_500);
    scene.expect(1, "wait large").complains_of(&["codec of kind `slow`", "other bytes"]);
}

/// The culprit adds its OS process's id. Nothing is saved, so only a checksum of tokens can show it.
pub fn a_replay_that_saves_nothing_is_checked(reader: &str, words: &[&str]) {
    let source = ("numbers", "kind = 'count', rate = 50, group = 'a'");
    let culprit = ("culprit", "kind = 'faulty', panic_at = 1000000, counts = false, group = 'a'");
    let scene = scene(&line("job", &[source, culprit, ("late", reader)]));
    crate::kill_until_it_fails(&scene, words, || ());
}
