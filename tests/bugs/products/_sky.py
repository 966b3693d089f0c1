"""A sky that NumPy and astropy simulate, DADA recordings of it, and ways to run the programs."""

import json
import os
import subprocess
import warnings
from pathlib import Path

import astropy.units as u
import numpy as np
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time
from astropy.utils import iers
from scipy import fft

from _harness.processes import Processes

iers.conf.auto_download = False
iers.conf.auto_max_age = None
warnings.simplefilter("ignore")

KAHN = os.environ["KAHN"]
LIGHT = 299_792_458.0
CHUNK = 32_768
DISPERSION = 4.148808e15


class Desk(Processes):
    """A folder with a directory store."""

    def __init__(self):
        super().__init__()
        self.env |= {"KAHN": KAHN, "KAHN_STORE": str(self.dir / "store")}

    def kahn(self, *words, timeout=200, **more):
        return self.execute(KAHN, *words, timeout=timeout, **more)

    def products(self, *words, timeout=200, **more):
        return self.execute("kahn-products", *words, timeout=timeout, **more)

    def status(self, job):
        return json.loads(self.kahn("status", job, "--json").stdout)

    def saved(self, job, sink):
        done = self.kahn("status", job, "--json", check=False)
        return 0 if done.returncode else json.loads(done.stdout)["sinks"][sink]["saved_bytes"]

    def sink(self, job, name, dtype):
        return np.frombuffer(self.kahn("cat", job, name).stdout, dtype)

    def observe(self, name, array, *more):
        return self.kahn("observe", "--array", array, "--name", name, "--workers", 1, "--threads", 3, *more)


def scattered(count, metres, seed=5):
    return (np.random.default_rng(seed).uniform(-metres / 2, metres / 2, (count, 3)) * [1, 1, 0.002]).round(3)


class Sky:
    """Point sources under a turning sky, as antennas with constant gains and their own noise sample them.

    A source is `(ra, dec, flux)`, or `(ra, dec, flux, y)` if it is fully polarised and its Y is `y` times its X.
    """

    def __init__(
        self,
        positions,
        sources,
        *,
        gains=None,
        polarisations=1,
        channels=64,
        rate=2.5e6,
        centre=150e6,
        start="2024-03-05T14:00:00",
        cables=None,
        lower=False,
        seed=1,
    ):
        self.positions, self.sources, self.polarisations = np.array(positions, float), sources, polarisations
        self.inputs, self.channels, self.rate, self.centre = (
            len(positions) * polarisations,
            channels,
            rate,
            centre,
        )
        self.gains = np.ones(self.inputs, complex) if gains is None else np.array(gains, complex)
        self.cables, self.lower = np.zeros(self.inputs) if cables is None else np.array(cables, float), lower
        self.site = EarthLocation(lat=-26.7 * u.deg, lon=116.67 * u.deg, height=377 * u.m)
        self.start, self.random = Time(start, precision=9), np.random.default_rng(seed)

    def zenith(self):
        return round(float(self.start.sidereal_time("apparent", self.site.lon).deg), 2), -26.7

    def direction(self, ra, dec, seconds):
        """East, north and up."""
        frame = AltAz(obstime=self.start + np.asarray(seconds) * u.s, location=self.site)
        at = SkyCoord(ra * u.deg, dec * u.deg).transform_to(frame)
        return np.stack(
            [np.cos(at.alt) * np.sin(at.az), np.cos(at.alt) * np.cos(at.az), np.sin(at.alt)], -1
        ).value

    def noise(self, *shape):
        return self.random.standard_normal((*shape, 2), np.float32).view(np.complex64)[..., 0]

    def pulse(self, ra, dec, time, measure, width, flux):
        """A dispersed pulse whose middle reaches the top channel at that time: its first sample's number, and the samples."""
        top = self.centre + self.rate * (0.5 - 1 / self.channels)
        sweep = DISPERSION * measure * ((self.centre - self.rate / 2) ** -2 - top**-2)
        first, count = (
            int((time - width - 0.05) * self.rate),
            fft.next_fast_len(int((sweep + 2 * width + 0.1) * self.rate)),
        )
        seconds, offsets = (first + np.arange(count)) / self.rate, np.fft.fftfreq(count, 1 / self.rate)
        spectrum = fft.fft(
            self.noise(self.polarisations, count) * (abs(seconds - time) < width / 2) * np.sqrt(flux)
        )
        hertz = self.centre + offsets
        spectrum *= np.exp(2j * np.pi * DISPERSION * measure * (1 / hertz + hertz / top**2))
        leads = (
            np.repeat(self.positions, self.polarisations, axis=0) @ self.direction(ra, dec, time) / LIGHT
            - self.cables
        )
        waves = [
            spectrum[n % self.polarisations] * np.exp(2j * np.pi * hertz * lead)
            for n, lead in enumerate(leads)
        ]
        return first, np.array([fft.ifft(wave.astype(np.complex64)) for wave in waves])

    def chunks(self, count, deviation=16.0, pulses=()):
        """`[input][sample]`, with noise of this deviation in each part at a gain of 1."""
        times = (np.arange(-(-count // CHUNK)) + 0.5) * CHUNK / self.rate
        knots = np.linspace(0, times[-1], 9)
        paths = [self.direction(source[0], source[1], knots) for source in self.sources]
        paths = [
            np.stack([np.polyval(np.polyfit(knots, axis, 3), times) for axis in path.T], -1) for path in paths
        ]
        offsets = np.fft.fftfreq(CHUNK, 1 / self.rate).astype(np.float32)
        places, slopes = np.repeat(self.positions, self.polarisations, axis=0), [None] * len(paths)
        for chunk in range(len(times)):
            spectrum = self.noise(self.inputs, CHUNK)
            for number, (source, path) in enumerate(zip(self.sources, paths)):
                leads = places @ path[chunk] / LIGHT - self.cables
                if slopes[number] is None or abs(leads - slopes[number][0]).max() * self.rate > 0.002:
                    angle = (2 * np.pi * leads).astype(np.float32)[:, None] * offsets
                    slopes[number] = leads, (np.cos(angle) + 1j * np.sin(angle)).astype(np.complex64)
                turn = np.sqrt(source[2]) * np.exp(2j * np.pi * self.centre * leads)
                if len(source) > 3:
                    turn[1::2] *= source[3]
                waves = self.noise(1 if len(source) > 3 else self.polarisations, CHUNK)
                for pol in range(self.polarisations):
                    own = slice(pol, None, self.polarisations)
                    spectrum[own] += (
                        slopes[number][1][own]
                        * waves[pol % len(waves)]
                        * turn[own, None].astype(np.complex64)
                    )
            samples = fft.ifft(spectrum, norm="ortho")
            for first, waves in pulses:
                low, high = max(first, chunk * CHUNK), min(first + waves.shape[1], (chunk + 1) * CHUNK)
                if low < high:
                    samples[:, low - chunk * CHUNK : high - chunk * CHUNK] += waves[
                        :, low - first : high - first
                    ]
            samples *= (self.gains * deviation).astype(np.complex64)[:, None]
            yield samples.conj() if self.lower else samples

    def record(self, folder, count, **more):
        """Writes `N.dada` for each antenna, and returns their paths."""
        folder.mkdir(parents=True)
        count = -(-count // CHUNK) * CHUNK
        header = {
            "HDR_VERSION": "1.0",
            "HDR_SIZE": 4096,
            "NBIT": 8,
            "NDIM": 2,
            "NCHAN": 1,
            "NPOL": self.polarisations,
            "FREQ": self.centre / 1e6,
            "BW": (-1 if self.lower else 1) * self.rate / 1e6,
            "TSAMP": 1e6 / self.rate,
            "UTC_START": self.start.strftime("%Y-%m-%d-%H:%M:%S"),
            "OBS_OFFSET": 0,
            "FILE_SIZE": count * 2 * self.polarisations,
        }
        paths = [folder / f"{number}.dada" for number in range(len(self.positions))]
        files = [path.open("wb") for path in paths]
        for file in files:
            file.write(
                "".join(f"{key} {value}\n" for key, value in header.items()).encode().ljust(4096, b"\0")
            )
        for samples in self.chunks(count, **more):
            codes = (
                np.rint(np.ascontiguousarray(samples, np.complex64).view(np.float32))
                .clip(-127, 127)
                .astype(np.int8)
            )
            for file, own in zip(files, codes.reshape(len(files), self.polarisations, CHUNK, 2)):
                file.write(own.transpose(1, 0, 2).tobytes())
        for file in files:
            file.close()
        return paths

    def array_file(self, path, recordings, *, model=None, beams=None, top="", each=None):
        model = self.sources if model is None else model
        lines = [
            "latitude = -26.7",
            "longitude = 116.67",
            "height = 377.0",
            f"ut1_offset = {float(self.start.delta_ut1_utc)}",
            f"polarisations = {self.polarisations}",
            f"channels = {self.channels}",
            top,
            "sources = [" + ", ".join(f"{{ ra = {s[0]}, dec = {s[1]}, flux = {s[2]} }}" for s in model) + "]",
            "beams = ["
            + ", ".join(f"{{ ra = {b[0]}, dec = {b[1]} }}" for b in beams or [self.zenith()])
            + "]",
            "antennas = [",
        ]
        for number, (position, recording) in enumerate(zip(self.positions.tolist(), recordings)):
            keys = [f"position = {position}", f'input = {{ kind = "recording", path = "{recording}" }}']
            lines.append("  { " + ", ".join(keys + ([each[number]] if each and each[number] else [])) + " },")
        Path(path).write_text("\n".join([*lines, "]", ""]))
        return path

    def visibility(self, data, sources=None):
        """What pyuvdata's `data_array[:, :, 0]` should be, with no phase centre."""
        seconds = (Time(data.time_array, format="jd") - self.start).sec
        unique, which = np.unique(seconds, return_inverse=True)
        total = 0
        for ra, dec, flux, *_ in sources or self.sources:
            metres = (data.uvw_array * self.direction(ra, dec, unique)[which]).sum(axis=1)
            total = total + flux * np.exp(2j * np.pi * metres[:, None] * data.freq_array / LIGHT)
        return total


def read_uvh5(path):
    from pyuvdata import UVData

    return UVData.from_file(str(path))
