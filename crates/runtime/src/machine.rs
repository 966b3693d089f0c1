//! How busy the whole machine is, with the kernel's work for the network and what its host withholds.

use std::time::Duration;

use kahn_core::io::Input;
use kahn_protocol::limits::HEARTBEAT;
use kahn_protocol::load::MachineTime;
use tokio::sync::watch;

use crate::driver::Runs;
use crate::inputs::Inputs;

/// Tells the node while it has runs. A worker that has only some of the cores learns nothing from the rest.
pub(crate) async fn report(threads: u32, mut runs: watch::Receiver<Runs>, inputs: Inputs) {
    while runs.wait_for(|runs| !runs.is_empty()).await.is_ok() {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let Some((time, _)) = parse(&stat).filter(|(_, cores)| *cores <= threads as usize) else { return };
        inputs.give(Input::Machine(time));
        tokio::time::sleep(Duration::from_nanos(HEARTBEAT / 2)).await;
    }
}

/// The first figures of `/proc/stat`.
pub(crate) fn ticks(stat: &str) -> Option<[u64; 8]> {
    let ticks = stat.lines().next()?.split_whitespace().skip(1).take(8).map(|ticks| ticks.parse().ok());
    ticks.collect::<Option<Vec<u64>>>()?.try_into().ok()
}

/// Also returns the number of cores. Time at a low priority is busy too, since lanes have one.
fn parse(stat: &str) -> Option<(MachineTime, usize)> {
    let ticks @ [_, _, _, idle, waiting, ..] = ticks(stat)?;
    let (all, cores) = (ticks.iter().sum(), stat.lines().filter(|line| line.starts_with("cpu")).count() - 1);
    Some((MachineTime { busy: all - idle - waiting, all }, cores))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_interrupts_and_stolen_time_are_busy() {
        let stat = "cpu  100 1 20 300 4 5 60 70 9 9\ncpu0 100 1 20 300 4 5 60 70 9 9\nintr 1\n";
        assert_eq!(parse(stat), Some((MachineTime { busy: 256, all: 560 }, 1)));
    }
}
