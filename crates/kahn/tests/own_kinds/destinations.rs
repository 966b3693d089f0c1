//! Sinks that write outside the store: what they must define, and what their readers and destinations are told.

use std::path::{Path, PathBuf};
use std::{env, fs};

use kahn::Registry;
use kahn::prelude::*;
use kahn::process::engine::{JobRun, Scope, ScopeOwner};

use crate::IN;
use crate::scene::{Scene, eventually};

/// Keeps its last token in the file `last`, and has no `start`.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Startless {}

impl Kind for Startless {
    const NAME: &str = "startless";
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.sink(Size::AtMost(1));
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, (): &mut (), token: Token<u64>, _: &mut Writes) -> Result<()> {
        Ok(fs::write("last", token[0].to_string())?)
    }

    fn sync(&mut self, (): &()) -> Result<()> {
        Ok(())
    }
}

/// Makes a file for each token in a folder, which knows the latest run and lets no earlier one clear it.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Guarded {
    folder: PathBuf,
    #[serde(skip)]
    run: u64,
}

fn latest_run(folder: &Path) -> Option<u64> {
    fs::read_to_string(folder.with_extension("run")).ok()?.parse().ok()
}

impl Kind for Guarded {
    const NAME: &str = "guarded";
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        Startless {}.declare(declare)
    }

    fn open(&mut self) -> Result<()> {
        self.run = Scope::current().run().number;
        Ok(())
    }

    fn start(&mut self, (): &(), start: Start) -> Result<()> {
        ensure!(latest_run(&self.folder) <= Some(self.run), "a later run has begun");
        fs::write(self.folder.with_extension("run"), self.run.to_string())?;
        if start == Start::Fresh && self.folder.exists() {
            fs::remove_dir_all(&self.folder)?;
        }
        Ok(fs::create_dir_all(&self.folder)?)
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, (): &mut (), token: Token<u64>, _: &mut Writes) -> Result<()> {
        Ok(fs::write(self.folder.join(token[0].to_string()), "")?)
    }

    fn sync(&mut self, (): &()) -> Result<()> {
        Ok(())
    }
}

pub fn register(registry: &mut Registry) {
    registry.add::<Startless>().add::<Guarded>();
}

fn scene(count: &str, sink: &str) -> Scene {
    let network = format!(
        "name = 'job'
        channels = [{{ from = 'numbers', to = 'out' }}]
        [processes]
        numbers = {{ kind = 'count', {count} }}
        out = {{ {sink} }}"
    );
    Scene::new(env::current_exe().unwrap(), &network)
}

const GUARDED: &str = "kind = 'guarded', folder = 'rows'";

pub fn a_sink_without_a_start_fails_before_it_writes() {
    let scene = scene("tokens = 4", "kind = 'startless'");
    scene.expect(1, "run network.toml --workers 1").complains_of(&["`out`", "no `start`"]);
    assert!(!scene.path("last").exists());
}

pub fn output_elsewhere_is_not_read_as_empty() {
    let scene = scene("tokens = 4", GUARDED);
    scene.expect(0, "run network.toml --workers 1");
    scene.expect(2, "cat job out").complains_of(&["elsewhere"]);
}

pub fn a_destination_can_refuse_an_earlier_run() {
    let scene = scene("rate = 100", GUARDED);
    let (folder, _worker) = (scene.path("rows"), scene.start("worker --threads 1 --memory 128MiB"));
    scene.expect(0, "submit network.toml --workers 1");
    let first = eventually("a run", || latest_run(&folder));
    scene.expect(0, "cancel job");
    scene.expect(0, "submit network.toml --workers 1");
    eventually("a higher number", || latest_run(&folder).filter(|&run| run > first));
    // Until then the sink has no output anywhere, and `cat` rightly gives none.
    eventually("a row", || folder.join("0").exists().then_some(()));
    scene.expect(0, "cancel job");
    scene.expect(2, "cat job out").complains_of(&["elsewhere"]);

    let woken = ScopeOwner::new(JobRun { number: first, ..JobRun::default() });
    let refusal =
        woken.scope().enter(|| Trial::new(Guarded { folder, run: 0 }).feed(IN, [[0]]).run()).unwrap_err();
    assert!(format!("{refusal:#}").contains("a later run"), "{refusal:#}");
}
