//! Places on the WGS 84 ellipsoid, and the Earth-centred coordinates of the ITRF.

use kahn_process::Result;

use super::angle::Angle;
use crate::sky::{Position, phasor};

const EQUATORIAL_RADIUS: f64 = 6_378_137.0;
const FLATTENING: f64 = 1.0 / 298.257_223_563;
const ECCENTRICITY_SQUARED: f64 = FLATTENING * (2.0 - FLATTENING);

/// Degrees north and east, and metres above the ellipsoid.
#[derive(Clone, Copy)]
pub struct Place {
    pub latitude: f64,
    pub longitude: f64,
    pub height: f64,
}

/// The distance from the ellipsoid to the Earth's axis along the vertical, for the sine of a latitude.
fn vertical_radius(sine: f64) -> f64 {
    EQUATORIAL_RADIUS / (1.0 - ECCENTRICITY_SQUARED * sine * sine).sqrt()
}

impl Place {
    pub fn new(latitude: &Angle, longitude: &Angle, height: f64) -> Result<Self> {
        Ok(Self {
            latitude: latitude.degrees("latitude", 90.0, "NS")?,
            longitude: longitude.degrees("longitude", 360.0, "EW")?,
            height,
        })
    }

    pub fn at([x, y, z]: [f64; 3]) -> Self {
        let axial = libm::hypot(x, y);
        // Each round gains two digits.
        let raised = |latitude: f64| {
            z + ECCENTRICITY_SQUARED * vertical_radius(libm::sin(latitude)) * libm::sin(latitude)
        };
        let latitude = (0..8).fold(0.0, |latitude, _| libm::atan2(raised(latitude), axial));
        let height = libm::hypot(raised(latitude), axial) - vertical_radius(libm::sin(latitude));
        Self { latitude: latitude.to_degrees(), longitude: libm::atan2(y, x).to_degrees(), height }
    }

    pub fn itrf(self) -> [f64; 3] {
        let (latitude, longitude) = (phasor(self.latitude / 360.0), phasor(self.longitude / 360.0));
        let radius = vertical_radius(latitude.im);
        let across = longitude * (radius + self.height) * latitude.re;
        [across.re, across.im, (radius * (1.0 - ECCENTRICITY_SQUARED) + self.height) * latitude.im]
    }

    /// Where a point is from here, to a tenth of a millimetre, which keeps the network's file small.
    pub fn position_of(self, itrf: [f64; 3]) -> Position {
        let here = self.itrf();
        self.turned([0, 1, 2].map(|axis| itrf[axis] - here[axis]))
    }

    /// The same for a point that is given from here, along the ITRF's axes.
    pub fn turned(self, [x, y, z]: [f64; 3]) -> Position {
        let (latitude, longitude) = (phasor(self.latitude / 360.0), phasor(self.longitude / 360.0));
        let outwards = x * longitude.re + y * longitude.im;
        let east = y * longitude.re - x * longitude.im;
        [east, z * latitude.re - outwards * latitude.im, z * latitude.im + outwards * latitude.re]
            .map(|metres| (metres * 1e4).round() / 1e4)
    }
}
