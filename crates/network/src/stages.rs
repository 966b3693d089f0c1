//! A graph folded by stage, so that thousands of processes can be taken in at a glance.

use std::collections::BTreeMap;

use kahn_process::Role;

use crate::{ChannelId, Graph, ProcessId, stage_of};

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
        Self::by(graph, stage_of)
    }

    /// Makes a stage of each process.
    pub fn unfolded(graph: &Graph) -> Self {
        Self::by(graph, str::to_owned)
    }

    fn by(graph: &Graph, key_of: impl Fn(&str) -> String) -> Self {
        let (mut folded, mut indexes) = (Self::default(), BTreeMap::new());
        for (id, process) in (0..).zip(&graph.processes) {
            let key = key_of(&process.name);
            let index = *indexes.entry((key.clone(), &process.kind)).or_insert(folded.stages.len());
            match folded.stages.get_mut(index) {
                Some(stage) => {
                    stage.name = key;
                    stage.members.push(id);
                }
                None => folded.stages.push(Stage { name: process.name.clone(), members: vec![id] }),
            }
            folded.stage_of.push(index);
        }
        for (id, channel) in (0..).zip(&graph.channels) {
            let ends = (folded.stage_of[channel.writer as usize], folded.stage_of[channel.reader as usize]);
            folded.channels.entry(ends).or_default().push(id);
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
