//! Saving processes for checkpoints and floors. This runs kinds' code, so only the shard's own thread begins it.

use anyhow::{Error, anyhow};
use bytes::Bytes;
use bytesize::ByteSize;
use kahn_network::ProcessId;
use kahn_process::engine::Oversized;
use kahn_protocol::time::Clock;

use crate::alarms::Alarm;
use crate::floors::{self, Floors};
use crate::index::ProcessIndex;
use crate::message::Report;
use crate::processes::Saving;
use crate::snapshots::LARGEST_OLDER_STATE;
use crate::{Phase, Shard};

impl Shard {
    /// Takes the snapshots that are kept in case they are needed: older ones, and candidates for the floor.
    #[cold]
    pub(crate) fn take_round(&mut self, clock: &impl Clock, entering: impl Fn(ProcessId)) {
        let mut older = vec![];
        if self.now >= self.older.due_at() {
            older = self.older.review(self.now, &self.processes, &self.channels, &mut self.outbox);
            // Only now may it be known that a branch can be written again.
            self.lend();
            if self.channels.keeps() && !self.channels.is_dormant {
                self.alarms.set(self.older.due_at(), Alarm::Turn);
            }
        }
        let round = self.with_floors(Floors::begin_round);
        let candidates = round.as_deref().unwrap_or_default();
        for &index in std::collections::BTreeSet::from_iter(older.iter().chain(candidates)) {
            entering(self.processes[index].id);
            let [is_older, is_candidate] = [&older, candidates].map(|due| due.binary_search(&index).is_ok());
            if let Err(error) = self.save_for_later(index, is_older, is_candidate, clock) {
                return self.fail(index, &error);
            }
        }
        if round.is_some() {
            self.raise_floor();
        }
    }

    fn save_for_later(
        &mut self,
        index: ProcessIndex,
        is_older: bool,
        is_candidate: bool,
        clock: &impl Clock,
    ) -> Result<(), Error> {
        let most = if is_candidate { self.capacity.budget().large_state() } else { LARGEST_OLDER_STATE };
        let (began, state) = (self.now, self.processes.save_small(index, most)?.map(Bytes::from));
        if let Some(state) =
            state.clone().filter(|state| is_older && state.len() as u64 <= LARGEST_OLDER_STATE)
        {
            self.older.add(began, index, &self.processes[index], &self.channels, state);
        }
        if is_candidate {
            self.now = clock.now();
            if let Some(state) = state {
                self.with_floors(|floors, cx| floors.add(cx, index, state, cx.now - began));
            } else if let Some(room) = self.with_floors(|floors, cx| floors.await_state(cx, index)) {
                self.outbox.reports.push(Report::Save(self.processes.begin_saving(index, None, room).into()));
            }
        }
        Ok(())
    }

    fn raise_floor(&mut self) {
        if matches!(self.phase, Phase::Running { .. })
            && let Err((process, error)) = self.with_floors(Floors::raise)
        {
            self.fail_outside_firing(process, &error);
        }
    }

    pub(crate) fn with_floors<T>(&mut self, call: impl FnOnce(&mut Floors, &mut floors::Context) -> T) -> T {
        let Self { now, processes, channels, capacity, outbox, floors, .. } = self;
        call(floors, &mut floors::Context { now: *now, processes, channels, capacity, outbox })
    }

    pub(crate) fn take_snapshots(&mut self, entering: impl Fn(ProcessId)) {
        while let Some((process, may_wait)) = self.with_snapshots(|snapshots, cx| snapshots.next_due(cx)) {
            entering(self.processes[process].id);
            if may_wait && !self.processes.is_cheap_to_save(process) {
                self.snapshots.put_off(process);
                continue;
            } else if !self.with_snapshots(|snapshots, cx| snapshots.admit(cx, process)) {
                continue;
            }
            let ready = self.snapshots.older_state(process);
            let most = self.capacity.budget().large_state();
            let save = || Ok(self.processes.save_small(process, most)?.map(Into::into));
            match ready.map_or_else(save, |state| Ok(Some(state))) {
                Ok(Some(state)) => {
                    self.with_snapshots(|snapshots, cx| snapshots.record(cx, process, state, None))
                }
                Ok(None) => self.begin_saving(process),
                Err(error) => return self.fail(process, &error),
            }
        }
    }

    fn begin_saving(&mut self, process: ProcessIndex) {
        if let Some(room) = self.with_snapshots(|snapshots, cx| snapshots.room_for_copy(cx, process)) {
            let checkpoint = Some(self.snapshots.number());
            let saving = self.processes.begin_saving(process, checkpoint, room);
            self.outbox.reports.push(Report::Save(saving.into()));
        }
    }

    /// The process has not fired while it was away, so its positions are still those of its state.
    pub(crate) fn end_saving(&mut self, mut saving: Saving) {
        if let Some(attempt) = saving.attempt.take() {
            return self.take_attempt(saving.process, attempt);
        }
        let (process, checkpoint) = (saving.process, saving.checkpoint);
        match (self.processes.end_saving(saving), checkpoint) {
            (Err(error), _) => return self.fail(process, &error),
            (Ok((state, charge)), None) => {
                drop(charge);
                self.with_floors(|floors, cx| floors.take_state(cx, process, state.ok().map(Bytes::from)));
                self.raise_floor();
            }
            (Ok((Ok(state), charge)), Some(number)) => self.with_snapshots(|snapshots, cx| {
                snapshots.record_large(cx, number, process, state.into(), charge)
            }),
            (Ok((Err(Oversized(size)), _)), Some(_)) => {
                let error = anyhow!(
                    "its state has grown to {}, and its worker has no room for a copy of that. Give the workers more \
                     `--memory`, and submit it again",
                    ByteSize(size)
                );
                return self.fail(process, &error);
            }
        }
        self.closing.extend(self.closing_later.extract_if(.., |(index, _)| *index == process));
        self.snapshots.consider(process);
        self.release(process);
    }
}
