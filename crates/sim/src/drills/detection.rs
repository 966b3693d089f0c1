//! Networks that cost a detector more than its allowance, or are longer than any one probe describes.

use kahn_network::{ByteSize, Network};
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use serde_json::{Value, json};

use super::{scenario, simulate};
use crate::Tally;
use crate::scenario::{AMPLE_MEMORY, Scenario, Workload};

/// Its queues hold one token, and its processes are on two workers in turn, so that most channels cross.
struct Draft(Network);

impl Draft {
    fn new() -> Self {
        let mut network = Network::new("0");
        network.capacity = Some(ByteSize(1));
        Self(network)
    }

    fn add<const INPUTS: usize>(&mut self, kind: &str, params: Value, inputs: [String; INPUTS]) -> String {
        let (id, Value::Object(mut params)) = (self.0.processes.len(), params) else { unreachable!() };
        params.insert("id".into(), json!([0, id]));
        let process = self.0.add_untyped(format!("p{id}"), kind, params);
        self.0.group(&(id % 2).to_string(), [process]);
        for (port, writer) in inputs.into_iter().enumerate() {
            self.0.connect_named(writer, format!("p{id}.{port}"));
        }
        format!("p{id}")
    }

    fn line(&mut self, stream: String, stages: usize) -> String {
        (0..stages).fold(stream, |stream, _| self.add("add", json!({}), [stream]))
    }

    fn fork(&mut self, tokens: u64) -> [String; 2] {
        let source = self.add("count", json!({ "tokens": tokens }), []);
        let fork = self.add("fork", json!({}), [source]);
        [0, 1].map(|port| format!("{fork}.{port}"))
    }

    fn quiet_for(&mut self, seconds: f64) -> String {
        self.add("count", json!({ "tokens": 2, "rate": 1.0 / seconds }), [])
    }

    fn run(self, last: String) -> Tally {
        simulate(1, &self.finish(last))
    }

    fn finish(mut self, last: String) -> Scenario {
        self.add("sink", json!({}), [last]);
        let options = JobOptions { workers: Some(2), ..JobOptions::default() };
        scenario(
            2,
            (AMPLE_MEMORY, 0),
            vec![Workload::with_even_pace(self.0, Default::default(), MICROSECOND, options)],
            &[],
        )
    }
}

#[test]
fn deadlocks_in_series_cost_about_what_one_does() {
    let mut draft = Draft::new();
    let mut stream = draft.add("count", json!({ "tokens": 20 }), []);
    for _ in 0..300 {
        let deal = draft.add("deal", json!({ "counts": [10, 10] }), [stream]);
        stream =
            draft.add("gather", json!({ "counts": [10, 10] }), [1, 0].map(|port| format!("{deal}.{port}")));
    }
    let tally = draft.run(stream);
    let growths = tally.count("growths: deadlock") + tally.count("growths: predicted");
    assert!(growths >= 300 && tally.count("virtual seconds") < 5, "{tally}");
}

/// The sinks' inquiries spend it, and the deadlocks come too far apart to be predicted.
#[test]
fn deadlocks_are_broken_at_once_though_the_allowance_is_spent() {
    let mut draft = Draft::new();
    let mut last = draft.quiet_for(1.0);
    for turn in 1..=40 {
        draft.add("sink", json!({}), [last]);
        let quiet = draft.quiet_for(3.0 * f64::from(turn));
        let second = draft.add("slice", json!({ "skip": 1 }), [quiet]);
        let burst = draft.add("repeat", json!({ "times": 12 }), [second]);
        let fork = draft.add("fork", json!({}), [burst]);
        let late = draft.add("slice", json!({ "skip": 10 }), [format!("{fork}.0")]);
        last = draft.add("zip", json!({}), [late, format!("{fork}.1")]);
    }
    let tally = draft.run(last);
    assert!(tally.count("growths: deadlock") >= 40, "{tally}");
}

#[test]
fn a_long_cycle_that_no_sink_waits_on_is_broken() {
    let mut draft = Draft::new();
    let [late, early] = draft.fork(30);
    let late = draft.add("slice", json!({ "skip": 20 }), [late]);
    let late = draft.line(late, 1200);
    let zip = draft.add("zip", json!({}), [late, early]);
    let quiet = draft.quiet_for(20.0);
    let last = draft.add("gather", json!({ "counts": [2, 10] }), [quiet, zip]);
    let tally = draft.run(last);
    assert!(tally.count("growths: deadlock") > 0, "{tally}");
}

#[test]
fn a_full_queue_far_from_the_sink_that_it_starves_grows() {
    let mut draft = Draft::new();
    let [wanted, neglected] = draft.fork(12);
    let quiet = draft.quiet_for(20.0);
    let gather = draft.add("gather", json!({ "counts": [2, 12] }), [quiet, neglected]);
    draft.add("sink", json!({}), [gather]);
    let last = draft.line(wanted, 600);
    let tally = draft.run(last);
    assert!(tally.count("growths: starvation") > 0, "{tally}");
}

#[test]
fn many_sinks_on_one_long_chain_share_their_probes() {
    let mut draft = Draft::new();
    let mut stream = draft.quiet_for(8.0);
    for _ in 0..200 {
        let fork = draft.add("fork", json!({}), [stream]);
        draft.add("sink", json!({}), [format!("{fork}.1")]);
        stream = draft.line(format!("{fork}.0"), 4);
    }
    let tally = draft.run(stream);
    assert!(tally.count("stalls on long chains") > 0, "{tally}");
}

/// The first of a line of stages takes 12 s over its second token, and messages take up to 10 ms.
fn stall_far_away(seed: u64, stages: usize) {
    let mut draft = Draft::new();
    let source = draft.quiet_for(3.0 + seed as f64 / 8.0);
    let last = draft.line(source, stages);
    let mut scenario = Scenario { message_time: 10 * MILLISECOND, ..draft.finish(last) };
    let first = &mut scenario.workloads[0].paces[1];
    (first.firing_time, first.nap) = (MILLISECOND, Some((2, 12 * SECOND)));
    let tally = simulate(seed, &scenario);
    assert!(tally.count("stalls reported") > 0, "{tally}");
}

#[test]
fn a_stall_is_reported_in_time_though_a_lap_of_its_chain_takes_seconds() {
    (0..4).for_each(|seed| stall_far_away(seed, 550));
    stall_far_away(0, 1000);
}

/// A lap takes a message for each crossing. Here 1,200 slow ones stand for 100,000 quick ones.
#[test]
#[should_panic(expected = "lasts")]
fn a_cycle_of_very_many_crossings_is_found_in_time() {
    let mut draft = Draft::new();
    let first = draft.add("add", json!({}), []);
    let last = draft.line(first.clone(), 1200);
    let fork = draft.add("fork", json!({}), [last]);
    draft.0.connect_named(format!("{fork}.0"), format!("{first}.0"));
    simulate(1, &Scenario { message_time: 40 * MILLISECOND, ..draft.finish(format!("{fork}.1")) });
}

/// Each must hold ten tokens. With `is_local` no cycle crosses between workers, so proofs can outrun the leader's prediction.
fn assert_few_detections_grow_like_queues(is_local: bool, message_time: Time) {
    const QUEUES: usize = 30;
    let mut draft = Draft::new();
    let pairs = [(); QUEUES].map(|()| {
        let [late, early] = draft.fork(12);
        let late = draft.add("slice", json!({ "skip": 10 }), [late]);
        draft.add("zip", json!({}), [late, early])
    });
    for (id, process) in draft.0.processes.iter_mut().enumerate().filter(|_| is_local) {
        process.group = Some((id / 4 % 2).to_string());
    }
    let all = draft.add("zip", json!({}), pairs);
    let detections = simulate(1, &Scenario { message_time, ..draft.finish(all) }).count("growths: deadlock");
    assert!(detections < QUEUES as u64 / 2, "{detections} detections for {QUEUES} queues");
}

#[test]
fn like_queues_take_under_one_detection_for_every_two() {
    assert_few_detections_grow_like_queues(false, MILLISECOND);
}

#[test]
#[should_panic(expected = "detections for")]
fn like_queues_take_few_detections_though_the_leader_is_slow_to_answer() {
    assert_few_detections_grow_like_queues(true, 100 * MILLISECOND);
}
