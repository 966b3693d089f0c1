//! The changes that are ahead of a process whose kind has settings.

use anyhow::Result;
use kahn_process::engine::heap::Heap;
use kahn_process::engine::{self, Queue, Scope, guarded};
use kahn_process::{KindEntry, Params, Schedule, Start};
use kahn_protocol::budget::Excess;
use kahn_protocol::checkpoint::Snapshot;
use kahn_protocol::directive::Held;
use kahn_protocol::plan::ProcessPlan;

use super::{Process, Processes, Wait};
use crate::index::ProcessIndex;

pub(super) struct Settable {
    maker: Maker,
    schedule: Schedule,
    /// The changes before the one with this number came with its plan.
    planned: u32,
    /// Its instance waits to be replaced by one with the settings of the position that it is restored to.
    pub is_unopened: bool,
    /// Its later instances are opened in that of its first.
    scope: Scope,
    /// It waits here while the leader chooses where changes take effect, up to the one with this number.
    hold: Option<(u64, u32)>,
}

#[derive(Clone, Copy)]
pub(super) struct Maker {
    kind: KindEntry,
    heap_bytes: u64,
}

impl Maker {
    pub fn new(kind: &KindEntry, plan: &ProcessPlan) -> Self {
        Self { kind: *kind, heap_bytes: plan.heap_bytes }
    }

    pub fn make(&self, params: Params) -> Result<Box<dyn engine::Process>> {
        kahn_network::instantiate_checked(&self.kind, params, Heap::new(Excess::limit(self.heap_bytes)))
    }
}

impl Settable {
    pub fn new(kind: &KindEntry, plan: &ProcessPlan) -> Option<Box<Self>> {
        let mut schedule = (!kind.settings.names.is_empty())
            .then(|| Schedule::new(kind.settings, plan.counts_all_inputs, plan.params.clone()))?;
        for (_, position, values) in &plan.changes {
            schedule.push(*position, serde_json::from_str(values).expect("the leader sends a JSON object"));
        }
        Some(Box::new(Self {
            maker: Maker::new(kind, plan),
            schedule,
            planned: plan.changes.last().map_or(0, |(number, ..)| number + 1),
            is_unopened: !plan.changes.is_empty(),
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
        let schedule = &self.settable.as_ref()?.schedule;
        let (position, step) = schedule.position(&self.ports, queues);
        let tried = self.apart.as_ref().map_or(0, |apart| schedule.counted(&apart.tried).iter().sum());
        let position = position.max(tried);
        let unwritten = if self.wait == Wait::Firing && self.ports.inputs.is_empty() { step } else { 0 };
        Some(if self.is_open() { position.saturating_add(unwritten + 1) } else { u64::MAX })
    }

    pub fn is_at_hold(&self, queues: &[Queue]) -> bool {
        let settable = self.settable.as_ref().filter(|_| self.is_open());
        settable.is_some_and(|own| {
            own.hold.is_some_and(|(hold, _)| own.schedule.position(&self.ports, queues).0 >= hold)
        })
    }

    /// Whether it is in the shard, and has reached a change.
    pub fn has_change_due(&self, queues: &[Queue]) -> bool {
        self.settable.as_ref().filter(|_| self.instance.is_some() || self.is_apart()).is_some_and(|own| {
            own.schedule.next().is_some_and(|next| next <= own.schedule.position(&self.ports, queues).0)
        })
    }

    pub(super) fn note_next_setting(&mut self) {
        let settable = self.settable.as_ref();
        self.setting_at = settable
            .and_then(|own| own.hold.map(|(hold, _)| hold).into_iter().chain(own.schedule.next()).min());
    }
}

impl Processes {
    /// Opens a process that has waited for its position: that of its snapshot, or else that of its queues.
    pub fn open_in_place(
        &mut self,
        index: ProcessIndex,
        snapshot: Option<&Snapshot>,
        queues: &[Queue],
    ) -> Result<()> {
        let process = &mut self.all[index];
        let (Some(settable), Some(instance)) = (&mut process.settable, &mut process.instance) else {
            return Ok(());
        };
        if !std::mem::take(&mut settable.is_unopened) {
            return Ok(());
        }
        let Settable { maker, schedule, scope, .. } = &mut **settable;
        let position = match snapshot {
            Some(snapshot) => snapshot.position_in(schedule),
            None => schedule.position(&process.ports, queues).0,
        };
        let scope = scope.clone();
        scope.enter(|| guarded(|| maker.make(schedule.params_at(position)?).map(|made| *instance = made)))?;
        process.note_next_setting();
        scope.enter(|| self.open_instance(index))
    }

    /// Holds it until the change with this number is made, and notes where. A hold that it has is moved `further` on.
    pub fn hold_for_setting(
        &mut self,
        index: ProcessIndex,
        number: u32,
        further: u64,
        queues: &[Queue],
        held: &mut Held,
    ) {
        let process = &mut self.all[index];
        let (Some(bound), Some(settable)) = (process.setting_bound(queues), &mut process.settable) else {
            return;
        };
        let hold = match settable.hold {
            None => bound,
            Some((hold, _)) if further == 0 => hold,
            Some((hold, _)) => hold.max(bound.saturating_add(further - 1)),
        };
        settable.hold = Some((hold, number));
        let end = settable.schedule.end(&process.ports, queues);
        if bound < u64::MAX && settable.schedule.may_outlast(&process.ports, queues) {
            held.ends.extend(end.map(|end| (process.id, end)));
        }
        if hold < u64::MAX && end.is_none_or(|end| hold <= end) {
            held.holds.insert(process.id, hold);
        }
        process.note_next_setting();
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
            if let Some(position) = position.filter(|_| number >= settable.planned) {
                settable.schedule.push(position, values.clone());
            }
        }
        process.note_next_setting();
    }

    /// Makes the changes that are due in another instance, which is then dropped.
    pub fn try_change(&mut self, index: ProcessIndex, queues: &[Queue]) -> Result<()> {
        let state = self.call(index, |instance, _| instance.save())?;
        let process = &self.all[index];
        let Settable { maker, schedule, scope, .. } = &**process.settable.as_ref().expect("it has settings");
        let params = schedule.clone().params_at(schedule.position(&process.ports, queues).0)?;
        scope.enter(|| guarded(|| Schedule::resume(&mut *maker.make(params)?, &state, Start::Restored)))
    }

    /// Makes the changes that a process has reached. Returns whether it may then fire, which it may not if it is held.
    pub fn change_settings(&mut self, index: ProcessIndex, queues: &[Queue]) -> Result<bool> {
        let process = &mut self.all[index];
        if process.instance.is_none() && !process.is_apart() {
            // It is being saved, which holds it anyway.
            return Ok(true);
        }
        if process.has_change_due(queues) {
            let Settable { maker, schedule, scope, .. } =
                &mut **process.settable.as_mut().expect("it has settings");
            let (position, _) = schedule.position(&process.ports, queues);
            if let Some(apart) = &mut process.apart {
                apart.change_params(schedule.params_at(position)?);
            } else {
                let instance = process.instance.as_mut().expect("the process is open, and in the shard");
                let make = |params| maker.make(params);
                scope.enter(|| guarded(|| schedule.catch_up(instance, (position, Start::Restored), make)))?;
            }
        }
        process.note_next_setting();
        Ok(process.firings_before_setting(queues) > 0)
    }
}
