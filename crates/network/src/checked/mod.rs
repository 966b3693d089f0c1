//! Checks for ordinary mistakes in users' kinds, made while they run.
//!
//! At an early checkpoint, kahn looks for two mistakes, and fails the job if it finds either. It reads each saved
//! state back (one of over 1 MiB only once), to see that it can be restored. It also runs a trial on up to 2,048 of
//! the process's first tokens, after which the inputs end, to see that the output depends only on them and on
//! `State`.
//!
//! So `open` and `fire` may be called on instances whose output is thrown away. Two processes of each kind on a
//! worker have a trial. There is none for a kind that defines `sync`, declares over 8 MiB, or takes over 0.2 s to
//! open or fire, nor for a sink that defines `open` or saves tokens of one byte. A trial also misses a mistake that
//! shows only later in the stream, so run `Trial::check` on a whole input too.
//!
//! The design is explained in `journal/decisions/users-mistakes.md`.

mod sample;

use std::time::{Duration, Instant};

use anyhow::Context;
use kahn_process::engine::heap::Heap;
use kahn_process::engine::{Blocked, Burst, Ports, Process, Quantum, Queue};
use kahn_process::{KindEntry, Params, Result, Start, is_defined};

use self::sample::Sample;

/// A second copy of a state up to this size is no burden.
const SMALL_STATE_BYTES: usize = 1 << 20;

pub(crate) const UNRESTORABLE: &str = "its state cannot be restored from what it saves. A state is stored \
    without names or types, so leave out serde's `skip_serializing_if`, `flatten`, `tag` and `untagged`, and \
    `serde_json::Value`";

/// Makes a process for a worker. Unless its kind is trusted, it fails at its first checkpoint if its state
/// cannot be restored, or if a [`Trial`](crate::Trial) on its first tokens shows that a restore would change
/// its output. What it allocates is then counted in `heap`, without the trial's share.
pub fn instantiate_checked(kind: &KindEntry, params: Params, mut heap: Heap) -> Result<Box<dyn Process>> {
    if kind.is_trusted {
        return (kind.instantiate)(&params);
    }
    let process = heap.measure(|| (kind.instantiate)(&params))?;
    Ok(Box::new(Checked { process, heap, sample: Sample::new(kind, params), has_restored_large: false }))
}

struct Checked {
    process: Box<dyn Process>,
    heap: Heap,
    /// Gone once there is no more to learn from it.
    sample: Option<Sample>,
    has_restored_large: bool,
}

impl Checked {
    fn sampled<T>(
        &mut self,
        queues: &mut [Queue],
        ports: &mut Ports,
        work: impl FnOnce(&mut dyn Process, &mut [Queue], &mut Ports) -> T,
    ) -> T {
        let work = |queues: &mut [Queue], ports: &mut Ports| {
            self.heap.measure(|| work(&mut *self.process, queues, ports))
        };
        let Some(sample) = &mut self.sample else { return work(queues, ports) };
        sample.copy_tokens(queues, ports);
        let began = Instant::now();
        let outcome = work(queues, ports);
        sample.busy += began.elapsed();
        sample.note_progress(queues, ports);
        outcome
    }
}

impl Process for Checked {
    fn open(&mut self) -> Result<()> {
        let began = Instant::now();
        let has_own_open = self.heap.measure(|| is_defined(|| self.process.open()))?;
        self.sample.iter_mut().for_each(|sample| sample.opening = has_own_open.then(|| began.elapsed()));
        Ok(())
    }

    fn start(&mut self, start: Start) -> Result<()> {
        self.sample.take_if(|_| start != Start::Fresh);
        self.heap.measure(|| self.process.start(start))
    }

    fn run(&mut self, queues: &mut [Queue], ports: &mut Ports, quantum: Quantum) -> Result<Burst> {
        self.sampled(queues, ports, |process, queues, ports| process.run(queues, ports, quantum))
    }

    fn edits_in_place(&self) -> bool {
        // A sample must see every firing.
        self.sample.is_none() && self.process.edits_in_place()
    }

    fn edit(&mut self, token: &mut [u8]) {
        self.heap.measure(|| self.process.edit(token));
    }

    fn reads_below(&self, queues: &mut [Queue], ports: &mut Ports, limits: &[u64]) -> bool {
        self.process.reads_below(queues, ports, limits)
    }

    fn read(&mut self, queues: &mut [Queue], ports: &mut Ports, elapsed: Duration) -> Option<Blocked> {
        self.sampled(queues, ports, |process, queues, ports| process.read(queues, ports, elapsed))
    }

    fn fire(&mut self, queues: &mut [Queue], ports: &mut Ports) -> Result<()> {
        let began = Instant::now();
        self.heap.measure(|| self.process.fire(queues, ports))?;
        self.sample.iter_mut().for_each(|sample| sample.busy += began.elapsed());
        Ok(())
    }

    fn is_repeatable(&mut self, queues: &mut [Queue], ports: &mut Ports) -> Result<bool> {
        self.process.is_repeatable(queues, ports)
    }

    fn is_paced(&self) -> bool {
        self.process.is_paced()
    }

    fn step(&self) -> Option<f64> {
        self.process.step()
    }

    fn is_cheap_to_save(&self) -> bool {
        self.process.is_cheap_to_save()
    }

    fn damage(&self) -> Option<kahn_process::Damage> {
        self.process.damage()
    }

    fn is_blank(&self) -> bool {
        self.process.is_blank()
    }

    fn ended_inputs(&self) -> Vec<usize> {
        self.process.ended_inputs()
    }

    fn left_to_replay(&self) -> u64 {
        self.process.left_to_replay()
    }

    fn has_gone_beyond(&self, job: &str) -> Option<bool> {
        self.process.has_gone_beyond(job)
    }

    fn offset_in_file(&self) -> Option<u64> {
        self.process.offset_in_file()
    }

    fn sync(&mut self) -> Result<()> {
        // A kind with a `sync` writes outside the store, where a trial would do harm.
        let writes_outside = self.heap.measure(|| is_defined(|| self.process.sync()))?;
        if let Some(sample) = self.sample.take().filter(|_| !writes_outside) {
            self.sample = sample.try_out()?;
        }
        Ok(())
    }

    fn save_within(&mut self, most: u64) -> Result<Vec<u8>> {
        let saved = self.process.save_within(most)?;
        if saved.len() <= SMALL_STATE_BYTES {
            self.process.can_restore(&saved).context(UNRESTORABLE)?;
        } else if !self.has_restored_large {
            self.restore(&saved).context(UNRESTORABLE)?;
        }
        Ok(saved)
    }

    fn can_restore(&self, saved: &[u8]) -> Result<()> {
        self.process.can_restore(saved)
    }

    fn restore(&mut self, saved: &[u8]) -> Result<()> {
        self.has_restored_large |= saved.len() > SMALL_STATE_BYTES;
        self.heap.measure_unlimited(|| self.process.restore(saved))
    }

    fn heap_bytes(&self) -> u64 {
        self.heap.bytes()
    }
}
