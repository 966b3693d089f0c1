//! `antenna-sim`: imitating antennas, for trying a capture out.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use kahn_client::bad_input;
use kahn_ingest::{Antenna, Antennas, Signal};
use kahn_recordings::{Player, Progress, Reader, Selection};

use super::{Streams, blame, parse_seconds};

#[derive(Args)]
pub struct AntennaSim {
    /// Where to send each packet, with commas between
    #[arg(long, value_name = "ADDRS", value_delimiter = ',', required = true, value_parser = crate::address::socket)]
    to: Vec<SocketAddr>,
    #[command(flatten)]
    streams: Streams,
    /// How long to send
    #[arg(long, value_name = "S", value_parser = parse_seconds)]
    seconds: Duration,
    /// Play DIR/antenna_N.vdif as station N [default: noise]
    #[arg(long, value_name = "DIR")]
    input: Option<PathBuf>,
    /// Write what station N sent to DIR/antenna_N.bin, with zeros for packets that no address got
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// The chance that a packet to one address is lost
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    loss: f64,
    /// The chance that it comes twice
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    repeat: f64,
    /// The chance that it comes 50 ms late
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    reorder: f64,
    /// Chooses the noise and the faults
    #[arg(long, value_name = "K", default_value_t = 1)]
    seed: u64,
}

impl AntennaSim {
    pub fn run(self) -> Result<()> {
        let each = self.streams.stations.iter().map(|(&station, label)| self.antenna(station, label));
        let each = each.collect::<Result<_>>().map_err(bad_input)?;
        let Self { streams, seconds, loss, repeat, reorder, seed, .. } = self;
        let (sample_rate, samples) = (streams.sample_rate(), streams.samples(seconds));
        Antennas { start: None, sample_rate, samples, seed, loss, repeat, reorder }.send(each).map_err(blame)
    }

    fn antenna(&self, station: u16, label: &str) -> Result<Antenna> {
        let selection =
            Selection { sample_rate: Some(self.streams.sample_rate().into()), ..Selection::default() };
        let open = |input: &PathBuf| Reader::open(&input.join(format!("antenna_{label}.vdif")), &selection);
        let play = |reader| -> Signal {
            let (player, mut progress) = (Player::new(reader, None), Progress::default());
            Box::new(move |_, samples| player.play(&mut progress, samples))
        };
        let (signal, to) = (self.input.as_ref().map(open).transpose()?.map(play), self.to.clone());
        let Some(directory) = &self.record else {
            return Ok(Antenna { station, to, signal, record: Box::new(std::io::sink()) });
        };
        let path = directory.join(format!("antenna_{label}.bin"));
        let file = fs::create_dir_all(directory).and_then(|()| File::create(&path));
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Antenna { station, to, signal, record: Box::new(file) })
    }
}
