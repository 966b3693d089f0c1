use kahn_kinds::{Add, Count, Sink};
use kahn_network::{Graph, GraphChannel, Stages};
use kahn_process::engine::TokenSizes;

use crate::shapes::{Sketch, observation};
use crate::wired;

fn names(graph: &Graph, is_chosen: impl Fn(&GraphChannel) -> bool) -> Vec<String> {
    (0..)
        .zip(&graph.channels)
        .filter(|(_, channel)| is_chosen(channel))
        .map(|(id, _)| graph.channel_name(id))
        .collect()
}

#[test]
fn sizes_pass_through_routing_and_round_loops() {
    let graph = wired(
        "fed = { kind = 'live', size = 1000 }
         choice = { kind = 'count', size = 4096 }
         pick.kind = 'select'
         mix.kind = 'gather'
         tap.kind = 'fork'
         again = { kind = 'repeat', times = 2 }
         out.kind = 'sink'",
        "choice>pick.control fed>pick.1 pick>mix.0 mix>tap tap.0>again again>mix.1=5 tap.1>out",
    );
    assert_eq!(names(&graph, |channel| channel.sizes.largest != 1000), ["choice.0->pick.0"]);
    assert_eq!(
        names(&graph, |channel| channel.sizes.uniform),
        ["choice.0->pick.0", "fed.0->pick.1", "pick.0->mix.0"]
    );
    let process = |name| graph.process(graph.find(name).unwrap());
    assert_eq!(process("out").saved.unwrap().sizes, TokenSizes { largest: 1000, uniform: false });
    assert_eq!(process("again").state_bytes, 1000);
    assert!(process("fed").inputs.is_empty() && process("out").outputs.is_empty());
}

#[test]
fn only_bridges_are_on_no_cycle() {
    let graph = wired(
        "a.kind = 'count'\nb.kind = 'fork'\nc.kind = 'zip'\nd.kind = 'switch'\ne.kind = 'sink'",
        "a>b b.0>c.0 b.1>c.1 c>d.0 d.1>d.1=1 d.0>e",
    );
    assert_eq!(names(&graph, |channel| channel.on_cycle), ["b.0->c.0", "b.1->c.1", "d.1->d.1"]);
    assert_eq!(names(&graph, |channel| channel.feedback), ["d.1->d.1"]);
}

#[test]
fn feedback_takes_the_light_channels() {
    let graph = observation(1.0).graph();
    let feedback = names(&graph, |channel| channel.feedback);
    assert_eq!(feedback.len(), 1200);
    assert!(feedback.iter().all(|name| name.starts_with("gains.")));
}

/// Whether the channels that `is_kept` lets through lead from one process to another.
fn reaches(graph: &Graph, from: u32, to: u32, either_way: bool, is_kept: impl Fn(usize) -> bool) -> bool {
    let mut seen = vec![from];
    for _ in &graph.processes {
        for channel in (0..graph.channels.len()).filter(|&id| is_kept(id)).map(|id| &graph.channels[id]) {
            match (seen.contains(&channel.writer), seen.contains(&channel.reader)) {
                (true, false) => seen.push(channel.reader),
                (false, true) if either_way => seen.push(channel.writer),
                _ => {}
            }
        }
    }
    seen.contains(&to)
}

#[test]
fn cycles_agree_with_brute_force_on_random_graphs() {
    let mut state = 1u64;
    let mut below = |bound: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % bound
    };
    for _ in 0..300 {
        let (mut sketch, count) = (Sketch::new(), 2 + below(9));
        for index in 0..count {
            let stage = crate::shapes::StandIn::<0> { traffic: below(1000) as f64, ..Default::default() };
            sketch.add(format!("p{index}"), stage, &[]);
        }
        sketch.add("out", Sink {}, &[0]);
        (0..below(2 * count)).for_each(|_| sketch.connect(below(count), below(count)));
        let graph = sketch.graph();
        for (id, channel) in graph.channels.iter().enumerate() {
            let (reader, writer) = (channel.reader, channel.writer);
            assert_eq!(channel.on_cycle, reaches(&graph, reader, writer, true, |other| other != id));
            let is_forward = |other: usize| !graph.channels[other].feedback;
            if channel.feedback {
                assert!(reaches(&graph, reader, writer, false, |_| true), "feedback that is in no loop");
            } else {
                assert!(!reaches(&graph, reader, writer, false, is_forward), "a loop with no feedback");
            }
        }
    }
}

#[test]
fn a_very_long_chain_needs_no_stack() {
    let mut sketch = Sketch::new();
    let source = sketch.add("source", Count { tokens: Some(1), ..Count::default() }, &[]);
    let last =
        (0..50_000).fold(source, |last, index| sketch.add(format!("add{index}"), Add::default(), &[last]));
    sketch.add("out", Sink {}, &[last]);
    let graph = sketch.graph();
    assert_eq!(crate::reference::words(&crate::reference::run(&graph), "out"), [50_000]);

    let dot = Stages::folded(&graph).to_dot(&graph);
    assert!(
        dot.contains(r#"0 [label="add*\nadd ×50000"];"#) && dot.contains(r#"0 -> 0 [label="×49999"];"#),
        "{dot}"
    );
    assert_eq!(Stages::unfolded(&graph).stages.len(), 50_002);
}
