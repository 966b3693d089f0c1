//! What a header says of the band and the time.

use anyhow::{Context, Result, ensure};
use jiff::civil::DateTime;
use jiff::tz::TimeZone;

use super::header::Layout;
use super::text::Text;
use crate::Sideband;
use crate::reader::is_same_rate;

/// The Modified Julian Date of 1970-01-01.
const UNIX_MJD: u64 = 40_587;
const DAY_NANOSECONDS: u64 = 86_400_000_000_000;

/// The most that channels are oversampled by, or that a band is narrower than its samples allow.
const OVERSAMPLING: f64 = 4.0 / 3.0;

/// Samples a second, from `TSAMP` or `BW`.
pub(super) fn sample_rate(text: &Text, complex: bool, channels: usize) -> Result<Option<f64>> {
    let timed = text.number::<f64>("TSAMP")?.map(|microseconds| 1e6 / microseconds);
    ensure!(timed.is_none_or(|rate| rate > 0.0 && rate.is_finite()), "TSAMP must be positive");
    let spanned = hertz(text, "BW").ok().flatten().map(|width| critical_rate(width, complex, channels));
    // One of them is often rounded, and that has more digits.
    let is_bw_exact =
        text.value("BW")?.map_or(usize::MAX, significant) <= text.value("TSAMP")?.map_or(0, significant);
    let rate = match timed.zip(spanned) {
        Some((timed, spanned)) if is_bw_exact && is_same_rate(timed, spanned) => Some(spanned),
        _ => timed.or(spanned),
    };
    // Decimal fractions are not exact in binary.
    Ok(rate.map(|rate| if (rate / rate.round() - 1.0).abs() < 1e-12 { rate.round() } else { rate }))
}

/// The rate that `BW` gives, if `TSAMP` is only its interval cut to a few digits, as 0.3333 is for 3 MHz.
pub(super) fn unrounded_rate(text: &Text, complex: bool, channels: usize) -> Option<f64> {
    let (interval, width) = (text.number::<f64>("TSAMP").ok()??, hertz(text, "BW").ok()??);
    let digits = |number: f64| {
        let written = format!("{number:e}");
        let (mantissa, exponent) = written.split_once('e')?;
        Some((mantissa.matches(char::is_numeric).count() as i32, exponent.parse::<i32>().ok()?))
    };
    let ((count, exponent), rate) = (digits(interval)?, critical_rate(width, complex, channels));
    let is_cut = (1e6 / rate - interval).abs() < 10_f64.powi(exponent + 1 - count).min(2e-3 * interval);
    (is_cut && count >= digits(width)?.0 + 2 && !is_same_rate(1e6 / interval, rate)).then_some(rate)
}

fn significant(number: &str) -> usize {
    number.trim_matches(['-', '+', '0', '.']).len()
}

fn critical_rate(bandwidth: f64, complex: bool, channels: usize) -> f64 {
    bandwidth.abs() / channels as f64 * if complex { 1.0 } else { 2.0 }
}

/// A value in megahertz. Templates have 0 for one that is not known.
fn hertz(text: &Text, key: &str) -> Result<Option<f64>> {
    let megahertz = text.number::<f64>(key)?.filter(|&megahertz| megahertz != 0.0);
    ensure!(
        megahertz.is_none_or(|megahertz| megahertz.abs() <= 1e6),
        "{key} is in megahertz, up to a million"
    );
    Ok(megahertz.map(|megahertz| (megahertz * 1e9).round() / 1e3))
}

/// The band and the time, which all files of a sequence share.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Tuning {
    /// `FREQ`: the middle of all channels, in hertz.
    centre: Option<f64>,
    /// `BW`: the width of them all, which is negative if they descend.
    bandwidth: Option<f64>,
    /// The time of the observation's first byte, in nanoseconds of Unix time.
    pub start: Option<u64>,
}

impl Tuning {
    pub fn read(text: &Text, layout: &Layout, ignore_start: bool) -> Result<Self> {
        let (centre, bandwidth) = (hertz(text, "FREQ")?, hertz(text, "BW")?);
        if let Some((bandwidth, rate)) = bandwidth.zip(layout.sample_rate) {
            let critical = critical_rate(bandwidth, layout.complex, layout.channels);
            ensure!(
                (1.0 - 1e-3..=OVERSAMPLING + 1e-3).contains(&(rate / critical)),
                "TSAMP gives {rate} samples a second, but BW and NCHAN give {critical}"
            );
        }
        ensure!(
            !layout.complex || text.number::<u32>("DSB")? != Some(0),
            "DSB is 0, so zero frequency is at the edge of the band, and not in its middle"
        );
        Ok(Self { centre, bandwidth, start: if ignore_start { None } else { start(text)? } })
    }

    pub fn sideband(&self) -> Option<Sideband> {
        self.bandwidth.map(|width| if width < 0.0 { Sideband::Lower } else { Sideband::Upper })
    }

    /// The middle of one channel, in hertz.
    pub fn centre_of(&self, channel: usize, layout: &Layout) -> Option<f64> {
        let channels = layout.channels as f64;
        let unstated = || Some(layout.sample_rate? / critical_rate(1.0, layout.complex, layout.channels));
        let bandwidth = self.bandwidth.or_else(unstated).or((layout.channels == 1).then_some(0.0))?;
        Some(self.centre? + (channel as f64 - (channels - 1.0) / 2.0) * bandwidth / channels)
    }
}

/// From `UTC_START` and `PICOSECONDS`, or from `MJD_START` if only that has the time or its fraction of a second.
fn start(text: &Text) -> Result<Option<u64>> {
    let picoseconds = text.number::<u64>("PICOSECONDS")?;
    let mjd = text
        .value("MJD_START")?
        .map(|mjd| from_mjd(mjd).with_context(|| format!("MJD_START cannot be {mjd:.40?}")));
    let (utc, mjd) = match (text.value("UTC_START")?, mjd.transpose()?) {
        (Some(utc), mjd) => {
            let advice = || format!("UTC_START must be like 2027-01-05-14:00:00, not {utc:.40?}");
            (from_utc(utc).with_context(advice)?, mjd)
        }
        (None, mjd) => return Ok(mjd.map(|(time, _)| time)),
    };
    let stated = utc.saturating_add(picoseconds.unwrap_or(0) / 1000);
    let Some((mjd, error)) = mjd.filter(|&(mjd, error)| mjd.abs_diff(stated) > error) else {
        return Ok(Some(stated));
    };
    ensure!(mjd.abs_diff(stated) < 1_000_000_000 + error, "UTC_START and MJD_START are different times");
    Ok(Some(if picoseconds.is_none() && utc.is_multiple_of(1_000_000_000) { mjd } else { stated }))
}

fn from_utc(text: &str) -> Option<u64> {
    let (date, time) = text.trim_end_matches('Z').split_at_checked("2027-01-05".len())?;
    let time =
        DateTime::strptime("%Y-%m-%d %H:%M:%S%.f", format!("{date} {}", time.strip_prefix(['-', 'T', ' '])?));
    TimeZone::UTC.to_timestamp(time.ok()?).ok()?.as_nanosecond().try_into().ok()
}

/// Gives the time, and how far its digits or a double's may be off.
fn from_mjd(text: &str) -> Option<(u64, u64)> {
    let (day, digits) = text.split_once('.').unwrap_or((text, ""));
    let day = day.parse::<u64>().ok()?.checked_sub(UNIX_MJD)?.checked_mul(DAY_NANOSECONDS)?;
    let fraction = format!("0.{digits}").parse::<f64>().ok().filter(|&fraction| fraction <= 1.0)?;
    let error = DAY_NANOSECONDS / 10_u64.saturating_pow(digits.len() as u32) + 1000;
    Some((day.checked_add((fraction * DAY_NANOSECONDS as f64).round() as u64)?, error))
}
