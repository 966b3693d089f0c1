"""The J2000 position that a direction was made from.

This undoes `Site::direction` of the `radio` crate step by step. A better model would not do: its position would differ
from the stated one by up to 0.1 arcsecond, differently each night, and tools would take the nights for two fields.
"""

import cmath
import math

import erfa
import numpy as np
from numpy.typing import NDArray

from .manifest import Site

J2000 = 946_728_000.0
SPEED_OVER_LIGHT = 9.9365e-5

X, Y, Z = [1, 2], [0, 2], [0, 1]
"""The axes of rotation, each as the two coordinates that it mixes."""


def as_stated(site: Site, direction: NDArray[np.float64]) -> NDArray[np.float64]:
    """A J2000 unit vector, from one that is east, north and up at the site's start."""
    days = (site.start - J2000) / 86_400
    centuries = days / 36_525
    zeta, z, theta = (
        (linear + square * centuries) * centuries / 3600
        for linear, square in [(2306.2181, 0.30188), (2306.2181, 1.09468), (2004.3109, -0.42665)]
    )
    obliquity, sun = 23.439_291 - 0.013_004 * centuries, 280.466_5 + 36_000.769_8 * centuries
    node, moon = 125.044_52 - 1_934.136_261 * centuries, 218.316_5 + 481_267.881_3 * centuries
    nutation = [
        (node, -17.20, 9.20),
        (2 * sun, -1.32, 0.57),
        (2 * moon, -0.23, 0.10),
        (2 * node, 0.21, -0.09),
    ]
    in_longitude = sum(sine * _turn(angle).imag / 3600 for angle, sine, _ in nutation)
    in_obliquity = sum(cosine * _turn(angle).real / 3600 for angle, _, cosine in nutation)
    mean_sidereal = 280.460_618_37 + 360.985_647_366_29 * (days + (site.ut1_offset or 0) / 86_400)
    sidereal = mean_sidereal + in_longitude * _turn(obliquity).real + site.longitude

    turns = [(Z, in_longitude), (X, obliquity + in_obliquity), (Z, -sidereal), (Y, -site.latitude)]
    apparent = _turned_back(erfa.pn(direction)[1][[2, 0, 1]], turns)
    sun += 1.915 * _turn(357.529 + 35_999.05 * centuries).imag
    heading = (_turn(sun - 90) + 0.0167 * _turn(102.94 + 90)) * SPEED_OVER_LIGHT
    velocity = np.array([heading.real, heading.imag, 0])
    along = apparent @ velocity
    ecliptic = apparent * (along + math.sqrt(1 + along**2 - velocity @ velocity)) - velocity
    return _turned_back(ecliptic, [(Z, zeta), (Y, theta), (Z, z), (X, -obliquity)])


def _turn(degrees: float) -> complex:
    return cmath.rect(1, math.tau * math.remainder(degrees / 360, 1))


def _turned_back(vector: NDArray[np.float64], turns: list[tuple[list[int], float]]) -> NDArray[np.float64]:
    vector = vector.copy()
    for axes, degrees in reversed(turns):
        turned = complex(*vector[axes]) / _turn(degrees)
        vector[axes] = turned.real, turned.imag
    return vector
