//! The commands that describe a network file or this build, and need no store.

use anyhow::Result;
use clap::{Args, CommandFactory};
use kahn_client::bad_input;
use kahn_network::{Stages, catalog, did_you_mean};
use kahn_process::Registry;

use super::{Command, NetworkFile};
use crate::terminal::{Output, print};

pub fn check(file: &NetworkFile, registry: &Registry) -> Result<()> {
    let (_, graph) = file.load(registry)?;
    let (processes, channels, sinks) = (graph.processes.len(), graph.channels.len(), graph.sinks().count());
    print(format!("`{}` is valid; processes: {processes}, channels: {channels}, sinks: {sinks}", graph.name))
}

pub fn schema(registry: &Registry) -> Result<()> {
    print(format!("{:#}", catalog::json_schema(registry)))
}

#[derive(Args)]
pub struct Picture {
    #[command(flatten)]
    network: NetworkFile,
    /// Draw every process, instead of one box for all whose names differ only in numbers
    #[arg(long)]
    unfolded: bool,
}

impl Picture {
    pub fn run(self, registry: &Registry) -> Result<()> {
        let (_, graph) = self.network.load(registry)?;
        let stages = if self.unfolded { Stages::unfolded(&graph) } else { Stages::folded(&graph) };
        print(stages.to_dot(&graph))
    }
}

#[derive(Args)]
pub struct Kinds {
    /// Show this kind's ports and parameters
    kind: Option<String>,
}

impl Kinds {
    pub fn run(self, registry: &Registry) -> Result<()> {
        let Some(name) = self.kind else { return print(catalog::summary(registry)) };
        let entry = registry.get(&name).ok_or_else(|| {
            let hint = did_you_mean(&name, registry.iter().map(|entry| entry.name));
            bad_input(format!("there is no kind `{name}`; {hint}"))
        })?;
        print(catalog::describe(entry))
    }
}

#[derive(Args)]
pub struct Completions {
    /// The shell
    shell: clap_complete::Shell,
}

impl Completions {
    pub fn run(self) -> Result<()> {
        let (executable, mut script) = (std::env::current_exe()?, Vec::new());
        let name = executable.file_name().unwrap_or_default().to_string_lossy();
        clap_complete::generate(self.shell, &mut Command::command(), name, &mut script);
        Output::open()?.write(&script)
    }
}
