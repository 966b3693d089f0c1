//! A running process, with its kind erased.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use anyhow::anyhow;

use super::ports::Bursting;
use super::{BatchLimits, Ports, Queue, Ready};
use crate::{Kind, Reads, Result, Start, Writes};

/// Why a process cannot fire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blocked {
    /// It needs a token on this input.
    Reading(usize),
    /// It is paced, and next due this long after the job started.
    Until(Duration),
    /// It has ended.
    Ended,
    /// It needs a token that will never come.
    Stuck,
}

/// How far a process may run before others get a turn.
#[derive(Clone, Copy, Debug)]
pub struct Quantum {
    /// The most firings.
    pub firings: u32,
    /// It stops after the firing that brings its writes to this many bytes.
    pub bytes: u32,
    /// Time since the job started, for paced sources. `Duration::MAX` turns pacing off.
    pub elapsed: Duration,
}

/// What [`Process::run`] did.
#[derive(Clone, Copy, Debug)]
pub struct Burst {
    /// Firings completed.
    pub firings: u32,
    /// `None` if it stopped at its quantum, or at a queue's [`Queue::pause_above`].
    pub blocked: Option<Blocked>,
}

/// The error of a state that takes so many bytes, which is more than was allowed.
#[derive(Debug)]
pub struct Oversized(pub u64);

impl std::fmt::Display for Oversized {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "its state takes {} bytes", self.0)
    }
}

/// A process of any kind. Its methods run the kind's code, so call them through [`guarded`].
pub trait Process: Send {
    /// Calls [`Kind::open`].
    fn open(&mut self) -> Result<()>;

    /// Calls [`Kind::start`]: after `open` and any `restore`, and never for a process that has ended.
    fn start(&mut self, start: Start) -> Result<()>;

    /// Fires repeatedly.
    fn run(&mut self, queues: &mut [Queue], ports: &mut Ports, quantum: Quantum) -> Result<Burst>;

    /// As [`Process::run`], for one that [fires in batches](Process::fires_in_batches). No firing but the first begins after `time`.
    fn run_for(
        &mut self,
        queues: &mut [Queue],
        ports: &mut Ports,
        quantum: Quantum,
        _time: Duration,
    ) -> Result<Burst> {
        self.run(queues, ports, quantum)
    }

    /// [`Kind::FIRES_IN_BATCHES`].
    fn fires_in_batches(&self) -> bool {
        false
    }

    /// Calls [`Kind::take_overhead`].
    fn take_overhead(&mut self) -> Duration {
        Duration::ZERO
    }

    /// [`Kind::EDITS_IN_PLACE`].
    fn edits_in_place(&self) -> bool;

    /// Calls [`Kind::edit`].
    fn edit(&mut self, token: &mut [u8]);

    /// Whether its next read phase would take no token at or beyond these indexes, by port. It consumes nothing.
    fn reads_below(&self, queues: &mut [Queue], ports: &mut Ports, limits: &[u64]) -> bool;

    /// Does one read phase. If that isn't blocked, its tokens are consumed and [`Process::fire`] is next.
    fn read(&mut self, queues: &mut [Queue], ports: &mut Ports, elapsed: Duration) -> Option<Blocked>;

    /// Does the fire phase that follows [`Process::read`]. It touches only the outputs' queues.
    fn fire(&mut self, queues: &mut [Queue], ports: &mut Ports) -> Result<()>;

    /// Tries the next firing twice, each time from the saved state, and leaves all as it was. Returns
    /// whether both tries wrote the same tokens.
    fn is_repeatable(&mut self, queues: &mut [Queue], ports: &mut Ports) -> Result<bool>;

    /// Whether [`Kind::due`] gives a time.
    fn is_paced(&self) -> bool;

    /// Calls [`Kind::step`].
    fn step(&self) -> Option<f64>;

    /// Calls [`Kind::is_cheap_to_save`].
    fn is_cheap_to_save(&self) -> bool;

    /// Calls [`Kind::damage`].
    fn damage(&self) -> Option<crate::Damage>;

    /// Calls [`Kind::is_blank`].
    fn is_blank(&self) -> bool;

    /// Calls [`Kind::ended_inputs`].
    fn ended_inputs(&self) -> Vec<usize>;

    /// Calls [`Kind::left_to_replay`].
    fn left_to_replay(&self) -> u64;

    /// Calls [`Kind::has_gone_beyond`].
    fn has_gone_beyond(&self, job: &str) -> Option<bool>;

    /// Calls [`Kind::offset_in_file`].
    fn offset_in_file(&self) -> Option<u64>;

    /// Calls [`Kind::sync`].
    fn sync(&mut self) -> Result<()>;

    /// Serializes the state.
    fn save(&mut self) -> Result<Vec<u8>> {
        self.save_within(u64::MAX)
    }

    /// As [`Process::save`], but a state of more than `most` bytes is an [`Oversized`] error, and is not copied.
    fn save_within(&mut self, most: u64) -> Result<Vec<u8>>;

    /// Checks that a saved state can be read back, which briefly takes the memory of another state.
    fn can_restore(&self, saved: &[u8]) -> Result<()>;

    /// Replaces the state with a saved one.
    fn restore(&mut self, saved: &[u8]) -> Result<()>;

    /// The bytes of its [heap](super::heap::Heap), if that is measured, and otherwise [`Kind::undeclared_bytes`].
    fn heap_bytes(&self) -> u64 {
        0
    }
}

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread is in [`guarded`], so that a panic would fail only a job.
pub fn is_guarded() -> bool {
    IS_GUARDED.get()
}

/// Runs a kind's code, turning a panic into an error.
pub fn guarded<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    let was_guarded = IS_GUARDED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_GUARDED.set(was_guarded);
    outcome.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().copied();
        let text = text.or_else(|| panic.downcast_ref::<String>().map(String::as_str));
        Err(anyhow!("panicked: {}", text.unwrap_or("no message")))
    })
}

pub(crate) struct Instance<K: Kind> {
    kind: K,
    state: K::State,
    input: Option<K::Input>,
}

impl<K: Kind> Instance<K> {
    pub(crate) fn new(kind: K) -> Self {
        Self { kind, state: K::State::default(), input: None }
    }

    #[inline(always)]
    fn read_phase(
        &self,
        queues: &mut [Queue],
        ports: &mut Ports,
        elapsed: Duration,
    ) -> Result<K::Input, Blocked> {
        let mut reads = Reads { queues, ports, halted: None };
        // A value that unwinding may drop is kept in memory, and moving it from there stalls the processor. Only a
        // panic in `due` would leak this one.
        let input = self.kind.read(&self.state, &mut reads).map(ManuallyDrop::new);
        let halted = reads.halted;
        // Reading comes before pacing, so that a source with nothing more to give ends without delay.
        let not_due = || {
            let due = *ports.due.insert(self.kind.due(&self.state)?);
            (due > elapsed).then_some(Blocked::Until(due))
        };
        match (input, halted.or_else(not_due)) {
            (Ok(input), None) => {
                ports.consume(queues);
                Ok(ManuallyDrop::into_inner(input))
            }
            (input, blocked) => {
                drop(input.map(ManuallyDrop::into_inner));
                ports.rewind(queues);
                Err(blocked.expect("`read` returned a `Halt` from an earlier firing"))
            }
        }
    }
}

impl<K: Kind> Process for Instance<K> {
    fn open(&mut self) -> Result<()> {
        self.kind.open()
    }

    fn start(&mut self, start: Start) -> Result<()> {
        self.kind.start(&self.state, start)
    }

    fn run(&mut self, queues: &mut [Queue], ports: &mut Ports, quantum: Quantum) -> Result<Burst> {
        if K::FIRES_IN_BATCHES {
            return self.run_for(queues, ports, quantum, Duration::MAX);
        }
        let (mut firings, mut allowance) = (0, i64::from(quantum.bytes));
        let bursting = Bursting::new(queues, ports, !K::EDITS_IN_PLACE);
        let (queues, ports) = (&mut *bursting.queues, &mut *bursting.ports);
        while firings < quantum.firings && allowance > 0 {
            if K::EDITS_IN_PLACE
                && let Ok([from, to]) =
                    queues.get_disjoint_mut([ports.inputs[0].queue, ports.outputs[0].queue])
                && let Some((len, count)) = from.pass_on(to, (quantum.firings - firings).into(), |token| {
                    self.kind.edit(&mut self.state, token)
                })
            {
                ports.note_edited(len, count, (true, true));
                firings += count as u32;
                allowance =
                    if to.weight() > to.pause_above { 0 } else { allowance - len as i64 * count as i64 };
                continue;
            }
            let input = match self.read_phase(queues, ports, quantum.elapsed) {
                Ok(input) => input,
                Err(blocked) => return Ok(Burst { firings, blocked: Some(blocked) }),
            };
            let mut writes = Writes { queues, ports, allowance };
            self.kind.fire(&mut self.state, input, &mut writes)?;
            (firings, allowance) = (firings + 1, writes.allowance);
        }
        Ok(Burst { firings, blocked: None })
    }

    fn run_for(
        &mut self,
        queues: &mut [Queue],
        ports: &mut Ports,
        quantum: Quantum,
        time: Duration,
    ) -> Result<Burst> {
        if !K::FIRES_IN_BATCHES {
            return self.run(queues, ports, quantum);
        }
        let (began, mut firings, mut allowance) = (Instant::now(), 0, i64::from(quantum.bytes));
        while firings < quantum.firings && allowance > 0 && (firings == 0 || began.elapsed() < time) {
            let time = time.saturating_sub(began.elapsed());
            let limits = BatchLimits { firings: quantum.firings - firings, bytes: allowance as u64, time };
            let mut ready = Ready { queues, ports, limits, firings: 0, allowance };
            self.kind.fire_batch(&mut self.state, &mut ready)?;
            if ready.firings > 0 {
                (firings, allowance) = (firings + ready.firings, ready.allowance);
                continue;
            }
            let input = match self.read_phase(queues, ports, quantum.elapsed) {
                Ok(input) => input,
                Err(blocked) => return Ok(Burst { firings, blocked: Some(blocked) }),
            };
            let mut writes = Writes { queues, ports, allowance };
            self.kind.fire(&mut self.state, input, &mut writes)?;
            (firings, allowance) = (firings + 1, writes.allowance);
        }
        Ok(Burst { firings, blocked: None })
    }

    fn fires_in_batches(&self) -> bool {
        K::FIRES_IN_BATCHES
    }

    fn take_overhead(&mut self) -> Duration {
        self.kind.take_overhead()
    }

    fn edits_in_place(&self) -> bool {
        K::EDITS_IN_PLACE
    }

    fn edit(&mut self, token: &mut [u8]) {
        self.kind.edit(&mut self.state, token);
    }

    fn reads_below(&self, queues: &mut [Queue], ports: &mut Ports, limits: &[u64]) -> bool {
        drop(self.kind.read(&self.state, &mut Reads { queues, ports, halted: None }));
        let reached = ports.inputs.iter().map(|port| queues[port.queue].head() + queues[port.queue].taken());
        let is_below = reached.zip(limits).all(|(reached, &limit)| reached <= limit);
        ports.rewind(queues);
        is_below
    }

    fn read(&mut self, queues: &mut [Queue], ports: &mut Ports, elapsed: Duration) -> Option<Blocked> {
        self.read_phase(queues, ports, elapsed).map(|input| self.input = Some(input)).err()
    }

    fn fire(&mut self, queues: &mut [Queue], ports: &mut Ports) -> Result<()> {
        let input = self.input.take().expect("a read phase comes first");
        self.kind.fire(&mut self.state, input, &mut Writes { queues, ports, allowance: 0 })
    }

    fn is_repeatable(&mut self, queues: &mut [Queue], ports: &mut Ports) -> Result<bool> {
        let saved = self.save()?;
        let mut attempt = || -> Result<Vec<Vec<u8>>> {
            let mut reads = Reads { queues, ports, halted: None };
            let input = self.kind.read(&self.state, &mut reads).ok().filter(|_| reads.halted.is_none());
            ports.rewind(queues);
            let Some(input) = input else { return Ok(vec![]) };
            let (mut ports, mut queues) = ports.detached_outputs();
            self.kind.fire(
                &mut self.state,
                input,
                &mut Writes { queues: &mut queues, ports: &mut ports, allowance: 0 },
            )?;
            self.restore(&saved)?;
            Ok(queues
                .iter()
                .map(|queue| queue.runs().flat_map(|run| run.bytes()).copied().collect())
                .collect())
        };
        Ok(attempt()? == attempt()?)
    }

    fn is_paced(&self) -> bool {
        self.kind.due(&self.state).is_some()
    }

    fn step(&self) -> Option<f64> {
        self.kind.step()
    }

    fn is_cheap_to_save(&self) -> bool {
        self.kind.is_cheap_to_save(&self.state)
    }

    fn damage(&self) -> Option<crate::Damage> {
        self.kind.damage(&self.state)
    }

    fn is_blank(&self) -> bool {
        self.kind.is_blank(&self.state)
    }

    fn ended_inputs(&self) -> Vec<usize> {
        self.kind.ended_inputs(&self.state)
    }

    fn left_to_replay(&self) -> u64 {
        self.kind.left_to_replay(&self.state)
    }

    fn has_gone_beyond(&self, job: &str) -> Option<bool> {
        self.kind.has_gone_beyond(&self.state, job)
    }

    fn offset_in_file(&self) -> Option<u64> {
        self.kind.offset_in_file(&self.state)
    }

    fn sync(&mut self) -> Result<()> {
        self.kind.sync(&self.state)
    }

    fn save_within(&mut self, most: u64) -> Result<Vec<u8>> {
        // Sized first: a vector that doubles would briefly take three times a large state.
        let size = postcard::serialize_with_flavor(&self.state, postcard::ser_flavors::Size::default())?;
        anyhow::ensure!(size as u64 <= most, Oversized(size as u64));
        Ok(postcard::to_extend(&self.state, Vec::with_capacity(size))?)
    }

    fn can_restore(&self, saved: &[u8]) -> Result<()> {
        decode::<K::State>(saved).map(drop)
    }

    fn restore(&mut self, saved: &[u8]) -> Result<()> {
        // The old state goes first, so that there are never two.
        self.state = K::State::default();
        self.state = decode(saved)?;
        Ok(())
    }

    fn heap_bytes(&self) -> u64 {
        self.kind.undeclared_bytes()
    }
}

fn decode<State: serde::de::DeserializeOwned>(saved: &[u8]) -> Result<State> {
    let (state, rest) = postcard::take_from_bytes(saved)?;
    anyhow::ensure!(rest.is_empty(), "{} of its {} bytes are left over", rest.len(), saved.len());
    Ok(state)
}
