//! The full array, as far as it can be checked without running it.

use kahn_radio::Observation;
use kahn_radio::units::{BLOCK_SECONDS, FULL_INTEGRATION};

use crate::graph;

#[test]
fn the_network_has_the_size_of_the_fixed_workload() {
    let graph = graph(&Observation { antennas: Some(1200), ..Observation::default() });
    assert!((14_000..=16_000).contains(&graph.processes.len()), "{}", graph.processes.len());
    assert!(graph.channels.iter().all(|channel| channel.capacity.is_none()));
    let saved: f64 = graph.sinks().map(|sink| graph.channel(graph.process(sink).inputs[0]).traffic).sum();
    assert!((220e6..240e6).contains(&saved), "{saved} bytes a second");
}

#[test]
fn any_seed_has_a_late_pulse_and_a_train_in_six_integrations() {
    let integration = FULL_INTEGRATION as f64 * BLOCK_SECONDS;
    for seed in (0..300).chain([u64::MAX]) {
        let truth = Observation { seed, ..Observation::default() }.truth().unwrap();
        assert_eq!(truth.blocks, 6 * FULL_INTEGRATION);
        assert!(truth.pulses.iter().all(|pulse| pulse.time + 6.0 < 6.0 * integration));
        assert!(truth.pulses.iter().any(|pulse| pulse.time > 2.0 * integration));
        assert_eq!(truth.pulses.iter().filter(|pulse| pulse.echoes > 0).count(), 1);
    }
}
