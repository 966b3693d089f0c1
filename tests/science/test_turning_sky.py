"""Feeds an array the voltages of a real star, with phases from astropy, and sees that kahn follows it."""

import subprocess

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time

BLOCK, BLOCKS, INTEGRATION, RATE, FLUX = 262_144, 64, 8, 2.5e6, 0.5
START, LATITUDE, LONGITUDE, RA, DEC = "2025-01-05T14:00:00", -26.7, 116.67, 69.32, -47.25
POSITIONS = np.array([[0, 0, 0], [900, 40, 3], [-700, 500, 0], [100, -800, -2]])


def paths(seconds):
    """How many metres nearer to the star each antenna is than the site, by time."""
    site = EarthLocation(lat=LATITUDE * units.deg, lon=LONGITUDE * units.deg)
    frame = AltAz(location=site, obstime=Time(START) + seconds * units.s)
    seen = SkyCoord(RA * units.deg, DEC * units.deg).transform_to(frame)
    north, east, up = seen.cartesian.xyz.value
    return POSITIONS @ np.array([east, north, up])


@pytest.fixture(scope="module")
def night(kahn, tmp_path_factory):
    folder, random = tmp_path_factory.mktemp("night"), np.random.default_rng(1)
    frequencies = 150e6 + np.fft.fftfreq(BLOCK, 1 / RATE)
    feeds = [[] for _ in POSITIONS]
    for metres in paths((np.arange(BLOCKS) + 0.5) * BLOCK / RATE).T:
        star = np.fft.fft(random.normal(0, 16 * FLUX**0.5, 2 * BLOCK).view(complex))
        for feed, path in zip(feeds, metres, strict=True):
            delayed = np.fft.ifft(star * np.exp(2j * np.pi * frequencies * path / 299_792_458))
            feed.append((delayed.view(float) + random.normal(0, 16, 2 * BLOCK)).round().astype("i1"))
    antennas = ", ".join(f'{{ position = {at.tolist()}, input = {{ kind = "live" }} }}' for at in POSITIONS)
    (folder / "array.toml").write_text(
        "centre_frequency = 150e6\n"
        f"latitude = {LATITUDE}\nlongitude = {LONGITUDE}\nstart = {START}Z\nantennas = [{antennas}]\n"
        f"sources = [{{ ra = {RA}, dec = {DEC}, flux = {FLUX} }}]\nbeams = [{{ ra = {RA}, dec = {DEC} }}]\n"
    )

    def call(words, **options):
        return subprocess.run(
            [kahn, *words.split()], cwd=folder, check=True, stdout=subprocess.PIPE, **options
        )

    observe = f"observe --array array.toml --integration {INTEGRATION}"
    (folder / "night.json").write_bytes(call(f"{observe} --print").stdout)
    call("submit night.json --store store")
    for number, feed in enumerate(feeds):
        call(f"feed observation antenna_{number} --store store", input=np.concatenate(feed).tobytes())
    call(f"{observe} --workers 2 --threads 1 --store store")
    return lambda sink, dtype: np.frombuffer(call(f"cat observation {sink} --store store").stdout, dtype)


def test_gains_stay_still_while_the_fringes_turn(night):
    middles = np.array([0.5, BLOCKS / INTEGRATION - 0.5]) * INTEGRATION * BLOCK / RATE
    fringe_turns = 2 * np.pi * 150e6 * np.diff(paths(middles))[:, 0] / 299_792_458
    assert np.abs(fringe_turns).max() > 0.8
    gains = night("gains", np.complex64).reshape(-1, len(POSITIONS), 256)[..., 1:]
    relative = gains * gains[:, :1].conj()
    # Phases that are right in every channel leave no slope across the band.
    assert np.abs(relative.mean(axis=2)).min() > 0.9
    phases = np.angle(relative.mean(axis=2))
    assert np.abs(phases[-1] - phases[0]).max() < 0.02
    # Three arcseconds on the longest baseline.
    assert np.abs(phases).max() < 0.04


def test_the_beam_stays_on_the_star(night):
    powers = night("beam_0", np.float32).reshape(BLOCKS // INTEGRATION, -1, 256)[..., 1:].mean(axis=(1, 2))
    antennas = len(POSITIONS)
    coherent = 16 * 52**2 * 2 * 9**2 * (antennas + antennas**2 * FLUX)
    # Solutions are applied from the third integration on.
    assert np.abs(powers[2:] / coherent - 1).max() < 0.05
