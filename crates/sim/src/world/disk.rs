//! A worker's disk, as far as queues spill to it.

use std::collections::BTreeMap;

use kahn_network::placement::Slot;
use kahn_process::engine::Batch;
use kahn_protocol::lives::Tenure;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, Time};
use kahn_shard::{ChunkId, DiskReply, DiskRequest, Order};

use super::lane::Mail;
use super::{Event, World};
use crate::calm::Reach;
use crate::faults::Occasion;
use crate::spread;

#[derive(Default)]
pub(super) struct Disk {
    chunks: BTreeMap<(Tenure, u32, ChunkId), Batch>,
    /// It refuses writes until then.
    failing_until: Time,
}

impl Disk {
    /// Refuses writes for a time, and may lose all that it has.
    pub fn fail(&mut self, until: Time, loses_all: bool) {
        self.failing_until = until;
        self.chunks.retain(|_, _| !loses_all);
    }
}

impl World<'_> {
    /// Answers overtake each other.
    pub(super) fn ask_disk(&mut self, index: usize, run: Tenure, slot: Slot, request: DiskRequest) {
        let (now, worker) = (self.now, self.worker(index));
        let (disk, key) = (&mut worker.disk, |id| (run, slot.thread, id));
        let reply = match request {
            DiskRequest::Write(id, batch) if now < disk.failing_until => {
                worker.budget.disk.offer(0, false);
                self.tally.add("writes that a disk refused", 1);
                DiskReply::Refused(id, batch)
            }
            DiskRequest::Write(id, batch) => {
                assert!(disk.chunks.insert(key(id), batch).is_none(), "a chunk is written twice");
                self.tally.add("chunks spilled", 1);
                DiskReply::Written(id)
            }
            DiskRequest::Copy(id) if let Some(batch) = disk.chunks.get(&key(id)).cloned() => {
                self.tally.add("spilled chunks saved", 1);
                DiskReply::Copied(id, batch)
            }
            DiskRequest::Read(id) | DiskRequest::Copy(id) => match disk.chunks.remove(&key(id)) {
                Some(batch) => DiskReply::Read(id, batch),
                None => {
                    assert!(disk.failing_until > 0, "a chunk is read that was not written");
                    // The loss may be found long after the fault.
                    self.mishaps.calm.disturb(Reach::Queues, now + 100 * MILLISECOND);
                    self.availability.excuse([self.job_of(run.run)], now);
                    self.halt(run.run, index);
                    self.tally.add("spilled chunks lost", 1);
                    DiskReply::Lost("it is gone".into())
                }
            },
            DiskRequest::Free(id) => return drop(disk.chunks.remove(&key(id))),
        };
        self.occasion(Occasion::Spill, Some(index));
        let (mail, delay) = (
            Mail::Order(run, Order::Disk(reply)),
            spread(&mut self.random, 20 * MICROSECOND, 2 * MILLISECOND),
        );
        self.schedule(now + delay, Event::Post { worker: index, thread: slot.thread, mail: mail.into() });
    }

    /// Offers each disk that works.
    pub(super) fn offer_disks(&mut self) {
        for worker in self.workers.iter().flatten().filter(|worker| self.now >= worker.disk.failing_until) {
            worker.budget.disk.offer(self.machines[worker.machine].hardware.disk, false);
        }
    }
}
