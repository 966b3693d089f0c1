//! Converts between recordings and bare samples: pairs of signed bytes, real part first.
//!
//! ```sh
//! cargo run --release --example recording -- decode sample.vdif --thread 3 > samples.bin
//! ```

use std::io::{Read, Write, stdin, stdout};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::{Args, Parser};
use kahn_recordings::{BLOCK_SAMPLES, Faults, Position, Reader, SAMPLE_RATE, Sample, Selection, Writer};

#[derive(Parser)]
enum Command {
    /// Writes one stream of a recording to standard output, and what it holds and any faults to standard error.
    Decode(Stream),
    /// Times the decoding of one stream.
    Time(Stream),
    /// Stores standard input as a .vdif or .dada file.
    Encode { path: PathBuf },
}

#[derive(Args)]
struct Stream {
    path: PathBuf,
    #[arg(long)]
    thread: Option<u16>,
    #[arg(long, default_value_t = 0)]
    channel: usize,
    #[arg(long, default_value_t = 0)]
    polarization: usize,
    #[arg(long)]
    sample_rate: Option<f64>,
}

impl Stream {
    /// Gives the number of samples.
    fn decode(self, mut out: impl Write) -> Result<u64> {
        let Self { path, thread, channel, polarization, sample_rate } = self;
        let reader = Reader::open(
            &path,
            &Selection { thread, channel, polarization, sample_rate, ..Selection::default() },
        )?;
        eprintln!("{}", serde_json::to_string(reader.description())?);
        let samples = reader.description().samples;
        let (mut position, mut block) = (Position::default(), vec![Sample::default(); BLOCK_SAMPLES]);
        while position.sample() < samples {
            block.truncate((samples - position.sample()) as usize);
            reader.read(&mut position, &mut block)?;
            out.write_all(bytemuck::cast_slice(&block))?;
        }
        if position.faults() != Faults::default() {
            eprintln!("{}", serde_json::to_string(&position.faults())?);
        }
        out.flush()?;
        Ok(samples)
    }
}

fn encode(path: PathBuf) -> Result<()> {
    let mut writer = Writer::create(&path, SAMPLE_RATE)?;
    let mut bytes = Vec::new();
    while stdin().take(1 << 20).read_to_end(&mut bytes)? > 0 {
        ensure!(bytes.len() % size_of::<Sample>() == 0, "the input ends in half a sample");
        writer.write(bytemuck::cast_slice(&bytes))?;
        bytes.clear();
    }
    writer.finish()
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Decode(stream) => stream.decode(stdout().lock()).map(drop),
        Command::Time(stream) => {
            let start = Instant::now();
            let bytes = stream.decode(std::io::sink())? as f64 * size_of::<Sample>() as f64;
            println!("{:.2} GB/s of decoded samples", bytes / start.elapsed().as_secs_f64() / 1e9);
            Ok(())
        }
        Command::Encode { path } => encode(path),
    }
}
