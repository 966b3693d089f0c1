//! Scenarios with backlogs that take most of a worker's memory, or more.

use std::collections::BTreeMap;

use fastrand::Rng;
use kahn_network::Network;
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, Time};
use serde_json::{Value, json};

use crate::faults::{Fault, Occasion, Trap};
use crate::networks::Feed;
use crate::scenario::{Hardware, Scenario, Workload};
use crate::{pick, spread};

pub struct Draft {
    pub network: Network,
    groups: Vec<Option<String>>,
    pub feeds: BTreeMap<String, Feed>,
}

impl Draft {
    /// Its processes take the groups from the end, while there are any.
    pub fn new(groups: Vec<Option<String>>) -> Self {
        Self { network: Network::new("0"), groups, feeds: BTreeMap::new() }
    }

    pub fn add(&mut self, kind: &str, params: Value, inputs: &[String]) -> String {
        let (id, Value::Object(mut params)) = (self.network.processes.len(), params) else { unreachable!() };
        params.retain(|_, value| !value.is_null());
        params.insert("id".into(), json!([0, id]));
        let process = self.network.add_untyped(format!("p{id}"), kind, params);
        self.groups.pop().flatten().inspect(|group| self.network.group(group, [process]));
        for (port, writer) in inputs.iter().enumerate() {
            self.network.connect_named(writer, format!("p{id}.{port}"));
        }
        format!("p{id}")
    }

    /// A stream that lacks its first `lag` tokens, and the fork whose other outputs must hold as many.
    pub fn delay(&mut self, source: Value, lag: u64) -> (String, String) {
        let source = self.add("count", source, &[]);
        let fork = self.add("fork", json!({}), &[source]);
        let small = self.add("map", json!({}), &[format!("{fork}.0")]);
        (self.add("slice", json!({ "skip": lag }), &[small]), fork)
    }

    /// Joins some streams, `gulp` tokens of each at a time, and saves the result.
    pub fn finish(mut self, streams: &[String], gulp: u64, firing_time: Time, workers: u32) -> Workload {
        let zip = self.add("zip", json!({ "counts": vec![gulp; streams.len()] }), streams);
        self.add("sink", json!({}), &[zip]);
        let options = JobOptions { workers: Some(workers), ..JobOptions::default() };
        Workload::with_even_pace(self.network, self.feeds, firing_time, options)
    }
}

/// A stream is joined with a later part of itself, along one branch or along many.
pub fn draw(random: &mut Rng, is_wide: bool) -> Scenario {
    let (machines, memory) = (pick(random, &[1, 1, 2, 3, 4]), random.u64(600 << 10..900 << 10));
    let size = pick(random, &[600, 1000, 2048, 4096]);
    let branches = if is_wide { pick(random, &[2, 3, 8, 16]) } else { 1 };
    let size = if is_wide { size / 8 / branches * 8 } else { size };
    let lag = spread(random, memory / 2, 4 * memory) / size / branches;
    let tokens = lag + spread(random, 1, 2 * lag);
    let is_grouped = random.bool();
    let groups = (0..12).map(|_| is_grouped.then(|| random.u32(..machines).to_string())).collect();
    let mut draft = Draft::new(groups);

    let rate = random.bool().then(|| tokens / random.u64(1..15));
    let (late, fork) = draft.delay(json!({ "tokens": tokens, "size": size, "rate": rate }), lag);
    let mut held = format!("{fork}.1");
    for _ in 0..random.u32(..4) {
        held = draft.add("add", json!({}), &[held]);
    }
    let churns = random.u32(..4) == 0;
    if churns {
        held = draft.add("churn", json!({ "reads": 1, "writes": 2, "size": 2 * size }), &[held]);
    }
    let mut streams = vec![late, held];
    let is_fanned = is_wide && random.u32(..3) == 0;
    if is_fanned {
        let fan = draft.add("fork", json!({}), &streams.split_off(1));
        streams.extend((0..branches).map(|port| format!("{fan}.{port}")));
    } else {
        streams.extend((2..=branches).map(|port| format!("{fork}.{port}")));
    }
    let gulp = pick(random, &[1, 1, 7]);
    let mut workload = draft.finish(&streams, gulp, spread(random, MICROSECOND, 300 * MICROSECOND), machines);
    workload.needed_backlog =
        (!churns).then_some((lag * if is_fanned { 1 } else { branches } + gulp * branches) * size);
    let disk = pick(random, &[0, memory, 8 * memory, 1 << 30, 1 << 30]);
    with_faults(random, workload, machines, (memory, disk))
}

/// A backlog that no older snapshot could write again stands on disk for 20 s, and is then read.
pub fn draw_standing(random: &mut Rng) -> Scenario {
    let (machines, memory) = (pick(random, &[1, 1, 2, 3]), random.u64(600 << 10..900 << 10));
    let (size, branches) = (pick(random, &[600, 1000, 2048, 4096]), pick(random, &[1, 1, 3]));
    let tokens = spread(random, memory, 3 * memory) / size / branches;
    let mut draft = Draft::new((0..8).map(|_| Some(random.u32(..machines).to_string())).collect());
    let source = if random.bool() {
        let (source, steps) = (draft.add("live", json!({ "size": 8 }), &[]), random.u64(1..50));
        let arrivals =
            (1..=steps).map(|step| (step * 200 * MILLISECOND, 8 * tokens * step / steps)).collect();
        let bytes = (0..tokens).flat_map(u64::to_le_bytes).collect();
        draft.feeds.insert(source.clone(), Feed { bytes, arrivals });
        source
    } else {
        draft.add("count", json!({ "tokens": tokens }), &[])
    };
    let hash = draft.add("zip", json!({ "size": size }), &[source]);
    let fork = draft.add("fork", json!({}), std::slice::from_ref(&hash));
    draft.network.connect_named(format!("{fork}.0"), format!("{hash}.1")).initial([0]);
    let last = draft.add("slice", json!({ "skip": tokens - 1 }), &[format!("{fork}.1")]);
    let clock = draft.add("count", json!({ "tokens": 40, "rate": 2 }), &[]);
    let inputs = Vec::from_iter(
        [last, clock].into_iter().chain((2..2 + branches).map(|port| format!("{fork}.{port}"))),
    );
    let counts = [vec![1, 41], vec![1; branches as usize]].concat();
    let all = draft.add("gather", json!({ "counts": counts }), &inputs);
    let mut workload = draft.finish(&[all], 1, spread(random, MICROSECOND, 300 * MICROSECOND), machines);
    workload.needed_backlog = Some(tokens * size * branches);
    let disk = pick(random, &[4 * memory, 8 * memory, 1 << 30]);
    let mut scenario = with_faults(random, workload, machines, (memory, disk));
    let late = Trap { occasion: Occasion::Tick, skips: random.u64(8..70), ..Trap::draw(random) };
    let crash = Trap { fault: Fault::Crash, ..late };
    scenario.traps.insert(0, pick(random, &[late, crash]));
    scenario
}

pub fn with_faults(
    random: &mut Rng,
    workload: Workload,
    machines: u32,
    (memory, disk): (u64, u64),
) -> Scenario {
    let quarters: &[u64] = if machines > 1 && random.u32(..3) == 0 { &[0, 1, 2, 4] } else { &[4] };
    let machine = |_| Hardware {
        domain: None,
        threads: pick(random, &[1, 2]),
        memory,
        staging: 20_000,
        disk: disk / 4 * pick(random, quarters),
        is_as_timed: false,
    };
    let machines = (0..machines).map(machine).collect();
    let trap = |random: &mut Rng| {
        if disk > 0 && random.bool() { Trap::draw_for_spill(random) } else { Trap::draw(random) }
    };
    Scenario {
        workloads: vec![workload],
        machines,
        message_time: spread(random, 50 * MICROSECOND, MILLISECOND),
        store_time: spread(random, 200 * MICROSECOND, 20 * MILLISECOND),
        traps: (0..random.u32(..4)).map(|_| trap(random)).collect(),
    }
}
