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
}

impl Site {
    /// The north celestial pole.
    pub fn pole(self) -> Direction {
        let latitude = phasor(self.latitude / 360.0);
        [0.0, latitude.re, latitude.im]
    }

    /// Where J2000 coordinates, in degrees, are at the start. It applies precession (IAU 1976) and mean sidereal
    /// time; nutation and aberration, which it leaves out, come to under an arcminute.
    pub fn direction(self, right_ascension: f64, declination: f64) -> Direction {
        let days = (self.start - J2000) / 86_400.0;
        let centuries = days / 36_525.0;
        let [zeta, z, theta] = [(2306.2181, 0.30188), (2306.2181, 1.09468), (2004.3109, -0.42665)]
            .map(|(linear, square)| (linear + square * centuries) * centuries / 3600.0);
        let sidereal = 280.460_618_37 + 360.985_647_366_29 * days + self.longitude;
        let turn = |degrees: f64| phasor(degrees / 360.0);

        let equatorial = turn(right_ascension + zeta) * turn(declination).re;
        let tilted = Complex64::new(equatorial.re, turn(declination).im) * turn(theta);
        // Its parts point to the meridian and to the east.
        let local = Complex64::new(tilted.re, equatorial.im) * turn(z - sidereal);
        let up_and_north = Complex64::new(local.re, tilted.im) * turn(-self.latitude);
        [local.im, up_and_north.im, up_and_north.re]
    }
}
