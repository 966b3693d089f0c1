//! The changes that are ahead of a process whose kind has settings.

use anyhow::Result;
use kahn_process::engine::heap::Heap;
use kahn_process::engine::{Queue, Scope, guarded};
use kahn_process::{KindEntry, Params, Schedule, Start};
use kahn_protocol::budget::Excess;
use kahn_protocol::plan::ProcessPlan;

use super::{Process, Processes, Wait};
use crate::index::ProcessIndex;

pub(super) struct Settable {
    kind: KindEntry,
    heap_bytes: u64,
    schedule: Schedule,
    /// Its later instances are opened in that of its first.
    scope: Scope,
    /// It waits here while the leader chooses where changes take effect, up to the one with this number.
    hold: Option<(u64, u32)>,
}

impl Settable {
    pub fn new(kind: &KindEntry, plan: &ProcessPlan) -> Option<Box<Self>> {
        let schedule =
            (!kind.settings.names.is_empty()).then(|| Schedule::new(kind.settings, plan.params.clone()))?;
        Some(Box::new(Self {
            kind: *kind,
            heap_bytes: plan.heap_bytes,
            schedule,
            scope: Scope::current(),
            hold: None,
        }))
    }
}

impl Process {
    /// The firings that cannot take it past its next change.
    #[inline]
    pub fn firings_before_setting(&self, queues: &[Queue]) -> u64 {
        match (self.setting_at, &self.settable) {
            (Some(position), Some(settable)) => {
                settable.schedule.firings_to_reach(position, &self.ports, queues)
            }
            _ => u64::MAX,
        }
    }

    /// If it has settings, the least position at which none of its firings has begun. One that is over has none.
    pub fn setting_bound(&self, queues: &[Queue]) -> Option<u64> {
        let (position, step) = self.settable.as_ref()?.schedule.position(&self.ports, queues);
        let unwritten = if self.wait == Wait::Firing && self.ports.inputs.is_empty() { step } else { 0 };
        Some(if self.is_open() { position + unwritten + 1 } else { u64::MAX })
    }

    pub fn is_at_hold(&self, queues: &[Queue]) -> bool {
        let settable = self.settable.as_ref().filter(|_| self.is_open());
        settable.is_some_and(|own| {
            own.hold.is_some_and(|(hold, _)| own.schedule.position(&self.ports, queues).0 >= hold)
        })
    }

    fn note_next_setting(&mut self) {
        let settable = self.settable.as_ref();
        self.setting_at = settable
            .and_then(|own| own.hold.map(|(hold, _)| hold).into_iter().chain(own.schedule.next()).min());
    }
}

impl Processes {
    /// Holds it until the change with this number is made, and returns where. A hold that it has is moved `further` on.
    pub fn hold_for_setting(
        &mut self,
        index: ProcessIndex,
        number: u32,
        further: u64,
        queues: &[Queue],
    ) -> u64 {
        let process = &mut self.all[index];
        let (Some(bound), Some(settable)) = (process.setting_bound(queues), &mut process.settable) else {
            return u64::MAX;
        };
        let hold = match settable.hold {
            None => bound,
            Some((hold, _)) if further == 0 => hold,
            Some((hold, _)) => hold.max(bound.saturating_add(further - 1)),
        };
        settable.hold = Some((hold, number));
        process.note_next_setting();
        hold
    }

    /// Ends its hold, unless that is for a later change too. With no position, the change is not for it after all.
    pub fn schedule_setting(
        &mut self,
        index: ProcessIndex,
        number: u32,
        position: Option<u64>,
        values: &Params,
    ) {
        let process = &mut self.all[index];
        if let Some(settable) = &mut process.settable {
            settable.hold.take_if(|(_, last)| *last <= number);
            position.into_iter().for_each(|position| settable.schedule.push(position, values.clone()));
        }
        process.note_next_setting();
    }

    /// Makes the changes that a process has reached. Returns whether it may then fire, which it may not if it is held.
    pub fn change_settings(&mut self, index: ProcessIndex, queues: &[Queue]) -> Result<bool> {
        let process = &mut self.all[index];
        if process.instance.is_none() {
            // It is being saved, which holds it anyway.
            return Ok(true);
        }
        let Settable { kind, heap_bytes, schedule, scope, .. } =
            &mut **process.settable.as_mut().expect("it has settings");
        let (position, _) = schedule.position(&process.ports, queues);
        if schedule.next().is_some_and(|next| next <= position) {
            let instance = process.instance.as_mut().expect("the process is open, and in the shard");
            let make = |params| {
                kahn_network::instantiate_checked(kind, params, Heap::new(Excess::limit(*heap_bytes)))
            };
            scope.enter(|| guarded(|| schedule.catch_up(instance, (position, Start::Restored), make)))?;
        }
        process.note_next_setting();
        Ok(process.firings_before_setting(queues) > 0)
    }
}
