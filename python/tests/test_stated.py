"""Products repeat what the array file states."""

import numpy as np
import pytest
from conftest import observe
from pyuvdata import UVData
from your import Your

from kahn.radio import astrometry, plots, truth
from kahn.radio.filterbank import write_filterbanks
from kahn.radio.manifest import Manifest
from kahn.radio.uvh5 import write_uvh5

SITE = "latitude = 37.2398\nlongitude = -118.2817\nut1_offset = -0.13\nchannels = 64\n"
ANTENNAS = "antennas = [{ position = [0, 0, 0] }, { position = [31, 7, 0] }, { position = [-22, 48, 0] }]\n"


@pytest.mark.parametrize("start", ["2003-06-01T01:02:03.4Z", "2027-01-09T16:56:00Z", "2051-10-20T08:00:00Z"])
def test_every_position_comes_back_as_it_was_stated(empty, tmp_path, start):
    places = np.random.default_rng(1).uniform([0, -89], [360, 89], (200, 2)).round(7).tolist()
    places += [[0, 0], [0, 90], [0, -90], [180, 89.9], [359.9999999, -45]]
    beams = ", ".join(f"{{ ra = {ra}, dec = {dec} }}" for ra, dec in places)
    (tmp_path / "array.toml").write_text(f"{SITE}{ANTENNAS}beams = [{beams}]")
    manifest = Manifest.from_json(truth(empty, array=tmp_path / "array.toml", start=start, seconds=1))
    assert [list(astrometry.equatorial(manifest.site, beam)) for beam in manifest.beams] == places


def test_a_band_from_zero_finds_a_pulse_and_its_files_have_the_stated_positions(tmp_path):
    rate, count, measure, time = 8e6, 24 << 18, 0.002, 0.2
    random = np.random.default_rng(1)
    seconds = np.arange(count) / rate - time
    spread, top = 4.148808e15 * measure, rate * 63 / 64
    turns = 2 * spread * np.sqrt(top**-2 + seconds.clip(0) / spread) - rate / 2 * seconds
    chirp = 3 * np.exp(2j * np.pi * turns) * (seconds > 0)
    header = b"HDR_SIZE 4096\nNBIT 8\nNDIM 2\nNPOL 1\nBW 8\nFREQ 4\nUTC_START 2024-01-08-17:00:00\n"
    for antenna in range(3):
        samples = (chirp.view(float) + random.normal(0, 16, 2 * count)).round().astype("i1")
        (tmp_path / f"antenna_{antenna}.dada").write_bytes(header.ljust(4096, b"\0") + samples.tobytes())
    (tmp_path / "array.toml").write_text(
        f"{SITE}{ANTENNAS}phase_centre = {{ ra = 245, dec = 40 }}\nbeams = [{{ ra = '16:24:01.5', dec = 38 }}]\n"
        "search = { lowest_frequency = 5e6, measures = [0.001, 0.003], widths = [0.001, 0.01] }"
    )
    observation = observe(tmp_path, array=tmp_path / "array.toml", input=tmp_path, integration=32).observation
    pulse = max(observation.candidates(), key=lambda candidate: candidate["snr"])
    assert pulse["confirmed"] == 1
    assert (pulse["time"], pulse["measure"]) == pytest.approx((time, measure), rel=0.03)
    plots.save(plots.draw(observation), tmp_path / "sky.png")

    (beam,) = write_filterbanks(observation, tmp_path)
    assert (Your(str(beam)).src_raj, Your(str(beam)).src_dej) == (162_401.5, 380_000)
    write_uvh5(observation, tmp_path / "night.uvh5")
    data = UVData.from_file(tmp_path / "night.uvh5")
    assert data.freq_array[0] == 0 and np.isfinite(data.data_array).all()
    centre = data.phase_center_catalog[0]
    assert [centre["cat_lon"], centre["cat_lat"]] == np.radians([245, 40]).tolist()
    data.write_miriad(str(tmp_path / "night.uv"))
    assert UVData.from_file(str(tmp_path / "night.uv")).extra_keywords["WIDEBAND"] == 1
