use std::collections::BTreeSet;

use kahn_kinds::{Add, ByteSize, Count, Sink, Zip};
use kahn_network::Graph;
use kahn_network::placement::{DoesNotFit, Host, Slot, bottleneck, place, rebalance};

use crate::shapes::{Sketch, StandIn, cut_channels, hosts, imbalance, observation, shares};

fn place_small(graph: &Graph, hosts: &[Host]) -> Vec<Slot> {
    place(graph, &vec![4096; graph.processes.len()], hosts).unwrap()
}

/// Chains of `add`, each ending in a `zip`, that share a sink or have one each.
fn chains(count: usize, length: usize, size: u64, share_sink: bool) -> Sketch {
    let (mut sketch, mut ends) = (Sketch::new(), vec![]);
    for c in 0..count {
        let source =
            sketch.add(format!("c{c}-source"), Count { size: ByteSize(size), ..Count::default() }, &[]);
        let last =
            (0..length).fold(source, |last, a| sketch.add(format!("c{c}-add{a}"), Add::default(), &[last]));
        ends.push(sketch.add(format!("c{c}-zip"), Zip::default(), &[last]));
    }
    if share_sink {
        ends = vec![sketch.add("all", Zip::default(), &ends)];
    }
    for (index, end) in ends.into_iter().enumerate() {
        sketch.add(format!("out{index}"), Sink {}, &[end]);
    }
    sketch
}

#[test]
fn each_chain_gets_a_thread_to_itself() {
    for (workers, threads) in [(1, 16), (16, 1), (4, 4), (2, 2), (1, 2)] {
        for (length, size, share_sink) in [(8, 64, false), (8, 64, true), (30, 4096, true), (4, 65536, false)]
        {
            let count = workers * threads as usize;
            let graph = chains(count, length, size, share_sink).graph();
            let slots = place_small(&graph, &hosts(workers, threads));
            let case = format!("{workers} x {threads}, {length} of {size}, {share_sink}");
            assert_eq!(cut_channels(&graph, &slots, "-"), 0, "{case}");
            assert_eq!(
                slots[1..=count * (length + 2) - 1].iter().collect::<BTreeSet<_>>().len(),
                count,
                "{case}"
            );
        }
    }
}

#[test]
fn a_short_chain_stays_together_and_a_long_one_is_pipelined() {
    let short = chains(1, 2, 4096, false).graph();
    assert_eq!(place_small(&short, &hosts(4, 4)).iter().collect::<BTreeSet<_>>().len(), 1);

    let (long, hosts) = (chains(1, 400, 4096, false).graph(), hosts(1, 4));
    let slots = place_small(&long, &hosts);
    assert_eq!(cut_channels(&long, &slots, ""), 3);
    assert!(imbalance(&long, &slots, &hosts) < 1.02);
}

#[test]
fn groups_are_dealt_evenly_and_their_neighbours_join_them() {
    let mut sketch = chains(40, 1, 64, false);
    for process in sketch.network.processes.iter_mut().filter(|process| process.kind != "sink") {
        process.group = process.name.split('-').next().map(str::to_owned);
    }
    let graph = sketch.graph();
    for (workers, expected) in [(40, (1, 1)), (7, (5, 6)), (50, (0, 1))] {
        let slots = place_small(&graph, &hosts(workers, 1));
        assert_eq!(shares(&graph, &slots, workers, "-source"), expected);
        assert_eq!(cut_channels(&graph, &slots, ""), 0);
    }
}

#[test]
fn an_observation_is_shared_equally_whatever_the_costs_declared() {
    for error in [1.0, 0.01, 10.0] {
        let graph = observation(error).graph();
        let slots = place_small(&graph, &hosts(32, 1));
        assert_eq!(slots, place_small(&graph, &hosts(32, 1)));
        let imbalance = imbalance(&graph, &slots, &hosts(32, 1));
        // Workers with one packer more get less else, to pay for its sockets.
        assert!(imbalance < 1.05, "{error}: {imbalance}");
        let (antennas, tiles) = (shares(&graph, &slots, 32, "-gate"), shares(&graph, &slots, 32, "-tile"));
        assert!(antennas.0 >= 35 && antennas.1 <= 40, "{error}: {antennas:?}");
        assert!(tiles.0 >= 190 && tiles.1 <= 226, "{error}: {tiles:?}");
        assert_eq!(cut_channels(&graph, &slots, "-bank") + cut_channels(&graph, &slots, "-filter"), 0);
    }
}

#[test]
fn faster_and_larger_hosts_take_more() {
    let graph = observation(1.0).graph();
    let hosts =
        [(1, 1.0), (4, 1.0), (2, 0.5), (3, 2.0)].map(|(threads, speed)| Host::new(threads, 1 << 30, speed));
    assert!(imbalance(&graph, &place_small(&graph, &hosts), &hosts) < 1.03);
}

fn with_scratch(count: usize, scratch: usize) -> Graph {
    let mut sketch = Sketch::new();
    for index in 0..count {
        let source = sketch.add(format!("p{index}"), StandIn::<0> { cost: 1.0, traffic: 80.0, scratch }, &[]);
        sketch.add(format!("s{index}"), Sink {}, &[source]);
    }
    sketch.graph()
}

#[test]
fn memory_overrules_balance() {
    let graph = with_scratch(6, 0);
    let memory = [60, 50, 40, 20, 20, 10, 0, 0, 0, 0, 0, 0];
    let slots = place(&graph, &memory, &vec![Host::new(1, 100, 1.0); 2]).unwrap();
    assert_eq!(
        memory.iter().zip(&slots).filter(|(_, slot)| slot.worker == 0).map(|pair| pair.0).sum::<u64>(),
        100
    );
}

#[test]
fn scratch_space_counts_once_for_each_thread() {
    let graph = with_scratch(8, 40);
    let threads_used = |memory| {
        let slots = place(&graph, &[0; 16], &[Host::new(4, memory, 1.0)]).unwrap();
        slots[..8].iter().collect::<BTreeSet<_>>().len()
    };
    assert_eq!([160, 100, 40].map(threads_used), [4, 2, 1]);
}

#[test]
fn a_refusal_names_what_does_not_fit() {
    let mut graph = with_scratch(2, 0);
    let refusal = |graph: &Graph, memory: [u64; 4]| {
        place(graph, &memory.map(|gib| gib << 29), &hosts(2, 1)).unwrap_err().to_string()
    };
    assert!(
        refusal(&graph, [0, 6, 0, 0])
            .starts_with("process `p1` needs 3.0 GiB, but no worker has more than 2.0 GiB")
    );
    assert!(
        refusal(&graph, [3; 4]).starts_with("the job needs at least 6.0 GiB and the workers have 4.0 GiB")
    );
    graph.processes.iter_mut().for_each(|process| process.group = Some("all".into()));
    assert!(refusal(&graph, [2; 4]).starts_with("group `all` needs 4.0 GiB"));
    assert_eq!(place(&graph, &[0; 4], &[]), Err(DoesNotFit::NoWorkers));
}

#[test]
fn hot_chains_are_cut_only_if_they_outgrow_a_thread() {
    let mut graph = chains(200, 40, 4096, false).graph();
    let heat = |name: &str| {
        1.0 / (1.0
            + name
                .trim_start_matches(['c', 'o', 'u', 't'])
                .split('-')
                .next()
                .unwrap()
                .parse::<f64>()
                .unwrap())
    };
    let heats: Vec<f64> = graph.processes.iter().map(|process| heat(&process.name)).collect();
    graph.processes.iter_mut().zip(&heats).for_each(|(process, heat)| process.cost *= heat);
    graph.channels.iter_mut().for_each(|channel| channel.traffic *= heats[channel.writer as usize]);
    // Noise in measured costs decides which one process of a chain is its heaviest.
    graph.processes.iter_mut().filter(|process| process.name == "c2-zip").for_each(|zip| zip.cost *= 3.0);
    for (threads, hottest_cuts) in [(4, 0), (16, 2)] {
        let hosts = hosts(1, threads);
        let slots = place_small(&graph, &hosts);
        assert_eq!(cut_channels(&graph, &slots, "c0-"), hottest_cuts);
        assert!((2..30).all(|chain| cut_channels(&graph, &slots, &format!("c{chain}-")) == 0));
        assert!(imbalance(&graph, &slots, &hosts) < 1.1);
    }
}

#[test]
fn the_loss_of_one_worker_in_100_costs_under_5_percent_and_moves_few_of_the_others_processes() {
    let graph = observation(1.0).graph();
    let before = place_small(&graph, &hosts(100, 1));
    for lost in (0..100).step_by(9) {
        let heir = |slot: &Slot| {
            (slot.worker != lost).then(|| (slot.worker - u32::from(slot.worker > lost)) as usize)
        };
        let kept: Vec<_> = before.iter().map(heir).collect();
        let after = rebalance(&graph, &vec![4096; kept.len()], &hosts(99, 1), &kept).unwrap();
        let moved = kept
            .iter()
            .zip(&after)
            .filter(|(kept, after)| kept.is_some_and(|it| it != after.worker as usize));
        let slowing = bottleneck(&graph, &after, &hosts(99, 1)) / bottleneck(&graph, &before, &hosts(100, 1));
        let moved = moved.count();
        assert!(slowing < 1.05 && moved < kept.len() / 10, "without {lost}: {slowing}, and {moved} moved");
    }
}

#[test]
fn a_hot_chain_is_not_cut_for_a_slight_gain() {
    let mut sketch = Sketch::new();
    for c in 0..64 {
        let source = sketch.add(format!("c{c}-count"), Count::default(), &[]);
        let last =
            (0..48).fold(source, |last, a| sketch.add(format!("c{c}-add{a}"), Add::default(), &[last]));
        sketch.add(format!("c{c}-sink"), Sink {}, &[last]);
    }
    let mut graph = sketch.graph();
    // The first chain has a third of the work. Each end of a cut in it would cost about 0.4 of a core.
    let heats: Vec<f64> = graph
        .processes
        .iter()
        .map(|process| if process.name.starts_with("c0-") { 32.0 } else { 1.0 })
        .collect();
    graph.channels.iter_mut().for_each(|channel| channel.traffic = 3e6 * heats[channel.writer as usize]);
    for (cores, cuts) in [(0.9, 0), (1.3, 1)] {
        graph
            .processes
            .iter_mut()
            .zip(&heats)
            .for_each(|(process, heat)| process.cost = cores * heat / 1600.0);
        assert_eq!(cut_channels(&graph, &place_small(&graph, &hosts(8, 1)), "c0-"), cuts);
    }
}

#[test]
fn a_loop_of_one_token_stays_on_one_thread() {
    let network = r#"
        name = "loop"
        channels = [
          { from = "numbers", to = "join.0" },
          { from = "join", to = "split" },
          { from = "split.0", to = "add0" },
          { from = "add{i}", to = "add{i + 1}" },
          { from = "add6", to = "join.1", initial = [7] },
          { from = "split.1", to = "out" },
        ]
        ranges = { i = 6, j = 7 }
        [processes]
        numbers = { kind = "count" }
        join = { kind = "zip" }
        split = { kind = "fork" }
        "add{j}" = { kind = "add" }
        out = { kind = "sink" }"#;
    let graph =
        kahn_network::Network::parse(network, kahn_network::Format::Toml, &kahn_kinds::registry()).unwrap().1;
    for (workers, threads) in [(1, 4), (2, 4), (4, 1)] {
        let slots = place_small(&graph, &hosts(workers, threads));
        let on_loop = graph
            .processes
            .iter()
            .zip(slots)
            .filter(|(process, _)| !["numbers", "out"].contains(&&*process.name));
        assert_eq!(on_loop.map(|(_, slot)| slot).collect::<BTreeSet<_>>().len(), 1, "{workers} x {threads}");
    }
}
