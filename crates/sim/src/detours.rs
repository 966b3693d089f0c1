//! Networks that mean the same as a job's, to be mended into: one of its channels goes through stages that change nothing.
//!
//! Those stages sort last, so every other process and channel keeps its id.

use fastrand::Rng;
use kahn_network::{ChannelId, ChannelSpec};
use kahn_protocol::time::MICROSECOND;
use serde_json::json;

use crate::kinds::{Pace, REGISTRY};
use crate::scenario::Workload;

const STAGES: [&str; 2] = ["z0", "z1"];
/// Going from one to another adds, removes, renames or reorders stages.
const ROUTES: [&[usize]; 5] = [&[], &[0], &[1], &[0, 1], &[1, 0]];
/// They never tire, since what feeds them does.
pub const PACES: [Pace; 2] = [Pace {
    firing_time: 5 * MICROSECOND,
    nap: None,
    needed: u64::MAX / 2,
    fired: 0,
    run: 0,
    fired_earlier: 0,
    tried_in: 0,
}; 2];

/// How a network differs from its job's first.
#[derive(Clone, Copy)]
pub struct Detour {
    /// The first network's channel, whose tokens are on all the channels that it lacks too.
    pub channel: ChannelId,
    /// Its initial tokens are after the stages. The tokens then have the same indexes only if the job has had those already.
    pub has_late_initial: bool,
}

/// A cycle's processes, as the first network has them.
pub fn without_stages(mut cycle: Vec<String>) -> Vec<String> {
    cycle.retain(|name| !STAGES.contains(&name.as_str()));
    cycle
}

/// A channel with initial tokens is preferred.
pub fn draw(first: &Workload, random: &mut Rng) -> Vec<Workload> {
    let channels = &first.network.channels;
    let with_initial =
        Vec::from_iter((0..channels.len()).filter(|&index| !channels[index].initial.is_empty()));
    let index = random
        .choice(with_initial)
        .filter(|_| random.bool())
        .unwrap_or_else(|| random.usize(..channels.len()));
    let job: usize = first.network.name.parse().expect("a job is named by its index");
    let with_route = |route: &[usize]| {
        let (mut network, has_late_initial) = (first.network.clone(), random.bool());
        let ChannelSpec { mut from, to, capacity, mut initial } = network.channels.remove(index);
        for &stage in route {
            let id = json!([job, first.graph.processes.len() + stage]);
            network.add_untyped(STAGES[stage], "slice", [("id".into(), id)].into_iter().collect());
            let initial = if has_late_initial { vec![] } else { std::mem::take(&mut initial) };
            let from = std::mem::replace(&mut from, STAGES[stage].into());
            network.channels.push(ChannelSpec { from, to: STAGES[stage].into(), capacity, initial });
        }
        let has_late_initial = !route.is_empty() && !initial.is_empty();
        network.channels.push(ChannelSpec { from, to, capacity, initial });
        let graph = network.resolve(&REGISTRY).expect("a stage that passes its tokens on fits any channel");
        let is_led_off =
            |(old, new): (&kahn_network::GraphChannel, &kahn_network::GraphChannel)| old.reader != new.reader;
        let channel =
            first.graph.channels.iter().zip(&graph.channels).position(is_led_off).unwrap_or(0) as ChannelId;
        Workload {
            network,
            graph,
            feeds: first.feeds.clone(),
            right: first.right.clone(),
            paces: first.paces.clone(),
            options: first.options,
            needed_backlog: first.needed_backlog,
            detour: Some(Detour { channel, has_late_initial }),
            detours: Default::default(),
        }
    };
    ROUTES.into_iter().map(with_route).collect()
}
