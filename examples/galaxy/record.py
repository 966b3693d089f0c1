"""Records what the antennas of array.toml hear, with a quarter of their power in the Galactic plane.

python record.py
kahn observe --array array.toml --input . --name scan
kahn-products gains scan scan.calfits

kahn observe --array array.toml --input . --name night --pace 1 &
kahn set night --gains scan.calfits --mask 10-12
"""

import tomllib
from contextlib import ExitStack
from pathlib import Path

import astropy.units as u
import numpy as np
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time
from astropy.utils import iers
from baseband import vdif

LIGHT_SPEED = 299_792_458
SHARE = 0.25
STEPS, SPECTRA = 12, 8192

iers.conf.auto_download, iers.conf.auto_max_age = False, None
array = tomllib.loads(Path("array.toml").read_text())
(source,), rate, channels = array["sources"], array["sample_rate"], array["channels"]
places = np.array([antenna["position"] for antenna in array["antennas"]])
site, start = (
    EarthLocation.from_geodetic(array["longitude"], array["latitude"]),
    Time(array["start"]),
)

longitudes, latitudes = np.mgrid[-180:180, -9:10].reshape(2, -1)
brightness = np.exp(-((latitudes / 3) ** 2) / 2) * (
    1 + 4 * np.exp(-((longitudes / 35) ** 2) / 2)
)
plane = SkyCoord(longitudes * u.deg, latitudes * u.deg, frame="galactic").icrs
sky = SkyCoord(
    np.r_[source["ra"], plane.ra.deg] * u.deg,
    np.r_[source["dec"], plane.dec.deg] * u.deg,
)

random = np.random.default_rng(1)
gains = np.exp(2j * np.pi * random.random(len(places)))
layout = {
    "sample_rate": rate * u.Hz,
    "samples_per_frame": 1024,
    "complex_data": True,
    "bps": 8,
    "edv": 0,
}
with ExitStack() as stack:
    files = [
        stack.enter_context(
            vdif.open(f"antenna_{n}.vdif", "ws", time=start, station=n, **layout)
        )
        for n in range(len(places))
    ]
    for step in range(STEPS):
        middle = start + (step + 0.5) * SPECTRA * channels / rate * u.s
        north, east, up = sky.transform_to(
            AltAz(obstime=middle, location=site)
        ).cartesian.xyz.value
        seen = brightness * up[1:].clip(0) ** 1.6
        fluxes = np.r_[source["flux"], SHARE * seen / seen.sum()]
        leads = places @ np.array([east, north, up])[:, fluxes > 0] / LIGHT_SPEED
        spectra = np.empty((len(places), SPECTRA, channels), np.complex64)
        for channel, offset in enumerate(np.fft.fftfreq(channels, 1 / rate)):
            heard = (
                np.exp(2j * np.pi * (array["centre_frequency"] + offset) * leads)
                * fluxes[fluxes > 0] ** 0.5
            )
            covariance = heard @ heard.conj().T + np.eye(len(places)) * (
                1 - fluxes.sum()
            )
            mixing = (gains[:, None] * np.linalg.cholesky(covariance)).astype(
                np.complex64
            )
            noise = random.standard_normal((len(places), 2 * SPECTRA), np.float32).view(
                np.complex64
            )
            spectra[..., channel] = mixing @ noise
        for file, own in zip(files, spectra, strict=True):
            # baseband's unit is 35.5 steps, and kahn's gain of 1 is a deviation of 16.
            file.write(np.fft.ifft(own, norm="ortho").ravel() * 16 / 35.5)
