//! Where and when an array observes, and so where the stars are.

use kahn_process::prelude::*;
use num_complex::Complex64;

use crate::sky::{Direction, phasor};

/// Noon on 1 January 2000, in Unix seconds.
const J2000: f64 = 946_728_000.0;

/// The middle of the array, and the time of the first sample.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// Degrees north.
    pub latitude: f64,
    /// Degrees east.
    pub longitude: f64,
    /// Metres above the ellipsoid.
    pub height: f64,
    /// Unix seconds.
    pub start: f64,
    /// UT1 less UTC, in seconds. Each second turns the sky by 15 arcseconds.
    #[serde(default)]
    pub ut1_offset: f64,
    /// By how many seconds that may be wrong, if nobody gave it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ut1_error: Option<f64>,
}

impl Site {
    /// Leap seconds keep UT1 within this many seconds of UTC.
    pub const MOST_UT1_OFFSET: f64 = 0.9;

    /// The north celestial pole.
    pub fn pole(self) -> Direction {
        let latitude = phasor(self.latitude / 360.0);
        [0.0, latitude.re, latitude.im]
    }

    /// Where J2000 coordinates, in degrees, appear at the start, to an arcsecond. It applies precession (IAU 1976),
    /// annual aberration, the four largest terms of nutation, and apparent sidereal time, but no refraction.
    /// The Python package's `stated.py` undoes just these steps.
    pub fn direction(self, right_ascension: f64, declination: f64) -> Direction {
        let days = (self.start - J2000) / 86_400.0;
        let centuries = days / 36_525.0;
        let [zeta, z, theta] = [(2306.2181, 0.30188), (2306.2181, 1.09468), (2004.3109, -0.42665)]
            .map(|(linear, square)| (linear + square * centuries) * centuries / 3600.0);
        let obliquity = 23.439_291 - 0.013_004 * centuries;
        let [in_longitude, in_obliquity] = nutation(centuries);
        let mean_sidereal = 280.460_618_37 + 360.985_647_366_29 * (days + self.ut1_offset / 86_400.0);
        let sidereal = mean_sidereal + in_longitude * turn(obliquity).re + self.longitude;

        let turns = [(Y, declination), (Z, right_ascension + zeta), (Y, theta), (Z, z), (X, -obliquity)];
        let ecliptic = aberrated(turns.into_iter().fold([1.0, 0.0, 0.0], rotated), centuries);
        let turns = [(Z, in_longitude), (X, obliquity + in_obliquity), (Z, -sidereal), (Y, -self.latitude)];
        let [up, east, north] = turns.into_iter().fold(ecliptic, rotated);
        [east, north, up]
    }
}

/// The axes of rotation, each as the two coordinates that it mixes. A positive angle turns the first towards the second.
const X: [usize; 2] = [1, 2];
const Y: [usize; 2] = [0, 2];
const Z: [usize; 2] = [0, 1];

fn turn(degrees: f64) -> Complex64 {
    phasor(degrees / 360.0)
}

fn rotated(mut vector: Direction, ([from, to], degrees): ([usize; 2], f64)) -> Direction {
    let turned = Complex64::new(vector[from], vector[to]) * turn(degrees);
    (vector[from], vector[to]) = (turned.re, turned.im);
    vector
}

/// The Sun's mean longitude, in degrees.
fn mean_sun(centuries: f64) -> f64 {
    280.466_5 + 36_000.769_8 * centuries
}

/// In longitude and in obliquity, in degrees.
fn nutation(centuries: f64) -> [f64; 2] {
    let (node, moon) = (125.044_52 - 1_934.136_261 * centuries, 218.316_5 + 481_267.881_3 * centuries);
    let terms = [
        (node, -17.20, 9.20),
        (2.0 * mean_sun(centuries), -1.32, 0.57),
        (2.0 * moon, -0.23, 0.10),
        (2.0 * node, 0.21, -0.09),
    ];
    let add = |[longitude, obliquity]: [f64; 2], (angle, sine, cosine): (f64, f64, f64)| {
        [longitude + sine * turn(angle).im / 3600.0, obliquity + cosine * turn(angle).re / 3600.0]
    };
    terms.into_iter().fold([0.0; 2], add)
}

/// Tilts a direction in ecliptic coordinates towards where the Earth is going.
fn aberrated([x, y, z]: Direction, centuries: f64) -> Direction {
    const SPEED_OVER_LIGHT: f64 = 9.9365e-5;
    let anomaly = 357.529 + 35_999.05 * centuries;
    let sun = mean_sun(centuries) + 1.915 * turn(anomaly).im;
    let velocity = (turn(sun - 90.0) + 0.0167 * turn(102.94 + 90.0)) * SPEED_OVER_LIGHT;
    let tilted = [x + velocity.re, y + velocity.im, z];
    tilted.map(|part| part / tilted.iter().map(|part| part * part).sum::<f64>().sqrt())
}
