//! Runs a network file of general-purpose kinds on the reference executor, and writes each sink's bytes.
//!
//! `cargo run --release -p kahn-network --example reference FILE DIR`
//!
//! A live source is fed from `DIR/NAME.feed`, and a sink's bytes go to `DIR/NAME.bin`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use kahn_network::{Network, reference};
use kahn_process::Role;

fn main() -> Result<()> {
    let arguments: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [file, directory] = arguments.as_array().context("usage: reference FILE DIR")?;
    let (registry, start) = (kahn_kinds::registry(), Instant::now());
    let (_, graph) = Network::load_resolved(file, &registry)?;
    let loaded = start.elapsed();

    let mut feeds = BTreeMap::new();
    for source in graph.processes.iter().filter(|process| matches!(process.role, Role::Live { .. })) {
        let path = directory.join(format!("{}.feed", source.name));
        feeds.insert(source.name.clone(), std::fs::read(&path).with_context(|| path.display().to_string())?);
    }
    let meaning = reference::run(&graph, &registry, &feeds)?;
    eprintln!("loaded in {loaded:.1?}; {} firings in {:.1?}", meaning.firings, start.elapsed() - loaded);

    for (name, sink) in &meaning.sinks {
        std::fs::write(directory.join(format!("{name}.bin")), &sink.bytes)?;
        println!("sink {name}: {} bytes", sink.bytes.len());
    }
    meaning.cycles.iter().for_each(|cycle| println!("deadlock: {}", cycle.join(" ")));
    Ok(())
}
