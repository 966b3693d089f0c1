//! Where the time from a sample to its saved output goes, and which worker the others wait for.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kahn_protocol::delay::{Delay, Hop};
use kahn_protocol::holdup::{Holdup, Holdups, Pace, Root};
use kahn_protocol::ledger::Job;
use serde::Serialize;

use crate::{Outline, Sample, describe_late, describe_waits};

/// A running job's recent delays.
#[derive(Serialize)]
pub struct Hops {
    /// Stages in the order in which they write, and then sinks.
    pub(crate) stages: Vec<StageHops>,
    /// The first of `waits`.
    pub(crate) waits_for: Option<Awaited>,
    pub(crate) waits: Vec<Awaited>,
    pub(crate) causes: BTreeMap<Root, f64>,
    pub(crate) workers: Vec<Pace>,
    /// The same in words.
    awaited: Option<String>,
    late: Option<String>,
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

/// What the sinks have lately waited for at one worker.
#[derive(Clone, Serialize)]
pub(crate) struct Awaited {
    pub worker: SocketAddr,
    pub cause: Root,
    pub stage: String,
    process: String,
    peer: Option<SocketAddr>,
    /// Its part of their time.
    pub share: f64,
    /// How late the worker is.
    pub seconds: f64,
}

impl Hops {
    /// `None` unless the job is on its workers.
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
        (now.usage.is_some() || now.holdups.is_some()).then_some(())?;
        let stages = now.usage.iter().flat_map(|usage| &usage.delays).filter_map(|(&id, delays)| {
            let (stage, hops) =
                (outline.stages.get(id as usize)?.name.clone(), delays.iter().filter_map(view));
            Some(StageHops { stage, hops: hops.collect() }).filter(|it| !it.hops.is_empty())
        });
        let mut stages = Vec::from_iter(stages);
        let written = |it: &StageHops| it.hops.get(&Hop::Written).map_or(f64::INFINITY, |it| it.mean_seconds);
        stages.sort_by(|one, other| written(one).total_cmp(&written(other)));
        let Holdups { waits, causes, workers } = now.holdups.clone().unwrap_or_default();
        let waits = Vec::from_iter(waits.into_iter().filter_map(|holdup| {
            let Holdup { worker, cause, process, stage, peer, share, late_seconds } = holdup;
            let stage = outline.stages.get(stage as usize)?.name.clone();
            Some(Awaited { worker, cause, stage, process, peer, share, seconds: late_seconds })
        }));
        let [awaited, late] = [describe_waits, describe_late].map(|words| words(now.holdups.as_ref()?));
        Some(Self { awaited, late, stages, waits_for: waits.first().cloned(), waits, causes, workers })
    }
}
