//! Antennas that send to the workers: where to, and what simulated ones play.

use std::collections::BTreeMap;

use jiff::Timestamp;
use kahn_dsp::BLOCK_SAMPLES;
use kahn_kinds::LiveAntenna;
use kahn_process::prelude::*;
use kahn_recordings::vdif::parse_station;

use super::inputs::Input;
use super::{Instrument, Observation, Plan};
use crate::elements::Sample;
use crate::{PacketInputs, selected_isa, spares};

/// A night with no stated start begins this many seconds from now.
const LEAD_SECONDS: i64 = 3;

/// What an array file says of a live antenna. With none of it, `kahn capture` or `kahn feed` brings the samples.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sending {
    /// The host that its packets come from.
    pub sender: Option<String>,
    /// Each worker that it sends to, as `HOST:PORT`, with the owner first.
    pub listeners: Vec<String>,
    /// The multicast group that it sends to, as `ADDRESS:PORT`.
    pub group: Option<String>,
    /// A number, or two letters.
    pub(super) station: Option<serde_json::Value>,
}

impl Sending {
    /// Its VDIF station, if the workers listen to it.
    pub(super) fn station(&self, antenna: usize) -> Result<Option<u16>> {
        if *self == Self::default() {
            return Ok(None);
        }
        let text = |it: &serde_json::Value| it.as_str().map_or_else(|| it.to_string(), String::from);
        parse_station(&self.station.as_ref().map_or_else(|| antenna.to_string(), text)).map(Some)
    }

    /// That of X or Y, where an antenna's packets of spectra have both. Those of its station `S` are `2 S` and `2 S + 1`.
    pub(super) fn of_pair(&self, polarisation: usize) -> Result<Self> {
        let both = self.station.as_ref().and(self.station(0)?);
        ensure!(both.is_none_or(|it| it < 1 << 15), "a `station` of two polarisations is under 32768");
        Ok(Self { station: both.map(|it| (2 * usize::from(it) + polarisation).into()), ..self.clone() })
    }
}

/// An antenna that the workers listen to.
#[derive(Clone, Debug)]
pub struct HeardAntenna {
    /// Its number in the array.
    pub number: usize,
    /// The number of the packer in which its first stages end.
    pub packer: usize,
    /// Its VDIF station.
    pub station: u16,
    /// Where it sends. Nothing is said of a simulated one.
    pub sending: Sending,
}

/// The antennas that the workers listen to. With `is_played`, those are the generators. `labels` are the inputs'
/// antennas' own numbers, if they have any.
pub(super) fn heard(
    inputs: &[Input],
    labels: &[u32],
    packet_inputs: PacketInputs,
    is_played: bool,
) -> Result<Vec<HeardAntenna>> {
    let (mut heard, mut numbers) = (Vec::new(), BTreeMap::new());
    // The numbers are the places if they rise from 0 with no hole, whatever the polarisations.
    let antennas = labels.chunk_by(|one, next| one == next).map(|inputs| inputs[0]);
    let is_renumbered = antennas.zip(0..).any(|(number, place)| number != place);
    for (number, input) in inputs.iter().enumerate() {
        let (station, sending) = match input {
            Input::Generator {} if is_played => (Some(number as u16), Sending::default()),
            _ if is_played => {
                bail!("only a simulated sky can be played, and antenna {number} is no generator")
            }
            Input::Live(sending) if sending.sender.is_none() && *sending != Sending::default() => {
                bail!("antenna {number}: give its `sender`: the host that its packets come from")
            }
            Input::Live(sending) => (
                sending.station(number).with_context(|| format!("antenna {number}"))?,
                Sending::clone(sending),
            ),
            _ => continue,
        };
        let Some(station) = station else { continue };
        ensure!(
            !is_renumbered || is_played || sending.station.is_some(),
            "the antenna numbered {} needs a `station`, since the antennas' numbers are not their places in the list. \
             With two polarisations, a table has `station_x` and `station_y`",
            labels[number]
        );
        if let Some(other) = numbers.insert(station, number) {
            bail!("antennas {other} and {number} are both station {station}");
        }
        heard.push(HeardAntenna { number, packer: number / packet_inputs.get(), station, sending });
    }
    Ok(heard)
}

/// The start of a real night: the one that is stated, or else in a moment.
pub(super) fn start_of_night(stated: Option<Timestamp>) -> Result<Timestamp> {
    let start =
        stated.map_or_else(|| Timestamp::from_second(Timestamp::now().as_second() + LEAD_SECONDS), Ok)?;
    ensure!(
        start.subsec_nanosecond() == 0 && start.as_second() > 0,
        "live antennas start on a whole second after 1970"
    );
    Ok(start)
}

impl Plan {
    /// What the source of antenna `number` reads from the workers' journal, if anything.
    pub(super) fn live_antenna(&self, number: usize) -> Option<LiveAntenna> {
        let heard = &self.heard[self.heard.binary_search_by_key(&number, |it| it.number).ok()?];
        // A simulated sky is played whenever its job starts.
        let (site, blocks) = match self.inputs[number] {
            Input::Generator {} => (None, Some(self.simulated_blocks())),
            _ => (self.instrument.site, self.blocks),
        };
        Some(LiveAntenna {
            station: heard.station,
            sample_rate: self.instrument.stream_rate(),
            start: site.map(|site| site.start as u64),
            samples: blocks
                .map(|blocks| blocks * (self.instrument.source_bytes() / size_of::<Sample>()) as u64),
        })
    }
}

impl Observation {
    /// The antennas that the workers listen to, and the array.
    pub fn heard(&self) -> Result<(Vec<HeardAntenna>, Instrument)> {
        self.plan().map(|plan| (plan.heard, plan.instrument))
    }

    /// For each antenna, a function that fills a buffer with its generator's samples from a given one on. Those that
    /// are called on one thread, at about the same sample, share the work on the sky.
    pub fn signals(&self) -> Result<Vec<impl FnMut(u64, &mut [Sample]) + Send + use<>>> {
        let (plan, isa) = (self.plan()?, selected_isa()?);
        let catalogue = plan.instrument.field.catalogue();
        let signal = |antenna: crate::sky::SimulatedAntenna| {
            let (catalogue, mut block) = (catalogue.clone(), None::<(u64, Token<Sample>)>);
            move |mut first: u64, mut samples: &mut [Sample]| {
                while !samples.is_empty() {
                    let (number, offset) = (first / BLOCK_SAMPLES as u64, first as usize % BLOCK_SAMPLES);
                    block
                        .take_if(|(known, _)| *known != number)
                        .into_iter()
                        .for_each(|(_, it)| spares::give(it));
                    let (_, whole) =
                        block.get_or_insert_with(|| (number, antenna.block(isa, &catalogue, number)));
                    let (part, rest) = samples.split_at_mut(samples.len().min(BLOCK_SAMPLES - offset));
                    part.copy_from_slice(&whole[offset..][..part.len()]);
                    (first, samples) = (first + part.len() as u64, rest);
                }
            }
        };
        Ok(plan.simulated.into_iter().map(signal).collect())
    }
}
