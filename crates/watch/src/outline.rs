//! A job's stages, from its network alone: the server need not have the job's kinds.

use std::collections::HashMap;

use anyhow::{Context, Result};
use kahn_network::{Network, ProcessId, Stages};
use kahn_process::Params;
use kahn_protocol::usage::StageId;
use serde::Serialize;
use serde_json::Value;

/// Stages are numbered as the leader numbers them.
pub struct Outline {
    pub(crate) stages: Vec<Stage>,
    pub(crate) links: Vec<Link>,
    /// By process.
    pub(crate) stage_of: Vec<usize>,
    pub(crate) processes: HashMap<String, ProcessId>,
    /// What an observation's antennas sample, unless that is the seeded sky's band.
    pub(crate) band: Option<Value>,
    /// By source, what an observation's array file calls its antenna. Sources count from 0, and the file need not.
    pub(crate) antennas: HashMap<String, String>,
}

#[derive(Clone, Serialize)]
pub struct Stage {
    /// No other stage has it.
    pub name: String,
    pub kind: String,
    pub processes: usize,
    /// The name of its first process.
    pub example: String,
    pub is_source: bool,
}

/// All of the channels from one stage to another.
#[derive(Clone, Copy, Serialize)]
pub struct Link {
    pub from: StageId,
    pub to: StageId,
    pub channels: usize,
}

impl Outline {
    /// Takes a network in canonical order, as it is stored.
    pub fn of(network: &Network) -> Result<Self> {
        let names = network.processes.iter().map(|process| process.name.clone());
        let processes: HashMap<_, _> = names.zip(0..).collect();
        let process = |end: &str| {
            let name = end.split_once('.').map_or(end, |(name, _)| name);
            processes.get(name).copied().with_context(|| format!("the network has no process `{name}`"))
        };
        let channels =
            network.channels.iter().map(|channel| Ok((process(&channel.from)?, process(&channel.to)?)));
        let mut folded =
            Stages::readable(network.processes.iter().map(|process| (&*process.name, &*process.kind)));
        folded.connect(channels.collect::<Result<Vec<_>>>()?.into_iter());

        let stages = folded.stages.iter().enumerate().map(|(index, stage)| {
            let first = &network.processes[stage.members[0] as usize];
            let is_shared = folded.stages.iter().filter(|other| other.name == stage.name).count() > 1;
            Stage {
                name: if is_shared { format!("{} ({})", stage.name, first.kind) } else { stage.name.clone() },
                kind: first.kind.clone(),
                processes: stage.members.len(),
                example: first.name.clone(),
                is_source: folded.channels.keys().all(|&(_, to)| to != index),
            }
        });
        let links = folded.channels.iter().map(|(&(from, to), channels)| Link {
            from: from as StageId,
            to: to as StageId,
            channels: channels.len(),
        });
        let instrument = network.processes.iter().find(|process| process.kind == "instrument");
        let band = instrument.and_then(|process| process.params.get("band").cloned());
        Ok(Self {
            stages: stages.collect(),
            links: links.collect(),
            stage_of: folded.stage_of,
            processes,
            band,
            antennas: instrument.map(|process| antenna_names(&process.params)).unwrap_or_default(),
        })
    }

    /// The stage of the process with this name.
    pub fn stage(&self, process: &str) -> Option<usize> {
        self.processes.get(process).map(|&id| self.stage_of[id as usize])
    }
}

fn antenna_names(instrument: &Params) -> HashMap<String, String> {
    let names = instrument.get("labels").and_then(|labels| labels["names"].as_array());
    let is_polarised = instrument.get("band").is_some_and(|band| band["polarisations"] == 2);
    let suffixes: &[&str] = if is_polarised { &[" X", " Y"] } else { &[""] };
    let inputs = names.into_iter().flatten().filter_map(Value::as_str);
    let inputs = inputs.flat_map(|name| suffixes.iter().map(move |suffix| format!("antenna {name}{suffix}")));
    inputs.enumerate().map(|(input, name)| (format!("antenna_{input}"), name)).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn chain(processes: impl Iterator<Item = (String, &'static str)>) -> Outline {
        let (names, kinds): (Vec<_>, Vec<_>) = processes.unzip();
        let channels: Value = names.windows(2).map(|pair| json!({"from": pair[0], "to": pair[1]})).collect();
        let processes: Value =
            names.iter().zip(kinds).map(|(name, kind)| (name, json!({"kind": kind}))).collect();
        let network = json!({"name": "chain", "processes": processes, "channels": channels});
        Outline::of(&Network::from_json(&network.to_string()).unwrap()).unwrap()
    }

    #[test]
    fn stages_of_like_names_and_other_kinds_are_told_apart() {
        let outline = chain((0..4).map(|index| (format!("step{index}"), ["add", "map"][index / 2])));
        let names: Vec<_> = outline.stages.iter().map(|stage| &stage.name).collect();
        assert_eq!(names, ["step* (add)", "step* (map)"]);
        assert_eq!((outline.links.len(), outline.stage("step3")), (3, Some(1)));
    }

    #[test]
    fn names_without_numbers_fold_by_kind_when_there_are_many() {
        let name = |index: u32| format!("{index:012b}").replace('0', "a").replace('1', "b");
        let outline = chain((0..3000).map(|index| (name(index), "add")));
        assert!(matches!(&outline.stages[..], [Stage { name, processes: 3000, .. }] if name == "add"));
    }
}
