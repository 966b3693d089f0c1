"""Times and coordinates as file formats want them. No table is needed: TT is taken to be UTC."""

import math
from typing import cast

import erfa
import numpy as np
from numpy.typing import NDArray

from .manifest import Manifest, Site
from .stated import as_stated

UNIX_EPOCH_MJD = 40_587


def modified_julian_date(site: Site, seconds: float) -> float:
    """In UTC, `seconds` after the first sample."""
    return float(UNIX_EPOCH_MJD + (site.start + seconds) / erfa.DAYSEC)


def julian_date(site: Site, seconds: float) -> float:
    return float(erfa.DJM0 + modified_julian_date(site, seconds))


def sidereal_time(site: Site, seconds: float) -> float:
    """The local sidereal time, in radians: apparent, or mean if the manifest's directions are."""
    formula = erfa.gmst82 if site.ut1_offset is None else erfa.gst94
    greenwich = formula(erfa.DJM0, modified_julian_date(site, seconds + (site.ut1_offset or 0)))
    return float(erfa.anp(greenwich + np.radians(site.longitude)))


def earth_axes(site: Site) -> NDArray[np.float64]:
    """East, north and up at the site, as rows of Earth-fixed coordinates."""
    longitude, latitude = np.radians([site.longitude, site.latitude])
    east, up = erfa.s2c(longitude + np.pi / 2, 0), erfa.s2c(longitude, latitude)
    return np.array([east, np.cross(up, east), up])


def _celestial_axes(site: Site, seconds: float) -> NDArray[np.float64]:
    """East, north and up at the site, as rows of J2000 coordinates."""
    formula = erfa.pmat76 if site.ut1_offset is None else erfa.pnm80
    precession = formula(erfa.DJM0, modified_julian_date(site, seconds))
    rotation = erfa.rz(sidereal_time(site, seconds) - np.radians(site.longitude), precession)
    return np.asarray(earth_axes(site) @ rotation)


def direction_at(manifest: Manifest, direction: NDArray[np.float64], seconds: float) -> NDArray[np.float64]:
    """Where one of the manifest's directions, or each row of several, is `seconds` after the first sample."""
    if manifest.is_seeded:
        return direction
    return direction @ _celestial_axes(manifest.site, 0) @ _celestial_axes(manifest.site, seconds).T


def horizontal(manifest: Manifest, direction: NDArray[np.float64], seconds: float) -> tuple[float, float]:
    """Its azimuth, from north through east, and its elevation then, in degrees."""
    east, north, up = direction_at(manifest, direction, seconds)
    return math.degrees(math.atan2(east, north)) % 360, math.degrees(math.atan2(up, math.hypot(east, north)))


def equatorial(site: Site, direction: NDArray[np.float64]) -> tuple[float, float]:
    """The J2000 right ascension and declination, in degrees, of one of the manifest's directions."""
    celestial = (
        direction @ _celestial_axes(site, 0) if site.ut1_offset is None else as_stated(site, direction)
    )
    # Rounding gives back the very numbers that were stated. A pole has no right ascension, and gets 0.
    right_ascension, declination = (round(float(angle), 9) for angle in np.degrees(erfa.c2s(celestial)))
    return round(right_ascension % 360, 9) * (abs(declination) < 90), declination


def phase_frame(manifest: Manifest, seconds: float) -> tuple[NDArray[np.float64], float, float, float]:
    """The phase centre's `u`, `v` and `w` as rows of east, north and up, where `v` points to the north of J2000.

    After them come its apparent right ascension and declination, and the angle of `v` from the north of the day.
    """
    site, centre = manifest.site, cast(NDArray[np.float64], manifest.phase_centre)
    w = direction_at(manifest, centre, seconds)
    # Near a pole, aberration moves the centre to quite another right ascension than the stated one.
    stated = equatorial(site, centre)[0]
    east = _celestial_axes(site, 0) @ erfa.s2c(math.radians(stated + 90), 0)
    v = np.cross(w, direction_at(manifest, east, seconds))
    v /= np.linalg.norm(v)
    u, present_east = np.cross(v, w), np.cross(earth_axes(site)[:, 2], w)
    longitude, declination = erfa.c2s(w @ earth_axes(site))
    right_ascension = erfa.anp(sidereal_time(site, seconds) + longitude - np.radians(site.longitude))
    return np.array([u, v, w]), right_ascension, declination, np.arctan2(v @ present_east, u @ present_east)
