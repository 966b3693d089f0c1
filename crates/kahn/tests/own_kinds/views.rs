//! A view of a kind of one's own.

use kahn::Registry;
use kahn::prelude::*;
use kahn::process::view::{Figure, Saved, View};

use crate::scene::{Scene, eventually};
use crate::{IN, OUT};

/// Passes its values on. Its view raises an alarm when the last that is saved is over a limit, or panics without one.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Gauge {
    limit: Option<u64>,
}

impl Kind for Gauge {
    const NAME: &str = "gauge";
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

    fn fire(&mut self, (): &mut (), value: Token<u64>, writes: &mut Writes) -> Result<()> {
        writes.write(OUT, value);
        Ok(())
    }
}

impl View for Gauge {
    fn figures(&self, _: &mut dyn Saved, _: usize) -> Result<Vec<Figure>> {
        Ok(vec![])
    }

    fn alarms(&self, saved: &mut dyn Saved) -> Result<Vec<String>> {
        let (limit, (first, values)) = (self.limit.unwrap(), saved.last_rows::<u64>("out", 1, 3)?);
        ensure!(values.iter().copied().eq(first..first + values.len() as u64), "wrong rows");
        let is_over = values.last() > Some(&limit);
        Ok(is_over.then(|| format!("{} is over {limit}", saved.process())).into_iter().collect())
    }
}

pub fn register(registry: &mut Registry) {
    registry.add::<Gauge>().add_view::<Gauge>();
}

pub fn an_alarm_is_in_the_verdict_and_a_panic_is_not_fatal() {
    let panic = "the view of `dial`: panicked: called `Option::unwrap()` on a `None` value";
    for (limit, health, reasons) in [
        (", limit = 10", "bad_data", &["dial is over 10"][..]),
        (", limit = 9999", "healthy", &[]),
        ("", "unchecked", &[panic]),
    ] {
        let network = format!(
            r#"name = "job"
            channels = [{{ from = "clock", to = "dial" }}, {{ from = "dial", to = "out" }}]
            [processes]
            clock = {{ kind = "count", rate = 20 }}
            dial = {{ kind = "gauge"{limit} }}
            out = {{ kind = "sink" }}"#
        );
        let scene = Scene::new(std::env::current_exe().unwrap(), &network);
        let _run = scene.start("run network.toml --workers 1 --threads 1");
        scene.await_saved("job", "out", 8 * 12);
        let verdict = serde_json::json!({ "health": health, "reasons": reasons });
        eventually("the verdict", || (scene.status("job")["verdict"] == verdict).then_some(()));
    }
}
