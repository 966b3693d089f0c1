//! What keeps a job from going faster.

use kahn_protocol::usage::{StageId, StageUsage, Usage};

use crate::Outline;

/// Threads, or a stage's processes, that fire for this part of the time have little more to give.
const SATURATED: f64 = 0.8;

/// Names the store, the workers, a stage or a link, from two readings of a run's counters.
pub fn limit(outline: &Outline, earlier: &Usage, now: &Usage) -> Option<String> {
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
    // Full queues spread upstream from the first whose readers have room to write.
    let is_blocked = |usage: &StageUsage| usage.writing > 0;
    let links = now
        .stages
        .iter()
        .flat_map(|(&from, usage)| usage.outputs.iter().map(move |(&to, queues)| (queues.full, from, to)));
    let jam = links.filter(|(full, _, to)| *full > 0 && !now.stages.get(to).is_some_and(is_blocked)).max();

    Some(if duty(hardest) > SATURATED {
        format!("the stage `{}`, whose processes never rest", stage(hardest).name)
    } else if ids().map(spent).sum::<f64>() > SATURATED * thread_time as f64 {
        format!("the workers' threads, which spend the most on `{}`", stage(costliest).name)
    } else if is_saving(earlier) && is_saving(now) {
        "the store".into()
    } else if let Some((_, from, to)) = jam {
        format!("the link from `{}` to `{}`, whose queues are full", stage(from).name, stage(to).name)
    } else {
        format!("the stage `{}`, which takes the most time", stage(costliest).name)
    })
}
