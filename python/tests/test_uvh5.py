"""UVH5 files, as pyuvdata reads them. Any warning of its own about a file fails the test."""

import time

import h5py
import numpy as np
import pytest
from astropy import units
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time
from pyuvdata import UVData

import kahn
from kahn.radio import Observation, observation_network, plots, uvh5

pytestmark = pytest.mark.filterwarnings("error::UserWarning")

BLOCK_SECONDS = 262_144 / 2.5e6
FREQUENCIES = 150e6 + (np.arange(256) - 128) * 9765.625
START = Time("2024-01-05T14:00:00")


def written(observation, directory, *arguments):
    uvh5.write_uvh5(observation, directory / "out.uvh5", *arguments)
    return UVData.from_file(directory / "out.uvh5", strict_uvw_antpos_check=True)


def phased_to(data, right_ascension, declination):
    data = data.select(ant_str="cross", inplace=False)
    data.phase(lon=np.radians(right_ascension), lat=np.radians(declination), cat_name="target")
    return data


def dirty_image(data, cosines):
    weighted = (data.data_array * data.nsample_array).sum(axis=(1, 2)) / data.nsample_array.sum()
    u, v, w = data.uvw_array.T * data.freq_array.mean() / 299_792_458
    east, north = (axis[..., None] for axis in np.meshgrid(cosines, cosines))
    drop = np.sqrt(np.maximum(1 - east**2 - north**2, 0)) - 1
    return (np.exp(-2j * np.pi * (east * u + north * v + drop * w)) @ weighted).real


@pytest.mark.parametrize(("run", "lengths"), [("night", [12, 12, 12, 12, 5]), ("seeded", [70, 1])])
def test_every_value_and_length_matches_the_saved_bytes(run, lengths, request, tmp_path, monkeypatch):
    run = request.getfixturevalue(run)
    monkeypatch.setattr(uvh5, "SLAB_BASELINES", 20)
    monkeypatch.setattr(uvh5, "BATCH_BYTES", 500_000)
    data, positions = written(run.observation, tmp_path), np.array(run.truth["positions"])
    antennas, times = len(positions), len(lengths)
    assert (data.Ntimes, data.Nbls, data.Nfreqs) == (times, antennas * (antennas + 1) // 2, 256)
    assert np.array_equal(data.freq_array, FREQUENCIES)
    assert np.allclose(data.telescope.get_enu_antpos(), positions, atol=1e-6)
    assert np.allclose(data.phase_center_app_ra, data.lst_array, atol=2e-4)

    sums = np.stack([np.fromfile(run.raw / f"visibilities_{c}.bin", "<c8") for c in range(256)], axis=1)
    stations = [np.fromfile(path, "u1") for path in sorted(run.raw.glob("summed_*"))]
    weights = np.concatenate([station.reshape(sum(lengths), -1, 256) for station in stations], axis=1)
    parts = np.split(weights, np.cumsum(lengths)[:-1])
    i, j = data.ant_2_array[: data.Nbls], data.ant_1_array[: data.Nbls]
    assert np.array_equal(i * (i + 1) // 2 + j, np.arange(data.Nbls))
    counts = np.concatenate([(part[:, i] * part[:, j]).sum(axis=0) for part in parts])
    blocks = np.repeat(lengths, data.Nbls)
    assert (counts == 0).any() and ((counts > 0) & (counts < blocks[:, None])).any()
    calibrated = run.observation.calibrated()
    with_weight = np.split(run.observation.weights(), np.cumsum(lengths)[:-1])
    assert np.array_equal(calibrated, [part.any(axis=0) for part in with_weight])
    has_data = np.array([part.any(axis=0) for part in parts])
    assert not calibrated[:2].any() and (times == 2 or calibrated[2:][has_data[2:]].mean() > 0.99)
    is_calibrated = (calibrated[:, i] & calibrated[:, j]).reshape(counts.shape)
    assert np.array_equal(data.flag_array[..., 0], (counts == 0) | ~is_calibrated)
    assert np.allclose(data.nsample_array[..., 0], counts / blocks[:, None], rtol=1e-6)
    assert np.allclose(data.data_array[..., 0] * counts * run.truth["block_flux"], sums, rtol=1e-6)
    assert np.allclose(data.integration_time, blocks * BLOCK_SECONDS)

    start = START if run.truth["site"] else Time("2000-01-01T12:00:00")
    middles = (np.cumsum(lengths) - np.array(lengths) / 2) * BLOCK_SECONDS
    assert np.allclose((data.time_array - start.jd) * 86_400, np.repeat(middles, data.Nbls), atol=1e-3)

    solved = np.fromfile(run.raw / "gains.bin", "<c8").reshape(times, antennas, 256)
    with h5py.File(tmp_path / "out.uvh5") as file:
        assert np.array_equal(file["Kahn/weights"], weights)
        assert np.array_equal(file["Kahn/calibrated"], calibrated)
        assert file["Kahn/gain_bounds"][:].tobytes() == (run.raw / "gain_bounds.bin").read_bytes()
        assert np.array_equal(file["Kahn/applied_gains"], [*np.ones_like(solved[:2]), *solved[:-2]])


def test_a_range_is_that_part_of_the_whole(night, tmp_path):
    whole = written(night.observation, tmp_path)
    with h5py.File(tmp_path / "out.uvh5") as file:
        gains, weights = file["Kahn/applied_gains"][:], file["Kahn/weights"][:]
    part, rows = written(night.observation, tmp_path, 1, 4), slice(whole.Nbls, 4 * whole.Nbls)
    for name in ("data_array", "nsample_array", "flag_array", "time_array"):
        assert np.array_equal(getattr(part, name), getattr(whole, name)[rows])
    with h5py.File(tmp_path / "out.uvh5") as file:
        assert np.array_equal(file["Kahn/applied_gains"], gains[1:4])
        assert np.array_equal(file["Kahn/weights"], weights[12:48])
    assert np.array_equal(night.observation.applied_gains(3, 4), gains[3:4])
    assert len(night.observation.applied_gains(4, 3)) == 0


def test_a_source_is_at_its_right_ascension_and_declination(night, tmp_path):
    data, cosines = written(night.observation, tmp_path, 2), np.linspace(-0.05, 0.05, 21)
    for position, flux in [((83.63, 5.01), 0.2), ((40.67, -47.21), 0.08)]:
        image = dirty_image(phased_to(data, *position), cosines)
        assert np.abs(np.subtract(np.unravel_index(image.argmax(), image.shape), 10)).max() <= 1
        assert image[10, 10] == pytest.approx(flux, abs=0.02)


def test_a_seeded_source_is_at_its_direction(seeded, tmp_path):
    data, cosines = written(seeded.observation, tmp_path), np.linspace(-0.7, 0.7, 71)
    image = dirty_image(data.select(ant_str="cross", inplace=False), cosines)
    north, east = cosines[list(np.unravel_index(image.argmax(), image.shape))]
    assert (east, north) == pytest.approx(seeded.truth["sources"][0]["direction"][:2], abs=0.04)


def test_real_delays_are_undone_in_every_channel_while_the_job_runs_and_after(cluster, tmp_path):
    """The samples are made here, from astropy's direction and plain delays, and not by kahn's generators."""
    positions = np.array([[0, 0, 0], [310, 40, 3], [-120, 260, -2], [60, -330, 5]])
    antennas = ", ".join(f'{{ position = {p}, input = {{ kind = "live" }} }}' for p in positions.tolist())
    (tmp_path / "array.toml").write_text(
        f"centre_frequency = 150e6\nlatitude = 52.9\nlongitude = -6.87\nstart = {START.isot}Z\n"
        f"beams = [{{ ra = 350.85, dec = 58.82 }}]\nantennas = [{antennas}]"
    )
    job = cluster.submit(observation_network(cluster, array=tmp_path / "array.toml", integration=2))
    frame = AltAz(obstime=START + 0.25 * units.s, location=EarthLocation.from_geodetic(-6.87, 52.9))
    north, east, up = SkyCoord(350.85, 58.82, unit="deg").transform_to(frame).cartesian.xyz.value
    random, count = np.random.default_rng(1), 6 * 262_144
    spectrum = np.fft.fft(random.normal(0, 16, 2 * count).view(complex))
    frequencies = 150e6 + np.fft.fftfreq(count, 1 / 2.5e6)
    feeders = [job.feed(f"antenna_{number}") for number in range(4)]
    for number, feeder in enumerate(feeders):
        head_start = positions[number] @ [east, north, up] / 299_792_458
        wave = np.fft.ifft(spectrum * np.exp(2j * np.pi * frequencies * head_start))
        # One input is a block shorter than the rest.
        feeder.write(np.rint(wave[: count - 262_144 * (number == 2)].view(float)).astype("i1"))

    next(job.stream("manifest", follow=True))
    deadline = time.monotonic() + 60
    while ((running := Observation(job)).blocks, running.integrations) != (4, 2):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert running.status.state == "running"
    assert written(running, tmp_path).Ntimes == 2
    with pytest.raises(kahn.BadInput, match="2 are saved"):
        written(running, tmp_path, 2)

    for feeder in feeders:
        feeder.close()
    job.wait()
    data = written(Observation(job), tmp_path)
    assert np.allclose(data.integration_time[:: data.Nbls] / BLOCK_SECONDS, [2, 2, 1])
    assert "No image" in plots.draw(Observation(job)).subfigs[0].texts[0].get_text()
    # The band's edge channel holds both edges' frequencies.
    means = phased_to(data, 350.85, 58.82).data_array[:, 1:]
    assert np.abs(np.angle(means)).max() < 0.1
    assert np.abs(means).mean() == pytest.approx(1, abs=0.05)


def test_a_phase_that_jumps_is_flagged_until_its_new_gain_applies(tmp_path):
    random, cluster = np.random.default_rng(1), kahn.Cluster(tmp_path / "store")
    antennas = ", ".join(f'{{ position = [{east}, 0, 0], input = {{ kind = "live" }} }}' for east in range(5))
    (tmp_path / "array.toml").write_text(
        f"centre_frequency = 150e6\nlatitude = 0\nlongitude = 0\nstart = {START.isot}Z\nantennas = [{antennas}]\n"
        "sources = [{ ra = 314.3, dec = 0, flux = 1 }]\nbeams = [{ ra = 314.3, dec = 0 }]"
    )
    job = cluster.submit(observation_network(cluster, array=tmp_path / "array.toml", integration=1))
    source = random.normal(0, 16, (6, 2 * 262_144))
    for number in range(5):
        samples = source + random.normal(0, 16, source.shape)
        samples[3:] *= -1 if number == 1 else 1
        with job.feed(f"antenna_{number}") as feeder:
            feeder.write(np.rint(samples).astype("i1"))
    with cluster.local_workers(1):
        job.wait()
    calibrated = Observation(job).calibrated()[:, :, 1:].mean(axis=2).round(1)
    assert calibrated[:, 1].tolist() == [0, 0, 1, 0, 0, 1]
    assert (np.delete(calibrated, 1, axis=1)[2:] == 1).all()


def test_a_stopped_observation_ends_in_a_short_integration(cluster, tmp_path):
    job = cluster.submit(observation_network(cluster, antennas=3, seconds=3600, pace=1))
    next(job.stream("weights_0", follow=True))
    job.stop()
    job.wait()
    blocks, data = len(job.read("verdicts")), written(Observation(job), tmp_path)
    assert data.Ntimes == -(-blocks // 96)
    assert data.integration_time[:: data.Nbls].sum() == pytest.approx(blocks * BLOCK_SECONDS)


def test_an_observation_does_not_read_a_later_job_of_its_name(tmp_path):
    cluster = kahn.Cluster(tmp_path / "store")
    first = Observation(cluster.run(observation_network(cluster, antennas=3, seconds=0.3, seed=1), workers=1))
    first.job.remove()
    cluster.run(observation_network(cluster, antennas=3, seconds=0.3, seed=2), workers=1)
    for read in (lambda: first.beam(0), lambda: first.visibilities(0)):
        with pytest.raises(kahn.KahnError, match="removed and run again"):
            read()
