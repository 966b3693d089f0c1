//! Whole observations on small arrays, through the reference executor.

mod antennas;
mod arrays;
mod changes;
mod freeing;
mod frozen;
mod full_size;
mod recordings;
mod same_bytes;
mod science;

use std::collections::BTreeMap;

use bytemuck::Pod;
use kahn_dsp::CHANNELS;
use kahn_network::{Graph, reference};
use kahn_process::Registry;
use kahn_radio::Band;
use kahn_radio::units::STATION_ANTENNAS;
use kahn_radio::{Instrument, Observation, Truth};
use num_complex::{Complex32, Complex64};

const BLOCK_SECONDS: f64 = Band::SEEDED.block_seconds();

fn registry() -> Registry {
    let mut registry = kahn_kinds::registry();
    kahn_recordings::register(&mut registry);
    kahn_radio::register(&mut registry);
    registry
}

fn graph(observation: &Observation) -> Graph {
    observation.network().unwrap().resolve(&registry()).unwrap()
}

fn instrument(observation: &Observation) -> Instrument {
    let process = observation.network().unwrap().processes.into_iter().find(|it| it.name == "instrument");
    serde_json::from_value(process.unwrap().params.into()).unwrap()
}

fn seconds(blocks: u64) -> Option<f64> {
    Some(blocks as f64 * BLOCK_SECONDS)
}

/// What an observation saved, and what it should have found.
struct Night {
    sinks: BTreeMap<String, Vec<u8>>,
    truth: Truth,
}

impl Night {
    fn of(observation: &Observation) -> Self {
        Self::fed(observation, &BTreeMap::new())
    }

    fn fed(observation: &Observation, feeds: &BTreeMap<String, Vec<u8>>) -> Self {
        let meaning = reference::run(&graph(observation), &registry(), feeds).unwrap();
        assert!(meaning.is_finished());
        let sinks = meaning.sinks.into_iter().map(|(name, sink)| (name, sink.bytes)).collect();
        Self { sinks, truth: observation.truth().unwrap() }
    }

    fn saved<T: Pod>(&self, sink: &str) -> Vec<T> {
        bytemuck::pod_collect_to_vec(&self.sinks[sink])
    }

    fn antennas(&self) -> usize {
        self.truth.manifest.positions.len()
    }

    /// Whether the block is in the visibilities, calibrated or not.
    fn weight(&self, block: u64, antenna: usize, channel: usize) -> u8 {
        let (station, member) = (antenna / STATION_ANTENNAS, antenna % STATION_ANTENNAS);
        let members = STATION_ANTENNAS.min(self.antennas() - station * STATION_ANTENNAS);
        self.sinks[&format!("summed_{station}")][(block as usize * members + member) * CHANNELS + channel]
    }

    /// For each antenna, how far the mean of its solved gains is from the injected one, once the phase that
    /// all antennas share is taken out.
    fn gain_errors(&self, integration: usize) -> Vec<f64> {
        let (gains, antennas) = (self.saved::<Complex32>("gains"), self.antennas());
        let injected: Vec<_> =
            self.truth.gains[integration].iter().map(|&[re, im]| Complex64::new(re, im)).collect();
        let turn = Complex64::cis(injected.iter().sum::<Complex64>().arg());
        let count = self.truth.manifest.channels;
        let solved = gains.chunks(count).skip(integration * antennas).map(|channels| {
            channels.iter().map(|gain| Complex64::new(gain.re.into(), gain.im.into())).sum::<Complex64>()
        });
        solved.zip(injected).map(|(sum, injected)| (sum / count as f64 * turn - injected).norm()).collect()
    }

    fn assert_saved(&self, expected: &BTreeMap<String, Vec<u8>>) {
        assert!(self.sinks.keys().eq(expected.keys()));
        let differing: Vec<_> =
            self.sinks.keys().filter(|&name| self.sinks[name] != expected[name]).collect();
        assert!(differing.is_empty(), "{differing:?} differ");
    }
}
