//! Serializing a state. A large one leaves the shard for that, so that no other process waits for it.

use std::fmt;

use anyhow::Result;
use kahn_network::ProcessId;
use kahn_process::engine::{Oversized, Process, guarded};
use kahn_protocol::budget::{Budget, Staged};

use super::apart::discard;
use super::{Attempt, Processes};
use crate::index::ProcessIndex;

/// A process on its way to a thread that serializes its state, or back. The attempts of a sink that is set apart
/// travel in the same way.
pub struct Saving {
    pub(crate) process: ProcessIndex,
    /// The checkpoint that it is for, unless it is for a floor.
    pub(crate) checkpoint: Option<u64>,
    id: ProcessId,
    instance: Option<Box<dyn Process>>,
    /// A copy of this size is paid for.
    covered: u64,
    charge: Option<Staged>,
    state: Result<Result<Vec<u8>, Oversized>>,
    pub(crate) attempt: Option<Attempt>,
}

impl Saving {
    pub(super) fn of_attempt(process: ProcessIndex, id: ProcessId, attempt: Attempt) -> Self {
        let (checkpoint, instance, covered, charge) = Default::default();
        Self {
            process,
            checkpoint,
            id,
            instance,
            covered,
            charge,
            state: Ok(Ok(vec![])),
            attempt: Some(attempt),
        }
    }

    /// Whose state it is.
    pub fn process_id(&self) -> ProcessId {
        self.id
    }

    /// Runs the kind's code.
    pub fn save(&mut self) {
        self.attempt.iter_mut().for_each(Attempt::run);
        let Self { instance: Some(instance), charge: Some(charge), .. } = self else { return };
        self.state = guarded(|| instance.save_within(self.covered)).map(Ok).or_else(|error| {
            let Oversized(size) = error.downcast()?;
            match charge.reserve_more(size - self.covered) {
                true => guarded(|| instance.save_within(size)).map(Ok),
                false => Ok(Err(Oversized(size))),
            }
        });
    }
}

impl Drop for Saving {
    /// Its run may have stopped, and a kind may panic as it is dropped.
    fn drop(&mut self) {
        discard(self.instance.take());
    }
}

impl fmt::Debug for Saving {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Saving({})", self.id)
    }
}

impl Processes {
    /// Syncs a process, and serializes its state if that takes at most so many bytes. One that has been closed
    /// has none.
    pub fn save_small(&mut self, index: ProcessIndex, most: u64) -> Result<Option<Vec<u8>>> {
        let process = &self.all[index];
        if !process.is_open() {
            return Ok(Some(vec![]));
        } else if let Some(apart) = &process.apart {
            return Ok((apart.state.len() as u64 <= most).then(|| apart.state.clone()));
        }
        // Even finding the size of a large state takes long.
        let is_large = process.saved_bytes > most || process.heap_bytes() > Budget::LARGE_STATE;
        self.call(index, |instance, _| instance.sync())?;
        if is_large {
            return Ok(None);
        }
        match self.call(index, |instance, _| instance.save_within(most)) {
            Ok(state) => Ok(Some(state)),
            Err(error) => {
                Oversized(self.all[index].saved_bytes) = error.downcast()?;
                Ok(None)
            }
        }
    }

    /// Takes a process out of the shard. `charge` pays for a copy of `covered` bytes.
    pub fn begin_saving(
        &mut self,
        index: ProcessIndex,
        checkpoint: Option<u64>,
        (charge, covered): (Staged, u64),
    ) -> Saving {
        let process = &mut self.all[index];
        process.is_away = true;
        let (id, instance) = (process.id, process.instance.take());
        Saving {
            process: index,
            checkpoint,
            id,
            instance,
            covered,
            charge: Some(charge),
            state: Ok(Ok(process.apart.as_ref().map_or(vec![], |apart| apart.state.clone()))),
            attempt: None,
        }
    }

    /// Takes a process back. Returns its state, if there was room for a copy, and the charge for that.
    pub fn end_saving(&mut self, mut saving: Saving) -> Result<(Result<Vec<u8>, Oversized>, Staged)> {
        let process = &mut self.all[saving.process];
        (process.instance, process.is_away) = (saving.instance.take(), false);
        let state = std::mem::replace(&mut saving.state, Ok(Ok(vec![])))?;
        process.saved_bytes = state.as_ref().map_or_else(|&Oversized(size)| size, |state| state.len() as u64);
        Ok((state, saving.charge.take().expect("it returns once")))
    }
}

impl super::Process {
    fn heap_bytes(&self) -> u64 {
        self.instance.as_ref().map_or(0, |instance| instance.heap_bytes())
    }

    /// The size of the copy that memory is set aside for.
    pub fn reserved_copy(&self) -> u64 {
        self.state_bytes.max(self.excess.as_ref().map_or(0, |excess| excess.copy()))
    }

    /// What it holds beyond its declaration, as it is charged.
    pub fn undeclared_bytes(&self) -> u64 {
        self.excess.as_ref().map_or(0, |excess| excess.charged())
    }
}
