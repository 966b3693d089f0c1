//! Nights that earlier releases began. They must replay to the bytes that they have saved, so they keep their networks.
//!
//! The design is explained in `journal/decisions/nights-keep-their-rules.md`.

use std::collections::{HashMap, HashSet};

use kahn_network::Network;
use kahn_process::prelude::*;
use serde_json::Value;

use crate::channel::beamformer::Beamformer;
use crate::channel::gain_table::GainTable;
use crate::channel::solver::Solver;
use crate::search::baseline::{POWERS_IN, STOKES};

/// The key that counts what a kind has learnt.
const RULES: &str = "rules";

/// The keys that turn on what a kind has learnt since its version was last raised.
const LATER_KEYS: [(&str, &[&str]); 4] = [
    (Solver::NAME, &[RULES]),
    (Solver::NAME, &["given", "prior"]),
    (GainTable::NAME, &[RULES]),
    (Beamformer::NAME, &["lacking"]),
];

/// An observation's network, without what the release that made the `stored` one did not have.
pub fn as_begun(mut network: Network, stored: &Network) -> Network {
    let old: HashMap<_, _> = stored.processes.iter().map(|it| ((&it.name, &it.kind), &it.params)).collect();
    for process in &mut network.processes {
        let Some(&old) = old.get(&(&process.name, &process.kind)) else { continue };
        for (_, path) in LATER_KEYS.iter().filter(|(kind, _)| *kind == process.kind) {
            let (key, tables) = path.split_last().expect("a path has a key");
            let old = tables.iter().try_fold(old, |table, &name| table.get(name).and_then(Value::as_object));
            let new = (tables.iter()).try_fold(&mut process.params, |table, &name| {
                table.get_mut(name).and_then(Value::as_object_mut)
            });
            let Some((old, new)) = old.zip(new) else { continue };
            match old.get(*key) {
                None => _ = new.remove(*key),
                Some(number) if *key == RULES => _ = new.insert(RULES.into(), number.clone()),
                Some(_) => {}
            }
        }
    }
    let connected = HashSet::<_>::from_iter(stored.channels.iter().map(|channel| &channel.to));
    let has = |name: &str, port: usize| connected.contains(&format!("{name}.{port}"));
    disconnect_stokes(&mut network, |name| has(name, POWERS_IN.number()) && !has(name, STOKES.number()));
    network
}

/// Leaves these of the `baseline` stage's processes with only their powers to read.
pub(super) fn disconnect_stokes(network: &mut Network, is_chosen: impl Fn(&str) -> bool) {
    network.channels.retain(|channel| {
        let (reader, port) = channel.to.split_once('.').unwrap_or_default();
        let is_baseline = reader.strip_prefix("baseline_").is_some_and(|it| it.parse::<usize>().is_ok());
        !(is_baseline
            && channel.from.contains("_assembler_")
            && port.parse() != Ok(POWERS_IN.number())
            && is_chosen(reader))
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Observation;

    fn network(own_stages: &str) -> Network {
        let own_stages = own_stages.parse().ok();
        let night =
            Observation { antennas: Some(4), beams: Some(2), polarisations: Some(2), ..Default::default() };
        Observation { own_stages, ..night }.network().unwrap()
    }

    fn stored(network: &Network) -> Network {
        Network::from_json(&network.to_json()).unwrap()
    }

    #[test]
    fn a_night_keeps_the_network_that_its_release_made() {
        let (today, mut earlier) = (network(""), network(""));
        earlier.processes.iter_mut().for_each(|process| _ = process.params.remove("rules"));
        earlier.channels.retain(|it| !(it.from.contains("_assembler_") && it.to.starts_with("baseline_")));
        assert!(earlier.processes != today.processes && earlier.channels != today.channels);
        for begun in [&earlier, &today] {
            assert!(stored(&as_begun(today.clone(), &stored(begun))) == stored(begun));
        }
    }

    #[test]
    fn a_night_keeps_the_number_of_its_rules() {
        let (mut today, earlier) = (network(""), network(""));
        let solvers = today.processes.iter_mut().filter(|process| process.kind == Solver::NAME);
        solvers.for_each(|solver| solver.params[RULES] = crate::RULES.into());
        assert!(today != earlier && stored(&as_begun(today, &stored(&earlier))) == stored(&earlier));
    }

    #[test]
    fn a_baseline_of_your_own_reads_only_the_powers() {
        let own = network(r#"{"replace": {"baseline_0": {"kind": "mine"}}}"#);
        let inputs = |name| own.channels.iter().filter(|channel| channel.to.starts_with(name)).count();
        assert_eq!(["baseline_0.", "baseline_1."].map(inputs), [1, 4]);
        assert!(as_begun(own.clone(), &stored(&own)) == own);
    }
}
