//! The stored form of an integration.
//!
//! Antennas are padded to a multiple of 16, and the lower triangle of the visibility matrix is cut into panels
//! 16 columns wide. Panel `p` holds rows `16 p` onwards, each as 16 real sums and then 16 imaginary ones.

/// Columns in a panel.
pub(super) const PANEL: usize = 16;

/// The real and the imaginary sums of one row of a panel.
pub(super) type Row = [[i32; PANEL]; 2];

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
    baseline_count(antennas.div_ceil(PANEL)) * PANEL * PANEL * 2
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
    let carries: &[[[i16; PANEL]; 2]] = bytemuck::cast_slice(&carries);
    let sums = Sums::new(antennas, sums);
    for panel in 0..antennas.div_ceil(PANEL) {
        let first = panel * PANEL;
        for (i, row) in (first..antennas).zip(sums.panel_start(panel)..) {
            let low = sums.rows[row];
            let values: [[f32; 2]; PANEL] = std::array::from_fn(|column| {
                [0, 1].map(|part| match carries.get(row) {
                    None => low[part][column] as f32,
                    Some(high) => {
                        ((i64::from(high[part][column]) << CARRY_SHIFT) + i64::from(low[part][column])) as f32
                    }
                })
            });
            let count = PANEL.min(i + 1 - first);
            visibilities[baseline_index(i, first)..][..count].copy_from_slice(&values[..count]);
        }
    }
    sums.rows.fill(Row::default());
}

/// A view of an integration's `sums`.
pub(super) struct Sums<'a> {
    panels: usize,
    rows: &'a mut [Row],
}

impl<'a> Sums<'a> {
    pub fn new(antennas: usize, sums: &'a mut [i32]) -> Self {
        assert_eq!(sums.len(), sums_len(antennas), "the sums are not those of {antennas} antennas");
        Sums { panels: antennas.div_ceil(PANEL), rows: bytemuck::cast_slice_mut(sums) }
    }

    fn panel_start(&self, panel: usize) -> usize {
        (baseline_count(self.panels) - baseline_count(self.panels - panel)) * PANEL
    }

    /// The rows of a panel, from the diagonal down.
    pub fn panel(&mut self, panel: usize) -> &mut [Row] {
        let rows = self.panel_start(panel)..self.panel_start(panel + 1);
        &mut self.rows[rows]
    }

    /// Moves the high bits of every sum to `carries` if another block could overflow one.
    ///
    /// By the Cauchy-Schwarz inequality no sum grows by more than the largest autocorrelation does.
    pub fn make_room(&mut self, carries: &mut Vec<i16>) {
        let autocorrelation = |i: usize| self.rows[self.panel_start(i / PANEL) + i % PANEL][0][i % PANEL];
        if (0..self.panels * PANEL).all(|i| autocorrelation(i) <= CARRY_THRESHOLD) {
            return;
        }
        let sums: &mut [i32] = bytemuck::cast_slice_mut(self.rows);
        carries.resize(sums.len(), 0);
        for (sum, carry) in sums.iter_mut().zip(carries) {
            *carry = carry.checked_add((*sum >> CARRY_SHIFT) as i16).expect("the integration is too long");
            *sum &= (1 << CARRY_SHIFT) - 1;
        }
    }
}
