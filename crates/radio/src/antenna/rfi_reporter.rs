//! Turning an antenna's flags into the events of `rfi_log`.
//!
//! An antenna's block is a *gap* if it has one or is saturated, a *storm* if a quarter or more of the
//! channels are flagged, and otherwise *quiet*. A **spell** is a run of blocks of one class. A **narrowband**
//! event is a run of quiet blocks in which one channel is flagged. Each is reported when it ends, before it
//! has lasted 10 s (95 blocks; a new one then starts), or when the observation ends. Masked channels are not
//! reported.

use kahn_process::prelude::*;

use crate::band::Band;
use crate::elements::{RfiEvent, single};

/// The most seconds that one report covers, unless a block takes longer.
const LONGEST_REPORT: f64 = 10.0;

/// Reports an antenna's spells (quiet, storm or gap) and its narrowband events, each when it ends or has
/// lasted 10 s.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RfiReporter {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// The antenna's number.
    pub antenna: u16,
}

pub const FLAGS: In = In::new(0, "flags");
/// [`RfiEvent`]s, as the words that `merge` orders.
pub const EVENTS: Out<u64> = Out::new(0, "events");

/// What has not been reported yet.
#[derive(Default, Serialize, Deserialize)]
pub struct Unreported {
    next_block: u32,
    spell_class: u16,
    spell_blocks: u16,
    spell_flagged: u32,
    /// For each channel, the length of its run of flags.
    runs: Vec<u16>,
}

impl Kind for RfiReporter {
    const NAME: &str = "rfi_reporter";
    const KEEPS_TIME: bool = true;
    const VERSION: u32 = 2;
    type State = Unreported;
    /// `None` once the flags have ended.
    type Input = Option<Token>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(FLAGS);
        let size = size_of::<RfiEvent>();
        // A quiet block has under a quarter of its channels flagged, and its spell may end with them.
        declare
            .output(EVENTS, Size::Exactly(size))
            .tokens(self.band.channels.div_ceil(4) as u32)
            .traffic(self.band.per_second(size) / 3.0);
        declare.state_bytes = self.band.channels * 3;
        declare.cost = self.band.wide_cost(4.0);
        Ok(())
    }

    fn read(&self, state: &Unreported, reads: &mut Reads) -> Read<Option<Token>> {
        match reads.read_or_none(FLAGS)? {
            None if state.spell_blocks == 0 => reads.end(),
            flags => Ok(flags),
        }
    }

    fn fire(&mut self, state: &mut Unreported, flags: Option<Token>, writes: &mut Writes) -> Result<()> {
        state.runs.resize(self.band.channels, 0);
        let (class, flagged) = flags.as_deref().map(|flags| classify(flags, self.band.channels)).unzip();
        let narrowband = flags.as_deref().filter(|_| class == Some(RfiEvent::QUIET));
        let longest = ((LONGEST_REPORT / self.band.block_seconds()) as u16).max(1);
        let (antenna, end_block) = (self.antenna, state.next_block);
        let mut report = |channel, class, blocks, flagged| {
            writes.write(
                EVENTS,
                single(RfiEvent { channel, antenna, end_block, blocks, class, flagged }).cast(),
            );
        };

        for (channel, run) in state.runs.iter_mut().enumerate() {
            let is_flagged = narrowband.is_some_and(|flags| flags[channel] != 0);
            if *run == longest || *run > 0 && !is_flagged {
                report(channel as u16, RfiEvent::NARROWBAND, *run, u32::from(*run));
                *run = 0;
            }
            *run += u16::from(is_flagged);
        }

        if state.spell_blocks == longest || state.spell_blocks > 0 && class != Some(state.spell_class) {
            report(RfiEvent::WHOLE_BAND, state.spell_class, state.spell_blocks, state.spell_flagged);
            (state.spell_blocks, state.spell_flagged) = (0, 0);
        }
        if let Some((class, flagged)) = class.zip(flagged) {
            state.spell_class = class;
            state.spell_blocks += 1;
            state.spell_flagged += flagged as u32;
            state.next_block += 1;
        }
        Ok(())
    }
}

/// A block's class, and how many of its channels are flagged.
fn classify(flags: &[u8], channels: usize) -> (u16, usize) {
    match flags.iter().filter(|&&flag| flag != 0).count() {
        _ if flags.is_empty() => (RfiEvent::GAP, channels),
        flagged if 4 * flagged >= channels => (RfiEvent::STORM, flagged),
        flagged => (RfiEvent::QUIET, flagged),
    }
}
