//! A sample of the matrix products, whose speed depends most on the instruction set.

use std::hint::black_box;

use kahn_dsp::correlate::{accumulate, sums_len};
use kahn_dsp::{Ci8, Isa, SPECTRA};
use kahn_process::{Kind, Registry, Token, Yardstick};

use crate::channel::beamformer::Beamformer;
use crate::channel::correlator::Correlator;

/// Enough that the products outweigh the packing, as they do in a large array.
const ANTENNAS: usize = 320;

pub(crate) fn register(registry: &mut Registry) {
    // A worker that can run no kernels says so when it is given a process that needs one.
    if let Ok(isa) = Isa::selected() {
        let kinds = &[Correlator::NAME, Beamformer::NAME];
        registry.add_yardstick(Yardstick { kinds, variant: isa.name(), prepare });
    }
}

fn prepare() -> Box<dyn FnMut()> {
    let isa = Isa::selected().expect("it was registered");
    let samples = vec![bytemuck::cast::<[i8; 2], Ci8>([3, -5]); ANTENNAS * SPECTRA];
    let mut sums = Token::<i32>::zeroed(sums_len(ANTENNAS));
    Box::new(move || {
        let rows: Vec<_> = samples.chunks(SPECTRA).collect();
        accumulate(isa, black_box(&rows), sums.make_mut(), &mut Vec::new());
    })
}
