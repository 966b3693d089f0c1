//! A graph folded by stage, so that thousands of processes can be taken in at a glance.

use std::collections::BTreeMap;

use kahn_process::Role;

use crate::{ChannelId, Graph, ProcessId, stage_of};

const MOST_READABLE: usize = 100;

/// Processes of one kind whose names differ only in their numbers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stage {
    /// The processes' [`stage_of`], or the name of the only one.
    pub name: String,
    /// Its processes, in order.
    pub members: Vec<ProcessId>,
}

/// The stages of a graph, and the channels between them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stages {
    /// In order of their first processes.
    pub stages: Vec<Stage>,
    /// Each process's index in `stages`.
    pub stage_of: Vec<usize>,
    /// The channels from one stage to another.
    pub channels: BTreeMap<(usize, usize), Vec<ChannelId>>,
}

impl Stages {
    /// Folds like processes together.
    pub fn folded(graph: &Graph) -> Self {
        Self::of_graph(graph, stage_of)
    }

    /// Makes a stage of each process.
    pub fn unfolded(graph: &Graph) -> Self {
        Self::of_graph(graph, str::to_owned)
    }

    /// Folds processes, given by name and kind, for a running job's counters: by their names, or by their
    /// kinds if that leaves too many stages to look at. It has no channels until [`Stages::connect`].
    pub fn readable<'a>(processes: impl Iterator<Item = (&'a str, &'a str)> + Clone) -> Self {
        let by_name = Self::by(processes.clone(), |name, _| stage_of(name));
        if by_name.stages.len() <= MOST_READABLE {
            by_name
        } else {
            Self::by(processes, |_, kind| kind.into())
        }
    }

    /// Adds channels, given by writer and reader.
    pub fn connect(&mut self, channels: impl Iterator<Item = (ProcessId, ProcessId)>) {
        for (id, (writer, reader)) in (0..).zip(channels) {
            let ends = (self.stage_of[writer as usize], self.stage_of[reader as usize]);
            self.channels.entry(ends).or_default().push(id);
        }
    }

    fn of_graph(graph: &Graph, key_of: fn(&str) -> String) -> Self {
        let processes = graph.processes.iter().map(|process| (process.name.as_str(), process.kind.as_str()));
        let mut folded = Self::by(processes, |name, _| key_of(name));
        folded.connect(graph.channels.iter().map(|channel| (channel.writer, channel.reader)));
        folded
    }

    fn by<'a>(
        processes: impl Iterator<Item = (&'a str, &'a str)>,
        key_of: impl Fn(&str, &str) -> String,
    ) -> Self {
        let (mut folded, mut indexes) = (Self::default(), BTreeMap::new());
        for (id, (name, kind)) in (0..).zip(processes) {
            let key = key_of(name, kind);
            let index = *indexes.entry((key.clone(), kind)).or_insert(folded.stages.len());
            match folded.stages.get_mut(index) {
                Some(stage) => {
                    stage.name = key;
                    stage.members.push(id);
                }
                None => folded.stages.push(Stage { name: name.into(), members: vec![id] }),
            }
            folded.stage_of.push(index);
        }
        folded
    }

    /// A picture in Graphviz's DOT language. Sinks are cylinders, and feedback is dashed.
    pub fn to_dot(&self, graph: &Graph) -> String {
        let times = |count: usize| if count > 1 { format!(" ×{count}") } else { String::new() };
        let mut dot =
            format!("digraph {:?} {{\n  rankdir=LR;\n  node [shape=box, style=rounded];\n", graph.name);
        for (index, stage) in self.stages.iter().enumerate() {
            let first = graph.process(stage.members[0]);
            let label = format!("{}\n{}{}", stage.name, first.kind, times(stage.members.len()));
            let shape = if first.role == Role::Sink { ", shape=cylinder" } else { "" };
            dot += &format!("  {index} [label={label:?}{shape}];\n");
        }
        for ((from, to), channels) in &self.channels {
            let is_feedback = channels.iter().all(|&id| graph.channel(id).feedback);
            let style = if is_feedback { ", style=dashed, constraint=false" } else { "" };
            dot += &format!("  {from} -> {to} [label={:?}{style}];\n", times(channels.len()).trim_start());
        }
        dot + "}\n"
    }
}
