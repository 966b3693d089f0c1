//! The kind that runs a stage written in Python.
//!
//! The reads happen here, so a stage blocks as any other does. A request to a Python process is for as many firings as
//! the tokens at hand allow, and its reply says what the next one reads.
//!
//! The design is explained in `journal/decisions/python-stages.md` and `python-batches.md`.

mod batch;
mod interpreter;
mod program;
mod state;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use kahn_process::engine::{Ready, Scope};
use kahn_process::prelude::*;
use kahn_process::{Environment, Params, SAVED};
use serde::de::DeserializeOwned;

use self::batch::{Batch, Fired, TOKEN_ALIGNMENT};
use self::interpreter::Interpreter;
use self::program::{NextReads, Program};
use self::state::{Remote, State};
use crate::child::lock;

pub const ENVIRONMENT: Environment = Environment {
    kind: Python::NAME,
    needs: |params| {
        let needs = params.get("program").and_then(|program| Vec::deserialize(&program["needs"]).ok());
        needs.unwrap_or_default()
    },
    offers: || OFFERS.clone(),
};

static OFFERS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let offers = Interpreter::start(&BTreeMap::new(), Scope::default()).and_then(|mut it| it.offer());
    offers.inspect_err(|error| tracing::info!("Python stages cannot run here: {error:#}")).unwrap_or_default()
});

/// A pickle also tells what its script had imported, and the default `state_bytes` is measured on one. A declared
/// `state_bytes` is part of the code, and so is an output's layout, which earlier releases left out. What is logged changes no
/// output.
pub fn is_alike(old: &Params, new: &Params) -> bool {
    fn parted(params: &Params) -> Option<(String, Params)> {
        let mut rest = params.clone();
        let program = rest.get_mut("program")?.as_object_mut()?;
        program.remove("state_bytes");
        program.remove("log_levels");
        for output in program.get_mut("outputs")?.as_array_mut()? {
            output.as_object_mut()?.remove("layout");
        }
        Some((program.remove("code")?.as_str()?.into(), rest))
    }
    let Some(((old, old_rest), (new, new_rest))) = parted(old).zip(parted(new)) else { return false };
    old_rest == new_rest
        && (old == new
            || ask(&("alike", &old, &new), |python| python.is_alike(&old, &new))
                .inspect_err(|error| tracing::warn!("two Python stages cannot be compared: {error:#}"))
                .unwrap_or(false))
}

/// A state of an earlier release does not say which order its sets had, but its code does.
pub fn check_mend(old: &Params, new: &Params) -> Result<()> {
    let [Some(old), Some(new)] = [old, new].map(|params| params.get("program")?["code"].as_str()) else {
        return Ok(());
    };
    let reorders = ask(&("reorders", old, new), |python| python.reorders_a_set(old, new));
    ensure!(
        !reorders.context("its old and new code cannot be compared")?,
        "a set of texts would have another order than it has had; leave that set as it was, and mend the job as it was \
         submitted, from a script or from a network file, or add --afresh with this process"
    );
    Ok(())
}

/// Earlier releases stored an output's layout only in the code.
pub fn find_layout(params: &Params, output: &str) -> Option<u32> {
    let code = params.get("program")?["code"].as_str()?;
    let layouts = ask(&("layouts", code), |python| python.layouts_in(code)).inspect_err(|error| {
        tracing::warn!("the types of a Python stage's tokens cannot be read: {error:#}")
    });
    layouts.ok()?.get(output).copied()
}

/// A network is declared several times over, and may have thousands of like stages, so the interpreter and its
/// answers are kept.
fn ask<T: Serialize + DeserializeOwned>(
    key: &impl Serialize,
    question: impl FnOnce(&mut Interpreter) -> Result<T>,
) -> Result<T> {
    static ASKED: Mutex<(Option<Interpreter>, BTreeMap<String, serde_json::Value>)> =
        Mutex::new((None, BTreeMap::new()));
    let key = serde_json::to_string(key)?;
    let (interpreter, answers) = &mut *lock(&ASKED);
    if !answers.contains_key(&key) {
        let start = || Interpreter::start(&BTreeMap::new(), Scope::default());
        let started = interpreter.take().map_or_else(start, Ok)?;
        answers.insert(key.clone(), serde_json::to_value(question(interpreter.insert(started))?)?);
    }
    Ok(T::deserialize(&answers[&key])?)
}

/// Runs a stage that is written in Python, as a class that extends `kahn.Stage`.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
pub struct Python {
    /// The file that defines the class. Its code travels with the job, so workers don't need it.
    pub file: Option<PathBuf>,
    /// The name of the class, if the file has several stages.
    pub class: Option<String>,
    /// The arguments of the class, by name.
    #[serde(default)]
    pub parameters: Params,
    /// The values of the class's `kahn.Setting`s, by name. They are filled in when the job is submitted.
    #[serde(default, skip_serializing_if = "Params::is_empty")]
    settings: Params,
    /// The stage's code and declarations. It is filled in when the job is submitted.
    #[schemars(with = "Option<Params>")]
    program: Option<Program>,
    #[serde(skip)]
    remote: Option<Remote>,
    #[serde(skip)]
    has_fired: bool,
    /// Its last firing has left its state with no attributes.
    #[serde(skip)]
    is_left_blank: bool,
    /// At a change of settings the old process is dropped before this one is opened. This keeps its Python running.
    #[serde(skip, default = "Interpreter::all_of_this_scope")]
    inherited: Vec<Arc<Mutex<Interpreter>>>,
    #[serde(skip)]
    run: u64,
    /// In `kahn reference` a sink only saves what it reads.
    #[serde(skip)]
    is_stand_in: bool,
    /// What it holds beyond its declaration in Python, and in the worker as its last pickle.
    #[serde(skip)]
    undeclared: (u64, u64),
    /// By input, the most tokens to offer to the next batch. Those that it leaves have been copied in vain.
    #[serde(skip)]
    appetites: Vec<u64>,
    #[serde(skip)]
    overhead: Duration,
}

impl Python {
    /// The parameter in which a stage's settings lie.
    pub const SETTINGS_TABLE: &str = "settings";

    /// Asks Python, unless the job has been submitted.
    fn program(&self) -> Result<Program> {
        if let Some(program) = &self.program {
            return Ok(program.clone());
        }
        let file =
            self.file.as_ref().context("`file` is missing; give the path of the stage's Python file")?;
        let file = std::path::absolute(file)?;
        ensure!(file.is_file(), "`file`: there is no file {}", file.display());
        let (class, parameters) = (self.class.as_deref(), &self.parameters);
        ask(&(&file, class, parameters), |python| python.describe(&file, class, parameters))
    }

    fn has_other_settings(&self, program: &Program) -> bool {
        self.settings
            .iter()
            .any(|(name, value)| program.settable.get(name).is_some_and(|it| it.first != *value))
    }

    fn opened(&self) -> (&Program, &Remote) {
        self.program.as_ref().zip(self.remote.as_ref()).expect("it is open")
    }

    /// The batch that is ready, if it has all the tokens of a firing with these reads.
    fn offer<'a>(&self, reads: &[usize], ready: &'a Ready) -> Option<Batch<'a>> {
        let (program, _) = self.opened();
        let is_all = |port: usize| program.inputs[port].may_end && ready.is_spent(port);
        let mut needs = vec![0; program.inputs.len()];
        reads.iter().for_each(|&port| needs[port] += 1);
        if reads.iter().any(|&port| ready.count(port) < needs[port] && !is_all(port)) {
            return None;
        }
        let input = |(port, &need): (usize, &u64)| {
            let most = u64::from(ready.limits.firings) * u64::from(program.inputs[port].tokens);
            let most = most.min(self.appetites[port]).max(need) as usize;
            let mut room = ready.limits.bytes as i64 / needs.len() as i64;
            let tokens = ready.tokens(port).take(most).zip(0..).take_while(|&(token, index)| {
                room -= token.len().max(TOKEN_ALIGNMENT) as i64;
                room >= 0 || index < need
            });
            (tokens.map(|(token, _)| token).collect(), is_all(port))
        };
        Some(Batch {
            inputs: needs.iter().enumerate().map(input).collect(),
            rooms: (0..program.outputs.len()).map(|port| ready.room(port)).collect(),
            firings: ready.limits.firings,
            time: ready.limits.time,
        })
    }

    /// Takes Python's answer to a request that was begun then, and returns the state.
    fn note_fired(
        &mut self,
        remote: &Remote,
        fired: &Fired,
        began: Instant,
        next: Result<(NextReads, bool)>,
    ) -> State {
        self.overhead += began.elapsed().saturating_sub(fired.time);
        (self.has_fired, self.remote) = (true, Some(remote.clone()));
        self.is_left_blank = matches!(next, Ok((_, true)));
        match next {
            Ok((reads, _)) => State::InPython(reads, remote.clone(), Default::default()),
            Err(error) => State::Failed(Some(error).into()),
        }
    }
}

impl Kind for Python {
    const NAME: &str = "python";
    const RUNS_OTHER_CODE: bool = true;
    const FIRES_IN_BATCHES: bool = true;
    const SETTINGS: Settings = Settings::named(&[Self::SETTINGS_TABLE]);
    type State = State;
    type Input = Vec<(usize, Token)>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let program = self.program()?;
        program.declare(declare)?;
        program.check_settings(&self.settings)?;
        if !program.settable.is_empty() {
            let values = program.settable.iter().map(|(name, it)| (name.clone(), it.first.clone()));
            declare.pinned.insert(Self::SETTINGS_TABLE.into(), values.collect());
        }
        if self.program.is_none() {
            declare.pinned.insert("program".into(), serde_json::to_value(program)?);
        }
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        let program = self.program()?;
        let program = self.program.insert(program);
        let interpreter = Interpreter::of_this_scope(&program.settings)?;
        let process = lock(&interpreter).open(program, &self.settings)?;
        self.appetites = vec![u64::MAX; program.inputs.len()];
        self.inherited.clear();
        self.run = Scope::current().run().number;
        self.undeclared.0 = lock(&interpreter).share_of(&process);
        self.remote = Some(Remote { interpreter, process });
        Ok(())
    }

    fn start(&mut self, state: &State, start: Start) -> Result<()> {
        let (program, remote) = self.opened();
        if matches!(state, State::First) && self.has_other_settings(program) {
            let reads = lock(&remote.interpreter).begin(remote.process.number)?;
            self.program.as_mut().expect("it is open").first_reads = reads;
        }
        let (program, remote) = self.opened();
        if let State::Saved(_, pickle, present) = state {
            _ = present.set(lock(&remote.interpreter).restore(remote.process.number, pickle)?);
        }
        if program.is_sink && start == Start::Reference {
            self.is_stand_in = true;
        } else if program.is_sink {
            lock(&remote.interpreter).connect(remote.process.number, start == Start::Fresh, self.run)?;
        }
        Ok(())
    }

    /// Python is told of an input's end by the tokens that are missing.
    fn read(&self, state: &State, reads: &mut Reads) -> Read<Self::Input> {
        let (program, _) = self.opened();
        let ports = match state {
            State::First => &program.first_reads,
            State::Saved(saved, _, present) => present.get().unwrap_or(saved),
            State::InPython(ports, ..) => ports,
            State::Failed(_) => return Ok(vec![]),
        };
        let Some(ports) = ports else { return reads.end() };
        let mut tokens = Vec::with_capacity(ports.len());
        for &port in ports {
            match reads.read_or_none(In::new(port, ""))? {
                Some(token) => tokens.push((port, token)),
                None if program.inputs[port].may_end => {}
                None => break,
            }
        }
        if self.is_stand_in && tokens.is_empty() { reads.end() } else { Ok(tokens) }
    }

    fn fire(&mut self, state: &mut State, tokens: Self::Input, writes: &mut Writes) -> Result<()> {
        if self.is_stand_in {
            tokens.into_iter().for_each(|(_, token)| writes.write(SAVED, token));
            return Ok(());
        }
        let (program, remote) = self.opened();
        let mut remote = remote.clone();
        let mut interpreter = lock(&remote.interpreter);
        match std::mem::take(state) {
            State::Saved(_, pickle, given) if given.get().is_none() => {
                _ = interpreter.restore(remote.process.number, &pickle)?
            }
            failed @ State::Failed(_) => return failed.stored().map(drop),
            // An audit tries the first firing twice.
            State::First if self.has_fired => {
                remote.process = interpreter.open(program, &self.settings)?;
                if self.has_other_settings(program) {
                    interpreter.begin(remote.process.number)?;
                }
            }
            _ => {}
        }
        let mut inputs = vec![(vec![], true); program.inputs.len()];
        tokens.iter().for_each(|(port, token)| inputs[*port].0.push(&token[..]));
        let batch =
            Batch { inputs, rooms: vec![(0, 0); program.outputs.len()], firings: 1, time: Duration::ZERO };
        let began = Instant::now();
        let (fired, next) = interpreter.fire(remote.process.number, &batch);
        *state = self.note_fired(&remote, &fired, began, Ok(next?));
        drop(tokens);
        for (port, len, count, bytes) in fired.writes() {
            (0..count).for_each(|at| {
                writes.write(Out::new(port, ""), Token::<u8>::from_slice(&bytes[at * len..][..len]))
            });
        }
        self.undeclared.0 = interpreter.share_of(&remote.process);
        Ok(())
    }

    fn fire_batch(&mut self, state: &mut State, ready: &mut Ready) -> Result<()> {
        let State::InPython(Some(reads), remote, _) = state else { return Ok(()) };
        let Some(batch) = self.offer(reads, ready) else { return Ok(()) };
        let (remote, began) = (remote.clone(), Instant::now());
        // Its last pickle goes before the state grows.
        *state = State::First;
        let mut interpreter = lock(&remote.interpreter);
        let (fired, next) = interpreter.fire(remote.process.number, &batch);
        // What the earlier firings have written goes on first, as it would have without a batch.
        let has_failed = next.is_err();
        if has_failed && (fired.firings == 0 || batch.rooms.is_empty()) {
            ready.note_failure(fired.progress);
            return next.map(drop);
        }
        *state = self.note_fired(&remote, &fired, began, next);
        for ((appetite, (offered, _)), &taken) in
            self.appetites.iter_mut().zip(&batch.inputs).zip(&fired.taken)
        {
            let earlier = if taken < offered.len() as u64 { 0 } else { *appetite };
            *appetite = earlier.max(2 * taken + 1);
        }
        ready.note_firings(fired.firings, &fired.taken);
        fired.writes().for_each(|(port, len, count, bytes)| ready.write(port, len, count, bytes));
        if has_failed {
            ready.note_that_next_fails();
        }
        self.undeclared.0 = interpreter.share_of(&remote.process);
        Ok(())
    }

    fn take_overhead(&mut self) -> Duration {
        std::mem::take(&mut self.overhead)
    }

    fn undeclared_bytes(&self) -> u64 {
        self.undeclared.0 + self.undeclared.1
    }

    fn is_blank(&self, state: &State) -> bool {
        match state {
            State::InPython(..) => self.is_left_blank,
            _ => state.has_no_attributes(),
        }
    }

    /// Fetches the state here, since an error from serializing it would lose its message.
    fn sync(&mut self, state: &State) -> Result<()> {
        let (program, remote) = self.opened();
        if program.is_sink && !self.is_stand_in {
            lock(&remote.interpreter).sync(remote.process.number)?;
        }
        // Python's own copy of the pickle is no growth, and has headroom already.
        let share = lock(&remote.interpreter).share_of(&remote.process);
        let pickled = state.stored()?.map_or(0, |(_, pickle)| pickle.len() as u64);
        self.undeclared = (share, pickled.saturating_sub(program.state_bytes));
        Ok(())
    }
}
