//! Each seat's work and each worker's speed, from the time for which their threads have been busy.
//!
//! That time is laid on the stages in proportion to their firings' own, so it includes what the thread did between those. A
//! firing is then compared with those of its stage on the median seat. A stage that fewer than three seats have is compared
//! with its own past.

use std::collections::BTreeMap;

use kahn_protocol::usage::StageId;

use crate::leader::job::holdups::{Effort, StageEffort};
use crate::leader::job::speeds::median;

const FEWEST_WITNESSES: usize = 3;
/// Fewer say nothing of a stage's past.
const FEWEST_FIRINGS: u64 = 6;
/// A seat that gets less done is in one long firing, which would take as long anywhere.
const STANDSTILL: f64 = 0.03;

/// A seat's threads.
pub(super) struct Seated {
    pub worker: usize,
    /// The speed of its machine's model.
    pub model: f64,
    pub threads: Vec<Effort>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Showing {
    /// The seconds of a usual thread that its busiest would need for each second, to keep up with its like.
    pub work: f64,
    /// How much it has done, as a part of what they have.
    pub pace: f64,
    /// The part of its model's speed that it has had, if most of its time can be compared.
    pub speed: Option<f64>,
}

/// By stage: the time of a firing, and a process's firings in a second, when enough seats last showed them.
pub(super) type Usual = BTreeMap<StageId, (f64, f64)>;

pub(super) fn compare(seats: &mut [Seated], usual: &mut Usual) -> Vec<Showing> {
    add_overheads(seats);
    usual.extend(usual_firings(seats));
    let mut showings = Vec::from_iter(seats.iter().map(|seat| showing(seat, usual)));
    // The medians of the stages need not add up to a median seat.
    let speeds = Vec::from_iter(showings.iter().filter_map(|it| it.speed));
    let usual = if speeds.len() < FEWEST_WITNESSES { 1.0 } else { median(speeds).min(1.0) };
    for Showing { work, speed, .. } in &mut showings {
        (*work, *speed) = (*work / usual, speed.map(|speed| speed / usual));
    }
    showings
}

/// Seats that share a thread are each busy while the other has it.
fn add_overheads(seats: &mut [Seated]) {
    let mut lanes = BTreeMap::<_, (f64, f64)>::new();
    for (seat, thread) in seats.iter().flat_map(|seat| seat.threads.iter().map(move |it| (seat, it))) {
        let (busy, firing) = lanes.entry((seat.worker, thread.thread)).or_default();
        *busy = thread.busy.max(*busy);
        *firing += thread.stages.iter().map(|stage| stage.seconds).sum::<f64>() / thread.seconds;
    }
    let factor = |busy: f64, firing: f64| if firing > 0.0 { (busy / firing).max(1.0) } else { 1.0 };
    for Seated { worker, model, threads } in seats {
        for thread in threads {
            let (busy, firing) = lanes[&(*worker, thread.thread)];
            let past = factor(thread.past_busy, thread.stages.iter().map(|stage| stage.past.1).sum());
            for stage in &mut thread.stages {
                stage.seconds *= factor(busy, firing) * *model;
                stage.past.1 *= past * *model;
            }
        }
    }
}

fn usual_firings(seats: &[Seated]) -> Usual {
    let mut alike = BTreeMap::<StageId, (Vec<f64>, Vec<f64>)>::new();
    for Seated { threads, .. } in seats {
        let mut sums = BTreeMap::<StageId, [f64; 4]>::new();
        for (thread, stage) in threads.iter().flat_map(|it| it.stages.iter().map(move |stage| (it, stage))) {
            let (firings, sum) = (stage.firings as f64, sums.entry(stage.id).or_default());
            let more = [firings, stage.seconds, firings / thread.seconds, stage.processes.into()];
            *sum = std::array::from_fn(|index| sum[index] + more[index]);
        }
        for (id, [firings, seconds, rate, processes]) in sums {
            let (times, rates) = alike.entry(id).or_default();
            times.extend((firings > 0.0).then_some(seconds / firings));
            rates.push(rate / processes.max(1.0));
        }
    }
    alike.retain(|_, (times, _)| times.len() >= FEWEST_WITNESSES);
    alike.into_iter().map(|(id, (times, rates))| (id, (median(times), median(rates)))).collect()
}

fn showing(seat: &Seated, usual: &Usual) -> Showing {
    // In parts of a thread: what it did and its like do at the usual speed, and what it took for that and for the rest.
    let (mut work, [mut done, mut due, mut taken, mut unknown]) = (0.0_f64, [0.0; 4]);
    for thread in &seat.threads {
        let mut own_work = 0.0;
        for &StageEffort { id, processes, firings, seconds, past } in &thread.stages {
            let (own_rate, load) = (firings as f64 / thread.seconds, seconds / thread.seconds);
            let like = usual.get(&id).map(|&(each, rate)| (each, rate * f64::from(processes)));
            let before = (past.1 / past.0 as f64, past.0 as f64 / thread.past_seconds);
            if let Some((each, rate)) = like.or((past.0 >= FEWEST_FIRINGS).then_some(before)) {
                own_work += each * rate.max(own_rate);
                (done, due, taken) = (done + each * own_rate, due + each * rate, taken + load);
            } else {
                (own_work, unknown) = (own_work + load, unknown + load);
            }
        }
        work = work.max(own_work);
    }
    let pace = if due > 0.0 { done / due } else { 1.0 };
    Showing { work, pace, speed: (taken > unknown && done > STANDSTILL * taken).then(|| done / taken) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seat(worker: usize, firings: u64, [seconds, busy]: [f64; 2], past: (u64, f64)) -> Seated {
        let stages = vec![StageEffort { id: 0, processes: 1, firings, seconds, past }];
        let thread = Effort { thread: 0, seconds: 1.0, past_seconds: 4.0, busy, past_busy: past.1, stages };
        Seated { worker, model: 1.0, threads: vec![thread] }
    }

    /// The work and the speed of some seats, beside five that are half busy with eight firings.
    fn beside_usual(others: &[(usize, u64, [f64; 2])]) -> Vec<(f64, f64)> {
        let usual = (10..15).map(|worker| (worker, 8, [0.25, 0.5]));
        let seats = others.iter().copied().chain(usual);
        let shown =
            compare(&mut Vec::from_iter(seats.map(|it| seat(it.0, it.1, it.2, (0, 0.0)))), &mut Usual::new());
        shown[..others.len()].iter().map(|it| (it.work, it.speed.unwrap())).collect()
    }

    #[test]
    fn fewer_firings_in_more_time_mean_a_slow_machine_and_more_firings_a_heavy_seat() {
        assert_eq!(beside_usual(&[(0, 4, [0.125, 1.0]), (1, 16, [0.5, 1.0])]), [(0.5, 0.25), (1.0, 1.0)]);
    }

    #[test]
    fn seats_that_wait_for_each_other_do_not_make_their_machine_seem_slow() {
        assert_eq!(beside_usual(&[(0, 8, [0.25, 1.0]); 2]), [(0.5, 1.0); 2]);
    }

    #[test]
    fn a_seat_with_no_like_is_compared_with_its_past() {
        let shown = [(32, 2.0), (0, 0.0)]
            .map(|past| compare(&mut [seat(0, 4, [1.0; 2], past)], &mut Usual::new())[0]);
        assert_eq!(shown.map(|it| (it.work, it.speed)), [(0.5, Some(0.25)), (1.0, None)]);
    }
}
