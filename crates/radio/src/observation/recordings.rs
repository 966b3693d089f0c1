//! Makes separate recordings into one observation: the same band, the same start and the same length.

use std::ops::Range;
use std::path::Path;

use jiff::{SignedDuration, Timestamp};
use kahn_process::prelude::*;
use kahn_recordings::{Description, Maker, Recording};

use super::inputs::Input;
use super::{Tuning, rulings};
use crate::band::Band;

/// When simulated recordings start, in Unix seconds: the first minute of 2000, or of 2032, when VDIF's epochs
/// start again. It stands for no date.
const UNDATED: [Range<i64>; 2] = [946_684_800..946_684_860, 1_956_528_000..1_956_528_060];

/// The longest that an observation of recordings alone waits for the first of them.
const LONGEST_LEAD: SignedDuration = SignedDuration::from_secs(60);

const IGNORE_ADVICE: &str =
    "If the timestamps are wrong, give the inputs `ignore_start = true` in an array file";

/// An observation's recordings, and what their headers say.
pub struct Recordings<'a>(Vec<(&'a mut Recording, Description)>);

impl<'a> Recordings<'a> {
    /// `near` is about when they were made.
    pub fn open(inputs: &'a mut [Input], near: Timestamp) -> Result<Self> {
        let open = |recording: &'a mut Recording| {
            let path = recording.path.display().to_string();
            ensure!(
                recording.start.is_none(),
                "{path}: an observation has one `start`, at the top of its array file"
            );
            recording.start = (!recording.ignore_start).then_some(near);
            let mut description = recording.describe()?;
            if recording.sample_rate.is_none() && description.unrounded_rate.is_some() {
                recording.sample_rate = description.unrounded_rate;
                description = recording.describe()?;
            }
            if let Some(objection) = &description.objection {
                bail!("the header of {path} does not tell its band and time: {objection}");
            }
            recording.checksum = Some(description.checksum);
            Ok((recording, description))
        };
        inputs.iter_mut().filter_map(Input::recording_mut).map(open).collect::<Result<_>>().map(Self)
    }

    /// What each says of the band.
    pub fn tunings(&self) -> impl Iterator<Item = (String, Tuning)> {
        self.0.iter().map(|(recording, found)| {
            let sample_rate = found.sample_rate.map(|_| found.complex_rate());
            let tuning =
                Tuning { sample_rate, centre_frequency: found.centre_frequency, sideband: found.sideband };
            (recording.path.display().to_string(), tuning)
        })
    }

    /// Gives this complex rate to those that tell none, which changes their times. Only then can their frames be judged.
    pub fn set_sample_rate(&mut self, rate: Option<f64>) -> Result<()> {
        for (recording, found) in self.0.iter_mut().filter(|(_, found)| found.sample_rate.is_none()) {
            let rate = rate.with_context(|| {
                format!(
                    "{} tells no sample rate; give --sample-rate, or the array file's `sample_rate`",
                    recording.path.display()
                )
            })?;
            recording.sample_rate = Some(rate * found.samples_per_complex());
            *found = recording.describe()?;
        }
        rulings::check(self.0.iter().map(|(recording, _)| &**recording))
    }

    /// Whether generators made them.
    pub fn are_simulated(&self) -> Result<bool> {
        if let Some((recording, _)) = self.0.iter().find(|(_, found)| is_of_unknown_origin(found)) {
            bail!(
                "{} does not tell whether antennas or generators made it. Give the array file `wideband = true` if it is \
                 from `export --input`, or `wideband = false` if it is from `--record`",
                recording.path.display()
            );
        }
        Ok(self
            .0
            .iter()
            .any(|(_, found)| found.maker.map_or(has_no_date(found), |it| it == Maker::Generator)))
    }

    /// The first VDIF file that another program has written, and that may thus be of any band.
    pub fn first_foreign(&self) -> Option<&Path> {
        let is_foreign = |found: &Description| found.maker == Some(Maker::Unnamed) && !has_no_date(found);
        self.0.iter().find(|(_, found)| is_foreign(found)).map(|(recording, _)| &*recording.path)
    }

    /// Makes them all play from one instant to the end of the last. It is `start`, or else that of the first, and
    /// is given back if it is a date.
    pub fn line_up(
        mut self,
        start: Option<Timestamp>,
        band: Band,
        has_live: bool,
        doubts: &mut Vec<String>,
    ) -> Result<Option<Timestamp>> {
        let origin = self.origin(start, has_live, doubts)?;
        let mut longest = 0;
        for (recording, found) in &mut self.0 {
            ensure!(
                found.start.is_some() || recording.ignore_start || origin.is_none_or(is_undated),
                "{} tells no time, so it cannot be lined up with the recordings that do. If it begins with the \
                 observation, give its input `ignore_start = true` in an array file",
                recording.path.display()
            );
            recording.start = origin.filter(|_| found.start.is_some() && !recording.ignore_start);
            longest = longest.max(found.span(recording.start.map(Timestamp::as_nanosecond)).end);
        }
        let blocks = band.source_blocks(longest / band.block_samples() as u64);
        for (recording, _) in self.0 {
            recording.least_blocks = recording.least_blocks.max(blocks);
        }
        Ok(start.or(origin.filter(|&origin| !is_undated(origin))))
    }

    fn origin(
        &self,
        start: Option<Timestamp>,
        has_live: bool,
        doubts: &mut Vec<String>,
    ) -> Result<Option<Timestamp>> {
        let times = self.times();
        let Some(&(first, Range { start: earliest, mut end })) = times.first() else { return Ok(None) };
        let (first, mut last) = (first.path.display(), first);
        for (recording, time) in &times[1..] {
            ensure!(
                time.start < end,
                "{} ends at {end}, and {} only starts at {}, so they are not of one observation. {IGNORE_ADVICE}",
                last.path.display(),
                recording.path.display(),
                time.start
            );
            if time.end > end {
                (last, end) = (recording, time.end);
            }
        }
        let Some(start) = start else { return Ok(Some(earliest)) };
        let lead = earliest.duration_since(start);
        let fits = start < end && (lead <= LONGEST_LEAD || has_live);
        if is_undated(earliest) && !is_undated(start) {
            if self.0.iter().any(|(_, found)| is_of_unknown_origin(found)) {
                doubts.push(format!(
                    "{first} has no date, and is taken to begin at {start}. If `export --input` wrote it from a later \
                     byte than 0, give --start the time of that byte"
                ));
            }
            return Ok(Some(earliest));
        }
        ensure!(
            fits,
            "the observation starts at {start}, but its recordings, such as {first}, run from {earliest} to {end}. \
             Leave `start` out, or give --start {earliest}. {IGNORE_ADVICE}"
        );
        if -lead >= SignedDuration::from_millis(1) {
            doubts.push(format!(
                "{first} starts {:#} before the observation, and that part is not played",
                -lead
            ));
        }
        Ok(Some(start))
    }

    /// Those whose times are known and believed, in order of their start.
    fn times(&self) -> Vec<(&Recording, Range<Timestamp>)> {
        let time = |found: &Description| {
            let start = Timestamp::from_nanosecond(found.start?.into()).ok()?;
            let seconds = found.span(None).end as f64 / found.complex_rate();
            Some(start..start.checked_add(SignedDuration::try_from_secs_f64(seconds).ok()?).ok()?)
        };
        let believed = self.0.iter().filter(|(recording, _)| !recording.ignore_start);
        let mut times: Vec<_> =
            believed.filter_map(|(recording, found)| Some((&**recording, time(found)?))).collect();
        times.sort_by_key(|(_, time)| time.start);
        times
    }
}

fn is_undated(time: Timestamp) -> bool {
    UNDATED.iter().any(|minute| minute.contains(&time.as_second()))
}

fn has_no_date(found: &Description) -> bool {
    found.start.and_then(|start| Timestamp::from_nanosecond(start.into()).ok()).is_some_and(is_undated)
}

/// Earlier versions wrote real antennas' samples just as they did generators'.
fn is_of_unknown_origin(found: &Description) -> bool {
    found.maker == Some(Maker::Unnamed) && has_no_date(found)
}
