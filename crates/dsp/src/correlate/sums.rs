//! The stored form of an integration.
//!
//! Antennas are padded to whole groups, and `sums` is the lower triangle of tiles, row by row. A sum's value is
//! what `sums` holds plus its carry, if there are any.

use bytemuck::{cast_slice, cast_slice_mut};

use crate::tile::{GROUP, Tile};

/// The longest integration, in blocks.
pub const MAX_BLOCKS: usize = 16_000;

/// A carry counts units of 2 to this power.
const CARRY_SHIFT: u32 = 24;

/// Leaves room for one block (2^25) and for what carrying left behind (2^24).
const CARRY_THRESHOLD: i32 = i32::MAX - (1 << 26);

/// Baselines among `antennas`, autocorrelations included.
pub fn baseline_count(antennas: usize) -> usize {
    antennas * (antennas + 1) / 2
}

/// Where [`read_out`] puts the sum of `x[i] * conj(x[j])`, for `j <= i`: the lower triangle, row by row.
pub fn baseline_index(i: usize, j: usize) -> usize {
    baseline_count(i) + j
}

/// The length of an integration's `sums`.
pub fn sums_len(antennas: usize) -> usize {
    baseline_count(antennas.div_ceil(GROUP)) * size_of::<Tile>() / size_of::<i32>()
}

/// The length of an integration's `carries`, when they are not empty.
pub fn carries_len(antennas: usize) -> usize {
    sums_len(antennas)
}

/// Ends an integration: writes each baseline as `[re, im]`, correctly rounded, at its [`baseline_index`], and
/// leaves `sums` zero and `carries` empty.
pub fn read_out(antennas: usize, sums: &mut [i32], carries: &mut Vec<i16>, visibilities: &mut [[f32; 2]]) {
    assert_eq!(visibilities.len(), baseline_count(antennas), "one visibility for each baseline");
    let carries = std::mem::take(carries);
    let carries: &[[[[i16; GROUP]; 2]; GROUP]] = cast_slice(&carries);
    let tiles = as_tiles(antennas, sums);
    for row_group in 0..antennas.div_ceil(GROUP) {
        for column_group in 0..=row_group {
            let (place, first) = (baseline_index(row_group, column_group), column_group * GROUP);
            for (row, i) in (row_group * GROUP..antennas).take(GROUP).enumerate() {
                let [re, im] = std::mem::take(&mut tiles[place][row]);
                let to = visibilities[baseline_index(i, first)..=baseline_index(i, i)].iter_mut();
                let low = to.zip(re.into_iter().zip(im));
                match carries.get(place) {
                    None => low.for_each(|(to, (re, im))| *to = [re as f32, im as f32]),
                    Some(high) => low.enumerate().for_each(|(column, (to, (re, im)))| {
                        let carry = |part: usize| i64::from(high[row][part][column]) << CARRY_SHIFT;
                        *to = [(carry(0) + i64::from(re)) as f32, (carry(1) + i64::from(im)) as f32];
                    }),
                }
            }
        }
    }
}

/// The tile for two groups is at their [`baseline_index`].
pub(super) fn as_tiles(antennas: usize, sums: &mut [i32]) -> &mut [Tile] {
    assert_eq!(sums.len(), sums_len(antennas), "the sums are not those of {antennas} antennas");
    cast_slice_mut(sums)
}

/// Moves the high bits of every sum to `carries` if another block could overflow one.
///
/// By the Cauchy-Schwarz inequality no sum grows by more than the largest autocorrelation does.
pub(super) fn make_room(antennas: usize, tiles: &mut [Tile], carries: &mut Vec<i16>) {
    let autocorrelation = |i: usize| tiles[baseline_index(i / GROUP, i / GROUP)][i % GROUP][0][i % GROUP];
    if (0..antennas).all(|i| autocorrelation(i) <= CARRY_THRESHOLD) {
        return;
    }
    let sums: &mut [i32] = cast_slice_mut(tiles);
    carries.resize(sums.len(), 0);
    for (sum, carry) in sums.iter_mut().zip(carries) {
        *carry = carry.checked_add((*sum >> CARRY_SHIFT) as i16).expect("the integration is too long");
        *sum &= (1 << CARRY_SHIFT) - 1;
    }
}
