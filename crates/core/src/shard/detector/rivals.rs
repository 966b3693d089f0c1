//! Rival detectors and growth policies, to be measured and removed. `KAHN_RIVAL` lists those in use.
//!
//! | name | instead of the usual |
//! | --- | --- |
//! | `collector` | no scouts: every 10 ms each shard tells the leader which waits have changed, and the leader looks for cycles and has them proven |
//! | `periodic` | no prompt or eager scouts: only roots, twice a second |
//! | `smallest2`, `smallest4` | the smallest full queue grows by that factor |
//! | `unpredicted` | no prediction |

use std::sync::LazyLock;

use kahn_network::{ChannelId, Graph, ProcessId};

use super::message::{Body, DetectorMessage, Finding, Proof, wait_signature};
use crate::shard::{Alarm, Shard, Wait};
use crate::time::{Clock, MILLISECOND, Time};

pub(crate) struct Rivals {
    pub collector: bool,
    pub periodic: bool,
    pub smallest: Option<u64>,
    pub unpredicted: bool,
}

pub(crate) static RIVALS: LazyLock<Rivals> = LazyLock::new(|| {
    let names = std::env::var("KAHN_RIVAL").unwrap_or_default();
    Rivals {
        collector: names.contains("collector"),
        periodic: names.contains("periodic"),
        smallest: [2, 4].into_iter().find(|factor| names.contains(&format!("smallest{factor}"))),
        unpredicted: names.contains("unpredicted"),
    }
});

const COLLECT_EVERY: Time = 10 * MILLISECOND;
/// Younger waits are not reported.
const LEAST_AGE: Time = 2 * MILLISECOND;

/// A wait's number and channel, and whether it is a write.
pub type Reported = Option<(u32, ChannelId, bool)>;

impl Shard {
    pub(in crate::shard) fn collect(&mut self, clock: &impl Clock) {
        let (began, mut changes) = (self.now, vec![]);
        for index in 0..self.slots.len() {
            let slot = &self.slots[index];
            let wait = match slot.wait {
                Wait::Read(end) | Wait::Write(end)
                    if self.ends[end].on_cycle && self.now >= slot.since + LEAST_AGE =>
                {
                    Some((slot.wait_number, self.ends[end].channel, slot.wait == Wait::Write(end)))
                }
                _ => None,
            };
            if wait != slot.watch.reported && !(wait.is_some() && self.grow_as_predicted(index)) {
                self.slots[index].watch.reported = wait;
                changes.push((self.slots[index].id, wait));
            }
        }
        if !changes.is_empty() {
            self.detector.bytes += postcard::to_stdvec(&changes).expect("a vector has room").len() as u64;
            self.report(Finding::Waits(changes));
        }
        self.set_alarm(self.now + COLLECT_EVERY, Alarm::Collect);
        self.now = clock.now();
        self.detector.nanoseconds += self.now - began;
    }

    pub(in crate::shard) fn prove(&mut self, process: ProcessId, length: u32, signature: u64) {
        if let Some(slot) = self.slot_of(process) {
            let proof = Proof { length, signature, is_wanted: false, asker: None, began: 0, hops: vec![] };
            self.detector.inbox.push_back(DetectorMessage(Body::Prove { slot: slot as u32, proof }));
        }
    }
}

/// The leader's wait-for graph.
pub(crate) struct Collector {
    /// Each process's wait number, and whom it waits for.
    waits: Vec<Option<(u32, ProcessId)>>,
    /// The last walk that passed each process.
    walked: Vec<u64>,
    walks: u64,
}

impl Collector {
    pub fn new(processes: usize) -> Self {
        Self { waits: vec![None; processes], walked: vec![0; processes], walks: 0 }
    }

    /// Returns a member, the length and the signature of each cycle that a changed wait leads to.
    pub fn take(&mut self, graph: &Graph, changes: &[(ProcessId, Reported)]) -> Vec<(ProcessId, u32, u64)> {
        for &(process, wait) in changes {
            self.waits[process as usize] = wait.map(|(number, channel, is_write)| {
                let channel = &graph.channels[channel as usize];
                (number, if is_write { channel.reader } else { channel.writer })
            });
        }
        let (before, mut cycles) = (self.walks, vec![]);
        for &(mut process, _) in changes {
            self.walks += 1;
            while let Some((_, next)) = self.waits[process as usize]
                && self.walked[process as usize] <= before
            {
                self.walked[process as usize] = self.walks;
                process = next;
            }
            if self.walked[process as usize] == self.walks {
                let (mut member, mut length, mut signature) = (process, 0, 0u64);
                while length == 0 || member != process {
                    let (number, next) = self.waits[member as usize].expect("it is on a cycle");
                    signature = signature.wrapping_add(wait_signature(member, number));
                    (member, length) = (next, length + 1);
                }
                cycles.push((process, length, signature));
            }
        }
        cycles
    }
}
