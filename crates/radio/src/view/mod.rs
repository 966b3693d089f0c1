//! What the web page shows of an observation, from the ends of its sinks.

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
