//! The state of each antenna, from the RFI log and the gains.

use kahn_process::prelude::*;
use kahn_process::view::{Axis, Chart, Figure, Point, Saved};

use crate::elements::{Cf32, Quality, RfiEvent};
use crate::{Band, Manifest, median};

/// Each antenna reports at least every 10 s, so this much of the log has all of them.
const RECENT_SECONDS: f64 = 20.0;
const MOST_EVENTS: usize = 1 << 20;
/// An antenna whose latest gap has lasted this long is dead.
const DEAD_SECONDS: f64 = 5.0;
const MOST_NAMED: usize = 8;

/// What one antenna has reported lately.
#[derive(Clone, Default)]
struct Tally {
    blocks: u64,
    gap_blocks: u64,
    /// Outside its gaps.
    flagged: u64,
    is_dead: bool,
}

pub struct Antennas<'a> {
    manifest: &'a Manifest,
    tallies: Vec<Tally>,
    /// Whether none of the recent reports has been freed.
    is_whole: bool,
}

impl<'a> Antennas<'a> {
    pub fn read(manifest: &'a Manifest, band: Band, saved: &mut dyn Saved) -> Result<Self> {
        let blocks = |seconds: f64| (seconds / band.block_seconds()).ceil() as u32;
        let mut tallies = vec![Tally::default(); manifest.inputs()];
        let (events, is_whole) = recent_events(saved, blocks(RECENT_SECONDS), manifest.inputs())?;
        for spell in events.iter().filter(|event| event.class != RfiEvent::NARROWBAND) {
            let tally = tallies.get_mut(usize::from(spell.antenna)).context("an unknown antenna reports")?;
            let is_gap = spell.class == RfiEvent::GAP;
            tally.blocks += u64::from(spell.blocks);
            match is_gap {
                true => tally.gap_blocks += u64::from(spell.blocks),
                false => tally.flagged += u64::from(spell.flagged),
            }
            // The last report of a long gap, and of an observation, is cut short.
            tally.is_dead = is_gap && (tally.is_dead || u32::from(spell.blocks) >= blocks(DEAD_SECONDS));
        }
        Ok(Self { manifest, tallies, is_whole })
    }

    pub fn alarms(&self) -> Result<Vec<String>> {
        let flagged = self.flagged(&self.tallies).filter(|&percent| percent > 50.0);
        let storm = flagged.map(|percent| format!("{percent:.0}% of the data is flagged as interference"));
        let dead = self
            .dead()
            .map(|dead| format!("only zeros or saturated samples, or blocks with gaps, come from {dead}"));
        let alarms = Vec::from_iter(dead.into_iter().chain(storm));
        ensure!(self.is_whole || !alarms.is_empty(), "the antennas' latest reports have been freed");
        Ok(alarms)
    }

    pub fn maps(&self) -> [Figure; 2] {
        let gaps = |tallies: &[Tally]| percent(tallies, |tally| tally.gap_blocks, |tally| tally.blocks);
        let note = |percent: Option<f32>, what| {
            percent.map_or("no report yet".into(), |percent| format!("{percent:.1}% {what}"))
        };
        let dead = self
            .dead()
            .map(|dead| format!("; dead: {dead} (or with a gap in every block)"))
            .unwrap_or_default();
        let each = || self.tallies.chunks(1);
        // Antennas' reports cover unlike lengths of time, so each counts by its own share.
        let all_gaps = each().filter_map(gaps).reduce(|sum, one| sum + one);
        let all_gaps = all_gaps.map(|sum| sum / self.tallies.len() as f32);
        let gap_values = each().map(|one| (gaps(one), one[0].is_dead));
        let flags = each().map(|one| self.flagged(one));
        let flag_values = flags.map(|flagged| (flagged, flagged.is_some_and(|percent| percent > 50.0)));
        [
            Figure {
                title: "Gaps".into(),
                note: note(all_gaps, "of blocks") + &dead,
                chart: map(self.manifest, Axis::new(0.0..100.0, "%"), gap_values),
            },
            Figure {
                title: "Flags".into(),
                note: note(self.flagged(&self.tallies), "of the data is flagged"),
                chart: map(self.manifest, Axis::new(0.0..25.0, "%"), flag_values),
            },
        ]
    }

    fn flagged(&self, tallies: &[Tally]) -> Option<f32> {
        let channels = self.manifest.channels as u64;
        percent(tallies, |tally| tally.flagged, |tally| (tally.blocks - tally.gap_blocks) * channels)
    }

    fn dead(&self) -> Option<String> {
        named(self.manifest, (0..self.tallies.len()).filter(|&antenna| self.tallies[antenna].is_dead))
    }
}

fn percent(tallies: &[Tally], part: impl Fn(&Tally) -> u64, whole: impl Fn(&Tally) -> u64) -> Option<f32> {
    let (part, whole): (u64, u64) = (tallies.iter().map(part).sum(), tallies.iter().map(whole).sum());
    (whole > 0).then(|| 100.0 * part as f32 / whole as f32)
}

/// The events that end in the log's last `blocks` blocks, and whether that is all of them.
fn recent_events(saved: &mut dyn Saved, blocks: u32, inputs: usize) -> Result<(Vec<RfiEvent>, bool)> {
    // That is enough if all are quiet.
    let mut count = (3 * inputs).max(256);
    loop {
        let (unread, mut events) = saved.last_rows::<RfiEvent>("rfi_log", 1, count)?;
        let since = events.last().map_or(0, |last| last.end_block.saturating_sub(blocks));
        let earlier = events.partition_point(|event| event.end_block <= since);
        let is_whole = earlier > 0 || unread == 0 || count >= MOST_EVENTS;
        if is_whole || events.len() < count {
            return Ok((events.split_off(earlier), is_whole));
        }
        // Each try walks back through the store afresh, so aim a little beyond what this one's pace needs.
        let covered = events
            .last()
            .zip(events.first())
            .map_or(0, |(last, first)| last.end_block.saturating_sub(first.end_block));
        let factor = (blocks + blocks / 4).div_ceil(covered.max(1)).clamp(2, 32);
        count = (count * factor as usize).min(MOST_EVENTS);
    }
}

/// Each antenna's median amplitude, over the channels that are solved.
pub fn gain_map(manifest: &Manifest, saved: &mut dyn Saved) -> Result<Figure> {
    let (antennas, channels) = (manifest.inputs(), manifest.channels);
    let (first, gains) = saved.last_rows::<Cf32>("gains", antennas * channels, 1)?;
    let (_, qualities) = saved.last_rows::<Quality>("gain_quality", antennas * channels, 1)?;
    let amplitude = |(gains, qualities): (&[Cf32], &[Quality])| {
        let solved = gains.iter().zip(qualities).filter(|(_, quality)| quality.is_solved());
        let mut amplitudes = Vec::from_iter(solved.map(|(gain, _)| gain.0.norm()));
        median(&mut amplitudes).filter(|_| 4 * amplitudes.len() > channels)
    };
    let mut amplitudes =
        Vec::from_iter(gains.chunks(channels).zip(qualities.chunks(channels)).map(amplitude));
    amplitudes.resize(antennas, None);
    let is_any_solved = amplitudes.iter().any(Option::is_some);
    let note = match named(manifest, (0..antennas).filter(|&antenna| amplitudes[antenna].is_none())) {
        None => "all are solved".into(),
        Some(_) if first > 0 && (gains.is_empty() || qualities.is_empty()) => {
            "the last have been freed".into()
        }
        Some(unsolved) if is_any_solved => format!("unsolved: {unsolved}"),
        Some(_) => "none is solved".into(),
    };
    let values = amplitudes.iter().map(|&amplitude| (amplitude, amplitude.is_none() && is_any_solved));
    Ok(Figure { title: "Gains".into(), note, chart: map(manifest, Axis::new(0.5..1.5, ""), values) })
}

/// Takes each antenna's value, and whether that is bad.
pub fn map(manifest: &Manifest, value: Axis, values: impl Iterator<Item = (Option<f32>, bool)>) -> Chart {
    // An antenna's two polarisations stand side by side.
    let apart = 0.01 * crate::sky::array_radius(&manifest.positions);
    let beside = |&[x, y, z]: &[f64; 3]| {
        (0..manifest.polarisations).map(move |index| [x + index as f64 * apart, y, z])
    };
    let points = manifest.positions.iter().flat_map(beside).zip(values).enumerate().map(
        |(number, ([x, y, _], one))| Point {
            name: format!("antenna {}", manifest.input_name(number)),
            x,
            y,
            value: one.0,
            is_bad: one.1,
        },
    );
    Chart::Map { value, points: points.collect() }
}

pub fn named(manifest: &Manifest, antennas: impl Iterator<Item = usize>) -> Option<String> {
    let names = Vec::from_iter(antennas.map(|input| manifest.input_name(input)));
    Some(match names.len() {
        0 => return None,
        1 => format!("antenna {}", names[0]),
        2..=MOST_NAMED => format!("antennas {}", names.join(", ")),
        count => format!("antennas {} and {} more", names[..MOST_NAMED].join(", "), count - MOST_NAMED),
    })
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    struct Log {
        events: Vec<RfiEvent>,
        reads: usize,
    }

    impl Saved for Log {
        fn process(&self) -> &str {
            "instrument"
        }

        fn length(&self, _: &str) -> Result<u64> {
            Ok(size_of_val(&self.events[..]) as u64)
        }

        fn read(&mut self, _: &str, bytes: Range<u64>) -> Result<&[u8]> {
            self.reads += 1;
            Ok(&bytemuck::cast_slice(&self.events)[bytes.start as usize..bytes.end as usize])
        }
    }

    #[test]
    fn the_full_arrays_recent_events_take_two_reads() {
        let event = |end_block| RfiEvent { end_block, ..bytemuck::Zeroable::zeroed() };
        let events = (1..=3000).flat_map(|end_block| [event(end_block); 110]).collect();
        let mut log = Log { events, reads: 0 };
        assert_eq!(recent_events(&mut log, 760, 1200).unwrap().0.len(), 760 * 110);
        assert_eq!(log.reads, 2);
    }
}
