//! Runs an observation on one thread, and prints its speed and its pulse candidates.
//!
//! `cargo run --release -p kahn-radio --example reference -- --antennas 64`

use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use kahn_network::reference;
use kahn_radio::Observation;
use kahn_radio::elements::{BLOCK_BYTES, Candidate};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    observation: Observation,
}

fn main() -> Result<()> {
    let observation = Arguments::parse().observation;
    let mut registry = kahn_kinds::registry();
    kahn_recordings::register(&mut registry);
    kahn_radio::register(&mut registry);
    let (graph, truth) = (observation.network()?.resolve(&registry)?, observation.truth()?);
    println!("{} processes, {} channels", graph.processes.len(), graph.channels.len());
    truth.pulses.iter().for_each(|pulse| println!("{pulse:?}"));

    let (start, candidates) = (Instant::now(), graph.find("candidates"));
    reference::stream(&graph, &registry, &Default::default(), None, |sink, bytes| {
        if Some(sink) == candidates {
            bytemuck::pod_collect_to_vec::<_, Candidate>(bytes)
                .iter()
                .for_each(|found| println!("{found:?}"));
        }
        Ok(())
    })?;
    let megabytes = (truth.blocks as usize * truth.manifest.positions.len() * BLOCK_BYTES) as f64 / 1e6;
    println!("{:.1} antenna MB/s in {:.1?}", megabytes / start.elapsed().as_secs_f64(), start.elapsed());
    Ok(())
}
