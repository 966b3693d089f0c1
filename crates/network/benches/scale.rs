//! Times loading and placing a network shaped like a full observation, and shows how good the placement is.

#[path = "../tests/network/shapes.rs"]
mod shapes;

use std::time::{Duration, Instant};

use kahn_network::placement::place;
use kahn_network::{Format, Network};

fn best_of_five<T>(mut work: impl FnMut() -> T) -> (T, Duration) {
    let runs = (0..5).map(|_| {
        let start = Instant::now();
        (work(), start.elapsed())
    });
    runs.min_by_key(|run| run.1).expect("there are runs")
}

fn main() -> anyhow::Result<()> {
    let (sketch, registry) = (shapes::observation(1.0), shapes::registry());
    let (graph, time) = best_of_five(|| sketch.graph());
    println!("{} processes, {} channels: resolve {time:.0?}", graph.processes.len(), graph.channels.len());
    let (json, time) = best_of_five(|| sketch.network.to_json());
    println!("canonical JSON: {time:.0?}");
    for (text, format) in [(json, Format::Json), (sketch.network.to_toml()?, Format::Toml)] {
        let (parsed, time) = best_of_five(|| Network::parse(&text, format, &registry));
        parsed?;
        println!("{format:?}, {} bytes: parse and resolve {time:.0?}", text.len());
    }

    println!(
        "workers threads  time  busiest/mean  antennas  tiles    cut: antenna packer tile  GB/s between workers"
    );
    for (workers, threads) in [(2, 16), (8, 4), (31, 1), (32, 1), (100, 2), (399, 1), (400, 1), (1000, 1)] {
        let hosts = shapes::hosts(workers, threads);
        let (slots, time) = best_of_five(|| place(&graph, &vec![1 << 16; graph.processes.len()], &hosts));
        let slots = slots?;
        let worker = |process: u32| slots[process as usize].worker;
        let between =
            graph.channels.iter().filter(|channel| worker(channel.writer) != worker(channel.reader));
        let cut = |part| shapes::cut_channels(&graph, &slots, part);
        println!(
            "{workers:7} {threads:7} {time:5.0?} {:13.3}  {:?}  {:?}  {:7} {:6} {:4}  {:.1}",
            shapes::imbalance(&graph, &slots, &hosts),
            shapes::shares(&graph, &slots, workers, "-gate"),
            shapes::shares(&graph, &slots, workers, "-tile"),
            cut("-bank") + cut("-filter"),
            cut("packer"),
            cut("-tile"),
            between.map(|channel| channel.traffic).sum::<f64>() / 1e9,
        );
    }
    Ok(())
}
