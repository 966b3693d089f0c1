//! A user's sink that is set apart, since its destination has failed it. The shard holds only its last synced state.
//!
//! Its code runs in *attempts*, on another thread and on copies of its tokens. An attempt either connects, or fires and then
//! syncs. One that fails takes the instance with it, and leaves no other trace.

use anyhow::Result;
use kahn_process::engine::{Blocked, Burst, Process, Quantum, Queue, Scope, ScopeOwner, StandIns, guarded};
use kahn_process::{Params, Schedule, Start, is_defined};
use kahn_protocol::directive::Notice;

use super::settings::Maker;
use super::{Processes, Saving};
use crate::index::ProcessIndex;

/// An attempt reads and writes about this much at most.
const MOST_BYTES: u32 = 1 << 20;

pub(super) struct Apart {
    maker: Maker,
    params: Params,
    /// It shares no program with other processes, which would wait whenever it does.
    scope: ScopeOwner,
    /// Its state when `sync` last returned.
    pub state: Vec<u8>,
    /// One that is in that state, unless an attempt has it.
    instance: Option<Box<dyn Process>>,
    /// It has yet to start afresh.
    pub is_first: bool,
    /// By input, the index below which an attempt or an earlier run may have written tokens.
    pub tried: Vec<u64>,
    has_told_of_sync: bool,
}

/// All that an attempt needs, and what comes of it.
pub(crate) struct Attempt {
    instance: Option<Box<dyn Process>>,
    work: Work,
    /// Whether it has called a `sync` of the sink's own, and what that has left to replay.
    outcome: Result<(bool, u64)>,
}

enum Work {
    /// A first start is left to the shard, which guards it.
    Connect {
        maker: Maker,
        params: Params,
        scope: Scope,
        state: Option<Vec<u8>>,
    },
    Fire {
        stand_ins: StandIns,
        quantum: Quantum,
        burst: Burst,
        state: Option<Vec<u8>>,
    },
}

impl Attempt {
    /// Runs the kind's code.
    pub fn run(&mut self) {
        self.outcome = guarded(|| self.work());
        if self.outcome.is_err() {
            self.disconnect();
        }
    }

    fn work(&mut self) -> Result<(bool, u64)> {
        match &mut self.work {
            Work::Connect { maker, params, scope, state } => scope.enter(|| {
                let instance = self.instance.insert(maker.make(std::mem::take(params))?);
                let Some(state) = state else { return instance.open().map(|()| (false, 0)) };
                Schedule::resume(&mut **instance, state, Start::Restored)?;
                Ok((false, instance.left_to_replay()))
            }),
            Work::Fire { stand_ins: StandIns { ports, queues }, quantum, burst, state } => {
                let instance = self.instance.as_mut().expect("it is connected");
                *burst = instance.run(queues, ports, *quantum)?;
                let mut has_own_sync = false;
                if burst.firings > 0 || !matches!(burst.blocked, Some(Blocked::Reading(_))) {
                    has_own_sync = is_defined(|| instance.sync())?;
                    *state = Some(instance.save()?);
                }
                Ok((has_own_sync, instance.left_to_replay()))
            }
        }
    }

    pub fn is_connecting(&self) -> bool {
        matches!(self.work, Work::Connect { .. })
    }

    pub fn firings(&self) -> u32 {
        if let Work::Fire { burst, .. } = &self.work { burst.firings } else { 0 }
    }

    pub fn has_failed(&self) -> bool {
        self.outcome.is_err()
    }

    fn disconnect(&mut self) {
        discard(self.instance.take());
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.disconnect();
    }
}

/// A kind may panic as it is dropped.
pub(super) fn discard<T>(value: T) {
    _ = guarded(move || {
        drop(value);
        Ok(())
    });
}

impl Apart {
    pub fn new(maker: Maker, params: Params) -> Result<Box<Self>> {
        let state = guarded(|| maker.make(params.clone())?.save())?;
        let scope = ScopeOwner::new(Scope::current().run());
        let (instance, tried, is_first, has_told_of_sync) = Default::default();
        Ok(Box::new(Self { maker, params, scope, state, instance, is_first, tried, has_told_of_sync }))
    }

    /// It connects again, with these.
    pub fn change_params(&mut self, params: Params) {
        self.params = params;
        discard(self.instance.take());
    }

    pub fn heap_bytes(&self) -> Option<u64> {
        Some(self.instance.as_ref()?.heap_bytes() + self.state.len() as u64)
    }
}

impl super::Process {
    #[inline]
    pub fn is_apart(&self) -> bool {
        self.apart.is_some()
    }

    /// Whether it is set apart, and has yet to start afresh.
    pub fn is_unstarted(&self) -> bool {
        self.apart.as_ref().is_some_and(|apart| apart.is_first)
    }

    /// Whether it is set apart, and may have written tokens that are still in their queues.
    pub fn has_tried_more(&self, queues: &[Queue]) -> bool {
        let tried = self.apart.iter().flat_map(|apart| &apart.tried);
        self.inputs().zip(tried).any(|(queue, &tried)| queues[queue.index()].head() < tried)
    }

    /// Whether only that start is missing before it can fire.
    pub fn awaits_fresh_start(&self) -> bool {
        self.apart.as_ref().is_some_and(|apart| apart.is_first && apart.instance.is_some())
    }
}

impl Processes {
    fn apart(&mut self, index: ProcessIndex) -> &mut Apart {
        self.all[index].apart.as_mut().expect("it is set apart")
    }

    /// Takes the place of its start, and runs none of its code. Earlier runs may have read below `tried`.
    pub fn start_apart(&mut self, index: ProcessIndex, start: Start, tried: Vec<u64>) {
        let apart = self.apart(index);
        (apart.is_first, apart.tried) = (start == Start::Fresh, tried);
        // Only a log that has gone back can lack the permit for something that was written.
        self.all[index].left_outside = apart.scope.scope().run().is_inherited.into();
        self.all[index].note_next_setting();
    }

    /// Starts it afresh on this thread, as any other sink is.
    pub fn start_apart_afresh(&mut self, index: ProcessIndex) -> Result<()> {
        self.all[index].instance = self.apart(index).instance.take();
        let started = self.start(index, Start::Fresh);
        let instance = self.all[index].instance.take();
        match started {
            Ok(_) => (self.apart(index).instance, self.apart(index).is_first) = (instance, false),
            Err(_) => discard(instance),
        }
        started.map(drop)
    }

    /// Its next attempt, which reads no token at or beyond these indexes.
    pub fn begin_attempt(
        &mut self,
        index: ProcessIndex,
        queues: &[Queue],
        until: &[u64],
        firings: u32,
    ) -> Saving {
        let process = &mut self.all[index];
        let apart = process.apart.as_mut().expect("it is set apart");
        let instance = apart.instance.take();
        let work = if instance.is_some() {
            let stand_ins = StandIns::new(&process.ports, queues, until, firings, MOST_BYTES.into());
            apart.tried.iter_mut().zip(stand_ins.offered()).for_each(|(tried, to)| *tried = to.max(*tried));
            let quantum = Quantum { firings, bytes: MOST_BYTES, elapsed: std::time::Duration::MAX };
            Work::Fire { stand_ins, quantum, burst: Burst { firings: 0, blocked: None }, state: None }
        } else {
            let state = (!apart.is_first).then(|| apart.state.clone());
            Work::Connect {
                maker: apart.maker,
                params: apart.params.clone(),
                scope: apart.scope.scope(),
                state,
            }
        };
        Saving::of_attempt(index, process.id, Attempt { instance, work, outcome: Ok((false, 0)) })
    }

    /// Makes an attempt count. It gives no burst if it only connected, or if its tokens have gone to a disk meanwhile.
    pub fn end_attempt(
        &mut self,
        index: ProcessIndex,
        mut attempt: Attempt,
        queues: &mut [Queue],
    ) -> Result<Option<Burst>> {
        let (has_own_sync, left) = std::mem::replace(&mut attempt.outcome, Ok((false, 0)))?;
        let process = &mut self.all[index];
        let apart = process.apart.as_mut().expect("it is set apart");
        if has_own_sync && !std::mem::replace(&mut apart.has_told_of_sync, true) {
            self.notices.push(Notice::WritesOutside(process.id));
        }
        let mut done = None;
        if let Work::Fire { stand_ins, burst, state, .. } = &mut attempt.work {
            if !stand_ins.fit(&process.ports, queues) {
                return Ok(None);
            }
            stand_ins.take_over(&mut process.ports, queues);
            state.take().into_iter().for_each(|state| apart.state = state);
            done = Some(*burst);
        }
        if !apart.is_first {
            process.left_outside = left;
        }
        apart.instance = attempt.instance.take();
        self.review_heap(index, true).map(|()| done)
    }
}
