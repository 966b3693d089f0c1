//! The full array, as far as it can be checked without running it.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};

use kahn_ingest::Proposal;
use kahn_network::GraphChannel;
use kahn_network::placement::{Host, Listening, Slot, bottleneck, is_on_holders, place, rebalance};
use kahn_radio::Observation;
use kahn_radio::units::{CHANNELS, FULL_INTEGRATION};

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
    let integration = FULL_INTEGRATION as f64 * crate::BLOCK_SECONDS;
    for seed in (0..300).chain([u64::MAX]) {
        let truth = Observation { seed, ..Observation::default() }.truth().unwrap();
        assert_eq!(truth.blocks, 6 * FULL_INTEGRATION);
        assert!(truth.pulses.iter().all(|pulse| pulse.time + 6.0 < 6.0 * integration));
        assert!(truth.pulses.iter().any(|pulse| pulse.time > 2.0 * integration));
        assert_eq!(truth.pulses.iter().filter(|pulse| pulse.echoes > 0).count(), 1);
    }
}

#[test]
fn correlators_go_to_the_fastest_of_unlike_machines() {
    let graph = graph(&Observation { antennas: Some(1200), ..Observation::default() });
    let placed = |speeds: &[f64], workers: usize| {
        let hosts = speeds.iter().cycle().map(|&speed| Host::new(1, 2 << 30, speed));
        let hosts: Vec<_> = hosts.take(workers).collect();
        let slots = place(&graph, &vec![1 << 16; graph.processes.len()], &hosts).unwrap();
        let mut correlators = vec![0; workers];
        for (process, slot) in graph.processes.iter().zip(&slots) {
            correlators[slot.worker as usize] += usize::from(process.kind == "correlator");
        }
        (bottleneck(&graph, &slots, &hosts) * hosts.iter().map(|host| host.speed).sum::<f64>(), correlators)
    };
    let (even, _) = placed(&[1.0], 32);
    let (mixed, _) = placed(&[1.0, 0.45, 0.7], 25);
    assert!(mixed < 1.05 * even, "{mixed} against {even}");
    let (_, correlators) = placed(&[1.0, 0.45, 0.9], 400);
    assert!(correlators.as_chunks().0.iter().all(|three| matches!(three, [1, 0, 0 | 1])));
}

#[test]
fn where_bytes_are_dear_only_the_corner_turn_crosses_and_a_slow_machine_is_relieved() {
    let moved = part_moved_for_a_slow_machine();
    assert!(moved < 1.0 / 40.0, "{moved} of the processes moved");
}

#[test]
#[should_panic(expected = "of the processes moved")]
fn a_slow_machine_moves_under_a_fiftieth_of_the_processes() {
    let moved = part_moved_for_a_slow_machine();
    assert!(moved < 1.0 / 50.0, "{moved} of the processes moved");
}

fn part_moved_for_a_slow_machine() -> f64 {
    let graph = graph(&Observation { antennas: Some(1200), ..Observation::default() });
    let memory = vec![1 << 16; graph.processes.len()];
    let mut hosts = vec![Host { crossing: 8e-9, ..Host::new(1, 2 << 30, 1.0) }; 400];
    let slots = place(&graph, &memory, &hosts).unwrap();
    let is_cut = |channel: &&GraphChannel| slots[channel.writer as usize] != slots[channel.reader as usize];
    let crossing: f64 = graph.channels.iter().filter(is_cut).map(|channel| channel.traffic).sum();
    assert!(crossing < 6.1e9, "{crossing} bytes a second");

    let kept: Vec<_> = slots.iter().map(|slot| Some(slot.worker as usize)).collect();
    assert_eq!(rebalance(&graph, &memory, &hosts, &kept).unwrap(), slots);
    let usual = bottleneck(&graph, &slots, &hosts);
    hosts[slots[graph.find("packer_7").unwrap() as usize].worker as usize].speed = 0.25;
    let relieved = rebalance(&graph, &memory, &hosts, &kept).unwrap();
    assert!(bottleneck(&graph, &relieved, &hosts) < 1.05 * usual);
    let moved = slots.iter().zip(&relieved).filter(|(before, after)| before != after).count();
    moved as f64 / slots.len() as f64
}

#[test]
fn live_antennas_run_on_their_owners_and_move_to_a_surviving_listener() {
    let busiest = [400, 500, 600].map(|machines| busiest_in_live_night(machines, 1));
    assert!(busiest.iter().all(|&busiest| busiest < 1.15), "{busiest:?} times the mean");
}

#[test]
fn the_busiest_of_400_machines_is_within_15_percent_of_the_mean_with_one_polarisation_or_two() {
    let busiest = [1, 2].map(|polarisations| busiest_in_live_night(400, polarisations));
    assert!(busiest.iter().all(|&busiest| busiest < 1.15), "{busiest:?} times the mean");
}

/// The busiest machine's load over the mean.
fn busiest_in_live_night(machines: u32, polarisations: usize) -> f64 {
    let night = Observation {
        antennas: Some(1200),
        polarisations: Some(polarisations),
        live: true,
        ..Observation::default()
    };
    let (graph, (heard, _)) = (graph(&night), night.heard().unwrap());
    let memory = vec![1 << 16; graph.processes.len()];
    let teams = heard.chunk_by(|one, next| one.packer == next.packer);
    let addresses = Vec::from_iter((0..machines).map(|n| SocketAddr::from((Ipv4Addr::from_bits(n), 1))));
    let proposal = Proposal {
        workers: addresses.iter().map(|&address| (address, 1)).collect(),
        rooms: Default::default(),
        domains: Default::default(),
        teams: teams.map(|team| team.iter().map(|antenna| antenna.station).collect()).collect(),
        later_pieces: CHANNELS,
        copies: 3,
        listeners: Default::default(),
    };
    let listeners = proposal.complete();
    let host = |address: &SocketAddr| {
        let rank = |all: &Vec<_>| all.iter().position(|listener| listener == address);
        let stations: Vec<_> =
            listeners.iter().filter_map(|(&it, all)| Some((it, rank(all)? as u8))).collect();
        let listening = Listening { bytes_per_second: 5_000_000 * stations.len() as u64, stations };
        Host { crossing: 10e-9, listening, ..Host::new(1, 2 << 30, 1.0) }
    };
    let mut hosts: Vec<_> = addresses.iter().map(host).collect();
    let worker = |slots: &[Slot], name: String| slots[graph.find(&name).unwrap() as usize].worker as usize;
    let slots = place(&graph, &memory, &hosts).unwrap();
    let crossing = |slots: &[Slot]| -> f64 {
        let is_cut = |it: &&GraphChannel| slots[it.writer as usize] != slots[it.reader as usize];
        graph.channels.iter().filter(is_cut).map(|channel| channel.traffic).sum()
    };
    let work = graph.processes.iter().map(|process| process.cost).sum::<f64>();
    let listening = hosts.iter().map(|host| host.listening.traffic()).sum::<f64>();
    let wide =
        graph.processes.iter().zip(&slots).filter(|(it, _)| ["packer", "beamformer"].contains(&&*it.kind));
    let wide = BTreeSet::from_iter(wide.map(|(process, slot)| (&process.kind, slot))).len() as f64;
    let writes = wide * f64::from(machines.min(512) / 2) * 60e3;
    let mean = (work + (listening + writes + 2.0 * crossing(&slots)) * 10e-9) / f64::from(machines);
    let busiest = bottleneck(&graph, &slots, &hosts);
    assert!(crossing(&slots) < 6.3e9 * polarisations as f64, "{} bytes a second", crossing(&slots));
    for stage in ["antenna", "gate", "dump", "weigher"] {
        let is_home = |(antenna, all): &(&u16, &Vec<_>)| {
            addresses[worker(&slots, format!("{stage}_{antenna}"))] == all[0]
        };
        assert_eq!(listeners.iter().filter(is_home).count(), heard.len(), "{stage}");
    }

    // A dump queue between two threads gets no loan, and one such queue sets the whole array's pace.
    for threads in [2, 3, 4] {
        let hosts = Vec::from_iter(hosts.iter().map(|host| Host { threads, ..host.clone() }));
        let slots = place(&graph, &memory, &hosts).unwrap();
        let slot = |stage: &str, n: usize| slots[graph.find(&format!("{stage}_{n}")).unwrap() as usize];
        let apart = Vec::from_iter((0..heard.len()).filter(|&n| slot("raw_fork", n) != slot("gate", n)));
        assert!(apart.is_empty(), "{apart:?} on {threads} threads");
    }

    // A spare takes an owner's place.
    hosts[worker(&slots, "antenna_21".into())].listening = Listening::default();
    assert!(!is_on_holders(&graph, &slots, &hosts));
    let kept: Vec<_> = slots.iter().map(|slot| Some(slot.worker as usize)).collect();
    let after = rebalance(&graph, &memory, &hosts, &kept).unwrap();
    for stage in ["antenna", "gate"] {
        assert_eq!(addresses[worker(&after, format!("{stage}_21"))], listeners[&21][1]);
    }
    busiest / mean
}

/// Otherwise a thread cannot write a dump queue again by itself, and every light checkpoint waits for a verdict.
#[test]
fn each_gate_shares_a_thread_with_its_antenna() {
    let graph = graph(&Observation { antennas: Some(1200), ..Observation::default() });
    for (workers, crossing) in [(32, 1e-9), (400, 8e-9), (950, 8e-9)] {
        let host = |n: usize| Host { crossing, ..Host::new(1, 2 << 30, 0.6 + (n * 7 % 10) as f64 / 20.0) };
        let hosts: Vec<_> = (0..workers).map(host).collect();
        let slots = place(&graph, &vec![1 << 16; graph.processes.len()], &hosts).unwrap();
        let slot = |stage: &str, n: usize| slots[graph.find(&format!("{stage}_{n}")).unwrap() as usize];
        let is_apart =
            |&n: &usize| ["raw_fork", "gate"].iter().any(|stage| slot(stage, n) != slot("antenna", n));
        assert_eq!((0..1200).filter(is_apart).count(), 0, "on {workers} workers");
    }
}

/// A machine pays for a write to every correlator, however few packers share those writes.
#[test]
fn on_separate_machines_packers_keep_to_their_own_and_are_spread_evenly() {
    let graph = graph(&Observation { antennas: Some(1200), ..Observation::default() });
    for crossing in [8e-9, 10e-9, 12e-9] {
        let hosts = vec![Host { crossing, ..Host::new(1, 2 << 30, 1.0) }; 400];
        let slots = place(&graph, &vec![1 << 16; graph.processes.len()], &hosts).unwrap();
        let mut counts = [[0; 2]; 400];
        for (process, slot) in graph.processes.iter().zip(&slots) {
            let kind = ["packer", "correlator"].iter().position(|kind| process.kind == *kind);
            kind.into_iter().for_each(|kind| counts[slot.worker as usize][kind] += 1);
        }
        assert!(counts.iter().all(|counts| matches!(counts, [0..=3, 0] | [0, 1])), "at {crossing}");
    }
}
