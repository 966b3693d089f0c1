//! Networks of hundreds of processes and few tokens: longer than any one probe describes.

use serde_json::json;

use super::{Builder, ports};
use crate::{pick, spread};

impl Builder<'_> {
    pub(super) fn make_long(&mut self) {
        let stages = self.random.u32(200..450);
        // Groups scatter the stages, so that nearly every channel crosses to another worker.
        self.groups = pick(self.random, &[0, self.groups]);
        match self.random.u32(..5) {
            0 => self.taps(stages),
            1 => self.emptied_loop(stages),
            2 => self.long_branch(stages),
            3 => self.series(stages / 5),
            _ => {
                let source = self.add("count", json!({ "tokens": 6 }), []);
                self.streams.push(source);
                self.starve();
                let starved = self.streams.remove(0);
                let end = self.line(starved, stages, 0);
                self.streams.push(end);
            }
        }
    }

    /// Stages in a row. If `tap` is not 0, one in so many also feeds a sink.
    fn line(&mut self, mut stream: String, stages: u32, tap: u32) -> String {
        for stage in 0..stages {
            stream = if stage.checked_rem(tap) == Some(0) {
                let fork = self.add("fork", json!({}), [stream]);
                self.add("sink", json!({}), [format!("{fork}.1")]);
                format!("{fork}.0")
            } else {
                self.add("add", json!({}), [stream])
            };
        }
        stream
    }

    /// Many sinks along one chain, behind a source that is mostly quiet.
    fn taps(&mut self, stages: u32) {
        let rate = 1e3 / spread(self.random, 2000, 12_000) as f64;
        let source = self.add("count", json!({ "tokens": 2, "rate": rate }), []);
        let tap = self.random.u32(2..8);
        let end = self.line(source, stages, tap);
        self.streams.push(end);
    }

    /// A long loop that loses its only token.
    fn emptied_loop(&mut self, stages: u32) {
        let source = self.add("count", json!({ "tokens": 9 }), []);
        let zip = self.add("zip", json!({}), [source]);
        let fork = self.add("fork", json!({}), [zip.clone()]);
        let lossy = self.add("slice", json!({ "skip": 1 }), [format!("{fork}.0")]);
        let tap = pick(self.random, &[0, 5, 50]);
        let end = self.line(lossy, stages, tap);
        self.network.connect_named(end, format!("{zip}.1")).initial(0..self.random.u64(1..4));
        self.streams.push(format!("{fork}.1"));
    }

    /// A fork with one late branch, and a long way round.
    fn long_branch(&mut self, stages: u32) {
        let (late_by, tap) = (self.random.u32(3..30), pick(self.random, &[0, 10]));
        let source = self.add("count", json!({ "tokens": late_by + 3 }), []);
        let fork = self.add("fork", json!({}), [source]);
        let late = self.add("slice", json!({ "skip": late_by }), [format!("{fork}.0")]);
        let late = self.line(late, stages, tap);
        let zip = self.add("zip", json!({}), [late, format!("{fork}.1")]);
        self.streams.push(zip);
    }

    /// Stages that each swap two runs of tokens, and so each deadlock in turn.
    fn series(&mut self, stages: u32) {
        let mut stream = self.add("count", json!({ "tokens": 10 }), []);
        self.network.capacity = Some(kahn_network::ByteSize(1));
        for _ in 0..stages {
            let deal = self.add("deal", json!({ "counts": [5, 5] }), [stream]);
            stream = self.add(
                "gather",
                json!({ "counts": [5, 5] }),
                ports(&deal, 2).collect::<Vec<_>>().into_iter().rev(),
            );
        }
        self.streams.push(stream);
    }
}
