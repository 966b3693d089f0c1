use kahn_dsp::CHANNELS;
use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use crate::band::Band;
use crate::elements::{Peak, single};

/// Trial dispersion measures for each beam, evenly spaced from 0 to 300.
pub const TRIALS: u8 = 48;

/// Boxcars are 1, 2, 4 and so on up to this many values wide.
const WIDEST: usize = 32;

/// A trial's dispersion measure.
pub fn trial_measure(trial: u8) -> f64 {
    300.0 * f64::from(trial) / f64::from(TRIALS - 1)
}

fn delay(band: Band, trial: u8, channel: usize) -> usize {
    (band.dispersion_delay(trial_measure(trial), channel) / band.power_seconds()).round() as usize
}

/// How many later blocks a trial must read before it has searched a block.
pub fn lag_blocks(band: Band, trial: u8) -> usize {
    (delay(band, trial, 0) + WIDEST - 1).div_ceil(POWERS)
}

/// Sums one beam's channels along one dispersion sweep, and writes each block's strongest boxcar as soon as
/// the sweep has passed.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Dedisperser {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// The beam's number.
    pub beam: u16,
    /// Which of the 48 dispersion measures, from 0 to 300.
    pub trial: u8,
    /// Each channel's delay, in beam values.
    #[serde(skip)]
    pub delays: Vec<u16>,
}

pub const DEVIATIONS: In<f32> = In::new(0, "deviations");
pub const PEAKS: Out<Peak> = Out::new(0, "peaks");

#[derive(Default, Serialize, Deserialize)]
pub struct Sweep {
    blocks_read: u64,
    /// The blocks that `sums` has moved on by, which goes on after the input has ended.
    steps: u64,
    /// The dedispersed series so far, from the block that is searched next to the one that is read next.
    sums: Token<f32>,
}

impl Dedisperser {
    fn strongest(&self, block: u64, series: &[f32]) -> Peak {
        let mut boxcars: [f32; POWERS + WIDEST - 1] = std::array::from_fn(|time| series[time]);
        let mut best = Peak { snr: f32::MIN, ..Peak::default() };
        for width in (0..=WIDEST.ilog2()).map(|doublings| 1 << doublings) {
            let scale = 1.0 / ((CHANNELS * width) as f32).sqrt();
            for (start, sum) in (block * POWERS as u64..).zip(&boxcars[..POWERS]) {
                let (beam, trial) = (self.beam, self.trial);
                best = best.or_stronger(Peak { start, snr: sum * scale, beam, trial, width: width as u8 });
            }
            for time in 0..boxcars.len() - width {
                boxcars[time] += boxcars[time + width];
            }
        }
        best
    }
}

impl Kind for Dedisperser {
    const NAME: &str = "dedisperser";
    type State = Sweep;
    /// `None` once the input has ended, while the last blocks are searched.
    type Input = Option<Token<f32>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        ensure!(self.trial < TRIALS, "`trial` must be under {TRIALS}");
        declare.input(DEVIATIONS);
        declare
            .output(PEAKS, Size::Exactly(size_of::<Peak>()))
            .traffic(self.band.per_second(size_of::<Peak>()));
        declare.state_bytes = (lag_blocks(self.band, self.trial) + 1) * POWERS * size_of::<f32>() + 32;
        declare.table_bytes = CHANNELS * size_of::<u16>();
        declare.cost = self.band.cost(5.0);
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.delays = (0..CHANNELS).map(|channel| delay(self.band, self.trial, channel) as u16).collect();
        Ok(())
    }

    fn read(&self, sweep: &Sweep, reads: &mut Reads) -> Read<Self::Input> {
        match reads.read_or_none(DEVIATIONS)? {
            None if sweep.steps == sweep.blocks_read + lag_blocks(self.band, self.trial) as u64 => {
                reads.end()
            }
            deviations => Ok(deviations),
        }
    }

    fn fire(&mut self, sweep: &mut Sweep, deviations: Self::Input, writes: &mut Writes) -> Result<()> {
        let lag = lag_blocks(self.band, self.trial);
        if sweep.steps == 0 {
            sweep.sums = Token::zeroed((lag + 1) * POWERS);
        }
        let sums = sweep.sums.make_mut();
        if let Some(deviations) = deviations {
            for (channel, &delay) in deviations.as_chunks::<POWERS>().0.iter().zip(&self.delays) {
                let sums = &mut sums[lag * POWERS - usize::from(delay)..][..POWERS];
                sums.iter_mut().zip(channel).for_each(|(sum, deviation)| *sum += deviation);
            }
            sweep.blocks_read += 1;
        }
        if let Some(block) = sweep.steps.checked_sub(lag as u64) {
            writes.write(PEAKS, single(self.strongest(block, sums)));
        }
        sums.copy_within(POWERS.., 0);
        sums[lag * POWERS..].fill(0.0);
        sweep.steps += 1;
        Ok(())
    }
}
