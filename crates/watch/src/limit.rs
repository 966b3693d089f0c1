//! What keeps a job from going faster.

use kahn_protocol::usage::{StageId, StageUsage, Usage};

use crate::{Outline, Sample};

/// Threads, or a stage's processes, that fire for this part of the time have little more to give.
const SATURATED: f64 = 0.8;
/// A worker that is this much busier than the median, and busy for half of the time, holds the others up.
const OUTLYING: f64 = 1.5;
/// With this many processes ready for each thread, threads are short whatever else their time goes on.
const CROWDED: u64 = 4;

/// Names a stage, a machine, the workers' threads, the store, the journal or a link, from two readings of a run's counters.
pub fn limit(outline: &Outline, earlier: &Sample, now: &Sample) -> Option<String> {
    let holders_down = now.holders_down;
    let (machine, earlier, now) =
        (busiest_machine(earlier, now), earlier.usage.as_ref()?, now.usage.as_ref()?);
    // A mend may have come between the readings.
    let known = |usage: &Usage| {
        let mut ids = usage.stages.iter().flat_map(|(id, stage)| stage.outputs.keys().chain([id]));
        ids.all(|&id| (id as usize) < outline.stages.len())
    };
    (known(earlier) && known(now)).then_some(())?;
    let thread_time =
        now.shard_nanoseconds.checked_sub(earlier.shard_nanoseconds).filter(|&time| time > 0)?;
    let elapsed = thread_time as f64 / f64::from(now.shards.max(1));
    let stage = |id: StageId| &outline.stages[id as usize];
    let spent = |id: StageId| {
        let nanoseconds = |usage: &Usage| usage.stages.get(&id).map_or(0, |stage| stage.nanoseconds);
        nanoseconds(now).saturating_sub(nanoseconds(earlier)) as f64
    };
    let duty = |id: StageId| spent(id) / elapsed / stage(id).processes as f64;
    let ids = || now.stages.keys().copied();
    let most = |measure: &dyn Fn(StageId) -> f64| ids().max_by(|&a, &b| measure(a).total_cmp(&measure(b)));
    let (hardest, costliest) = (most(&duty)?, most(&spent)?);
    let is_saving = |usage: &Usage| usage.stages.values().any(|stage| stage.saving > 0);
    // A source that waits for its clock or its feed counts as ready.
    let is_crowded = |usage: &Usage| {
        let others = usage.stages.iter().filter(|(id, _)| !stage(**id).is_source);
        let ready = others.map(|(&id, StageUsage { reading, writing, saving, ended, .. })| {
            (stage(id).processes as u64).saturating_sub((reading + writing + saving + ended).into())
        });
        ready.sum::<u64>() > CROWDED * u64::from(usage.shards)
    };
    let threads = format!("the workers' threads, which spend the most on `{}`", stage(costliest).name);
    // Full queues spread upstream from the first whose readers have room to write.
    let is_blocked = |usage: &StageUsage| usage.writing > 0;
    let links = now
        .stages
        .iter()
        .flat_map(|(&from, usage)| usage.outputs.iter().map(move |(&to, queues)| (queues.full, from, to)));
    let jam = links.filter(|(full, _, to)| *full > 0 && !now.stages.get(to).is_some_and(is_blocked)).max();

    Some(if duty(hardest) > SATURATED {
        format!("the stage `{}`, whose processes never rest", stage(hardest).name)
    } else if let Some(machine) = machine {
        machine
    } else if ids().map(spent).sum::<f64>() > SATURATED * thread_time as f64 {
        threads
    } else if is_saving(earlier) && is_saving(now) {
        "the store".into()
    } else if is_crowded(earlier) && is_crowded(now) {
        threads
    } else if holders_down > 0 {
        // Queues fill wherever the sources that still have input wait for those that have none.
        format!("the journal, with {holders_down} of its holders down")
    } else if let Some((_, from, to)) = jam {
        format!("the link from `{}` to `{}`, whose queues are full", stage(from).name, stage(to).name)
    } else {
        format!("the stage `{}`, which takes the most time", stage(costliest).name)
    })
}

fn busiest_machine(earlier: &Sample, now: &Sample) -> Option<String> {
    let shares = now.workers.iter().filter_map(|(address, &(busy, time))| {
        let (busy_before, time_before) = earlier.workers.get(address).filter(|(_, before)| time > *before)?;
        Some((busy.checked_sub(*busy_before)? as f64 / (time - time_before) as f64, address))
    });
    let mut shares = Vec::from_iter(shares);
    shares.sort_by(|left, right| left.0.total_cmp(&right.0));
    let (most, address) = shares.pop()?;
    let &(usual, _) = shares.get(shares.len() / 2)?;
    let [busiest, others] = [most, usual].map(|share| (100.0 * share).min(100.0));
    (most > 0.5 && most > OUTLYING * usual).then(|| {
        format!("the machine {address}, which is busy for {busiest:.0}% of the time, and the others for {others:.0}%")
    })
}

#[cfg(test)]
mod tests {
    use kahn_network::Network;
    use kahn_protocol::time::SECOND;
    use kahn_protocol::usage::QueueUsage;
    use serde_json::json;

    use super::*;

    /// The limit of the chain `a`, `b`, `c`, `d` on an idle thread, if its stages are like this in both readings.
    fn limit_of(stages: [StageUsage; 4], holders_down: usize) -> String {
        let kind = json!({"kind": "add"});
        let processes = json!({"a": kind, "b": kind, "c": kind, "d": kind});
        let channels = [("a", "b"), ("b", "c"), ("c", "d")].map(|(from, to)| json!({"from": from, "to": to}));
        let network = json!({"name": "chain", "processes": processes, "channels": channels});
        let outline = Outline::of(&Network::from_json(&network.to_string()).unwrap()).unwrap();
        let [earlier, now] = [SECOND, 2 * SECOND].map(|shard_nanoseconds| {
            let stages = (0..).zip(stages.clone()).collect();
            let usage = Usage { stages, shards: 1, shard_nanoseconds, ..Usage::default() };
            Sample { usage: Some(usage), holders_down, ..Sample::default() }
        });
        limit(&outline, &earlier, &now).unwrap()
    }

    fn writing_to(reader: StageId) -> StageUsage {
        let outputs = [(reader, QueueUsage { full: 1, ..QueueUsage::default() })].into();
        StageUsage { writing: 1, outputs, ..StageUsage::default() }
    }

    #[test]
    fn a_sink_that_waits_to_save_blames_the_store_and_not_the_full_queues_before_it() {
        let saving = StageUsage { saving: 1, ..StageUsage::default() };
        assert_eq!(limit_of([writing_to(1), writing_to(2), writing_to(3), saving], 0), "the store");
    }

    #[test]
    fn the_link_to_blame_is_the_one_whose_readers_starve_unless_holders_are_down() {
        let reading = StageUsage { reading: 1, ..StageUsage::default() };
        let stages = [writing_to(1), writing_to(2), reading.clone(), reading];
        assert_eq!(limit_of(stages.clone(), 0), "the link from `b` to `c`, whose queues are full");
        assert_eq!(limit_of(stages, 2), "the journal, with 2 of its holders down");
    }
}
