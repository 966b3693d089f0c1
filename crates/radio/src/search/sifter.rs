use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use super::dedisperser::{TRIALS, lag_blocks, trial_measure};
use crate::band::Band;
use crate::elements::{Candidate, Peak, single};

/// The most blocks of sky that a verdict takes, its own and the sweep included: 6 s.
pub const LONGEST_VERDICT: u64 = 57;

/// The signal-to-noise ratio of a detection. Noise reaches it less than once in a year of 32 beams.
const THRESHOLD: f32 = 8.0;

/// A candidate closes after this many blocks without a detection.
const QUIET_BLOCKS: u64 = 8;

/// A candidate that peaks at a lower dispersion measure is taken for interference.
const LEAST_MEASURE: f64 = 20.0;

/// Reads each block's strongest peak and gives a verdict on the block: 1 to dump it, or 0. A detection opens a
/// candidate, and verdicts wait until that closes.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Sifter {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const PEAKS: In<Peak> = In::new(0, "peaks");
pub const VERDICTS: Out = Out::new(0, "verdicts");
pub const CANDIDATES: Out<Candidate> = Out::new(1, "candidates");

#[derive(Default, Serialize, Deserialize)]
pub struct Sifting {
    blocks_read: u64,
    verdicts_given: u64,
    open: Option<Open>,
    /// The second block of the last confirmed pulse, whose verdict may still be to come.
    owed: Option<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Open {
    strongest: Peak,
    last_detection: u64,
}

impl Sifting {
    /// The blocks of sky that the oldest verdict still to give has taken so far.
    fn verdict_blocks(&self, band: Band) -> u64 {
        self.blocks_read - self.verdicts_given + lag_blocks(band, TRIALS - 1) as u64
    }

    fn candidate(&self, band: Band, peak: Peak) -> Candidate {
        let measure = trial_measure(peak.trial);
        Candidate {
            time: (peak.start as f64 + f64::from(peak.width) / 2.0) * band.power_seconds(),
            measure: measure as f32,
            snr: peak.snr,
            peak_block: (peak.start / POWERS as u64) as u32,
            first_block: self.verdicts_given as u32,
            verdict_blocks: self.verdict_blocks(band) as u16,
            beam: peak.beam,
            width: peak.width.into(),
            confirmed: u16::from(measure >= LEAST_MEASURE),
        }
    }
}

impl Kind for Sifter {
    const NAME: &str = "sifter";
    type State = Sifting;
    /// `None` once the input has ended, which closes a candidate.
    type Input = Option<Peak>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(PEAKS);
        declare
            .output(VERDICTS, Size::Exactly(1))
            .tokens(LONGEST_VERDICT as u32)
            .traffic(self.band.per_second(1));
        declare.output(CANDIDATES, Size::Exactly(size_of::<Candidate>())).traffic(2.0);
        declare.cost = self.band.cost(1.0);
        Ok(())
    }

    fn read(&self, state: &Sifting, reads: &mut Reads) -> Read<Option<Peak>> {
        match reads.read_or_none(PEAKS)? {
            None if state.open.is_none() => reads.end(),
            peak => Ok(peak.map(|peak| peak[0])),
        }
    }

    fn fire(&mut self, state: &mut Sifting, peak: Option<Peak>, writes: &mut Writes) -> Result<()> {
        let block = state.blocks_read;
        state.blocks_read += u64::from(peak.is_some());
        if let Some(peak) = peak.filter(|peak| peak.snr >= THRESHOLD) {
            let strongest = state.open.map_or(peak, |open| open.strongest.or_stronger(peak));
            state.open = Some(Open { strongest, last_detection: block });
        }

        let mut pulse_block = None;
        if let Some(open) = state.open {
            let is_live = peak.is_some() && block - open.last_detection < QUIET_BLOCKS;
            if is_live && state.verdict_blocks(self.band) < LONGEST_VERDICT {
                return Ok(());
            }
            let candidate = state.candidate(self.band, open.strongest);
            pulse_block = (candidate.confirmed == 1).then_some(u64::from(candidate.peak_block));
            writes.write(CANDIDATES, single(candidate));
            state.open = None;
        }

        for block in state.verdicts_given..state.blocks_read {
            let is_dumped = pulse_block == Some(block) || state.owed == Some(block);
            if pulse_block == Some(block) {
                state.owed = Some(block + 1);
            }
            writes.write(VERDICTS, single(u8::from(is_dumped)));
        }
        state.verdicts_given = state.blocks_read;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kahn_network::Trial;

    use super::*;

    /// Sifts 80 blocks with these detections (block, strength, trial). Gives the dumped blocks and the candidates.
    fn sift(detections: &[(u64, f32, u8)]) -> (Vec<usize>, Vec<Candidate>) {
        let peaks = (0..80).map(|block| {
            let (_, snr, trial) =
                detections.iter().copied().find(|found| found.0 == block).unwrap_or_default();
            [Peak { start: block * POWERS as u64, snr, trial, ..Peak::default() }]
        });
        let outcome = Trial::new(Sifter { band: Band::SEEDED }).feed(PEAKS, peaks).check().unwrap();
        let verdicts = outcome.tokens(VERDICTS).concat();
        assert_eq!(verdicts.len(), 80);
        ((0..80).filter(|&block| verdicts[block] == 1).collect(), outcome.tokens(CANDIDATES).concat())
    }

    #[test]
    fn a_candidate_without_dispersion_is_logged_and_not_dumped() {
        let (dumped, candidates) = sift(&[(5, 9.0, 20), (6, 30.0, 0)]);
        assert_eq!((dumped, candidates.len(), candidates[0].confirmed), (vec![], 1, 0));
    }

    #[test]
    fn a_peak_at_the_deadline_still_has_two_blocks_dumped() {
        let rising: Vec<_> = (0..38).map(|block| (block, 10.0 + block as f32, 20)).collect();
        let (dumped, candidates) = sift(&rising);
        assert_eq!((dumped, u64::from(candidates[0].verdict_blocks)), (vec![37, 38], LONGEST_VERDICT));
    }

    #[test]
    fn the_end_closes_a_candidate() {
        assert_eq!(sift(&[(77, 9.0, 20)]).0, [77, 78]);
    }
}
