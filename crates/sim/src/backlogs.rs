//! Scenarios with one backlog that is larger than a worker's memory.

use fastrand::Rng;
use kahn_network::Network;
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MICROSECOND, MILLISECOND};
use serde_json::{Value, json};

use crate::faults::Trap;
use crate::scenario::{Hardware, Scenario, Workload};
use crate::{pick, spread};

struct Draft {
    network: Network,
    groups: Vec<Option<String>>,
}

impl Draft {
    fn add(&mut self, kind: &str, params: Value, inputs: &[String]) -> String {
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
}

/// A stream is joined with a later part of itself.
pub fn draw(random: &mut Rng) -> Scenario {
    let (machines, memory) = (pick(random, &[1, 1, 2, 3, 4]), random.u64(600 << 10..900 << 10));
    let size = pick(random, &[600, 1000, 2048, 4096]);
    let lag = spread(random, memory / 2, 4 * memory) / size;
    let tokens = lag + spread(random, 1, 2 * lag);
    let is_grouped = random.bool();
    let groups = (0..12).map(|_| is_grouped.then(|| random.u32(..machines).to_string())).collect();
    let mut draft = Draft { network: Network::new("0"), groups };

    let rate = random.bool().then(|| tokens / random.u64(1..15));
    let source = draft.add("count", json!({ "tokens": tokens, "size": size, "rate": rate }), &[]);
    let fork = draft.add("fork", json!({}), &[source]);
    let small = draft.add("map", json!({}), &[format!("{fork}.0")]);
    let late = draft.add("slice", json!({ "skip": lag }), &[small]);
    let mut held = format!("{fork}.1");
    for _ in 0..random.u32(..4) {
        held = draft.add("add", json!({}), &[held]);
    }
    if random.u32(..4) == 0 {
        held = draft.add("churn", json!({ "reads": 1, "writes": 2, "size": 2 * size }), &[held]);
    }
    let gulp = pick(random, &[1, 1, 7]);
    let zip = draft.add("zip", json!({ "counts": [gulp, gulp] }), &[late, held]);
    draft.add("sink", json!({}), &[zip]);

    let options = JobOptions { workers: Some(machines), ..JobOptions::default() };
    let workload =
        Workload::with_even_pace(draft.network, spread(random, MICROSECOND, 300 * MICROSECOND), options);
    let disk = pick(random, &[0, memory, 8 * memory, 1 << 30, 1 << 30]);
    let machine =
        |_| Hardware { threads: pick(random, &[1, 2]), memory, staging: 20_000, disk, is_as_timed: false };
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
