//! The formats of packets, by name.

mod snap2;
mod spead;
mod vdif;

use std::collections::BTreeMap;
use std::sync::{LazyLock, RwLock};

use anyhow::{Context, Result, ensure};

use crate::{Coding, Spectra};

/// Some inputs' values, as `[tile][channel][spectrum of the tile][input]`.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    /// The station of the first input. The others' follow.
    pub first_input: u64,
    /// How many inputs it has.
    pub inputs: usize,
    /// The number of its first tile, from the array's `sync_time` or else from 1970. Without heaps, a tile is a spectrum.
    pub tile: u64,
    /// Of how many tiles it has the same part.
    pub tiles: usize,
    /// Where that part begins: its channel times a tile's spectra, plus its spectrum. Without heaps, it is the channel.
    pub first_value: u64,
    /// In the format's [`Coding`].
    pub values: &'a [u8],
}

/// A decoder of packets.
///
/// ```
/// use anyhow::{Context, Result};
/// use kahn_spectra::{Format, Packet, Spectra};
///
/// /// A count of spectra, a board's number, and one spectrum of that board's 12 inputs.
/// struct Board;
///
/// impl Format for Board {
///     fn decode<'a>(&self, datagram: &'a [u8], _: &Spectra, _: u64) -> Result<Option<Packet<'a>>> {
///         let (&tile, rest) = datagram.split_first_chunk().context("it has no count")?;
///         let (&board, values) = rest.split_first().context("it names no board")?;
///         let (tile, first_input) = (u64::from_be_bytes(tile), 12 * u64::from(board));
///         Ok(Some(Packet { first_input, inputs: 12, tile, tiles: 1, first_value: 0, values }))
///     }
/// }
///
/// kahn_spectra::register("board", &Board);
/// let stated = kahn_spectra::Stated { format: "board".into(), bits: 4, channel_width: 25e3, ..Default::default() };
/// assert_eq!(stated.settle(100, 2)?.spectrum_bytes(), 100);
/// # anyhow::Ok(())
/// ```
pub trait Format: Sync {
    /// What a datagram holds, or `None` if it is sound and has no spectra. An error says why it is refused, and `status`
    /// shows that. `now` is the Unix second on this machine, for counters that wrap. It must not panic.
    fn decode<'a>(&self, datagram: &'a [u8], spectra: &Spectra, now: u64) -> Result<Option<Packet<'a>>>;

    /// How its values are written.
    fn coding(&self) -> Coding {
        Coding::Signed
    }

    /// Refuses an array file that lacks what it needs, or has what it cannot follow.
    fn check(&self, spectra: &Spectra) -> Result<()> {
        lacks_heaps(spectra)
    }
}

fn lacks_heaps(spectra: &Spectra) -> Result<()> {
    ensure!(
        spectra.heap.is_none() && spectra.samples_between_spectra.is_none(),
        "the format `{}` has no `heap` or `samples_between_spectra`",
        spectra.format
    );
    Ok(())
}

static FORMATS: LazyLock<RwLock<BTreeMap<&str, &dyn Format>>> = LazyLock::new(|| {
    RwLock::new(
        [("snap2", &snap2::Snap2 as _), ("spead", &spead::Spead as _), ("vdif", &vdif::Vdif as _)].into(),
    )
});

/// Adds a format to this program. Call it before `kahn::main`, in the binary that both clients and workers run.
pub fn register(name: &'static str, format: &'static dyn Format) {
    FORMATS.write().expect("nothing panics with it").insert(name, format);
}

pub fn named(name: &str) -> Result<&'static dyn Format> {
    let formats = FORMATS.read().expect("nothing panics with it");
    formats.get(name).copied().with_context(|| {
        format!(
            "this build has no format {name:.40?}, only {}",
            Vec::from_iter(formats.keys().copied()).join(", ")
        )
    })
}

/// A big-endian number of up to eight bytes.
fn number(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
}
