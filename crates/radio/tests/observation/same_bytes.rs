//! The saved bytes do not depend on the instruction set, on restores, or on a trip through files.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use kahn_dsp::Isa;
use kahn_process::engine::{Blocked, Ending, InputPort, OutputPort, Ports, Quantum, Queue};
use kahn_radio::{Observation, RecordingFormat};

use crate::{Night, graph, registry, seconds};

/// A short observation that still has a pulse, a storm, applied gains and a short last integration.
static OBSERVATION: LazyLock<Observation> = LazyLock::new(|| {
    let observations = (0..).map(|seed| Observation {
        antennas: Some(4),
        seconds: seconds(30),
        integration: Some(8),
        seed,
        ..Observation::default()
    });
    let is_eventful = |observation: &Observation| {
        let truth = observation.truth().unwrap();
        truth.pulses.iter().any(|pulse| pulse.end(kahn_radio::Band::SEEDED) < 3.0)
            && truth.storms.iter().any(|storm| !storm.antennas.is_empty())
    };
    observations.take(100_000).find(is_eventful).unwrap()
});

static NIGHT: LazyLock<Night> = LazyLock::new(|| Night::of(&OBSERVATION));

/// Two polarisations, cables and a phase centre, with more channels than usual and with fewer.
fn real_arrays() -> [Observation; 2] {
    let array = Some(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/observation/real.toml").into());
    [(64, 3), (512, 8)].map(|(channels, blocks)| Observation {
        array: array.clone(),
        channels: Some(channels),
        seconds: seconds(blocks),
        integration: Some(if channels == 64 { 4 } else { 1 }),
        ..Observation::default()
    })
}

#[test]
fn recordings_of_the_generators_save_the_same_bytes() {
    for format in [RecordingFormat::Vdif, RecordingFormat::Dada] {
        let directory = tempfile::tempdir().unwrap();
        OBSERVATION.record(directory.path(), format).unwrap();
        let input = Some(directory.path().to_owned());
        Night::of(&Observation { input, antennas: None, seconds: None, ..OBSERVATION.clone() })
            .assert_saved(&NIGHT.sinks);
    }
}

/// A process chooses its instruction set once, so this runs itself again for each.
#[test]
fn every_instruction_set_saves_the_same_bytes() {
    const OUTPUT: &str = "KAHN_TEST_SAVED_BYTES";
    let real = real_arrays().map(|observation| Night::of(&observation));
    let saved = real
        .iter()
        .chain([&*NIGHT])
        .flat_map(|night| night.sinks.values())
        .flatten()
        .copied()
        .collect::<Vec<_>>();
    if let Some(path) = std::env::var_os(OUTPUT) {
        return std::fs::write(path, saved).unwrap();
    }
    for isa in Isa::available() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut again = Command::new(std::env::current_exe().unwrap());
        again.arg("every_instruction_set").env("KAHN_ISA", isa.name()).env(OUTPUT, file.path());
        assert!(again.output().unwrap().status.success());
        assert!(std::fs::read(file.path()).unwrap() == saved, "{} differs", isa.name());
    }
}

#[test]
fn restoring_every_process_before_every_firing_changes_nothing() {
    NIGHT.assert_saved(&saved_with_restores(&OBSERVATION));
    for observation in real_arrays() {
        Night::of(&observation).assert_saved(&saved_with_restores(&observation));
    }
}

fn saved_with_restores(observation: &Observation) -> BTreeMap<String, Vec<u8>> {
    let (graph, registry) = (graph(observation), registry());
    let mut queues: Vec<_> = graph.channels.iter().map(|channel| Queue::new(channel.sizes)).collect();
    let mut running = Vec::new();
    for spec in &graph.processes {
        let inputs = spec.inputs.iter().map(|&id| InputPort::new(id as usize, graph.channel(id).read_tokens));
        let output = |queue, tokens, largest| OutputPort::new(queue, tokens, largest as usize);
        let outputs = spec.outputs.iter().map(|&id| (id as usize, graph.channel(id)));
        let outputs = outputs.map(|(id, channel)| output(id, channel.write_tokens, channel.sizes.largest));
        let mut ports = Ports::new(inputs.collect(), outputs.collect());
        if let Some(saved) = spec.saved {
            ports.outputs.push(output(queues.len(), saved.write_tokens, saved.sizes.largest));
            queues.push(Queue::new(saved.sizes));
        }
        running.push((spec, ports, None::<Vec<u8>>));
    }

    let mut sinks = BTreeMap::new();
    while !running.is_empty() {
        running.retain_mut(|(spec, ports, state)| {
            let mut process = (registry.get(&spec.kind).unwrap().instantiate)(&spec.params).unwrap();
            process.open().unwrap();
            state.iter().for_each(|state| process.restore(state).unwrap());
            let once = Quantum { firings: 1, bytes: 1, elapsed: Duration::MAX };
            if process.run(&mut queues, ports, once).unwrap().blocked != Some(Blocked::Ended) {
                let saved = state.insert(process.save().unwrap());
                assert!(saved.len() as u64 <= spec.state_bytes + 1024, "{} understates its state", spec.name);
                return true;
            }
            assert!(
                ports.firings() > 0 || spec.saved.is_some() && observation.array.is_some(),
                "{} was idle",
                spec.name
            );
            ports.outputs.iter().for_each(|output| queues[output.queue].end(Ending::Ended));
            if spec.saved.is_some() {
                let runs = queues[ports.outputs[0].queue].runs();
                sinks.insert(spec.name.clone(), runs.flat_map(|run| run.bytes().to_vec()).collect());
            }
            false
        });
    }
    sinks
}
