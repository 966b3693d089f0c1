"""Six antennas at 408 MHz and 10 MS/s, lower sideband, from `baseband`'s files to `pyuvdata` and `your`."""

import os
import subprocess
from types import SimpleNamespace

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time
from baseband import dada, vdif
from pyuvdata import UVData
from your import Your

import kahn
from kahn.radio import Observation
from kahn.radio.filterbank import write_filterbanks
from kahn.radio.uvh5 import write_uvh5

RATE, CENTRE, BLOCK, INTEGRATION, FRAME = 10e6, 408e6, 262_144, 8, 4000
SAMPLES = 6 * INTEGRATION * BLOCK
START = Time("2024-01-05T14:00:00", precision=9)
SITE = EarthLocation(lat=-26.7 * units.deg, lon=116.67 * units.deg)
POSITIONS = np.array([[0, 0, 0], [17, 3, 0.4], [-11, 21, -0.6], [-26, -9, 1], [6, -31, 0], [38, 24, -1]])
SOURCE, MASER, BEAM = (62.0, -20.0), (64.5, -21.5), (69.32, -37.25)
SOURCE_FLUX, LINE, LINE_FLUX = 0.5, CENTRE + 43 * RATE / 256, 0.4
PULSE_TIME, PULSE_MEASURE, PULSE_WIDTH = 0.75, 100, 0.002
TOP = CENTRE + 127 * RATE / 256
LATE_FRAMES = 131
"""Antennas 1 and 5 start this late, which is just short of two blocks."""


def voltages():
    """Each antenna's samples of the upper sideband, with noise of power 1."""
    random, frequencies = np.random.default_rng(1), CENTRE + np.fft.fftfreq(SAMPLES, 1 / RATE)
    seconds = np.arange(SAMPLES) / RATE

    def noise():
        return random.standard_normal(2 * SAMPLES, np.float32).view(np.complex64) * np.float32(0.5**0.5)

    def turned(turns):
        return np.exp(2j * np.pi * (turns % 1).astype(np.float32))

    # The maser flares late, so that no solution that is applied has absorbed it.
    line = np.fft.fft(noise() * (seconds > 4 * INTEGRATION * BLOCK / RATE))
    line *= (np.abs(frequencies - LINE) < RATE / 512) * np.float32(LINE_FLUX**0.5)
    burst = np.fft.fft(noise() * (np.abs(seconds - PULSE_TIME) < PULSE_WIDTH / 2)) * np.float32(0.3)
    burst *= turned(4.148808e15 * PULSE_MEASURE * (1 / frequencies + frequencies / TOP**2))
    spectra = {SOURCE: np.fft.fft(noise()) * np.float32(SOURCE_FLUX**0.5), MASER: line, BEAM: burst}
    frame = AltAz(location=SITE, obstime=START + seconds[-1] / 2 * units.s)
    seen = {place: SkyCoord(*place, unit="deg").transform_to(frame).cartesian.xyz.value for place in spectra}
    for position in POSITIONS[:, [1, 0, 2]]:
        sky = sum(spectra[at] * turned(frequencies * (position @ seen[at]) / 299_792_458) for at in spectra)
        yield (np.fft.ifft(sky) + noise()) * np.exp(1j * random.uniform(-0.5, 0.5))


def write_vdif(path, samples, time):
    layout = {"edv": 1, "bps": 8, "complex_data": True, "nchan": 1, "samples_per_frame": FRAME}
    with vdif.open(path, "ws", sample_rate=RATE * units.Hz, time=time, station="Ts", **layout) as stream:
        stream.write(np.pad(samples, (0, -len(samples) % FRAME)) / 35.5)


def write_dada(path, samples, time):
    layout = {"bps": 8, "complex_data": True, "npol": 1, "nchan": 1, "samples_per_frame": len(samples)}
    header = dada.DADAHeader.fromvalues(sample_rate=RATE * units.Hz, time=time, **layout)
    header["FREQ"], header.sideband = CENTRE / 1e6, False
    with dada.open(path, "ws", header0=header) as stream:
        stream.write(samples)


def damage(path):
    """Spoils blocks 0, 3, 13 and 45, and leaves block 30 whole but out of order."""
    frames = list(np.fromfile(path, np.uint8).reshape(-1, 32 + 2 * FRAME))
    frames[0][:] = np.resize([0x44, 0x33, 0x22, 0x11], len(frames[0]))
    frames[200][:4] = [7, 0, 0, 0x80]
    frames[880][0] += 9
    frames[890] = np.random.default_rng(2).integers(0, 256, 5003, np.uint8)
    frames[2000], frames[2003] = frames[2003], frames[2000]
    del frames[2960:2965]
    np.concatenate(frames).tofile(path)


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("real")
    for number, samples in enumerate(voltages()):
        late = LATE_FRAMES * FRAME * (number in (1, 5))
        write, suffix = (write_vdif, "vdif") if number < 4 else (write_dada, "dada")
        time = START + late / RATE * units.s
        write(folder / f"antenna_{number}.{suffix}", samples[late:].conj() * 16 * 2**0.5, time)
    damage(folder / "antenna_2.vdif")
    # The band and the start come from the headers alone.
    (folder / "array.toml").write_text(
        f"latitude = {SITE.lat.deg}\nlongitude = {SITE.lon.deg}\n"
        f"sources = [{{ ra = {SOURCE[0]}, dec = {SOURCE[1]}, flux = {SOURCE_FLUX} }}]\n"
        f"beams = [{{ ra = {BEAM[0]}, dec = {BEAM[1]} }}]\n"
        f"antennas = [{', '.join(f'{{ position = {at} }}' for at in POSITIONS.tolist())}]\n"
    )
    cluster = kahn.Cluster(folder / "store")
    words = f"observe --array array.toml --input . --integration {INTEGRATION} --store store --workers 2 --threads 2"
    done = subprocess.run(
        [os.environ["KAHN"], *words.split()], cwd=folder, capture_output=True, text=True, check=False
    )
    assert done.returncode == 0, done.stderr
    observation = Observation(cluster.job("observation"))
    write_uvh5(observation, folder / "night.uvh5")
    (beam,) = write_filterbanks(observation, folder)
    data = UVData.from_file(folder / "night.uvh5", strict_uvw_antpos_check=True)
    return SimpleNamespace(done=done, observation=observation, data=data, beam=Your(str(beam)))


def cross_correlations(night, integrations):
    times = np.unique(night.data.time_array)[integrations]
    return night.data.select(ant_str="cross", times=times, inplace=False)


def brightness(data, place):
    """By channel."""
    phased = data.copy()
    phased.phase(lon=np.radians(place[0]), lat=np.radians(place[1]), cat_name="target")
    return np.average(phased.data_array[..., 0].real, axis=0, weights=phased.nsample_array[..., 0] + 1e-9)


def around(place):
    """The place, and then others at a quarter of the array's resolution from it."""
    return [np.add(place, step) for step in [(0, 0), (0.2, 0), (-0.2, 0), (0, 0.2), (0, -0.2)]]


def test_the_band_and_the_times_are_the_recordings(night):
    frequencies = CENTRE + (np.arange(256) - 128) * RATE / 256
    assert np.array_equal(night.data.freq_array, frequencies)
    assert np.allclose(night.beam.chan_freqs * 1e6, frequencies[::-1], rtol=0, atol=1e-3)
    middles = (np.arange(6) + 0.5) * INTEGRATION * BLOCK / RATE
    assert np.allclose((np.unique(night.data.time_array) - START.jd) * 86_400, middles, atol=1e-3)
    assert night.beam.your_header.tsamp == pytest.approx(16 * 256 / RATE)
    assert "10 MS/s at 408 MHz, lower sideband" in night.done.stdout


def test_late_starts_and_damaged_frames_cost_only_their_blocks_and_are_counted(night):
    is_gap = ~night.observation.summed().any(axis=2)
    gaps = [np.flatnonzero(antenna).tolist() for antenna in is_gap.T]
    # The first frame is junk, so antenna 2 starts late by one.
    assert (len(is_gap), gaps) == (48, [[], [0, 1], [0, 3, 13, 45], [], [], [0, 1]])
    counts = "missing frames: 8, invalid frames: 1, reordered frames: 2, repeated or mistimed frames: 1"
    assert f"antenna_2.vdif is damaged; in all, samples in gaps: 32000, {counts}" in night.done.stderr


def test_the_source_has_its_place_and_flux_across_the_band(night):
    data = cross_correlations(night, [2, 3])
    here, *beside = (brightness(data, place) for place in around(SOURCE))
    assert np.allclose(here.reshape(8, -1).mean(axis=1), SOURCE_FLUX, rtol=0.05)
    assert max(other.mean() for other in beside) < 0.9 * here.mean()


def test_the_line_has_its_frequency_place_and_time(night):
    def line(integrations, place):
        spectrum = brightness(cross_correlations(night, integrations), place)
        return spectrum - np.polyval(np.polyfit(np.arange(256), spectrum, 3), np.arange(256))

    here, *beside = (line([4, 5], place) for place in around(MASER))
    channel = here.argmax()
    assert night.data.freq_array[channel] == LINE
    assert here[channel] == pytest.approx(LINE_FLUX, rel=0.2)
    assert max(other[channel] for other in beside) < 0.9 * here[channel]
    assert abs(line([2, 3], MASER)[channel]) < 0.1 * LINE_FLUX


def test_the_pulse_has_its_time_and_dispersion_measure(night):
    header, megahertz = night.beam.your_header, night.beam.chan_freqs
    assert (header.ra_deg, header.dec_deg) == pytest.approx(BEAM, abs=0.01)
    blocks = night.beam.get_data(0, header.nspectra).reshape(-1, 64, 256)
    excess = (blocks / np.maximum(blocks.mean(axis=1, keepdims=True), 1) - 1).reshape(-1, 256)
    measures, rows = np.arange(60, 140), np.arange(header.nspectra - 500)[:, None]
    shifts = np.rint(np.outer(measures, megahertz**-2 - megahertz[0] ** -2) * 4148.808 / header.tsamp)
    series = [excess[rows + shift.astype(int), np.arange(256)].sum(axis=1) for shift in shifts]
    boxcars = np.array([np.convolve(trial, np.ones(5), "same") for trial in series])
    trial, sample = np.unravel_index(boxcars.argmax(), boxcars.shape)
    assert measures[trial] == pytest.approx(PULSE_MEASURE, abs=1)
    arrival = (header.tstart - START.mjd) * 86_400 + (sample + 0.5) * header.tsamp
    assert arrival == pytest.approx(PULSE_TIME, abs=2 * header.tsamp)

    (found,) = [candidate for candidate in night.observation.candidates() if candidate["confirmed"]]
    assert found["confirmed"] == 1
    assert found["time"] == pytest.approx(PULSE_TIME, abs=0.005)
    assert found["measure"] == pytest.approx(PULSE_MEASURE, abs=7)
