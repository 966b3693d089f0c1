//! Showing a job's results on the web page while it runs.
//!
//! The design is explained in `journal/decisions/views.md`.

use std::ops::Range;

use bytemuck::Pod;
use serde::{Deserialize, Serialize};

use crate::Result;

/// Draws what a job has saved. A kind implements it, and is added with
/// [`Registry::add_view`](crate::Registry::add_view).
///
/// It runs in the page's server and in `kahn status`, never in a worker, and only while somebody looks.
pub trait View: Send + Sync {
    /// What the page shows. `choice` is an index of [`View::choices`], or 0 if there are none.
    fn figures(&self, saved: &mut dyn Saved, choice: usize) -> Result<Vec<Figure>>;

    /// What a viewer can choose among, such as the beams.
    fn choices(&self) -> Vec<String> {
        vec![]
    }

    /// What is wrong with the latest data. Any alarm makes the job's verdict `bad data`.
    fn alarms(&self, _saved: &mut dyn Saved) -> Result<Vec<String>> {
        Ok(vec![])
    }

    /// How much of the latest data has weight, if any should by now.
    fn weight(&self, _saved: &mut dyn Saved) -> Result<Option<Weight>> {
        Ok(None)
    }

    /// How a sink grows, if that is evenly from the first sample on. The job's lag is then read from such sinks' lengths.
    fn step(&self, _sink: &str) -> Option<Step> {
        None
    }
}

/// How much of a job's latest data can be used.
#[derive(Clone, Debug, Serialize)]
pub struct Weight {
    /// From 0 to 1.
    pub share: f64,
    /// The inputs whose own share is under [`Weight::LEAST`], such as `antenna 3`.
    pub without: Vec<String>,
}

impl Weight {
    /// A job with a smaller share has `bad data`.
    pub const LEAST: f64 = 0.5;
}

/// A sink gets so many bytes at a time, for so many seconds of signal.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the type describes its fields")]
pub struct Step {
    pub bytes: u64,
    pub seconds: f64,
}

/// A job's saved output. What was last read of a sink is kept, so reading its end again fetches only what is new.
pub trait Saved {
    /// The name of the process whose view this is.
    fn process(&self) -> &str;

    /// How many bytes a sink has saved.
    fn length(&self, sink: &str) -> Result<u64>;

    /// How many of the first of those have been freed, and cannot be read.
    fn freed(&self, _sink: &str) -> Result<u64> {
        Ok(0)
    }

    /// Some of those bytes, at most [`MOST_READ_BYTES`].
    fn read(&mut self, sink: &str, bytes: Range<u64>) -> Result<&[u8]>;

    /// Fetches a range of each of these sinks, all at once, so that reading them waits for the store no more.
    fn read_ahead(&mut self, _reads: &[(&str, Range<u64>)]) -> Result<()> {
        Ok(())
    }
}

/// The most that a view can read at once.
pub const MOST_READ_BYTES: u64 = 256 << 20;

impl dyn Saved + '_ {
    /// Up to `most` of a sink's last whole rows of `width` elements, and the number of the first. Freed rows are left out.
    pub fn last_rows<T: Pod>(&mut self, sink: &str, width: usize, most: usize) -> Result<(u64, Vec<T>)> {
        let row = (width * size_of::<T>()) as u64;
        let end = self.length(sink)?.checked_div(row).unwrap_or(0);
        let first = end.saturating_sub(most as u64).max(self.freed(sink)?.div_ceil(row.max(1)));
        if first >= end {
            return Ok((end, vec![]));
        }
        Ok((first, bytemuck::pod_collect_to_vec(self.read(sink, first * row..end * row)?)))
    }
}

/// One picture or table on the page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figure {
    /// A few words above it.
    pub title: String,
    /// A line below it.
    #[serde(default)]
    pub note: String,
    /// What it shows.
    #[serde(flatten)]
    pub chart: Chart,
}

/// The sorts of figure. A value that is not finite is left blank.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "chart", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Chart {
    /// Points in a plane, coloured by their values on the scale `value`.
    Map { value: Axis, points: Vec<Point> },
    /// Values that are evenly spaced along `x`, on the scale `value`.
    Curve { x: Axis, value: Axis, values: Vec<f32> },
    /// Columns that are evenly spaced along `x`, each of values along `y`, coloured on the scale `value`.
    Image { x: Axis, y: Axis, value: Axis, columns: Vec<Vec<f32>> },
    /// Rows of text.
    Table { headings: Vec<String>, rows: Vec<Vec<String>> },
}

/// A scale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Axis {
    /// Its first value.
    pub from: f64,
    /// Its last.
    pub to: f64,
    /// What follows a number, such as `MHz`.
    #[serde(default)]
    pub unit: String,
}

impl Axis {
    /// A scale over this range.
    pub fn new(range: Range<f64>, unit: &str) -> Self {
        Self { from: range.start, to: range.end, unit: unit.into() }
    }
}

/// A point of a [`Chart::Map`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Point {
    /// Shown when the pointer is on it.
    pub name: String,
    /// To the right.
    pub x: f64,
    /// Upwards.
    pub y: f64,
    /// Without one, the point is hollow.
    pub value: Option<f32>,
    /// Whether it is drawn in red.
    #[serde(default)]
    pub is_bad: bool,
}
