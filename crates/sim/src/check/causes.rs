//! No queue grows, and nothing is reported, without a cause that the checker has seen for itself.

use anyhow::{Result, anyhow, ensure};
use kahn_network::{ChannelId, Graph, GraphChannel};
use kahn_process::Role;
use kahn_protocol::finding::{Finding, Grew};
use kahn_protocol::floors::FloorId;
use kahn_protocol::ledger::{GrowthReason, RunId};
use kahn_protocol::lives::Lives;
use kahn_protocol::plan::Footprint;
use kahn_protocol::time::Time;

use super::Checker;
use super::picture::{Episode, Picture, from_least};
use crate::scenario::{Scenario, Workload};

/// More than the runtime needs for one process or channel, for one sink, and for one peer or live source.
const ITEM_BYTES: u64 = 8 << 10;
const SINK_BYTES: u64 = 64 << 10;
const PEER_BYTES: u64 = 320 << 10;
/// A queue may lose its growth unused, and grow again, this often in a row.
const MOST_REGROWTHS: u32 = 16;

impl Checker<'_> {
    /// The shard that finds it knows of these `lives`.
    pub fn judge(&mut self, now: Time, id @ FloorId { run, .. }: FloorId, lives: &Lives, finding: &Finding) {
        trace!(self.trace, now, "run {run} FINDS {finding:?}");
        let regained = match finding {
            Finding::Grew(growths) => {
                Vec::from_iter(growths.iter().map(|grew| self.judge_regrowth(run, grew)))
            }
            _ => vec![],
        };
        let picture = self.runs.get_mut(&run).expect("the run has started");
        let is_watched = picture.seats.is_watched(id);
        let pasts = self.pasts.of(id, lives.epoch());
        let mut pictures = Vec::from_iter(is_watched.then_some(picture).into_iter().chain(pasts));
        match finding {
            Finding::Grew(growths) => {
                for (index, grew) in growths.iter().enumerate() {
                    self.tally.add("spills", u64::from(grew.has_spilled));
                    // It uses up its cause in every picture that has one.
                    let verdicts = pictures
                        .iter_mut()
                        .map(|it| judge_growth(it, grew, &growths[..index], regained[index]));
                    let verdict = verdicts.reduce(Result::or).expect("every life is in some picture");
                    let sort = verdict.unwrap_or_else(|flaw| panic!("{flaw}"));
                    self.tally.add(sort, 1);
                    self.tally.add("growths in a replaced life", (!is_watched).into());
                }
            }
            Finding::Deadlock(cycle) => {
                let cycle = from_least(cycle.processes.clone());
                let mut episodes = pictures.iter().flat_map(|picture| &picture.episodes);
                let is_real = episodes.any(|episode| episode.is_true && episode.cycle == cycle);
                self.tally.add("long deadlocks", u64::from(cycle.len() > 256));
                assert!(is_real, "a false deadlock is reported: {cycle:?}");
            }
            Finding::Stall { sink, chain, .. } if is_watched => {
                let fed_at = pictures[0].processes[*sink as usize].moved_at;
                let first = self.found_stalls.get(sink).map(|&(first, _)| first).filter(|&at| at >= fed_at);
                self.found_stalls.insert(*sink, (first.unwrap_or(now), now));
                self.tally.add("stalls on long chains", u64::from(chain.omitted > 256));
            }
            _ => {}
        }
    }

    /// The job stops for lack of memory, in this run if it got as far as to start.
    pub(super) fn judge_out_of_memory(&mut self, run: RunId) {
        if let Some(picture) = self.runs.get(&run) {
            assert!(picture.was_out_of_memory, "out of memory, though a sink could go on: {picture}");
        }
        self.tally.add(
            if self.runs.contains_key(&run) { "out of memory: running" } else { "out of memory: placing" },
            1,
        );
        let Scenario { workloads, machines, .. } = self.scenario;
        let (least, enough) = (
            self.least_memory,
            workloads.iter().map(|workload| enough_memory(workload, machines.len())).sum(),
        );
        assert!(least < enough, "out of memory with {least} bytes, though {enough} hold its backlog twice");
    }
}

/// Twice the backlog that it needs, or else what would hold every token that the reference wrote, all on one worker,
/// and the rest of the job.
fn enough_memory(Workload { graph, paces, feeds, needed_backlog, .. }: &Workload, machines: usize) -> u64 {
    let backlog = |channel: &GraphChannel| {
        let firings = paces[channel.writer as usize].needed + 2;
        let tokens = firings * u64::from(channel.write_tokens) + u64::from(channel.read_tokens);
        let weight = (tokens + channel.initial.len() as u64) * channel.sizes.heaviest();
        Footprint { sizes: channel.sizes, read_tokens: 0, write_tokens: 0 }.memory(weight) + ITEM_BYTES
    };
    let fixed = graph.processes.len() as u64 * ITEM_BYTES
        + graph.sinks().count() as u64 * SINK_BYTES
        + (machines - 1 + feeds.len()) as u64 * PEER_BYTES;
    let needed = needed_backlog.map(|weight| weight + graph.channels.len() as u64 * ITEM_BYTES);
    2 * needed.unwrap_or_else(|| graph.channels.iter().map(backlog).sum()) + fixed
}

/// A job in which queues take each other's growth back moves a few tokens a round, and never stands still for long.
fn judge_headway(picture: &mut Picture, &Grew { channel: id, from, to, .. }: &Grew) {
    let (channel, token) = (&mut picture.channels[id as usize], picture.graph.channel(id).sizes.heaviest());
    let ((used_at, capacity, regrowths), written) = (channel.last_growth, channel.ends[0].pushed);
    let regrowths = if from < capacity && written < used_at { regrowths + 1 } else { 0 };
    // A queue that was draining to a lower capacity gains no room by what it held already.
    let room = to.saturating_sub(from.max(channel.fill()));
    channel.last_growth = (written + room / token / 8, to, regrowths);
    assert!(
        regrowths <= MOST_REGROWTHS,
        "the job crawls, while channel {id} grows again and again: {picture}"
    );
}

/// Whether two channels join processes of the same kinds.
fn are_alike(graph: &Graph, channels: [ChannelId; 2]) -> bool {
    let kinds = |id| [graph.channel(id).writer, graph.channel(id).reader].map(|end| &graph.process(end).kind);
    kinds(channels[0]) == kinds(channels[1])
}

/// `earlier` are the growths before it in the same report. Returns what to count it as.
fn judge_growth(
    picture: &mut Picture,
    grew: &Grew,
    earlier: &[Grew],
    for_replay: Result<&'static str, &str>,
) -> Result<&'static str> {
    let Grew { channel, from, to, reason, .. } = *grew;
    picture.channels[channel as usize].unreported_since = None;
    let still_rises = &mut picture.channels[channel as usize].still_rises;
    let was_still = std::mem::replace(still_rises, still_rises.saturating_sub(1)) > 0;
    assert!(to > from, "channel {channel} grew from {from} to {to}");
    judge_headway(picture, grew);
    assert!(grew.cycle.contains(&picture.graph.channel(channel).writer) || reason == GrowthReason::Predicted);
    let cycle = from_least(grew.cycle.clone());
    let is_for_sink = picture.graph.process(grew.cycle[0]).role == Role::Sink;
    match reason {
        GrowthReason::Deadlock => {
            // One growth can leave a fork blocked on its next output, and a shard can prove and break that
            // deadlock too within the same call, unseen.
            let slot = |&process: &u32| picture.processes[process as usize].host.as_ref().map(|host| host.0);
            let is_local = cycle.iter().all(|process| slot(process) == slot(&cycle[0]));
            let writer = |grew: &Grew| picture.graph.channel(grew.channel).writer;
            let may_be_unseen = is_local && earlier.iter().any(|earlier| cycle.contains(&writer(earlier)));
            // So can slack, which is not reported. Both queues are then seen to rise together.
            let follows_slack = |episode: &Episode| {
                is_local
                    && episode.risen.contains(&channel)
                    && episode.risen.iter().any(|&other| episode.has_full(other))
            };
            let causes = picture.episodes.iter_mut().filter(|episode| {
                episode.cycle == cycle && (episode.has_full(channel) || follows_slack(episode))
            });
            // Growths are reported out of order, so each takes the deadlock that it was seen to break.
            match causes
                .filter(|episode| !episode.is_spent && !episode.is_open)
                .min_by_key(|episode| !episode.risen.contains(&channel))
            {
                Some(episode) => episode.is_spent = true,
                None => ensure!(may_be_unseen, "channel {channel} grew, but {cycle:?} was not deadlocked"),
            }
            picture.proved.insert(channel);
            Ok("growths: deadlock")
        }
        GrowthReason::Starvation if was_still && is_for_sink => Ok("growths: starvation"),
        GrowthReason::Starvation => {
            for_replay.map_err(|flaw| anyhow!("channel {channel} grew, but it starved no sink, and {flaw}"))
        }
        GrowthReason::Predicted => {
            let proofs =
                picture.proved.iter().filter(|&&other| are_alike(picture.graph, [channel, other])).count();
            ensure!(proofs >= 3, "channel {channel} grew as predicted, after {proofs} like it");
            Ok("growths: predicted")
        }
    }
}
