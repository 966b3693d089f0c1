//! Random networks, built by applying random moves to a pool of loose streams.

mod long;

use std::collections::BTreeMap;

use fastrand::Rng;
use kahn_network::{ByteSize, Network};
use kahn_protocol::time::{MILLISECOND, SECOND, Time};
use serde_json::{Value, json};

use crate::{pick, spread};

const FOR_EVER: u64 = 1 << 40;

/// What a live source is fed.
#[derive(Clone)]
pub struct Feed {
    pub bytes: Vec<u8>,
    /// When each length has arrived, in order. The stream ends with the last.
    pub arrivals: Vec<(Time, u64)>,
}

struct Builder<'a> {
    random: &'a mut Rng,
    network: Network,
    feeds: BTreeMap<String, Feed>,
    /// Outputs that have no channel yet.
    streams: Vec<String>,
    /// Inputs that get their channel last, so that it may run backwards.
    loops: Vec<String>,
    job: usize,
    groups: u32,
    sizes: &'static [u64],
    span: Option<Time>,
}

/// Draws a network for this many workers, and the feeds of its live sources.
pub fn draw(
    random: &mut Rng,
    job: usize,
    (workers, span): (u32, Option<Time>),
    sizes: &'static [u64],
) -> (Network, BTreeMap<String, Feed>) {
    let mut network = Network::new(job.to_string());
    network.capacity = pick(random, &[Some(1), Some(1), Some(24), Some(64), Some(1024), None]).map(ByteSize);
    let groups = pick(random, &[0, workers, workers, workers + 2]);
    let (feeds, streams, loops) = Default::default();
    let mut builder = Builder { random, network, feeds, streams, loops, job, groups, sizes, span };
    if builder.random.u32(..100) == 0 {
        builder.make_long();
    } else {
        (0..spread(builder.random, 1, 12)).for_each(|_| builder.make_move());
    }
    builder.tie_up();
    (builder.network, builder.feeds)
}

impl Builder<'_> {
    fn make_move(&mut self) {
        let (ways, size) = (self.random.usize(2..=3), pick(self.random, self.sizes));
        match self.random.u32(..22) {
            0..=2 => self.stage("fork", json!({}), 1, ways),
            3 => {
                let counts = self.counts(ways);
                self.stage("deal", json!({ "counts": counts }), 1, ways);
            }
            4 => self.stage("switch", json!({}), 2, ways),
            5..=7 => self.join(ways),
            8..=10 => self.edit(),
            11..=13 => {
                let branches = self.fork(ways);
                let others = std::mem::replace(&mut self.streams, branches);
                self.edit();
                self.join(ways);
                self.streams.extend(others);
            }
            14 | 15 => {
                let (reads, writes) = (self.random.u32(1..=6), self.random.u32(1..=6));
                let (inputs, outputs) = (self.random.usize(1..=2), self.random.usize(1..=2));
                self.stage(
                    "churn",
                    json!({ "reads": reads, "writes": writes, "size": size }),
                    inputs,
                    outputs,
                );
            }
            16 | 17 => {
                let (counts, input) = (self.counts(2), self.take());
                let kind = pick(self.random, &["zip", "zip", "gather"]);
                let name = self.add(kind, json!({ "counts": counts }), [input]);
                self.loops.push(format!("{name}.1"));
                let fork = self.add("fork", json!({}), [name]);
                self.streams.extend(ports(&fork, 2));
            }
            18 => self.starve(),
            19 => self.comb(),
            20 if self.random.bool() => self.hoard(),
            21 if self.random.u32(..4) == 0 => self.linger(),
            _ => {
                let source = self.source();
                self.streams.push(source);
            }
        }
    }

    fn join(&mut self, ways: usize) {
        let kind = pick(self.random, &["zip", "zip", "gather", "merge", "select"]);
        let params =
            if matches!(kind, "zip" | "gather") { json!({ "counts": self.counts(ways) }) } else { json!({}) };
        self.stage(kind, params, ways, 1);
    }

    fn edit(&mut self) {
        let (random, sizes) = (&mut *self.random, self.sizes);
        let (kind, params) = match random.u32(..7) {
            0 => ("filter", json!({ "modulus": 10, "high": random.u32(1..10) })),
            1 | 2 => ("slice", json!({ "skip": spread(random, 1, 150) })),
            3 => ("slice", json!({ "skip": random.u32(..20), "take": random.u32(..40) })),
            4 => ("repeat", json!({ "times": random.u32(2..=3) })),
            5 => ("map", json!({ "mul": random.u32(..) | 1, "add": 5, "size": pick(random, sizes) })),
            _ => return self.line_of_adds(),
        };
        self.stage(kind, params, 1, 1);
    }

    /// Neighbours that edit in place pass whole pages of short tokens on.
    fn line_of_adds(&mut self) {
        let mut stream = self.take();
        let (length, groups) = (pick(self.random, &[1, 1, 3, 6]), self.groups);
        if length > 1 {
            stream = self.add("map", json!({ "size": 1024 }), [stream]);
            // Groups would scatter the line over the workers.
            self.groups = 0;
        }
        for _ in 0..length {
            let amount = self.random.u32(..);
            stream = self.add("add", json!({ "amount": amount }), [stream]);
        }
        self.groups = groups;
        self.streams.push(stream);
    }

    /// Like queues that all wait on one late stream.
    fn comb(&mut self) {
        let (teeth, skip) = (pick(self.random, &[3, 4, 5, 6, 3, 4, 5, 6, 32]), spread(self.random, 2, 40));
        let mut branches = self.fork(teeth + 1);
        branches[0] = self.add("slice", json!({ "skip": skip }), [branches[0].clone()]);
        let zip = self.add("zip", json!({}), branches);
        self.streams.push(zip);
    }

    /// One branch of a fork leads to a reader that is busy with something else, for long or for ever.
    fn starve(&mut self) {
        let mut branches = self.fork(2);
        let neglected = branches.remove(self.random.usize(..2));
        self.streams.append(&mut branches);
        if self.random.u32(..4) > 0 {
            let rate = 1e3 / spread(self.random, 500, 9000) as f64;
            let quiet = self.add("count", json!({ "tokens": 2, "rate": rate }), []);
            let gather = self.add("gather", json!({ "counts": [2, 1] }), [quiet, neglected]);
            self.streams.push(gather);
        } else {
            let endless = self.add("count", json!({}), []);
            let busy = self.add("gather", json!({ "counts": [FOR_EVER, 1] }), [endless, neglected]);
            if self.random.bool() {
                return self.waste(busy);
            }
            let nothing = self.add("slice", json!({ "skip": FOR_EVER }), [busy]);
            self.ignore(nothing);
        }
    }

    /// A backlog of many pages that outlives several checkpoints, while a stage that edits in place passes
    /// some of it on.
    fn linger(&mut self) {
        let (gulp, rounds, size) =
            (40, self.random.u64(10..20), pick(self.random, &[1016, 1016, 1016, 2048]));
        let (tokens, seconds) = (gulp * rounds, self.random.u64(4..9));
        let source =
            self.add("count", json!({ "tokens": tokens, "size": size, "rate": tokens / seconds }), []);
        let clock = self.add("count", json!({ "tokens": rounds, "rate": rounds as f64 / 20.0 }), []);
        // Left to placement, these two mostly share a thread.
        let groups = std::mem::take(&mut self.groups);
        let add = self.add("add", json!({}), []);
        let zip = self.add("zip", json!({ "counts": [1, gulp] }), [clock]);
        self.groups = groups;
        self.network.connect_named(source, &add).capacity(tokens * size);
        self.network.connect_named(add, format!("{zip}.1")).capacity(self.random.u64(16 << 10..20 << 10));
        self.streams.push(zip);
    }

    /// A backlog without end, on a cycle that no sink ever waits on.
    fn hoard(&mut self) {
        let size = pick(self.random, self.sizes);
        let endless = self.add("count", json!({ "size": size }), []);
        let fork = self.add("fork", json!({}), [endless]);
        let nothing = self.add("slice", json!({ "skip": FOR_EVER }), [format!("{fork}.0")]);
        let zip = self.add("zip", json!({}), [nothing, format!("{fork}.1")]);
        self.ignore(zip);
    }

    /// Ends a stream at a port that is never read. A sink could be reached from there, so it is not stopped.
    fn ignore(&mut self, stream: String) {
        let (control, wanted) = (self.add("count", json!({ "step": 0 }), []), self.take());
        let select = self.add("select", json!({}), [control, wanted, stream]);
        self.streams.push(select);
    }

    /// Ends a stream in a loop from which no sink can be reached.
    fn waste(&mut self, stream: String) {
        let zip = self.add("zip", json!({}), [stream]);
        self.network.connect_named(&zip, format!("{zip}.1")).initial(0..self.random.u64(..4));
    }

    fn tie_up(&mut self) {
        for input in std::mem::take(&mut self.loops) {
            let (output, initial) = (self.take(), pick(self.random, &[0, 1, 1, 2, 5, 5, 60]));
            self.network.connect_named(output, input).initial(0..initial);
        }
        let last = self.take();
        self.add("sink", json!({}), [last]);
        for stream in std::mem::take(&mut self.streams) {
            match self.random.u32(..10) {
                0 => self.waste(stream),
                1..=3 => {
                    let take = spread(self.random, 1, 200);
                    let slice = self.add("slice", json!({ "take": take }), [stream]);
                    self.add("sink", json!({}), [slice]);
                }
                _ if self.network.processes.len().is_multiple_of(3) => {
                    drop(self.add("tail", json!({ "bytes": 200, "seconds": 2 }), [stream]))
                }
                _ => drop(self.add("sink", json!({}), [stream])),
            }
        }
    }

    fn source(&mut self) -> String {
        let least = if self.span.is_some() { 40 } else { 8 };
        let (tokens, size) = (spread(self.random, least, 250), pick(self.random, self.sizes));
        let mut params =
            json!({ "seed": self.random.u32(..), "run": pick(self.random, &[1, 1, 20]), "size": size });
        match self.random.u32(..10) {
            0 => return self.live_source(tokens, size),
            1 | 2 => {}
            3 | 4 if self.span.is_some() => return self.live_source(tokens, size),
            _ => params["tokens"] = json!(tokens),
        }
        if let Some(span) = self.span {
            params["rate"] = json!((tokens * SECOND) as f64 / span as f64);
        } else if self.random.u32(..3) == 0 {
            params["rate"] = json!(tokens * 1000 / spread(self.random, 200, 3000));
        }
        self.add("random", params, [])
    }

    fn live_source(&mut self, tokens: u64, size: u64) -> String {
        let name = self.add("live", json!({ "size": size }), []);
        let mut bytes = vec![0; (tokens * size - self.random.u64(..size)) as usize];
        self.random.fill(&mut bytes);
        let (mut arrivals, mut time, mut length) = (vec![], 0, 0);
        while length < bytes.len() as u64 {
            let most = if self.random.u32(..8) == 0 { 9 * SECOND } else { SECOND / 2 };
            let (most, parts) = self.span.map_or((most, 2), |span| (span / 8, 16));
            time += spread(self.random, 10 * MILLISECOND, most);
            length = (length + self.random.u64(1..=bytes.len() as u64 / parts)).min(bytes.len() as u64);
            arrivals.push((time, length));
        }
        self.feeds.insert(name.clone(), Feed { bytes, arrivals });
        name
    }

    fn counts(&mut self, ways: usize) -> Vec<u64> {
        (0..ways).map(|_| pick(self.random, &[1, 1, 1, 1, 2, 3, 17])).collect()
    }

    fn take(&mut self) -> String {
        match self.streams.len() {
            0 => self.source(),
            count => self.streams.swap_remove(self.random.usize(..count)),
        }
    }

    fn fork(&mut self, ways: usize) -> Vec<String> {
        let input = self.take();
        ports(&self.add("fork", json!({}), [input]), ways).collect()
    }

    fn stage(&mut self, kind: &str, params: Value, inputs: usize, outputs: usize) {
        while self.streams.len() < inputs && self.random.u32(..4) > 0 {
            let branches = self.fork(2);
            self.streams.extend(branches);
        }
        let inputs: Vec<String> = (0..inputs).map(|_| self.take()).collect();
        let name = self.add(kind, params, inputs);
        self.streams.extend(ports(&name, outputs));
    }

    /// Names start with the index, which is therefore also the process's id in the graph.
    fn add(&mut self, kind: &str, params: Value, inputs: impl IntoIterator<Item = String>) -> String {
        let (id, Value::Object(mut params)) = (self.network.processes.len(), params) else { unreachable!() };
        let name = format!("p{id}{kind}");
        params.insert("id".into(), json!([self.job, id]));
        let process = self.network.add_untyped(&name, kind, params);
        if self.groups > 0 && self.random.u32(..8) > 0 {
            self.network.group(&self.random.u32(..self.groups).to_string(), [process]);
        }
        for (port, input) in inputs.into_iter().enumerate() {
            let channel = self.network.connect_named(input, format!("{name}.{port}"));
            if self.random.u32(..8) == 0 {
                channel.capacity(spread(self.random, 1, 20_000));
            }
        }
        name
    }
}

fn ports(process: &str, count: usize) -> impl Iterator<Item = String> {
    (0..count).map(move |port| format!("{process}.{port}"))
}
