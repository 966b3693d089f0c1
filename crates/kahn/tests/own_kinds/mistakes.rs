//! Ordinary mistakes in a user's stage, and in running one.

use std::collections::HashMap;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use kahn::Registry;
use kahn::prelude::*;

use crate::scene::{Running, Scene, eventually};
use crate::{IN, OUT, RUN};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema)]
enum Mistake {
    None,
    OwnField,
    OwnList,
    HashOrder,
    SkippedField,
    LargeSkippedField,
}

/// A sink that saves the sum of its values when they end.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Sum {
    mistake: Mistake,
    #[serde(skip)]
    sum: u64,
    #[serde(skip)]
    values: Vec<u64>,
}

#[derive(Default, Serialize, Deserialize)]
struct Summed {
    padding: Vec<u8>,
    has_ended: bool,
    sum: u64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_plain: bool,
}

impl Kind for Sum {
    const NAME: &str = "sum";
    type State = Option<Summed>;
    type Input = Option<Token<u64>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.sink(Size::AtMost(256));
        declare.state_bytes = if self.mistake == Mistake::LargeSkippedField { 10 << 20 } else { 0 };
        Ok(())
    }

    fn read(&self, state: &Self::State, reads: &mut Reads) -> Read<Self::Input> {
        if state.as_ref().is_some_and(|state| state.has_ended) { reads.end() } else { reads.read_or_none(IN) }
    }

    fn fire(&mut self, state: &mut Self::State, token: Self::Input, writes: &mut Writes) -> Result<()> {
        let state = state.get_or_insert_default();
        state.is_plain = !matches!(self.mistake, Mistake::SkippedField | Mistake::LargeSkippedField);
        state.padding.resize(if self.mistake == Mistake::LargeSkippedField { 2 << 20 } else { 0 }, 0);
        // Every variant changes its own fields, which is harmless unless the output depends on them.
        if let Some(token) = token {
            (state.sum, self.sum) = (state.sum + token[0], self.sum + token[0]);
            self.values.push(token[0]);
            return Ok(());
        }
        let saved = match self.mistake {
            Mistake::OwnField => vec![self.sum],
            Mistake::OwnList => vec![self.values.iter().sum()],
            Mistake::HashOrder => (0..32).zip(0..).collect::<HashMap<u64, u64>>().into_keys().collect(),
            _ => vec![state.sum],
        };
        writes.write(SAVED, Token::from_slice(&saved).cast());
        state.has_ended = true;
        Ok(())
    }
}

/// Passes its tokens on, and notes in a file how it was started.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Noting {
    paths: Vec<PathBuf>,
    label: String,
}

impl Kind for Noting {
    const NAME: &str = "noting";
    type State = u64;
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }

    fn start(&mut self, &passed: &u64, start: Start) -> Result<()> {
        let mut file = fs::File::options().append(true).create(true).open(&self.paths[0])?;
        Ok(writeln!(file, "{} {start:?} {}", self.label, passed.min(1))?)
    }

    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, passed: &mut u64, token: Token<u64>, writes: &mut Writes) -> Result<()> {
        *passed += 1;
        writes.write(OUT, token);
        Ok(())
    }

    fn sync(&mut self, _: &u64) -> Result<()> {
        Ok(())
    }
}

pub fn register(registry: &mut Registry) {
    registry.add::<Sum>().add::<Noting>();
}

fn summing(mistake: &str, tokens: u64) -> Scene {
    let network = format!(
        r#"name = "job"
        channels = [{{ from = "numbers", to = "culprit" }}]
        [processes]
        numbers = {{ kind = "count", start = 1, tokens = {tokens}, rate = 100 }}
        culprit = {{ kind = "sum", mistake = "{mistake}" }}"#
    );
    Scene::new(env::current_exe().unwrap(), &network)
}

/// The input outlasts the test, so the failure comes from a checkpoint, with no fault.
pub fn fails_at_a_checkpoint(mistake: &str, words: &str) {
    summing(mistake, 1 << 40).expect(1, RUN).complains_of(&["`culprit`", words]);
}

pub fn scratch_space_is_no_mistake() {
    let scene = summing("None", 200);
    scene.expect(0, RUN);
    assert_eq!(scene.expect(0, "cat job culprit").out, 20100u64.to_le_bytes());
}

fn noting(tokens: u64) -> Scene {
    let network = format!(
        r#"name = "job"
        channels = [{{ from = "numbers", to = "noting" }}, {{ from = "noting", to = "out" }}]
        [processes]
        numbers = {{ kind = "count", tokens = {tokens}, rate = 100 }}
        noting = {{ kind = "noting", paths = ["starts"], label = "text" }}
        out = {{ kind = "sink" }}"#
    );
    Scene::new(env::current_exe().unwrap(), &network)
}

fn starts(scene: &Scene) -> String {
    fs::read_to_string(scene.path("starts")).unwrap_or_default()
}

pub fn a_process_is_told_how_it_starts() {
    let scene = noting(1 << 40);
    scene.expect(0, "reference network.toml right --stop 3");
    // A run that is killed before its first checkpoint is followed by another fresh start.
    eventually("a restore", || {
        let (before, _run) = (starts(&scene), scene.start(RUN));
        eventually("a start", || (starts(&scene) != before).then_some(()));
        let has_restored = starts(&scene).ends_with("text Restored 1\n");
        std::thread::sleep(std::time::Duration::from_secs(if has_restored { 0 } else { 2 }));
        has_restored.then_some(())
    });
    assert!(starts(&scene).starts_with("text Reference 0\ntext Fresh 0\n"), "{}", starts(&scene));
}

pub fn a_relative_path_is_the_submitters() {
    let scene = noting(3);
    fs::create_dir(scene.path("elsewhere")).unwrap();
    scene.expect(0, "submit network.toml");
    let mut worker = scene.command("worker --threads 1 --memory 128MiB --store ../kahn-store");
    let _worker = Running::start(worker.current_dir(scene.path("elsewhere")));
    scene.expect(0, "wait job");
    assert_eq!(starts(&scene), "text Fresh 0\n");
    scene.expect(0, "submit network.toml");
}

pub fn another_build_needs_accepting() {
    let scene = noting(3);
    let rebuild = Command::new("sh")
        .args(["-c", r#"cp "$0" rebuilt && echo >> rebuilt"#])
        .arg(env::current_exe().unwrap())
        .current_dir(scene.path(""))
        .status();
    assert!(rebuild.unwrap().success());
    let rebuilt = |words: &str| {
        let mut command = Command::new(scene.path("rebuilt"));
        Running::start(command.args(words.split(' ')).current_dir(scene.path("")).env_remove("KAHN_STORE"))
    };
    scene.expect(0, "submit network.toml");
    rebuilt("submit network.toml").expect(2).complains_of(&["`noting`", "--accept-new-build"]);

    let _worker = rebuilt("worker --threads 1 --memory 128MiB");
    eventually("a cause", || scene.status("job")["cause"].as_str()?.contains("kinds").then_some(()));
    assert_eq!(starts(&scene), "");
    rebuilt("submit network.toml --accept-new-build").expect(0);
    scene.expect(0, "wait job");
    assert_eq!(scene.expect(0, "cat job out").out, [0u64, 1, 2].map(u64::to_le_bytes).concat());
}

/// Keeps a sum outside its state, and writes it only after the token `last`.
#[derive(Serialize, Deserialize, JsonSchema)]
struct LateSum {
    last: u64,
    #[serde(skip)]
    sum: u64,
}

impl Kind for LateSum {
    const NAME: &str = "late_sum";
    type State = ();
    type Input = u64;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<u64> {
        Ok(reads.read(IN)?[0])
    }

    fn fire(&mut self, (): &mut (), value: u64, writes: &mut Writes) -> Result<()> {
        self.sum += value;
        if value == self.last {
            writes.write(OUT, Token::from_slice(&[self.sum]));
        }
        Ok(())
    }
}

/// A worker's own trial ends long before that token.
pub fn a_trial_of_the_whole_input_finds_a_late_field() {
    let trial =
        |tokens: u64| Trial::new(LateSum { last: 19_999, sum: 0 }).feed(IN, (0..tokens).map(|it| [it]));
    assert!(trial(19_999).check().is_ok() && trial(20_000).run().is_ok());
    assert!(trial(20_000).check().is_err());
}
