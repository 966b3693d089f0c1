//! Parameters that an operator may change while a job runs.
//!
//! A change takes effect at a position of the process, which is the same in every run. The process is then made afresh
//! from its new parameters, and given its state. So its parameters follow from its position, and no checkpoint holds them.
//! A restored process is opened only with those of its snapshot's position.
//!
//! The design is explained in `journal/decisions/settings.md`.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use serde_json::Value;

use crate::engine::{Ports, Process, Queue};
use crate::{Params, Start};

/// Which of a kind's parameters are settings.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Their names. A dot goes into a table, as in `search.threshold`. A table's name stands for all that is in it.
    pub names: &'static [&'static str],
    /// A change takes effect once the process has read some number of tokens from the input with this number, so it
    /// should be one that is read steadily. Outside lockstep, 0 stands for all inputs together. A source counts what it has
    /// written to its first output.
    pub input: usize,
}

impl Settings {
    /// A kind that has none.
    pub const NONE: Self = Self::named(&[]);

    /// These, timed by all inputs, or in lockstep by the first.
    pub const fn named(names: &'static [&'static str]) -> Self {
        Self { names, input: 0 }
    }

    /// Whether a key may be changed.
    pub fn has(&self, key: &str) -> bool {
        let mut rests = self.names.iter().filter_map(|name| key.strip_prefix(name));
        rests.any(|rest| rest.is_empty() || rest.starts_with('.'))
    }

    /// Gives parameters new values, by keys with dots. Tables are made as needed.
    pub fn apply(params: &mut Params, values: &Params) -> Result<()> {
        for (key, value) in values {
            let (mut table, mut parts) = (&mut *params, key.split('.'));
            let last = parts.next_back().expect("a split has a part");
            for part in parts {
                let Value::Object(inner) = table.entry(part).or_insert(Params::new().into()) else {
                    bail!("`{part}` is not a table, so there is no `{key}`");
                };
                table = inner;
            }
            table.insert(last.into(), value.clone());
        }
        Ok(())
    }
}

/// One process's parameters, and the changes that it has yet to reach.
#[derive(Clone, Debug)]
pub struct Schedule {
    /// Those whose tokens are counted.
    inputs: Range<usize>,
    /// As JSON, which is far smaller.
    params: String,
    changes: VecDeque<(u64, Params)>,
}

impl Schedule {
    /// For a process that starts with these parameters, as JSON, in a job that `counts_all` inputs or only one.
    pub fn new(Settings { input, .. }: Settings, counts_all: bool, params: String) -> Self {
        let inputs = if counts_all && input == 0 { 0..usize::MAX } else { input..input + 1 };
        Self { inputs, params, changes: VecDeque::new() }
    }

    /// Adds a change, at no lower position than the last.
    pub fn push(&mut self, position: u64, values: Params) {
        self.changes.push_back((position, values));
    }

    /// The position of the next change.
    pub fn next(&self) -> Option<u64> {
        self.changes.front().map(|(position, _)| *position)
    }

    /// How far the process has come, and the most by which one firing can add to that.
    pub fn position(&self, ports: &Ports, queues: &[Queue]) -> (u64, u64) {
        ports.position_by(self.counted(&ports.inputs), queues)
    }

    /// The fewest firings that could bring the process to a position. It is 0 from there on.
    pub fn firings_to_reach(&self, position: u64, ports: &Ports, queues: &[Queue]) -> u64 {
        let (present, step) = self.position(ports, queues);
        position.saturating_sub(present).div_ceil(step.max(1))
    }

    /// Those of a process's inputs whose tokens are counted.
    pub fn counted<'a, T>(&self, inputs: &'a [T]) -> &'a [T] {
        inputs.get(self.inputs.start..self.inputs.end.min(inputs.len())).unwrap_or_default()
    }

    /// The last position that the process can reach, once the inputs that count have ended.
    pub fn end(&self, ports: &Ports, queues: &[Queue]) -> Option<u64> {
        let counted = self.counted(&ports.inputs);
        let length = |sum: u64, queue: &Queue| queue.ending().map(|_| sum.saturating_add(queue.pushed()));
        counted.iter().map(|port| &queues[port.queue]).try_fold(0, length).filter(|_| !counted.is_empty())
    }

    /// Whether an input that does not count may yet give it a token.
    pub fn may_outlast(&self, ports: &Ports, queues: &[Queue]) -> bool {
        let others = ports.inputs.iter().enumerate().filter(|(number, _)| !self.inputs.contains(number));
        others.map(|(_, port)| &queues[port.queue]).any(|queue| queue.ending().is_none() || !queue.is_empty())
    }

    /// Passes all the changes up to a position, and returns the parameters there.
    pub fn params_at(&mut self, position: u64) -> Result<Params> {
        let mut params: Params = serde_json::from_str(&self.params)?;
        while let Some((_, values)) = self.changes.pop_front_if(|(at, _)| *at <= position) {
            Settings::apply(&mut params, &values)?;
        }
        self.params = serde_json::to_string(&params)?;
        Ok(params)
    }

    /// Makes all the changes up to the process's position, with an instance from `make` in the place of the present one.
    pub fn catch_up(
        &mut self,
        process: &mut Box<dyn Process>,
        (position, start): (u64, Start),
        make: impl FnOnce(Params) -> Result<Box<dyn Process>>,
    ) -> Result<()> {
        let params = self.params_at(position)?;
        let change = || {
            process.sync()?;
            let state = process.save()?;
            // The old one lets go of its tables and files first.
            *process = make(params)?;
            Self::resume(&mut **process, &state, start)
        };
        change().context("its settings cannot be changed")
    }

    /// Has a new instance go on from a state.
    pub fn resume(process: &mut dyn Process, state: &[u8], start: Start) -> Result<()> {
        process.open()?;
        process.restore(state)?;
        process.start(start)
    }
}
