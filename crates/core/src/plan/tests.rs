//! What changes no output and so escapes the simulator, on one shard with a clock of its own.

use std::cell::Cell;
use std::sync::Arc;

use kahn_network::placement::{Host, Slot};
use kahn_network::{Format, Graph, Network};
use kahn_protocol::budget::{Account, Budget, Claim, discretionary};
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::ledger::{Change, Extent, JobOptions, Ledger, Record, Submission};
use kahn_protocol::plan::{Beyond, Contact, ShardPlan};
use kahn_protocol::time::{Clock, MICROSECOND, SECOND, Time};
use kahn_shard::{Order, Report, Shard, ShardSeed, Turn};

use crate::plan::Planner;

const MEMORY: u64 = 1 << 30;

/// Moves on a little whenever it is read.
#[derive(Default)]
struct Ticking(Cell<Time>);

impl Clock for Ticking {
    fn now(&self) -> Time {
        self.0.update(|now| now + 5 * MICROSECOND);
        self.0.get()
    }
}

fn parse(network: &str) -> Graph {
    Network::parse(network, Format::Toml, &kahn_kinds::registry()).unwrap().1
}

/// The plans for one worker's threads, with processes dealt to the slots in turn.
fn plan(graph: Graph, slots: &[Slot]) -> Vec<ShardPlan> {
    let slots = Vec::from_iter(slots.iter().copied().cycle().take(graph.processes.len()));
    with_planner(&graph, 1, |planner| planner.plan(Some(&slots)).unwrap().1.remove(0).shards)
}

fn with_planner<T>(graph: &Graph, workers: u64, plan: impl FnOnce(Planner) -> T) -> T {
    let submission = Submission {
        folder: String::new(),
        network: Extent::whole(String::new(), b""),
        graph: None,
        kinds: Default::default(),
        code: Default::default(),
        sinks: graph.sinks().map(|id| (id, graph.process(id).name.clone())).collect(),
        live_sources: vec![],
        lockstep: false,
        can_stop: true,
        can_set: true,
        tails: vec![],
    };
    let mut ledger = Ledger::default();
    let changes = vec![Change::Submit(graph.name.clone(), submission, JobOptions::default())];
    ledger.apply(&Record { author: 0, time: 0.0, changes });
    plan(Planner {
        job: &ledger.jobs[&graph.name],
        graph,
        classes: &Planner::classes(graph),
        stages: &vec![0; graph.processes.len()],
        pieces: &[],
        workers: &Vec::from_iter((1..=workers).map(|id| Contact { id, address: ([127, 0, 0, 1], 1).into() })),
        hosts: &vec![Host::new(2, MEMORY, 1.0); workers as usize],
        bound: &[],
        has_disks: false,
        audit: false,
        apart: const { &std::collections::BTreeSet::new() },
        may_overdraw: false,
        grows_largest: false,
    })
}

fn build(plan: ShardPlan) -> Shard {
    build_in(&Arc::new(Budget::new(MEMORY, MEMORY)), plan)
}

fn build_in(budget: &Arc<Budget>, plan: ShardPlan) -> Shard {
    let mut account = Account::new(budget);
    assert!(account.try_reserve(plan.reserved));
    Shard::new(ShardSeed { plan, account }, &kahn_kinds::registry(), |_| {})
}

/// Runs for a second of its clock, or until nothing can. Returns what the sinks saved.
fn run(mut shard: Shard) -> Vec<u8> {
    let (clock, mut saved) = (Ticking::default(), vec![]);
    shard.obey(0, Order::Arm);
    shard.run(&clock, |_| {});
    shard.obey(0, Order::Directive(Directive::Go(0)));
    while clock.now() < SECOND {
        match shard.run(&clock, |_| {}) {
            Turn::Idle if !grant_permit(&mut shard, clock.now()) => break,
            Turn::Idle | Turn::Busy => {}
            Turn::Fire(mut firing) => {
                firing.fire();
                shard.complete(clock.now(), *firing, 0);
            }
        }
    }
    for report in shard.outbox().reports.drain(..) {
        if let Report::Output(output) = report {
            output.batch.runs().for_each(|run| saved.extend(run.bytes()));
        }
    }
    saved
}

/// Answers for the log, if the shard's sinks have asked for leave to write.
fn grant_permit(shard: &mut Shard, now: Time) -> bool {
    let is_request = |report: &mut Report| matches!(report, Report::Notice(Notice::AskFor(_)));
    let request = shard.outbox().reports.extract_if(.., is_request).next();
    let Some(Report::Notice(Notice::AskFor(permit))) = request else { return false };
    shard.obey(now, Order::Permit(permit));
    true
}

/// The one token in the loop is all the input that its fork will ever have at once.
#[test]
fn a_wide_writer_does_not_keep_waiting_for_input_that_depends_on_it() {
    let laps = |outputs: u32| {
        let network = r#"
            name = "loop"
            channels = [
              { from = "join", to = "split" },
              { from = "split.0", to = "out" },
              { from = "split.{i + 1}", to = "join.{i}", initial = [1] },
              { from = "busy", to = "none" },
              { from = "none", to = "idle" },
            ]
            [processes]
            join = { kind = "zip" }
            split = { kind = "fork" }
            out = { kind = "sink" }
            busy = { kind = "count", start = 1, step = 2, size = 16384 }
            none = { kind = "filter", modulus = 2, high = 1 }
            idle = { kind = "sink" }
            [ranges]"#;
        run(build(
            plan(parse(&format!("{network}\ni = {}", outputs - 1)), &[Slot { worker: 0, thread: 0 }])
                .remove(0),
        ))
        .len()
            / 8
    };
    let (narrow, wide) = (laps(31), laps(32));
    assert!(wide > narrow / 4, "{wide} laps against {narrow}");
}

/// Tokens in flight cannot be taken back either, so they must not eat into the half that backlogs are promised.
#[test]
fn a_window_comes_out_of_the_discretionary_part() {
    let network = r#"
        name = "pair"
        channels = [{ from = "numbers", to = "out" }]
        [processes]
        numbers = { kind = "count", size = 16384 }
        out = { kind = "sink" }"#;
    let slots = [0, 1].map(|thread| Slot { worker: 0, thread });
    let (writers, readers): (Vec<_>, Vec<_>) = plan(parse(network), &slots)
        .into_iter()
        .partition(|plan| matches!(plan.ends[0].beyond, Beyond::Reader(_)));
    let Beyond::Writer { window, .. } = readers[0].ends[0].beyond else {
        panic!("it is on the writer's thread")
    };
    let budget = Arc::new(Budget::new(MEMORY, MEMORY));
    let _writer = build_in(&budget, writers.into_iter().next().unwrap());
    let taken = discretionary(MEMORY) - budget.room_for(Claim::Unclaimed);
    assert!(taken >= window - 16384, "{taken} bytes are taken for a window of {window}");
}

#[test]
fn busy_queues_within_a_thread_leave_room_for_the_window_between_two() {
    const STAGES: usize = 1500;
    let mut network = String::from("name = 'line'\n[processes]\n");
    network += "p0 = { kind = 'count', size = 16384 }\n";
    network.extend((1..STAGES).map(|n| format!("p{n} = {{ kind = 'add' }}\n")));
    network += &format!("p{STAGES} = {{ kind = 'sink' }}\n");
    network.extend((0..STAGES).map(|n| format!("[[channels]]\nfrom = 'p{n}'\nto = 'p{}'\n", n + 1)));
    let mut slots = [Slot::default(); STAGES + 1];
    slots[0].thread = 1;
    let mut graph = parse(&network);
    graph.channels.iter_mut().for_each(|channel| channel.traffic = 1.6e9);
    let windows = plan(graph, &slots)
        .into_iter()
        .flat_map(|shard| shard.ends)
        .filter_map(|end| if let Beyond::Writer { window, .. } = end.beyond { Some(window) } else { None });
    assert!(windows.min().unwrap() > 2 << 20);
}

#[test]
fn a_seat_that_is_planned_alone_has_the_plan_that_it_has_among_all() {
    let graph = parse(include_str!("../../../../examples/uneven.toml"));
    let slots = Vec::from_iter(
        (0..graph.processes.len() as u32).map(|id| Slot { worker: id % 3, thread: id / 3 % 2 }),
    );
    with_planner(&graph, 3, |planner| {
        let (_, all) = planner.plan(Some(&slots)).unwrap();
        let windows = super::windows(graph.channels.len(), all.iter());
        assert!(windows.iter().any(|&window| window > 0));
        for seat in 0..3 {
            let (_, plans) = planner.plan_seats(&slots, &[seat as u32], &windows).unwrap();
            assert_eq!(format!("{:?}", plans[seat]), format!("{:?}", all[seat]));
            assert!(plans[(seat + 1) % 3].shards.is_empty());
        }
    });
}

/// The fewest tenths of a second that the full array's corner turn holds, and a correlator's queue. With `owners`, each packer
/// has a worker of its own, as in a live night.
fn full_array_depths(pace: Option<f64>, owners: bool, hosts: &[Host], machines: u64) -> [u64; 2] {
    const OWNED: [&str; 7] =
        ["antenna", "raw_fork", "gate", "channelizer", "rfi_filter", "weigher", "calibrator"];
    let mut registry = kahn_kinds::registry();
    kahn_radio::register(&mut registry);
    let night = kahn_radio::Observation { antennas: Some(1200), pace, ..Default::default() };
    let mut graph = night.network().unwrap().resolve(&registry).unwrap();
    for process in graph.processes.iter_mut().filter(|_| owners) {
        process.group = match process.name.rsplit_once('_') {
            Some(("packer", number)) => Some(number.into()),
            Some((stage, number)) if OWNED.contains(&stage) => {
                Some((number.parse::<u32>().unwrap() / 3).to_string())
            }
            _ => None,
        };
    }
    let contact = |id: u64| Contact { id, address: ([10, 0, 0, (id % machines) as u8], 1).into() };
    let workers = &Vec::from_iter((1..=hosts.len() as u64).map(contact));
    let (layout, plans) =
        with_planner(&graph, 1, |planner| Planner { hosts, workers, ..planner }.plan(None).unwrap());
    for ((plan, reserved), host) in plans.iter().zip(layout.reserved).zip(hosts) {
        let ends = plan.shards.iter().flat_map(|shard| &shard.ends);
        let shares = ends.map(|end| end.footprint.grant(end.share)).sum::<u64>();
        let windows = plan.shards.iter().map(|shard| shard.windows).sum::<u64>();
        assert!(shares + windows <= discretionary(host.memory) && reserved + shares <= host.memory / 2);
    }
    ["beamformer", "correlator"].map(|kind| {
        let ends = plans.iter().flat_map(|plan| &plan.shards).flat_map(|shard| &shard.ends);
        let ends = ends.filter(|end| matches!(end.beyond, Beyond::Nothing | Beyond::Writer { .. }));
        let channels = ends.map(|end| (graph.channel(end.channel), end.share));
        let packets = channels.filter(|(it, _)| graph.process(it.reader).kind == kind && !it.feedback);
        packets.map(|(channel, share)| (10.0 * share as f64 / channel.traffic).round() as u64).min().unwrap()
    })
}

#[test]
fn the_full_array_gets_the_seconds_that_its_floors_leave() {
    let hosts = |count, threads, set_aside, memory, crossing| {
        let budget = Budget::setting_aside(set_aside, memory, threads).limit();
        vec![Host { crossing, ..Host::new(threads, budget, 1.0) }; count]
    };
    let (many, few) = (hosts(400, 2, 256 << 20, 2 << 30, 8e-9), hosts(32, 1, 0, 3 << 30, 0.4e-9));
    let shapes =
        [(None, false, &many), (Some(1.0), true, &many), (Some(1.0), false, &many), (None, false, &few)];
    let depths = shapes.map(|(pace, owners, hosts)| full_array_depths(pace, owners, hosts, 1));
    // A worker of nine paced antennas can keep little more than it must, and one of 37 has no memory to spare.
    assert!(matches!(depths, [[70, 50], [55..=70, 40..=50], [22..30, 5..20], [8..20, 5..20]]), "{depths:?}");
    // On several machines, an unpaced job is cut too, but only if it could then have floors.
    let roomy = hosts(400, 2, 256 << 20, 3 << 30, 8e-9);
    let spread = [&many, &roomy].map(|hosts| full_array_depths(None, false, hosts, 200));
    assert!(matches!(spread, [[70, 50], [35..70, 20..50]]), "{spread:?}");
}
