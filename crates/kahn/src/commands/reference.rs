//! `reference`: a network's meaning, with no cluster.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use kahn_client::ledger::changed_kinds;
use kahn_client::{Durability, SinkFiles, bad_input};
use kahn_network::{NamedFiles, Network, reference};
use kahn_process::{Registry, Role};

use super::NetworkFile;
use super::set::Logged;
use crate::exit::Exit;
use crate::terminal::note;

#[derive(Args)]
pub struct Reference {
    #[command(flatten)]
    network: NetworkFile,
    /// Where to write each sink's bytes, as NAME.bin
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The bytes of a live source; give one for each
    #[arg(long = "feed", value_name = "SOURCE=FILE")]
    feeds: Vec<String>,
    /// End a source after N tokens, as `kahn stop` did; without a name, every source
    #[arg(long = "stop", value_name = "[SOURCE=]N")]
    stops: Vec<String>,
    #[command(flatten)]
    changes: super::set::LoggedChanges,
}

impl Reference {
    pub fn run(self, registry: &Registry) -> Result<Exit> {
        let (network, graph) = self.network.load(registry)?;
        let read = |feed: &String| {
            let (source, file) = feed
                .split_once('=')
                .ok_or_else(|| bad_input(format!("write --feed {feed} as SOURCE=FILE")))?;
            Ok((source.into(), std::fs::read(file).map_err(|error| bad_input(format!("{file}: {error}")))?))
        };
        let mut stops = BTreeMap::new();
        for stop in &self.stops {
            let (name, tokens) = stop.split_once('=').unwrap_or(("", stop));
            let tokens = tokens.parse().map_err(|_| bad_input(format!("write --stop {stop} as SOURCE=N")))?;
            let sources = graph.processes.iter().filter(|process| process.inputs.is_empty());
            let meant: Vec<_> = sources.filter(|source| name.is_empty() || source.name == name).collect();
            ensure!(!meant.is_empty(), bad_input(format!("--stop {stop}: the network has no such source")));
            stops.extend(meant.into_iter().map(|source| (source.name.clone(), tokens)));
        }
        export_meaning(
            &network,
            registry,
            &self.feeds.iter().map(read).collect::<Result<_>>()?,
            (&stops, &self.changes.load()?),
            &self.directory,
        )
    }
}

pub fn export_meaning(
    network: &Network,
    registry: &Registry,
    feeds: &BTreeMap<String, Vec<u8>>,
    (stops, status): (&BTreeMap<String, u64>, &Logged),
    directory: &Path,
) -> Result<Exit> {
    if let Some(changed) = changed_kinds(&status.kinds, |kind| Some(registry.get(kind)?.version)) {
        return Err(bad_input(format!(
            "this build cannot repeat that job, since it has {changed}\nuse the build that ran it"
        )));
    }
    let graph = &network.resolve(registry).map_err(bad_input)?;
    let logged = (stops, &status.changes[..]);
    let mut live = graph.processes.iter().filter(|process| matches!(process.role, Role::Live { .. }));
    if let Some(name) = live.find(|source| !feeds.contains_key(&source.name)).map(|source| &source.name) {
        return Err(bad_input(format!(
            "`{name}` is a live source; `kahn reference` takes it as --feed {name}=FILE"
        )));
    }
    let own = NamedFiles::of(graph.processes.iter().map(|process| (&*process.name, &process.params)));
    graph.sinks().try_for_each(|sink| SinkFiles::spare(&own, directory, &graph.process(sink).name))?;
    let mut files =
        SinkFiles::create(directory, graph.sinks().map(|id| (id, graph.process(id).name.as_str())))?;
    let meaning = reference::stream_changed(graph, registry, feeds, logged, None, |sink, bytes| {
        files.append(sink, bytes)
    })?;
    files.finish(Durability::Scratch)?;
    for cycle in &meaning.cycles {
        note(format!("deadlock: each of these waits on the next: {}", cycle.join(", ")));
    }
    Ok(if meaning.is_finished() { Exit::Success } else { Exit::Deadlocked })
}
