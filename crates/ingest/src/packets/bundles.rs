//! Joining frames that are too short to be held one by one.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kahn_journal::Station;
use kahn_vdif::Sample;

/// An unfinished bundle is kept until at least this many later ones are unfinished too.
const MOST_OPEN: usize = 4096;

/// Frames with consecutive numbers. They are the same for every listener, which must all get the same bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bundle {
    pub station: Station,
    pub sender: SocketAddr,
    /// That of its first sample.
    pub position: u64,
    /// Up to 32.
    pub frames: usize,
    /// Each frame's samples, their bits, and whether they are complex.
    pub format: (usize, usize, bool),
}

/// The unfinished bundles, each with a bit for every frame that it has. The later ones are in the first map.
#[derive(Default)]
pub struct Bundles([BTreeMap<Bundle, (u32, Vec<Sample>)>; 2]);

impl Bundles {
    /// Has `unpack` fill in one frame, and gives the bundle's samples if that was its last.
    pub fn add(
        &mut self,
        bundle: Bundle,
        frame: usize,
        unpack: impl FnOnce(&mut [Sample]),
    ) -> Option<Vec<Sample>> {
        let (length, open) = (bundle.format.0, self.0.iter_mut().find_map(|open| open.remove(&bundle)));
        let (mut heard, mut samples) =
            open.unwrap_or_else(|| (0, vec![Sample::default(); bundle.frames * length]));
        if heard & 1 << frame == 0 {
            heard |= 1 << frame;
            unpack(&mut samples[frame * length..][..length]);
        }
        if heard.count_ones() as usize == bundle.frames {
            return Some(samples);
        }
        if self.0[0].len() == MOST_OPEN {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(bundle, (heard, samples));
        None
    }
}
