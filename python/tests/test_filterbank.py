"""Filterbank files, as `your` reads them."""

import numpy as np
import pytest
from astropy.time import Time
from your import Your

from kahn.radio.filterbank import sexagesimal, write_filterbanks

START_MJD = Time("2024-01-05T14:00:00").mjd


def written(night, directory, beam, *arguments):
    (path,) = write_filterbanks(night.observation, directory, *arguments, beams=[beam])
    reader = Your(str(path))
    return reader, reader.get_data(0, reader.your_header.nspectra)


def test_every_value_and_the_header_match(night, tmp_path):
    reader, power = written(night, tmp_path, 1)
    header, saved = reader.your_header, np.fromfile(night.raw / "beam_1.bin", "<f4").reshape(-1, 256)
    assert header.nspectra == night.truth["blocks"] * 64
    assert np.array_equal(power, saved[:, ::-1])
    assert np.allclose(reader.chan_freqs, 150 + (127 - np.arange(256)) * 0.009765625, rtol=0, atol=1e-9)
    assert (header.tsamp, header.source_name) == (pytest.approx(0.0016384), "night_beam_1")
    assert (header.tstart - START_MJD) * 86_400 == pytest.approx(-384 / 2.5e6, abs=2e-6)
    # A declination between 0 and -1 degrees has its sign only on the minutes.
    assert (reader.src_raj, reader.src_dej) == pytest.approx((35_400, -3000), abs=0.5)
    east, north, up = night.truth["beams"][1]
    expected = np.degrees([np.arctan2(east, north) % (2 * np.pi), np.arccos(up)])
    assert (reader.az_start, reader.za_start) == pytest.approx(expected, abs=1e-4)
    header = written(night, tmp_path, 0)[0].your_header
    assert (header.ra_deg, header.dec_deg) == pytest.approx((69.32, -17.25), abs=2e-4)


def test_the_pulse_is_at_its_time_and_dispersion_measure_in_a_range(night, tmp_path):
    (pulse,) = night.truth["pulses"]
    reader, power = written(night, tmp_path, pulse["beam"], 1500, 3000)
    header, megahertz = reader.your_header, reader.chan_freqs
    assert power.shape == (1500, 256)
    excess = np.minimum(power / np.maximum(power.mean(axis=0), 1), 4)
    measures = np.arange(100, 140, 0.25)
    shifts = np.rint(np.outer(measures, megahertz**-2 - megahertz[0] ** -2) * 4148.808 / header.tsamp)
    rows = np.arange(600)[:, None]
    series = np.array([excess[rows + shift.astype(int), np.arange(256)].sum(axis=1) for shift in shifts])
    trial, sample = np.unravel_index(series.argmax(), series.shape)
    assert measures[trial] == pytest.approx(pulse["measure"], abs=0.5)
    arrival = (header.tstart - START_MJD) * 86_400 + (sample + 0.5) * header.tsamp
    assert arrival == pytest.approx(pulse["time"], abs=header.tsamp)


def test_angles_never_have_sixty_seconds():
    assert [sexagesimal(angle) for angle in (11.99999999, -0.5, 5.5755)] == [120_000, -3000, 53_431.8]
