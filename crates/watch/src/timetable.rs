//! When the output of a job's steady sinks is due, so that their lengths alone tell how late it is.

use std::collections::HashMap;

use kahn_network::{Network, ProcessId};
use kahn_process::engine::guarded;
use kahn_process::view::{Step, View};
use kahn_protocol::ledger::Job;

/// The sinks whose views say how they grow with time.
pub struct Timetable {
    steps: HashMap<String, Step>,
    /// The seconds of signal that the slowest paced source gives in a second.
    pace: Option<f64>,
}

impl Timetable {
    pub(crate) fn of(network: &Network, views: &[(String, Box<dyn View>)]) -> Self {
        let step = |sink: &str| views.iter().find_map(|(_, view)| guarded(|| Ok(view.step(sink))).ok()?);
        let sinks = network.processes.iter().filter(|process| process.kind == "sink");
        Self {
            steps: sinks.filter_map(|sink| Some((sink.name.clone(), step(&sink.name)?))).collect(),
            pace: kahn_network::slowest_pace(network.processes.iter().map(|process| &process.params)),
        }
    }

    /// For how long, at this Unix time, the latest sink has lacked a step whose last sample has been taken.
    /// It is `None` unless the time of each sample is known, as a feed's is not.
    pub(crate) fn behind(
        &self,
        job: &Job,
        input_start: Option<f64>,
        time: f64,
        saved: impl Fn(ProcessId) -> Option<u64>,
    ) -> Option<f64> {
        let (start, pace) = match job.submission.live_sources.is_empty() {
            true => (job.origin?, self.pace?),
            false => (input_start?, 1.0),
        };
        let open = job.sinks.iter().filter(|(_, sink)| sink.ending.is_none());
        let due = open.filter_map(|(&number, sink)| {
            let step = self.steps.get(&sink.name)?;
            Some(start + (saved(number)?.checked_div(step.bytes)? + 1) as f64 * step.seconds / pace)
        });
        due.reduce(f64::min).map(|due| (time - due).max(0.0))
    }
}
