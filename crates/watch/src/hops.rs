//! Where the time from a sample to its saved output goes, and which worker the others wait for.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kahn_protocol::delay::{Delay, Hop};
use kahn_protocol::ledger::Job;
use serde::Serialize;

use crate::{Outline, Sample};

/// A running job's recent delays.
#[derive(Serialize)]
pub struct Hops {
    /// Stages in the order in which they write, and then sinks.
    pub(crate) stages: Vec<StageHops>,
    pub(crate) waits_for: Option<Straggler>,
}

#[derive(Serialize)]
pub(crate) struct StageHops {
    pub stage: String,
    #[serde(flatten)]
    pub hops: BTreeMap<Hop, HopView>,
}

#[derive(Serialize)]
pub(crate) struct HopView {
    pub mean_seconds: f64,
    pub slowest_seconds: f64,
    pub longest_seconds: f64,
    /// That of the slowest process.
    worker: Option<SocketAddr>,
}

/// The worker with the process that is furthest behind its stage's mean. Later stages are all as late, and so don't stand out.
#[derive(Serialize)]
pub(crate) struct Straggler {
    pub worker: SocketAddr,
    pub stage: String,
    pub seconds: f64,
}

impl Hops {
    /// `None` unless the job runs.
    pub fn of(job: &Job, now: &Sample, outline: &Outline) -> Option<Self> {
        // Workers count from the job's start, and antennas' samples from their own.
        let head_start = match job.submission.live_sources.is_empty() {
            true => Some(0.0),
            false => job.origin.zip(now.input_start).map(|(origin, start)| origin - start),
        };
        let view = |(&hop, delay): (&Hop, &Delay)| {
            let shift = if hop == Hop::Written { head_start? } else { 0.0 };
            let [mean_seconds, slowest_seconds, longest_seconds] =
                [delay.mean(), delay.slowest, delay.longest]
                    .map(|seconds| ((seconds + shift).max(0.0) * 1e3).round() / 1e3);
            Some((hop, HopView { mean_seconds, slowest_seconds, longest_seconds, worker: delay.worker }))
        };
        let stages = now.usage.as_ref()?.delays.iter().filter_map(|(&id, delays)| {
            let (stage, hops) =
                (outline.stages.get(id as usize)?.name.clone(), delays.iter().filter_map(view));
            Some(StageHops { stage, hops: hops.collect() }).filter(|it| !it.hops.is_empty())
        });
        let mut stages = Vec::from_iter(stages);
        let written = |it: &StageHops| it.hops.get(&Hop::Written).map_or(f64::INFINITY, |it| it.mean_seconds);
        stages.sort_by(|one, other| written(one).total_cmp(&written(other)));
        let stragglers = stages.iter().rev().filter_map(|StageHops { stage, hops }| {
            let hop = hops.get(&Hop::Written)?;
            let seconds = ((hop.slowest_seconds - hop.mean_seconds) * 1e3).round() / 1e3;
            Some(Straggler { worker: hop.worker?, stage: stage.clone(), seconds })
        });
        let waits_for = stragglers
            .filter(|it| it.seconds > 0.0)
            .max_by(|one, other| one.seconds.total_cmp(&other.seconds));
        Some(Self { stages, waits_for })
    }
}
