//! What the web page shows of an observation, from the ends of its sinks.
//!
//! | figure | shows | red |
//! | --- | --- | --- |
//! | weights | the share of each antenna's data that has weight, in the last 96 blocks of `weights` (fewer with over 256 channels). Channel 0 and the channels masked from the start don't count | **without weight**: under half |
//! | gaps | the share of each antenna's blocks that were missing, all zeros or saturated, in the last 20 s of `rfi_log` | **dead**: its latest gap has lasted 5 s |
//! | flags | the share of its other data that was flagged as interference | over half |
//! | gains | the median amplitude of its latest gains | under a quarter of its channels are solved, while another antenna's are |
//! | spectrum, waterfall | the last 4,096 values (6.7 s) of the beam that you choose. The waterfall's colours run from 5% under a channel's usual power to 15% over it | |
//! | pulses | the latest 50 that are confirmed, of the last 1,000 candidates, and how many are doubtful | |

mod antennas;
mod beam;
mod weights;

use kahn_process::prelude::*;
use kahn_process::view::{Chart, Figure, Saved, Step, View, Weight};

use self::antennas::Antennas;
use self::weights::Weights;
use crate::Instrument;
use crate::elements::Candidate;

const CANDIDATES_READ: usize = 1000;
const PULSES_LISTED: usize = 50;

impl View for Instrument {
    fn figures(&self, saved: &mut dyn Saved, beam: usize) -> Result<Vec<Figure>> {
        let manifest = self.manifest()?;
        let mut figures = vec![Weights::read(&manifest, saved)?.figure(&manifest)];
        figures.extend(Antennas::read(&manifest, self.band, saved)?.maps());
        figures.push(antennas::gain_map(&manifest, saved)?);
        figures.extend(beam::figures(&manifest, self.band, beam, saved)?);
        figures.push(pulses(saved)?);
        Ok(figures)
    }

    fn choices(&self) -> Vec<String> {
        (0..self.field.beams()).map(|beam| format!("beam {beam}")).collect()
    }

    fn alarms(&self, saved: &mut dyn Saved) -> Result<Vec<String>> {
        Antennas::read(&self.manifest()?, self.band, saved)?.alarms()
    }

    fn weight(&self, saved: &mut dyn Saved) -> Result<Option<Weight>> {
        let manifest = self.manifest()?;
        Weights::read(&manifest, saved)?.summary(&manifest)
    }

    fn step(&self, sink: &str) -> Option<Step> {
        let is_beam = sink.starts_with("beam_") || sink.starts_with("stokes_");
        let steps = if is_beam { self.integration } else { 1 };
        let seconds = (self.integration / steps) as f64 * self.band.block_seconds();
        Some(Step { bytes: self.integration_bytes(sink)? / steps, seconds })
    }
}

/// The newest first.
fn pulses(saved: &mut dyn Saved) -> Result<Figure> {
    let (unread, candidates) = saved.last_rows::<Candidate>("candidates", 1, CANDIDATES_READ)?;
    let pulses =
        Vec::from_iter(candidates.iter().rev().filter(|candidate| candidate.confirmed == Candidate::PULSE));
    let doubtful = match candidates.iter().filter(|it| it.confirmed == Candidate::DOUBTFUL).count() {
        0 => String::new(),
        count => format!("; doubtful, and dumped too: {count}"),
    };
    let row = |Candidate { time, beam, measure, snr, .. }: &Candidate| {
        vec![format!("{time:.3} s"), beam.to_string(), format!("{measure:.0}"), format!("{snr:.1}")]
    };
    let which = if unread > 0 { "the last " } else { "" };
    Ok(Figure {
        title: "Pulses".into(),
        note: format!("candidates confirmed: {} of {which}{}{doubtful}", pulses.len(), candidates.len()),
        chart: Chart::Table {
            headings: ["At", "Beam", "DM", "S/N"].map(String::from).into(),
            rows: pulses.into_iter().take(PULSES_LISTED).map(row).collect(),
        },
    })
}
