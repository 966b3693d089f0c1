//! Light checkpoints, which are kept in the workers' memory.
//!
//! A worker's part has the same pieces as in a durable checkpoint, and also the output that its sinks had written
//! but not yet saved. It keeps the part and gives a copy to one other worker. No part outlives a build, so none of
//! this is a stored format.

use bytes::Bytes;
use kahn_network::{ChannelId, ProcessId};
use serde::{Deserialize, Serialize};

use crate::ledger::{RunId, SinkPosition};
use crate::plan::Contact;

/// Where a checkpoint is kept. A run may have one of each under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Home {
    /// In the store.
    Durable,
    /// In memory.
    Light,
}

/// The numbers of a run's last two committed light checkpoints, or 0.
pub type Kept = [u64; 2];

/// Names one worker's part of a light checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId {
    /// The run that took it.
    pub run: RunId,
    /// The checkpoint's number in that run.
    pub number: u64,
    /// The worker's index in that run.
    pub worker: u32,
}

/// What a leader must know of a part, to plan a run from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartSummary {
    /// Which part.
    pub id: PartId,
    /// Its processes, each with the thread that it ran on.
    pub processes: Vec<(ProcessId, u32)>,
    /// The weight of the tokens that a process is restored with, on one of its channels.
    pub tokens: Vec<(ProcessId, ChannelId, u64)>,
}

/// Some bytes of a part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    /// The process that they are restored with.
    pub process: ProcessId,
    /// The bytes.
    pub bytes: Bytes,
    /// Set if they end an item, to say what that is.
    pub ends: Option<Item>,
}

/// What some fragments in a row add up to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Item {
    /// An encoded [`Piece`](crate::checkpoint::Piece).
    Piece,
    /// A sink's unsaved output, up to this position.
    Output(SinkPosition),
}

/// A message between two workers. The one that dialled numbers its calls.
#[derive(Debug, Serialize, Deserialize)]
pub enum Transfer {
    /// The next bytes of a copy, or of the answer to [`Transfer::Want`].
    Fragments(u64, Vec<Fragment>),
    /// Keep those fragments as this part. Of its run's earlier checkpoints, only these are needed.
    Keep(u64, PartSummary, Kept),
    /// Send the fragments of these processes.
    Want(u64, PartId, Vec<ProcessId>),
    /// The call has succeeded.
    Done(u64),
    /// There is no memory for the copy, or all parts have been dropped for lack of it.
    Refused(u64),
    /// The part is not here, for some other reason.
    Missing(u64),
}

/// A part that a worker restores some of its processes from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartSource {
    /// Which part.
    pub id: PartId,
    /// Which processes.
    pub processes: Vec<ProcessId>,
    /// The workers that hold it.
    pub holders: Vec<Contact>,
}

/// The worker that holds the copies of the one with this index, unless that is alone.
///
/// Workers hold each other's in pairs, since ten failures then hit a part and its copy half as often as in a ring.
/// A pair is as far apart as can be in the order of addresses, so it shares no machine and seldom a rack.
///
/// Checkpoints take turns between two pairings. Failures that hit a pair then seldom hit the checkpoint before too.
pub fn partners(workers: &[Contact], index: u32) -> Option<[Contact; 2]> {
    let mut sorted = workers.to_vec();
    sorted.sort_by_key(|worker| (worker.address, worker.id));
    let (own, half) = (workers[index as usize], workers.len() / 2);
    let at = sorted.iter().position(|&worker| worker == own).filter(|_| half > 0)?;
    let step = workers.len() - half;
    let [first, second] = [0, 1].map(|shift| {
        sorted[if at < half {
            step + (at + shift) % half
        } else {
            (at.saturating_sub(step) + half - shift) % half
        }]
    });
    let is_near = |other: Contact| other.address.ip() == own.address.ip();
    Some([first, if is_near(second) && !is_near(first) { first } else { second }])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn workers(machines: u8, each: u16) -> Vec<Contact> {
        let addresses = (0..each).flat_map(|port| (0..machines).map(move |host| ([10, 0, 0, host], port)));
        addresses.zip(0..).map(|(address, id)| Contact { id, address: address.into() }).collect()
    }

    #[test]
    fn a_copy_is_on_another_machine_and_all_but_one_worker_are_paired() {
        for (machines, each) in [(2, 1), (3, 1), (2, 8), (3, 5), (200, 2)] {
            let workers = workers(machines, each);
            let of = |worker: Contact| partners(&workers, worker.id as u32).unwrap();
            assert!(
                workers
                    .iter()
                    .all(|&worker| of(worker).iter().all(|other| other.address.ip() != worker.address.ip()))
            );
            let unpaired = workers.iter().filter(|&&worker| of(of(worker)[0])[0] != worker);
            assert_eq!(unpaired.count(), workers.len() % 2);
        }
        assert_eq!(partners(&workers(1, 1), 0), None);
    }

    #[test]
    fn ten_deaths_among_400_seldom_lose_both_checkpoints() {
        let (workers, mut random) = (workers(200, 2), fastrand::Rng::with_seed(1));
        let partners: Vec<_> = (0..400).map(|index| partners(&workers, index).unwrap()).collect();
        let (mut last_lost, mut both_lost) = (0, 0);
        for _ in 0..20_000 {
            let dead = random.choose_multiple(0..400, 10);
            let is_lost =
                |turn: usize| dead.iter().any(|&one| dead.contains(&(partners[one][turn].id as usize)));
            last_lost += u32::from(is_lost(0));
            both_lost += u32::from(is_lost(0) && is_lost(1));
        }
        assert!((2000..2400).contains(&last_lost) && both_lost < 320, "{last_lost} {both_lost}");
    }
}
