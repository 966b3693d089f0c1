//! Checking that a move has helped. Measured costs can mislead, so one that slows the job is undone.

use kahn_protocol::time::{SECOND, Time};

use super::gauge::Window;
use super::roster::Layout;

const SHORTEST: Time = 3 * SECOND;
/// A move has done harm if the job is left with this part of its pace.
const HARM: f64 = 0.9;
/// If more of the work than this has gone to other processes, the two paces cannot be compared.
const SAME_WORK: f64 = 0.15;

/// How a job ran before a move.
pub(super) struct Trial {
    pub layout: Layout,
    pub span: Time,
    /// By process: its firings in a second, and its part of all the time in firings.
    paces: Vec<(f64, f64)>,
}

impl Trial {
    pub fn new(layout: Layout, window: &Window) -> Self {
        let loads = || (0..layout.slots.len()).map(|index| window.process(index));
        let all = loads().map(|load| load.nanoseconds).sum::<Time>().max(1) as f64;
        let paces =
            loads().map(|load| (load.firings as f64 / window.seconds(), load.nanoseconds as f64 / all));
        Self { paces: paces.collect(), span: window.span().max(SHORTEST), layout }
    }

    /// The job's pace since the move, as a part of the one before, if that is clearly less.
    pub fn harm(&self, window: &Window) -> Option<f64> {
        let work = self.paces.iter().enumerate().filter(|(_, (pace, _))| *pace > 0.0).map(
            |(index, (pace, part))| {
                (*part, part * window.process(index).firings as f64 / window.seconds() / pace)
            },
        );
        let work: Vec<(f64, f64)> = work.collect();
        let pace: f64 = work.iter().map(|(_, after)| after).sum();
        let shifted = work.iter().map(|(before, after)| (before - after / pace).abs()).sum::<f64>() / 2.0;
        (pace < HARM && shifted < SAME_WORK && window.is_late() != Some(false)).then_some(pace)
    }
}
