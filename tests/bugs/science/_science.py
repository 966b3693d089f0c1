"""A sky that is simulated outside kahn, recordings of it that `baseband` writes, and ways to run the programs."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import warnings
from pathlib import Path

import astropy.units as u
import numpy as np
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time
from astropy.utils import iers

iers.conf.auto_download = False
iers.conf.auto_max_age = None
warnings.simplefilter("ignore")

KAHN = os.environ["KAHN"]
LIGHT = 299_792_458.0
CHUNK = 32_768


@contextlib.contextmanager
def folder():
    with tempfile.TemporaryDirectory(prefix="kahn-sky-") as name:
        yield Path(name)


def run(*words, cwd=None, check=True, timeout=250, **more):
    done = subprocess.run(
        list(map(str, words)), cwd=cwd, capture_output=True, text=True, timeout=timeout, **more
    )
    if check and done.returncode:
        raise RuntimeError(f"{' '.join(map(str, words))} exited {done.returncode}:\n{done.stderr[-2000:]}")
    return done


def kahn(*words, **more):
    return run(KAHN, *words, **more)


def products(*words, **more):
    return run("kahn-products", *words, **more)


def status(job, cwd):
    return json.loads(kahn("status", job, "--json", cwd=cwd).stdout)


def sink(job, name, dtype, cwd):
    done = subprocess.run([KAHN, "cat", job, name], cwd=cwd, capture_output=True, check=True)
    return np.frombuffer(done.stdout, dtype)


@contextlib.contextmanager
def started(*words, cwd, log="log.txt"):
    with open(Path(cwd, log), "ab") as file:
        child = subprocess.Popen([KAHN, *map(str, words)], cwd=cwd, stdout=file, stderr=file)
    try:
        yield child
    finally:
        if child.poll() is None:
            child.kill()
        child.wait()


def until(condition, seconds=120):
    end = time.time() + seconds
    while time.time() < end:
        with contextlib.suppress(RuntimeError, KeyError):
            if found := condition():
                return found
        time.sleep(0.1)
    raise TimeoutError("the job did not get that far")


def saved(job, name, cwd):
    return status(job, cwd)["sinks"][name]["saved_bytes"]


def verdict(wrong, right):
    print(f"WRONG: {wrong}" if wrong else f"RIGHT: {right}")
    sys.exit(1 if wrong else 0)


def read_uvh5(path):
    from pyuvdata import UVData

    return UVData.from_file(str(path))


class Sky:
    """Point sources under a turning sky, as antennas with constant gains and their own noise sample them.

    A source is `(ra, dec, flux)`, or `(ra, dec, flux, y)` if it is fully polarised and its Y is `y` times its X.
    """

    def __init__(
        self,
        positions,
        sources,
        *,
        rate=2.5e6,
        centre=150e6,
        lower=False,
        polarisations=1,
        gains=None,
        cables=None,
        latitude=-26.7,
        longitude=116.67,
        height=377.0,
        start="2024-03-05T14:00:00",
        seed=1,
    ):
        self.positions, self.sources = np.array(positions, float), sources
        self.rate, self.centre, self.lower, self.polarisations = rate, centre, lower, polarisations
        self.inputs = len(positions) * polarisations
        self.gains = np.ones(self.inputs, complex) if gains is None else np.array(gains, complex)
        self.cables = np.zeros(self.inputs) if cables is None else np.array(cables, float)
        self.latitude, self.longitude, self.height = latitude, longitude, height
        self.site = EarthLocation(lat=latitude * u.deg, lon=longitude * u.deg, height=height * u.m)
        self.start, self.random = Time(start, precision=9), np.random.default_rng(seed)

    def zenith(self):
        return round(
            float(self.start.sidereal_time("apparent", self.longitude * u.deg).deg), 2
        ), self.latitude

    def direction(self, ra, dec, seconds):
        """East, north and up."""
        frame = AltAz(obstime=self.start + np.asarray(seconds) * u.s, location=self.site)
        at = SkyCoord(ra * u.deg, dec * u.deg).transform_to(frame)
        return np.stack(
            [np.cos(at.alt) * np.sin(at.az), np.cos(at.alt) * np.cos(at.az), np.sin(at.alt)], -1
        ).value

    def noise(self, *shape):
        return self.random.standard_normal((*shape, 2), np.float32).view(np.complex64)[..., 0]

    def samples(self, count, deviation=16.0):
        """`[input][sample]`, with noise of this deviation in each part at a gain of 1."""
        from scipy import fft

        chunks = -(-count // CHUNK)
        times = (np.arange(chunks) + 0.5) * CHUNK / self.rate
        knots = np.linspace(0, times[-1], 9)
        paths = [self.direction(source[0], source[1], knots) for source in self.sources]
        paths = [
            np.stack([np.polyval(np.polyfit(knots, axis, 3), times) for axis in path.T], -1) for path in paths
        ]
        offsets = np.fft.fftfreq(CHUNK, 1 / self.rate).astype(np.float32)
        places = np.repeat(self.positions, self.polarisations, axis=0)
        out = np.empty((self.inputs, chunks * CHUNK), np.complex64)
        slopes = [None] * len(paths)
        for chunk in range(chunks):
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
            scale = (self.gains * deviation).astype(np.complex64)[:, None]
            out[:, chunk * CHUNK :][:, :CHUNK] = fft.ifft(spectrum, norm="ortho") * scale
        return out[:, :count].conj() if self.lower else out[:, :count]

    def write_dada(self, path, streams, **more):
        """`streams` is `[polarisation][sample]`."""
        from baseband import dada

        more = {"time": self.start, "samples_per_frame": streams.shape[1], **more}
        header = dada.DADAHeader.fromvalues(
            sample_rate=self.rate * u.Hz,
            npol=len(streams),
            nchan=1,
            bps=8,
            complex_data=np.iscomplexobj(streams),
            sideband=not self.lower,
            **more,
        )
        header["FREQ"] = self.centre / 1e6
        with dada.open(str(path), "ws", header0=header, squeeze=False) as file:
            file.write(streams.T[:, :, None])

    def write_vdif(self, path, streams, bits=8, frame=4000, **more):
        """`streams` is `[thread][sample]`, with a deviation of about 1, as `baseband` wants."""
        from baseband import vdif

        is_complex = np.iscomplexobj(streams)
        more = {"time": self.start, "edv": 1, **more}
        with vdif.open(
            str(path),
            "ws",
            sample_rate=self.rate * (1 if is_complex else 2) * u.Hz,
            nthread=len(streams),
            nchan=1,
            bps=bits,
            complex_data=is_complex,
            samples_per_frame=frame,
            squeeze=False,
            **more,
        ) as file:
            file.write(streams[:, : streams.shape[1] // frame * frame].T[:, :, None])

    def array_file(self, path, inputs, *, model=None, beams=None, top="", each=None, end=""):
        """`inputs` has each antenna's file, or its whole `input`, or is None for generators."""
        model = self.sources if model is None else model
        lines = [
            f"latitude = {self.latitude}",
            f"longitude = {self.longitude}",
            f"height = {self.height}",
            f"ut1_offset = {float(self.start.delta_ut1_utc)}",
            f"polarisations = {self.polarisations}",
            f"centre_frequency = {self.centre}",
            f'sideband = "{"lower" if self.lower else "upper"}"',
            top,
            "sources = [" + ", ".join(f"{{ ra = {s[0]}, dec = {s[1]}, flux = {s[2]} }}" for s in model) + "]",
            "beams = ["
            + ", ".join(f"{{ ra = {b[0]}, dec = {b[1]} }}" for b in beams or [self.zenith()])
            + "]",
            "antennas = [",
        ]
        for number, position in enumerate(self.positions):
            keys = [f"position = {[float(metres) for metres in position]}"]
            if inputs:
                given = str(inputs[number])
                keys.append(
                    f"input = {given}"
                    if given[0] in "{["
                    else f'input = {{ kind = "recording", path = "{given}" }}'
                )
            lines.append("  { " + ", ".join(keys + ([each[number]] if each else [])) + " },")
        Path(path).write_text("\n".join([*lines, "]", end, ""]))

    def visibility(self, data, sources=None):
        """What pyuvdata's `data_array[:, :, 0]` should be for unpolarised sources, with no phase centre."""
        seconds = (Time(data.time_array, format="jd") - self.start).sec
        unique, which = np.unique(seconds, return_inverse=True)
        total = 0
        for ra, dec, flux, *_ in sources or self.sources:
            metres = (data.uvw_array * self.direction(ra, dec, unique)[which]).sum(axis=1)
            total = total + flux * np.exp(2j * np.pi * metres[:, None] * data.freq_array / LIGHT)
        return total


def scattered(count, metres, seed=5):
    places = np.random.default_rng(seed).uniform(-metres / 2, metres / 2, (count, 3)) * [1, 1, 0.002]
    return places.round(3)
