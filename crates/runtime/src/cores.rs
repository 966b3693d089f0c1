//! What the lanes get of their cores: how long they run, wait for a core, and lose to the machine's host.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{read_dir, read_to_string};
use std::time::{Duration, Instant};

use kahn_core::io::Input;
use kahn_protocol::load::CoreTime;
use tokio::sync::watch;

use crate::driver::Runs;
use crate::inputs::Inputs;
use crate::machine;

/// A tick or two that an idle machine's host withholds say nothing of its speed.
const FEWEST_TICKS: u64 = 10;

struct Reading {
    at: Instant,
    /// By thread, if it is a lane's: the nanoseconds for which it has run, and has waited for a core.
    threads: BTreeMap<OsString, Option<[u64; 2]>>,
    /// The ticks that the machine has had, and that its host has withheld.
    ticks: [u64; 2],
}

/// Tells the node once a second. An idle worker does so too, since work goes to those whose machines are quick.
pub(crate) async fn report(lanes: u32, runs: watch::Receiver<Runs>, inputs: Inputs) {
    let mut last: Option<Reading> = None;
    while runs.has_changed().is_ok() {
        let reading = Reading::take(!runs.borrow().is_empty());
        last.inspect(|last| inputs.give(Input::Cores(reading.since(last, lanes))));
        tokio::time::sleep(Duration::from_secs(1)).await;
        last = Some(reading);
    }
}

impl Reading {
    fn take(with_threads: bool) -> Self {
        let threads = with_threads.then(|| read_dir("/proc/self/task").ok()).flatten();
        let threads = threads.into_iter().flatten().flatten().map(|thread| {
            let read = |file| read_to_string(thread.path().join(file)).unwrap_or_default();
            let is_lane = read("comm").starts_with("lane-");
            let times = is_lane.then(|| read("schedstat")).and_then(|stat| {
                let mut numbers = stat.split_whitespace().map_while(|number| number.parse().ok());
                Some([numbers.next()?, numbers.next()?])
            });
            (thread.file_name(), times)
        });
        let ticks = machine::ticks(&read_to_string("/proc/stat").unwrap_or_default());
        let ticks = ticks.map_or([0; 2], |[user, nice, system, _, _, hard, soft, stolen]| {
            [user + nice + system + hard + soft, stolen]
        });
        Self { at: Instant::now(), threads: threads.collect(), ticks }
    }

    fn since(&self, last: &Self, lanes: u32) -> CoreTime {
        let whole = (self.at - last.at).as_nanos() as f64 * f64::from(lanes);
        let [running, queued] = [0, 1].map(|index| {
            let gains = self.threads.iter().filter(|_| !last.threads.is_empty()).filter_map(|(id, times)| {
                let before = last.threads.get(id).copied().flatten().unwrap_or_default();
                (*times)?[index].checked_sub(before[index])
            });
            gains.sum::<u64>() as f64 / whole
        });
        let [had, stolen] = [0, 1].map(|index| self.ticks[index].saturating_sub(last.ticks[index]));
        let [running, queued, withheld] =
            [running, queued, stolen as f64 / (had + stolen).max(FEWEST_TICKS) as f64]
                .map(|part| (part * 1e3).round() as f32 / 1e3);
        CoreTime { running, queued, withheld }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_split_over_the_lanes_and_a_new_thread_counts_from_its_start() {
        let at = Instant::now();
        let threads = [("1".into(), None), ("2".into(), Some([7_000_000_000, 0]))];
        let last = Reading { at, threads: threads.into(), ticks: [1000, 50] };
        let threads =
            [("2".into(), Some([7_500_000_000, 100_000_000])), ("3".into(), Some([300_000_000; 2]))];
        let next = Reading { at: at + Duration::from_secs(1), threads: threads.into(), ticks: [1040, 210] };
        assert_eq!(next.since(&last, 2), CoreTime { running: 0.4, queued: 0.2, withheld: 0.8 });
    }
}
