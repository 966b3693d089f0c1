//! Testing one process, with no network and no cluster.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use kahn_process::engine::{
    Blocked, Ending, InputPort, OutputPort, Ports, Process, Quantum, Queue, Run, TokenSizes, guarded,
};
use kahn_process::{
    Declaration, Element, In, Kind, KindEntry, Out, Params, PortCounts, Registry, Result, Size, Start, Token,
};

use crate::builder::params_of;
use crate::checked::UNRESTORABLE;
use crate::paths::declare_with_file;
use crate::resolve::params::Declarer;

/// What a state may take without declaring it.
const FREE_STATE_BYTES: usize = 1024;

/// One process and the tokens to give it.
///
/// ```
/// use kahn_kinds::Add;
/// use kahn_network::Trial;
///
/// let outcome = Trial::new(Add { amount: 10 }).feed(Add::IN, [[1, 2], [3, 4]]).check()?;
/// assert_eq!(outcome.tokens(Add::OUT), [[11, 12], [13, 14]]);
/// # Ok::<(), kahn_process::Error>(())
/// ```
#[derive(Clone)]
pub struct Trial {
    registry: Registry,
    kind: &'static str,
    params: Params,
    inputs: Vec<Vec<Token>>,
    outputs: usize,
    ending: Option<Ending>,
    most_firings: u64,
    /// Whether a job's process is running with the same parameters, and must not be disturbed.
    is_beside_a_job: bool,
}

/// What a process did in a [`Trial`].
#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    /// The tokens written to each output. What a sink saves is output 0.
    pub outputs: Vec<Vec<Token>>,
    /// How many tokens its firings took from each input.
    pub consumed: Vec<u64>,
    /// How many times it fired.
    pub firings: u64,
    /// Why it stopped: `None` at the limit on firings.
    pub stopped: Option<Blocked>,
}

impl Outcome {
    /// The tokens written to an output.
    pub fn tokens<T: Element>(&self, port: Out<T>) -> Vec<Vec<T>> {
        self.outputs[port.number()].iter().map(|token| token.clone().cast::<T>().to_vec()).collect()
    }
}

impl Trial {
    /// A process whose inputs end after the tokens fed to them. It is made from its parameters, as on a
    /// worker, and pacing is ignored.
    pub fn new<K: Kind>(kind: K) -> Self {
        let mut registry = Registry::default();
        let entry = *registry.add::<K>().get(K::NAME).expect("the kind was added");
        let mut params = params_of(&kind);
        // Its runs change the file that it writes, so that is pinned as at a submission.
        let declared = declare_with_file(&entry, &params, PortCounts::default());
        params.extend(declared.into_iter().filter(|it| it.writes_file.is_some()).flat_map(|it| it.pinned));
        Self { is_beside_a_job: false, ..Self::of_entry(entry, params, vec![]) }
    }

    /// A trial of a process that is running in a job.
    pub(crate) fn of_entry(kind: KindEntry, params: Params, inputs: Vec<Vec<Token>>) -> Self {
        let (mut registry, ending) = (Registry::default(), Some(Ending::Ended));
        registry.add_entry(kind);
        Self {
            registry,
            kind: kind.name,
            params,
            inputs,
            outputs: 1,
            ending,
            most_firings: 100_000,
            is_beside_a_job: true,
        }
    }

    /// Adds tokens to an input. A kind that takes any number of inputs has all up to the last one fed.
    pub fn feed<T: Element>(
        mut self,
        port: In<T>,
        tokens: impl IntoIterator<Item = impl AsRef<[T]>>,
    ) -> Self {
        self.inputs.resize_with(self.inputs.len().max(port.number() + 1), Vec::new);
        self.inputs[port.number()]
            .extend(tokens.into_iter().map(|token| Token::from_slice(token.as_ref()).cast()));
        self
    }

    /// Sets the number of outputs, for a kind that takes any number. The default is 1.
    pub fn outputs(self, outputs: usize) -> Self {
        Self { outputs, ..self }
    }

    /// Leaves the inputs open, to see what the process has written by the time that it waits.
    pub fn keep_open(self) -> Self {
        Self { ending: None, ..self }
    }

    /// Stops an endless process after this many firings. The default is 100,000.
    pub fn most_firings(self, most_firings: u64) -> Self {
        Self { most_firings, ..self }
    }

    /// Runs the process until it ends or waits. It fails if the process breaks what it declared of its ports.
    pub fn run(&self) -> Result<Outcome> {
        self.run_with(fire_as_in_a_burst, |_, _, _| Ok(()))
    }

    /// As [`Trial::run`], and checks what recovery from a crash relies on: a second run does the same, so
    /// does one that is saved and restored in a new process at every firing, and the saved state is no
    /// larger than declared. A kind that edits in place must give the same by [`Kind::fire`].
    pub fn check(&self) -> Result<Outcome> {
        let outcome = self.run()?;
        self.check_repeats(&outcome, |_| true)?;
        if self.instantiate()?.edits_in_place()
            && let Some(difference) = difference(&outcome, &self.run_with(fire_in_phases, |_, _, _| Ok(()))?)
        {
            bail!("`{}` does not do the same in `edit` and `fire`: {difference}", self.kind);
        }
        Ok(outcome)
    }

    /// As [`Trial::check`], with two restores. A first run that fails proves nothing, since a kind may refuse
    /// input that ends early.
    pub(crate) fn check_briefly(&self) -> Result<()> {
        let Ok(outcome) = self.run() else { return Ok(()) };
        let restores = [outcome.firings.div_ceil(2), outcome.firings.saturating_sub(1)];
        self.check_repeats(&outcome, |firings| restores.contains(&firings))
    }

    fn check_repeats(&self, outcome: &Outcome, restores_after: impl Fn(u64) -> bool) -> Result<()> {
        if let Some(difference) = difference(outcome, &self.run()?) {
            bail!(
                "`{}` is not deterministic: in a second run, {difference}; use no clock, unseeded random numbers or `HashMap` order",
                self.kind
            );
        }
        let longest_tokens: usize = self.inputs.iter().map(|tokens| longest(tokens)).sum();
        let restored = self.run_with(fire_as_in_a_burst, |process, declaration, firings| {
            if !restores_after(firings) {
                return Ok(());
            }
            process.sync()?;
            let saved = process.save().context("the state cannot be saved")?;
            let held = if declaration.holds_input_tokens { longest_tokens } else { 0 };
            let (bytes, declared) = (saved.len(), declaration.state_bytes);
            ensure!(
                self.is_beside_a_job || bytes <= declared + held + FREE_STATE_BYTES,
                "the state is {bytes} bytes, but `state_bytes` is {declared}"
            );
            *process = self.start(Some(&saved))?;
            Ok(())
        })?;
        if let Some(difference) = difference(outcome, &restored) {
            bail!(
                "`{}` does not survive a restore: {difference}; keep in `State` all that one firing leaves for the next",
                self.kind
            );
        }
        Ok(())
    }

    fn instantiate(&self) -> Result<Box<dyn Process>> {
        (self.registry.get(self.kind).expect("the kind was added").instantiate)(&self.params)
    }

    fn start(&self, saved: Option<&[u8]>) -> Result<Box<dyn Process>> {
        let mut process = self.instantiate()?;
        process.open()?;
        saved.map_or(Ok(()), |saved| process.restore(saved)).context(UNRESTORABLE)?;
        let start = match saved {
            _ if self.is_beside_a_job => Start::Reference,
            Some(_) => Start::Restored,
            None => Start::Fresh,
        };
        process.start(start).map(|()| process)
    }

    fn run_with(
        &self,
        fire: impl Fn(&mut dyn Process, &mut [Queue], &mut Ports) -> Result<Option<Blocked>>,
        before_firing: impl Fn(&mut Box<dyn Process>, &Declaration, u64) -> Result<()>,
    ) -> Result<Outcome> {
        let connected = PortCounts { inputs: self.inputs.len(), outputs: self.outputs };
        let declared = Declarer::new(&self.registry).declare(self.kind, &self.params, connected);
        let declaration = declared.map_err(|(_, message)| anyhow!(message))?;
        let (mut ports, mut queues) = self.connect(&declaration)?;
        let stopped = guarded(|| {
            let (mut process, mut stopped) = (self.start(None)?, None);
            while stopped.is_none() && ports.firings() < self.most_firings {
                before_firing(&mut process, &declaration, ports.firings())?;
                stopped = fire(&mut *process, &mut queues, &mut ports)?;
            }
            process.sync().map(|()| stopped)
        });
        let (inputs, outputs) = queues.split_at(ports.inputs.len());
        Ok(Outcome {
            stopped: stopped
                .with_context(|| format!("`{}` failed, with {} firings begun", self.kind, ports.firings()))?,
            outputs: outputs.iter().map(|queue| queue.runs().flat_map(tokens_of).collect()).collect(),
            consumed: inputs.iter().map(Queue::head).collect(),
            firings: ports.firings(),
        })
    }

    /// The queues of the inputs come first, and then those of the outputs.
    fn connect(&self, declaration: &Declaration) -> Result<(Ports, Vec<Queue>)> {
        let (mut inputs, mut outputs) = (declaration.inputs.clone(), declaration.outputs.clone());
        inputs.sort_by_key(|input| input.first);
        outputs.sort_by_key(|output| output.first);
        let (mut ports, mut queues) = (Ports::default(), Vec::new());
        let any_size = TokenSizes { largest: u32::MAX, uniform: false };
        for input in inputs.iter().flat_map(|input| std::iter::repeat_n(input, input.row.unwrap_or(1))) {
            let mut queue = Queue::new(any_size);
            self.inputs.get(queues.len()).into_iter().flatten().for_each(|token| queue.push(token.clone()));
            self.ending.into_iter().for_each(|ending| queue.end(ending));
            ports.inputs.push(InputPort::new(queues.len(), input.tokens));
            queues.push(queue);
        }
        ensure!(self.inputs.len() <= queues.len(), "`{}` has no input {}", self.kind, self.inputs.len() - 1);
        for output in outputs.iter().flat_map(|output| std::iter::repeat_n(output, output.row.unwrap_or(1))) {
            let largest = match output.size {
                Size::Exactly(bytes) | Size::AtMost(bytes) => bytes,
                Size::LikeInputs { first } => {
                    self.inputs.iter().skip(first).map(|tokens| longest(tokens)).max().unwrap_or(0)
                }
            };
            ports.outputs.push(OutputPort::new(queues.len(), output.tokens, largest));
            queues.push(Queue::new(any_size));
        }
        Ok((ports, queues))
    }
}

fn fire_as_in_a_burst(
    process: &mut dyn Process,
    queues: &mut [Queue],
    ports: &mut Ports,
) -> Result<Option<Blocked>> {
    Ok(process.run(queues, ports, Quantum { firings: 1, bytes: 1, elapsed: Duration::MAX })?.blocked)
}

/// As a long firing is done, which never edits in place.
fn fire_in_phases(
    process: &mut dyn Process,
    queues: &mut [Queue],
    ports: &mut Ports,
) -> Result<Option<Blocked>> {
    match process.read(queues, ports, Duration::MAX) {
        None => process.fire(queues, ports).map(|()| None),
        blocked => Ok(blocked),
    }
}

fn longest(tokens: &[Token]) -> usize {
    tokens.iter().map(|token| token.len()).max().unwrap_or(0)
}

pub(crate) fn tokens_of(run: Run<'_>) -> impl Iterator<Item = Token> {
    let (len, count) = run.shape();
    (0..count).map(move |index| Token::from_slice(&run.bytes()[index * len..][..len]))
}

/// The first thing in which two outcomes differ.
fn difference(left: &Outcome, right: &Outcome) -> Option<String> {
    let in_tokens = left.outputs.iter().zip(&right.outputs).enumerate().find_map(|(port, (left, right))| {
        let index = (0..left.len().max(right.len())).find(|&index| left.get(index) != right.get(index))?;
        Some(format!("token {index} of output {port} differs"))
    });
    in_tokens.or_else(|| (left != right).then(|| "it reads other tokens, or stops elsewhere".into()))
}
