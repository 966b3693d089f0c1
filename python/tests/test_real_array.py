"""Arrays as observatories describe them, with stages of their own, through to the products."""

import os
import re
import resource
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time
from pyuvdata import UVData
from pyuvdata.utils import ECEF_from_ENU
from your.formats.pysigproc import SigprocFile

import kahn
from kahn.radio import Observation, Tap, observation_network
from kahn.radio.filterbank import write_filterbanks
from kahn.radio.imaging import sky_image
from kahn.radio.uvh5 import write_uvh5

pytestmark = pytest.mark.filterwarnings("error::UserWarning")

PAGE = Path(__file__).resolve().parents[2] / "docs/changing.md"
START = Time("2024-01-05T14:00:00")
SITE = EarthLocation.from_geodetic(116.67, -26.7, 377)
TARGET = SkyCoord("05h34m31.9s", "+22d00m52s")
RATE, CENTRE, BLOCK = 10e6, 408e6, 262_144
ARRAY = f"""
latitude = "26°42′ S"
longitude = "116:40:12"
height = 377
start = {START.isot}Z
sample_rate = {RATE}
centre_frequency = {CENTRE}
polarisations = 2
antennas = "antennas.csv"
phase_centre = {{ ra = "05:34:31.9", dec = "+22:00:52" }}
beams = [{{ ra = "5h34m31.9s", dec = "22d00m52s" }}]
"""


def describe(directory, settings, positions, **columns):
    """An array file, and a table in ITRF coordinates as a German Excel saves it."""
    x, y, z = ECEF_from_ENU(positions, center_loc=SITE).round(4).T
    count = range(len(positions))
    columns |= {"Name": [f"Süd {n}" for n in count], "Number": [500 - 3 * n for n in count]}
    columns |= {"X (m)": x, "Y (m)": y, "Z (m)": z}
    rows = [columns, *zip(*columns.values(), strict=True)]
    text = "".join(";".join(re.sub(r"\.(?=\d)", ",", str(cell)) for cell in row) + "\r\n" for row in rows)
    (directory / "antennas.csv").write_bytes(text.encode("utf-8-sig"))
    (directory / "array.toml").write_text(ARRAY + settings, encoding="utf-8")


def read_products(job, directory, positions):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
    try:
        write_uvh5(Observation(job), directory / "night.uvh5")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    data = UVData.from_file(directory / "night.uvh5", strict_uvw_antpos_check=True)
    # XX, YY, XY and YX, which pyuvdata names by where the feeds point.
    assert list(data.polarization_array) == [-5, -6, -7, -8] and data.get_pols() == ["ee", "nn", "en", "ne"]
    assert list(data.telescope.antenna_names) == [rf"S\xfcd {n}" for n in range(len(positions))]
    assert list(data.telescope.antenna_numbers) == [500 - 3 * n for n in range(len(positions))]
    assert np.allclose(data.telescope.get_enu_antpos(), positions, atol=1e-3)
    return data


@pytest.mark.parametrize(("channels", "seconds"), [(64, 0.21), (4096, 0.42)])
def test_a_polarised_source_comes_through_cables_and_turning_fringes(tmp_path, channels, seconds):
    """The samples are made here, from astropy's direction and plain delays. Nothing is calibrated."""
    random, blocks = np.random.default_rng(1), 16
    positions = np.array([[0, 0, 0], [61, 4, 0.5], [-22, 36, -1.0]])
    delays = random.uniform(0, 5000, (3, 2)).round(3)
    describe(
        tmp_path,
        f"channels = {channels}\nintegration_seconds = {seconds}",
        positions,
        delay_x_ns=delays[:, 0],
        delay_y_ns=delays[:, 1],
        recording=[f"pad_{n}.dada" for n in range(3)],
    )
    seen = TARGET.transform_to(AltAz(obstime=START + 0.21 * units.s, location=SITE))
    north, east, up = seen.cartesian.xyz.value
    frequencies = CENTRE + np.fft.fftfreq(blocks * BLOCK, 1 / RATE)
    spectrum = random.standard_normal(2 * blocks * BLOCK, np.float32).view(np.complex64)
    jones = np.array([1, 0.6 * np.exp(-0.7j)])
    header = f"HDR_SIZE 4096\nUTC_START 2024-01-05-14:00:00\nNBIT 8\nNDIM 2\nNPOL 2\nTSAMP {1e6 / RATE}\n"
    for number, position in enumerate(positions):
        late = delays[number, :, None] * 1e-9 - position @ [east, north, up] / 299_792_458
        angles = (-2 * np.pi * (frequencies * late % 1)).astype(np.float32)
        waves = np.fft.ifft(spectrum * np.exp(1j * angles), norm="ortho").T * jones
        samples = np.rint(16 * np.ascontiguousarray(waves).view(float)).astype("i1")
        (tmp_path / f"pad_{number}.dada").write_bytes(header.encode().ljust(4096, b"\0") + samples.tobytes())
    cluster = kahn.Cluster(tmp_path / "store")
    job = cluster.run(observation_network(cluster, array=tmp_path / "array.toml"), workers=1, threads=2)

    data = read_products(job, tmp_path, positions)
    assert np.allclose(data.freq_array, CENTRE + (np.arange(channels) - channels // 2) * RATE / channels)
    assert np.allclose(data.integration_time, seconds, atol=0.001) and data.Ntimes == 0.42 / seconds
    x, y = jones
    products = [abs(x) ** 2, abs(y) ** 2, x.conj() * y, y.conj() * x]
    means = (data.data_array * data.nsample_array).sum(axis=1) / data.nsample_array.sum(axis=1)
    assert np.abs(means - products).max() < 0.025

    # pyuvdata's own phasing to that place finds the same frame, and so changes nothing.
    again = data.copy()
    again.phase(lon=TARGET.ra.rad, lat=TARGET.dec.rad, cat_name="target")
    # It also lets aberration turn north, by 6 arcseconds.
    assert np.allclose(again.uvw_array, data.uvw_array, atol=[5e-3, 5e-3, 5e-4])
    assert np.allclose(again.phase_center_frame_pa, data.phase_center_frame_pa, atol=1e-4)

    image = sky_image(Observation(job), 0)
    row, column = (np.abs(image.cosines - cosine).argmin() for cosine in (north, east))
    assert image.flux[row, column] > 0.5 * np.nanmax(image.flux) > 0.3

    (path,) = write_filterbanks(Observation(job), tmp_path, stokes=True)
    file = SigprocFile(str(path))
    assert (file.nifs, file.nchans, file.tsamp) == (4, channels, pytest.approx(16 * channels / RATE))
    stokes = np.fromfile(path, "<f4", offset=file.hdrbytes).reshape(-1, 4, channels)
    assert np.array_equal(stokes[..., ::-1], Observation(job).stokes(0))
    xy = x * y.conj()
    expected = [products[0] + products[1], products[0] - products[1], 2 * xy.real, 2 * xy.imag]
    unit = 16 * 52**2 * 2 * 9**2 * len(positions) ** 2
    assert stokes[..., :-1].mean(axis=(0, 2), dtype=float) / unit == pytest.approx(expected, abs=0.04)


def example(language, number=0):
    return re.findall(rf"```{language}\n(.*?)```", PAGE.read_text(), re.DOTALL)[number]


def test_the_documented_changes_from_python(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "flagger.py").write_text(example("python"))
    (tmp_path / "night.py").write_text(example("python", 1))
    subprocess.run([sys.executable, "night.py"], check=True)
    observation = Observation(kahn.Cluster().job("observation"))
    is_loud = observation.job.read("spectra_2", ("<f4", 256)) > 5 * 2 * (16 * 14.277) ** 2
    assert is_loud.sum(axis=1).min() >= 4
    assert np.array_equal(observation.summed()[:, 2, 1:] == 0, is_loud[:, 1:])


class Short(kahn.Stage):
    voltages, flags = kahn.In(np.int16, element="ci16"), kahn.Out(np.uint8, 100)

    def fire(self, state, voltages):
        self.flags.write(np.zeros(100, np.uint8))


def test_a_flagger_with_the_wrong_number_of_flags_fails_the_job(tmp_path):
    cluster = kahn.Cluster(tmp_path / "store")
    changes = {"replace": {"rfi_filter_1": Short()}, "taps": [Tap("flags", "flagger")]}
    with pytest.raises(kahn.KahnError, match=r"rfi_filter_1.*read 100 flags, but a block has 256"):
        cluster.run(observation_network(cluster, antennas=2, seconds=1, **changes), workers=1, threads=1)


def test_sixty_four_antennas_with_a_numpy_flagger_survive_a_killed_worker(tmp_path):
    positions = np.random.default_rng(1).uniform(-1, 1, (64, 3)) * [40, 40, 1]
    sources = 'sources = [{ ra = "05:34:31.9", dec = "+22:00:52", flux = 0.2 }]'
    describe(tmp_path, f"channels = 1024\nintegration_seconds = 0.2\n{sources}\n{example('toml')}", positions)
    (tmp_path / "flagger.py").write_text(example("python"))
    cluster, workers = kahn.Cluster(tmp_path / "store"), []

    def start_worker():
        command = [cluster.binary.path, "worker", f"--store={cluster.store}", "--threads=2", "--memory=4GiB"]
        settings = os.environ | {"KAHN_PYTHON": sys.executable}
        workers.append(subprocess.Popen([*command, "--allow-programs"], env=settings))

    def submit(name):
        return cluster.submit(
            observation_network(cluster, array=tmp_path / "array.toml", seconds=0.84, name=name)
        )

    try:
        for _ in range(3):
            start_worker()
        calm = submit("calm")
        calm.wait(300)
        job = submit("night")
        while not any(
            sink.saved_bytes for name, sink in job.status().sinks.items() if name.startswith("vis")
        ):
            time.sleep(0.02)
        workers[1].kill()
        start_worker()
        job.wait(300)
    finally:
        for worker in workers:
            worker.kill()
            worker.wait()
    assert any(event["event"] == "recovery" for event in job.events())
    for one in (calm, job):
        one.export(tmp_path / one.name, sync=False)
    saved = list((tmp_path / "calm").iterdir())
    assert len(saved) > 1024
    assert all(path.read_bytes() == (tmp_path / "night" / path.name).read_bytes() for path in saved)

    data = read_products(job, tmp_path, positions)
    assert (data.Nbls, data.Nfreqs, data.Ntimes, data.freq_array[512]) == (2080, 1024, 4, CENTRE)
    # The flagger has found the five tones, and calibration has brought out the source.
    assert 0.004 < 1 - Observation(job).summed()[..., 1:].mean() < 0.2
    good = ~data.flag_array & (data.ant_1_array != data.ant_2_array)[:, None, None]
    assert good[-2080:].mean() > 0.8
    assert data.data_array.mean(axis=(0, 1), where=good, dtype=complex) == pytest.approx(
        [0.2, 0.2, 0, 0], abs=0.01
    )
