//! Changes to the settings of a job's processes.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use kahn_process::{Declaration, Params, Registry, Schedule, Settings};
use serde::{Deserialize, Serialize};

use crate::{Graph, GraphProcess, ProcessId, stage_of};

/// New values for some processes' settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SettingChange {
    /// A process's name, or a stage's, such as `beamformer_*`.
    pub processes: String,
    /// By key. A dot goes into a table.
    pub values: Params,
    /// Where it takes effect, once that has been chosen. It then never moves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at: Option<Positions>,
    /// The processes of that name or stage that a mend has added since it was asked for.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub except: BTreeSet<String>,
    /// Its positions count the tokens of all inputs. That is the same for all the changes of a job.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub counts_all: bool,
    /// Its processes count other tokens than those of a lockstep's step, so it shares a position only with such changes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub apart: bool,
}

/// How many tokens a process has read when a change takes effect. [`Settings::input`] says which.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Positions {
    /// The same for all.
    All(u64),
    /// By name. A process has none if it had ended, or that input had.
    Each(BTreeMap<String, u64>),
}

impl SettingChange {
    /// A change for all the processes of this name or stage.
    pub fn new(processes: String, values: Params, at: Option<Positions>) -> Self {
        Self { processes, values, at, except: BTreeSet::new(), counts_all: false, apart: false }
    }

    /// Its values for people, with only the length of any long text.
    pub fn brief_values(&self) -> Params {
        let brief = |value| long_bytes(value).map_or(value.clone(), |it| format!("({it} bytes)").into());
        self.values.iter().map(|(key, value)| (key.clone(), brief(value))).collect()
    }

    /// Refuses long texts, such as tables of gains, once a job's come to too much. Every reader of the log holds them all.
    pub fn check_room(new: &[Self], earlier: &[Self]) -> Result<()> {
        const MOST_MIB: usize = 32;
        let [new, earlier] = [new, earlier]
            .map(|all| all.iter().flat_map(|it| it.values.values()).filter_map(long_bytes).sum::<usize>());
        ensure!(
            new == 0 || new + earlier <= MOST_MIB << 20,
            "the log keeps up to {MOST_MIB} MiB of a job's long settings; these take {new} bytes, and earlier ones {earlier}. \
             Start another job with them"
        );
        Ok(())
    }

    /// Whether it is for the process with this name.
    pub fn is_for(&self, name: &str) -> bool {
        (name == self.processes || self.processes.contains('*') && stage_of(name) == self.processes)
            && !self.except.contains(name)
    }

    /// Whether it has taken effect in the process with this name, or may yet.
    pub fn applies_to(&self, name: &str) -> bool {
        self.position(name).is_some() || self.at.is_none() && self.is_for(name)
    }

    /// The processes that it is for.
    pub fn targets<'a>(&'a self, graph: &'a Graph) -> impl Iterator<Item = (ProcessId, &'a GraphProcess)> {
        (0..).zip(&graph.processes).filter(|(_, process)| self.is_for(&process.name))
    }

    /// Where it takes effect in the process with this name, if it does.
    pub fn position(&self, name: &str) -> Option<u64> {
        match self.at.as_ref().filter(|_| self.is_for(name))? {
            Positions::All(position) => Some(*position),
            Positions::Each(positions) => positions.get(name).copied(),
        }
    }

    /// Says why, if the processes could not take it after those `earlier`.
    pub fn check(&self, graph: &Graph, registry: &Registry, earlier: &[Self]) -> Result<()> {
        ensure!(!self.values.is_empty(), "no setting is given");
        ensure!(self.targets(graph).next().is_some(), "there is no process `{}`", self.processes);
        for (_, process) in self.targets(graph).filter(|(_, process)| self.applies_to(&process.name)) {
            self.check_one(process, registry, earlier)
                .with_context(|| format!("process `{}`", process.name))?;
        }
        Ok(())
    }

    /// The same for one process.
    pub fn check_one(&self, process: &GraphProcess, registry: &Registry, earlier: &[Self]) -> Result<()> {
        let kind = registry
            .get(&process.kind)
            .with_context(|| format!("this build has no kind `{}`", process.kind))?;
        let all = || earlier.iter().filter(|change| change.applies_to(&process.name)).chain([self]);
        if let Some(key) = all().flat_map(|change| change.values.keys()).find(|key| !kind.settings.has(key)) {
            match kind.settings.names {
                [] => bail!("the kind `{}` has no settings", kind.name),
                names => bail!(
                    "`{key}` is not a setting of the kind `{}`, which has `{}`",
                    kind.name,
                    names.join("`, `")
                ),
            }
        }
        let mut params = process.params.clone();
        for change in all() {
            Settings::apply(&mut params, &change.values)?;
        }
        let connected = process.port_counts();
        let (old, new) = ((kind.declare)(&process.params, connected)?, (kind.declare)(&params, connected)?);
        let ports = |declared: &Declaration| {
            let inputs =
                Vec::from_iter(declared.inputs.iter().map(|port| (port.row, port.element, port.tokens)));
            let outputs =
                declared.outputs.iter().map(|port| (port.row, port.element, port.size, port.tokens));
            (declared.role, inputs, Vec::from_iter(outputs))
        };
        ensure!(ports(&old) == ports(&new), "that would change its ports or its tokens' sizes");
        let memory =
            |declared: &Declaration| [declared.state_bytes, declared.table_bytes, declared.scratch_bytes];
        ensure!(
            memory(&old).iter().zip(memory(&new)).all(|(&old, new)| new <= old),
            "that would take more memory"
        );
        Ok(())
    }
}

fn long_bytes(value: &serde_json::Value) -> Option<usize> {
    value.as_str().map(str::len).filter(|&bytes| bytes > 200)
}

/// The changes that have their positions, by the name or stage that each is for.
pub struct Placed<'a>(BTreeMap<&'a str, Vec<(u32, &'a SettingChange)>>);

impl<'a> Placed<'a> {
    /// From all of a job's changes.
    pub fn new(changes: &'a [SettingChange]) -> Self {
        let mut placed = BTreeMap::<_, Vec<_>>::new();
        for (number, change) in (0..).zip(changes).take_while(|(_, change)| change.at.is_some()) {
            placed.entry(&*change.processes).or_default().push((number, change));
        }
        Self(placed)
    }

    /// Those that take effect in a process, in order: each one's number, its position, and its values as JSON.
    pub fn of(&self, name: &str) -> Vec<(u32, u64, String)> {
        if self.0.is_empty() {
            return vec![];
        }
        let named = [name, &stage_of(name)].map(|key| self.0.get(key));
        let own = |(number, change): (u32, &SettingChange)| {
            Some((
                number,
                change.position(name)?,
                serde_json::to_string(&change.values).expect("values are JSON"),
            ))
        };
        BTreeMap::from_iter(named.into_iter().flatten().flatten().copied())
            .into_iter()
            .filter_map(own)
            .collect()
    }
}

/// A process's schedule, if any of these changes takes effect in it.
pub fn schedule(process: &GraphProcess, registry: &Registry, changes: &[SettingChange]) -> Option<Schedule> {
    let mut schedule = None;
    for change in changes {
        let Some(position) = change.position(&process.name) else { continue };
        let settings = registry.get(&process.kind)?.settings;
        let params = || serde_json::Value::from(process.params.clone()).to_string();
        let fresh = || Schedule::new(settings, change.counts_all, params());
        schedule.get_or_insert_with(fresh).push(position, change.values.clone());
    }
    schedule
}

impl std::fmt::Display for SettingChange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let values =
            Vec::from_iter(self.brief_values().iter().map(|(key, value)| format!("{key} = {value}")));
        write!(f, "`{}` has {}", self.processes, values.join(", "))?;
        match &self.at {
            None => Ok(()),
            Some(Positions::All(position)) => write!(f, " from token {position} on"),
            Some(Positions::Each(positions)) => {
                match positions.values().min().zip(positions.values().max()) {
                    Some((first, last)) => write!(f, " from tokens {first} to {last} on"),
                    None => write!(f, " too late: it had ended"),
                }
            }
        }
    }
}
