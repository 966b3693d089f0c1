//! What the catalogue's sources should add to one channel's visibilities.
//!
//! Let `n[i][j]` count the blocks of the integration in which both antennas had a sample that is not zero in
//! this channel. Over the time from the first block that any antenna had to the last, the model is
//! `M[i][j] = block_flux * sum(flux * a(r_i, d) * conj(a(r_j, d)) * sinc(turns) * coherence)`, with
//! `block_flux = 2 * 9^2 * 1024`. The sum is over the sources that are above the horizon in the middle of
//! that time. `turns` is how far the baseline's fringe turns meanwhile. `coherence` is the autocorrelation of
//! the channelizer's `w` at the baseline's delay, or 1 unless the manifest says `wideband`. Both factors are
//! left out for an array too small to lose 0.3%. With a phase centre, a third is the `sinc` of its own turns
//! in one block. Each polarisation is solved by itself.

use std::f32::consts::PI;
use std::ops::Range;
use std::sync::LazyLock;

use kahn_dsp::{CHANNELS, TAPS, window};
use num_complex::{Complex32, Complex64};

use crate::band::Band;
use crate::sky::{Catalogue, Position, lead_seconds, steering};
use crate::units::BLOCK_FLUX;

/// Where no baseline loses more than this share of a source, the loss is not worked out.
const NEGLIGIBLE: f32 = 0.003;

/// What is left of a signal in one channel when it meets itself this many 256ths of a spectrum later.
static COHERENCE: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let taps: Vec<f64> = (0..TAPS * CHANNELS).map(|n| window(CHANNELS, n)).collect();
    let overlap = |lag: usize| taps.iter().zip(&taps[lag..]).map(|(early, late)| early * late).sum::<f64>();
    let whole = overlap(0);
    (0..=taps.len()).map(|lag| (overlap(lag) / whole) as f32).collect()
});

/// One source during one integration.
pub struct ModelSource {
    /// Its voltage at each antenna, so scaled that `v[i] conj(v[j])` is its visibility for one block.
    pub voltages: Vec<Complex32>,
    /// For each antenna, or for none if the array is too small for it to matter.
    pub smears: Vec<Smear>,
}

impl ModelSource {
    /// What it adds to one block of a baseline.
    pub fn visibility(&self, i: usize, j: usize) -> Complex32 {
        self.voltages[i]
            * self.voltages[j].conj()
            * self.smears.get(i).map_or(1.0, |own| own.kept(self.smears[j]))
    }
}

/// Nothing delays an antenna to follow the sky, and only a phase centre's fringes are stopped, a block at a time. So a
/// baseline loses by its ends' differences.
#[derive(Clone, Copy)]
pub struct Smear {
    /// By how many 256ths of a spectrum the wave is early.
    lead: f32,
    /// How far its phase turns during the integration.
    turns: f32,
    /// How far the phase centre's turns during one block.
    step: f32,
}

impl Smear {
    /// The share of the source that the baseline between two antennas keeps.
    pub fn kept(self, other: Self) -> f32 {
        let lag = (self.lead - other.lead).abs();
        let Some(&[near, far]) = COHERENCE.get(lag as usize..lag as usize + 2) else { return 0.0 };
        let mean = sinc(self.turns - other.turns) * sinc(self.step - other.step);
        mean * (near + (far - near) * (lag - lag as usize as f32))
    }
}

fn sinc(turns: f32) -> f32 {
    let angle = PI * turns;
    let square = angle * angle;
    if square < 0.25 { 1.0 - square / 6.0 + square * square / 120.0 } else { libm::sinf(angle) / angle }
}

/// The sources that are up in the middle of `blocks`.
pub fn sky_model(
    band: Band,
    channel: usize,
    catalogue: &Catalogue,
    positions: &[Position],
    blocks: Range<u64>,
) -> Vec<ModelSource> {
    let [start, end] = [blocks.start, blocks.end].map(|block| block as f64 * band.block_seconds());
    let frequency = catalogue.phase_frequency(band, channel);
    let lags_a_second =
        if catalogue.wideband { band.sample_rate * CHANNELS as f64 / band.channels as f64 } else { 0.0 };
    let centres =
        [-0.5, 0.5].map(|blocks| catalogue.centre_at(start.midpoint(end) + blocks * band.block_seconds()));
    let model = catalogue.sources.iter().filter_map(|source| {
        let [first, middle, last] =
            [start, start.midpoint(end), end].map(|at| catalogue.offset(source.direction, at));
        let direction = catalogue.turned(source.direction, start.midpoint(end));
        let amplitude = (source.flux * f64::from(BLOCK_FLUX)).sqrt();
        let voltage = |&position: &Position| {
            let voltage = steering(position, middle, frequency) * amplitude;
            Complex32::new(voltage.re as f32, voltage.im as f32)
        };
        let smear = |&position: &Position| {
            let turns =
                |from, to| ((lead_seconds(position, to) - lead_seconds(position, from)) * frequency) as f32;
            let lead = (lead_seconds(position, direction) * lags_a_second) as f32;
            Smear { lead, turns: turns(first, last), step: turns(centres[0], centres[1]) }
        };
        (direction[2] > 0.0).then(|| ModelSource {
            voltages: positions.iter().map(voltage).collect(),
            smears: if_noticeable(positions.iter().map(smear).collect()),
        })
    });
    model.collect()
}

/// The flux of the one source that would make these antennas' baselines share as much of their noise as the model does.
///
/// An antenna's noise times a source is in all its baselines. With `M` the model's visibilities between different
/// antennas, what they share goes by `trace(M^3) / trace(M^2)`, which is `N - 2` times a single source's flux. The traces
/// come from the sources' overlaps, with no pass over the baselines. Smears are left out, which errs on the large side.
pub fn shared_flux(model: &[ModelSource], antennas: &[usize]) -> f32 {
    let wide = |voltage: Complex32| Complex64::new(voltage.re.into(), voltage.im.into());
    let overlap = |a: &ModelSource, b: &ModelSource| -> Complex64 {
        antennas.iter().map(|&antenna| wide(a.voltages[antenna]).conj() * wide(b.voltages[antenna])).sum()
    };
    let overlaps = Vec::from_iter(model.iter().map(|a| Vec::from_iter(model.iter().map(|b| overlap(a, b)))));
    let (count, mut traces) = (antennas.len() as f64, [0.0; 3]);
    for (a, row) in overlaps.iter().enumerate() {
        traces[0] += row[a].re;
        for (b, overlap) in row.iter().enumerate() {
            let back: Complex64 = overlaps[b].iter().zip(row).map(|(on, own)| on * own.conj()).sum();
            traces[1] += overlap.norm_sqr();
            traces[2] += (overlap * back).re;
        }
    }
    let own = traces[0] / count;
    let (squares, cubes) =
        (traces[1] - count * own * own, traces[2] - 3.0 * own * traces[1] + 2.0 * count * own * own * own);
    ((cubes / squares / (count - 2.0)).max(0.0).min(own) / f64::from(BLOCK_FLUX)) as f32
}

fn if_noticeable(smears: Vec<Smear>) -> Vec<Smear> {
    let extreme = |pick: fn(f32, f32) -> f32| {
        smears.iter().copied().reduce(|a, b| Smear {
            lead: pick(a.lead, b.lead),
            turns: pick(a.turns, b.turns),
            step: pick(a.step, b.step),
        })
    };
    match extreme(f32::min).zip(extreme(f32::max)) {
        Some((least, most)) if least.kept(most) < 1.0 - NEGLIGIBLE => smears,
        _ => Vec::new(),
    }
}
