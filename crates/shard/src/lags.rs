//! How long after their samples a timed job's processes write, for the kinds that state a [step](kahn_process::Kind::step).

use index_vec::IndexVec;
use kahn_protocol::delay::{Hop, Meter};
use kahn_protocol::usage::Usage;

use crate::Shard;
use crate::index::{ProcessIndex, QueueIndex};

struct Lag {
    output: QueueIndex,
    /// The seconds from one token to the next, by the clock.
    period: f64,
    /// The tokens that it has been timed for, or wrote before this run.
    timed: u64,
    meter: Meter,
}

pub(crate) struct Lags {
    pace: Option<f64>,
    /// Empty unless some process is timed.
    all: IndexVec<ProcessIndex, Option<Lag>>,
}

impl Lags {
    pub fn new(pace: Option<f64>) -> Self {
        Self { pace, all: IndexVec::new() }
    }
}

impl Shard {
    pub(crate) fn start_timing(&mut self) {
        let Some(pace) = self.lags.pace else { return };
        let lags = IndexVec::from_iter(self.processes.iter().map(|process| {
            let (period, output) = (process.step? / pace, process.outputs().last()?);
            Some(Lag { output, period, timed: self.channels.queue(output).pushed(), meter: Meter::default() })
        }));
        if lags.iter().any(Option::is_some) {
            self.lags.all = lags;
        }
    }

    /// Times what a process has just written.
    #[inline]
    pub(crate) fn time_output(&mut self, index: ProcessIndex) {
        if self.lags.all.get(index).is_some_and(Option::is_some) {
            self.time_new_tokens(index);
        }
    }

    fn time_new_tokens(&mut self, index: ProcessIndex) {
        let age = self.job_age().as_secs_f64();
        let Some(lag) = &mut self.lags.all[index] else { return };
        let written = self.channels.queue(lag.output).pushed();
        if written <= lag.timed {
            return;
        }
        let [oldest, newest] = [lag.timed + 1, written].map(|tokens| age - tokens as f64 * lag.period);
        lag.meter.note(self.now, written - lag.timed, oldest.midpoint(newest), oldest);
        lag.timed = written;
    }

    pub(crate) fn count_lags(&self, usage: &mut Usage) {
        for (process, lag) in self.processes.iter().zip(&self.lags.all) {
            let Some(lag) = lag.as_ref().filter(|_| process.is_open()) else { continue };
            let overdue = self.job_age().as_secs_f64() - (lag.timed + 1) as f64 * lag.period;
            let stage = self.processes.tallies()[process.tally].stage;
            lag.meter
                .read(self.now, Some(overdue))
                .inspect(|delay| usage.add_delay(stage, Hop::Written, delay));
        }
    }
}
