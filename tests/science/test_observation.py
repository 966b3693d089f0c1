"""Every sink of small observations against the NumPy model, from the same recorded samples.

The *exact* model takes the filter bank's fixed-point steps, and applies the gains that the product saved
once it has checked them against its own. That leaves rounding in the solver and the search alone. The
*ideal* model has a filter bank in f64 and follows its own gains, so it shows what fixed point costs.
"""

import shutil
import subprocess
from dataclasses import dataclass

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from model import filter_bank, rfi, saved, search
from model.observation import Results, channelize, observe
from model.units import BLOCK_SAMPLES, BLOCK_SECONDS, SPECTRA, Band

DADA_HEADER_BYTES = 4096


@dataclass
class Scene:
    antennas: list[np.memmap]
    manifest: dict
    product: Results
    exact: Results


def run(kahn, folder, arguments):
    subprocess.run([kahn, *arguments.split()], cwd=folder, check=True, timeout=120)


def record(kahn, folder, blocks, flags):
    """Records simulated antennas in `in`, and maps the files so that a test can change them."""
    run(kahn, folder, f"observe {flags} --seconds={blocks * BLOCK_SECONDS} --record=in --format=dada")
    paths = [folder / f"in/antenna_{index}.dada" for index in range(len(list(folder.glob("in/*"))))]
    return [np.memmap(path, np.int8, "r+", DADA_HEADER_BYTES, (blocks, BLOCK_SAMPLES, 2)) for path in paths]


def play(kahn, folder, antennas, flags):
    """Gives the recordings to the product and to the exact model, and then deletes them."""
    run(kahn, folder, f"observe {flags} --workers=2 --threads=2 --store=store")
    run(kahn, folder, "export observation out --store=store")
    manifest, product = saved.load(folder / "out")
    yield Scene(antennas, manifest, product, observe(antennas, manifest, filter_bank.fixed_point, product))
    shutil.rmtree(folder)


def amplify(samples, factor):
    samples[:] = np.rint(samples * factor).clip(-128, 127)


def add_troubles(antennas):
    amplify(antennas[1][5:8, :20_000], 6.0)  # A storm, which also clips.
    antennas[2][9, 5000:5600] = 0  # A lost packet.
    antennas[3][70:97] = 0  # Dead for a whole integration.
    amplify(antennas[4][30], 8.0)  # Saturated.
    antennas[0][48:] = antennas[0][48:, :, ::-1] * np.int8([1, -1])  # A gain that jumps by a right angle.
    for samples in antennas:
        # Undispersed flashes, too faint to be flagged. The observation ends before the second has a verdict.
        amplify(samples[75::25, : BLOCK_SAMPLES // 2], 1.07)


@pytest.fixture(scope="module")
def troubled(kahn, tmp_path_factory):
    """Long enough for a full-length verdict, and for a quiet spell to be cut."""
    folder, flags = tmp_path_factory.mktemp("troubled"), "--seed=1 --integration=16 --beams=2"
    antennas = record(kahn, folder, 105, f"--antennas=5 {flags}")
    add_troubles(antennas)
    yield from play(kahn, folder, antennas, f"--input=in {flags}")


@pytest.fixture(scope="module")
def two_stations(kahn, tmp_path_factory):
    folder, flags = tmp_path_factory.mktemp("two_stations"), "--seed=2 --integration=3 --beams=3"
    yield from play(kahn, folder, record(kahn, folder, 14, f"--antennas=12 {flags}"), f"--input=in {flags}")


SITE = """
latitude = 52
longitude = 0
start = 2026-03-21T00:00:00Z
sources = [
    { ra = 170, dec = 60, flux = 0.2 },
    { ra = 230, dec = 20, flux = 0.05 },
    { ra = 180, dec = -70, flux = 0.5 },  # Never rises.
]
beams = [{ ra = 170, dec = 60 }, { ra = 120, dec = 10 }]
"""
POSITIONS = [[0, 0, 0], [31, -4, 0.5], [-12, 40, -1], [-27, -33, 2], [8, 19, 0], [45, 26, 1]]


@pytest.fixture(scope="module")
def turning_sky(kahn, tmp_path_factory):
    """An array file, whose phases change with the channel and the time."""
    folder = tmp_path_factory.mktemp("turning_sky")
    simulated = recorded = SITE
    for index, position in enumerate(POSITIONS):
        antenna = f"[[antennas]]\nposition = {position}\n"
        simulated += antenna
        recorded += antenna + f'input = {{ kind = "recording", path = "in/antenna_{index}.dada" }}\n'
    (folder / "simulated.toml").write_text(simulated)
    (folder / "recorded.toml").write_text(recorded)
    antennas = record(kahn, folder, 20, "--array=simulated.toml")
    for samples in antennas[:4]:
        amplify(samples[15], 8.0)  # Most antennas are saturated, so the beams take them.
    yield from play(kahn, folder, antennas, "--array=recorded.toml --integration=6")


@pytest.fixture(scope="module", params=[(64, 6, 6), (128, 6, 3), (1024, 16, 1)], ids=str)
def real_array(kahn, tmp_path_factory, request):
    """Two polarisations, cables and a phase centre. The generators' samples lack the delays, so gains make up for them."""
    folder, (channels, blocks, integration) = tmp_path_factory.mktemp("real_array"), request.param
    site = SITE + f"channels = {channels}\npolarisations = 2\nphase_centre = {{ ra = 172, dec = 58 }}\n"
    simulated, recorded = site, site
    for index, position in enumerate(POSITIONS[:4]):
        antenna = f"[[antennas]]\nposition = {position}\ndelay_ns = [{170.3 * index}, {-95.1 * index}]\n"
        files = ", ".join(
            f'{{ kind = "recording", path = "in/antenna_{2 * index + n}.dada" }}' for n in (0, 1)
        )
        simulated, recorded = simulated + antenna, f"{recorded}{antenna}input = [{files}]\n"
    (folder / "simulated.toml").write_text(simulated)
    (folder / "recorded.toml").write_text(recorded)
    antennas = record(kahn, folder, blocks, "--array=simulated.toml")
    antennas[2][1, 5000:5600] = 0
    yield from play(kahn, folder, antennas, f"--array=recorded.toml --integration={integration}")


def test_a_real_array_agrees(real_array):
    product, exact = real_array.product, real_array.exact
    for sink in ("weights", "summed", "rfi_log", "verdicts", "dumps"):
        assert_array_equal(getattr(product, sink), getattr(exact, sink))
    assert 0.7 < product.summed.mean() < 0.99
    assert product.weights[2 * real_array.manifest["integration_blocks"] :].mean() > 0.1
    # A phase that differs in its last bit moves one sample in millions by a step.
    for sink in ("visibilities", "beams"):
        assert (getattr(product, sink) == getattr(exact, sink)).mean() > 0.999
    assert np.isclose(product.gains, exact.gains, rtol=1e-3).mean() > 0.99
    assert (product.gains[-1] != 1).mean() > 0.5


@pytest.mark.parametrize(("channels", "polarisations"), [(64, 2), (1024, 2), (4096, 1)])
def test_the_search_agrees_with_brute_force_in_any_band(kahn, tmp_path, channels, polarisations):
    flags = f"--antennas=2 --channels={channels} --polarisations={polarisations} --seconds=12 --seed=3"
    run(kahn, tmp_path, f"observe {flags} --reference=out")
    manifest, product = saved.load(tmp_path / "out")
    band, (pulse,) = Band.of(manifest), product.candidates[product.candidates["confirmed"] == 1]
    beam = search.deviations(product.beams[0], band, product.beams[:: len(manifest["beams"])][1:])
    assert np.std(beam[1:, :64]) == pytest.approx(1, abs=0.05)
    assert pulse["snr"] == pytest.approx(search.snr(beam, search.Boxcar.of(pulse, band), band), rel=0.002)
    assert pulse["snr"] > 0.98 * search.strongest(beam, 235, 245, band)[0]
    assert (pulse["time"], pulse["measure"]) == (pytest.approx(2.359, abs=0.03), pytest.approx(240.2, abs=4))


@pytest.mark.parametrize("channels", [64, 128, 512, 1024, 2048, 4096])
def test_every_filter_bank_has_the_documented_bits(kahn, tmp_path, channels):
    flags = f"--antennas=1 --channels={channels}"
    (samples,) = record(kahn, tmp_path, max(1, channels // 256), flags)
    tap = '{"taps":[{"name":"tapped","from":"channelizer.voltages"}]}'
    run(kahn, tmp_path, f"observe {flags} --input=in --own-stages={tap} --reference=out")
    saved = np.fromfile(tmp_path / "out/tapped_0.bin", "<i2").astype(float).view(complex)
    blocks = samples.reshape(-1, Band(channels=channels).block_samples, 2)
    expected = channelize(blocks, len(blocks) - 1, filter_bank.fixed_point)
    assert_array_equal(saved[-expected.size :].reshape(-1, SPECTRA), expected)
    assert root_mean_square(expected - channelize(blocks, len(blocks) - 1, filter_bank.ideal)) < 2.2 * 2**0.5


@pytest.fixture(params=["troubled", "two_stations", "turning_sky"])
def scene(request):
    return request.getfixturevalue(request.param)


def test_the_troubled_scene_reaches_every_rule(troubled):
    events, candidates = troubled.exact.rfi_log, troubled.exact.candidates
    assert set(events["class"]) == set(rfi.Class)
    assert events["blocks"].max() == 95
    assert set(candidates["confirmed"]) == {0, 1}
    assert candidates["verdict_blocks"].max() == search.LONGEST_VERDICT
    assert troubled.exact.dumps.size > 0
    for weights in (troubled.exact.weights, troubled.exact.summed):
        assert weights[48:80, 0].mean() < 0.01
        assert weights[80:, 0].mean() > 0.9


def test_new_gains_make_no_pulse(turning_sky, two_stations):
    assert not turning_sky.product.candidates["confirmed"].any()
    assert not two_stations.product.candidates["confirmed"].any()


def test_the_sky_of_an_array_file_turns(turning_sky):
    manifest = turning_sky.manifest
    assert manifest["wideband"]
    assert_allclose(manifest["pole"], [0, np.cos(np.radians(52)), np.sin(np.radians(52))], atol=1e-12)
    assert [source["direction"][2] > 0 for source in manifest["sources"]] == [True, True, False]


@pytest.mark.parametrize("sink", ["weights", "summed", "rfi_log", "visibilities", "beams", "verdicts"])
def test_sinks_of_exact_arithmetic_are_equal(scene, sink):
    assert_array_equal(getattr(scene.product, sink), getattr(scene.exact, sink))


def test_dumps_are_equal(scene):
    assert np.array_equal(scene.product.dumps, scene.exact.dumps)


def test_gains_and_their_qualities_agree(scene):
    # Rounding may end a fit a round sooner, which moves it by up to 1e-4.
    assert_allclose(scene.product.gains, scene.exact.gains, rtol=1e-4)
    assert np.isclose(scene.product.gains, scene.exact.gains, rtol=5e-6, atol=0).mean() > 0.99
    product, exact = scene.product.qualities, scene.exact.qualities
    assert_allclose(product["error"], exact["error"], rtol=2e-3)
    assert np.array_equal(product["weight"], exact["weight"])
    assert_allclose(product["beam_weight"].astype(int), exact["beam_weight"], atol=1)
    assert np.isfinite(product["error"][-1]).mean() > 0.95


def test_the_bounds_agree(scene):
    # An error that lies between two of its steps of 9% may be rounded either way.
    assert_allclose(scene.product.bounds, scene.exact.bounds, rtol=0.12)
    assert np.isclose(scene.product.bounds, scene.exact.bounds, rtol=1e-5).mean() > 0.99
    assert np.isfinite(scene.product.bounds[-1]).mean() > 0.25


def test_the_strongest_pulse_is_the_one_that_brute_force_finds(scene):
    pulses = scene.product.candidates[scene.product.candidates["confirmed"] == 1]
    beams = [search.deviations(beam) for beam in scene.exact.beams]
    snr, boxcar, beam = max((*search.strongest(channels, 20, 300), n) for n, channels in enumerate(beams))
    assert scene.product.candidates["snr"].max(initial=8) >= 0.98 * snr
    for pulse in np.sort(pulses, order="snr")[-1:]:
        found = search.Boxcar.of(pulse)
        # Rounding moves a few deviations by their step of 1/8.
        assert pulse["snr"] == pytest.approx(search.snr(beams[pulse["beam"]], found), abs=0.05)
        assert (pulse["beam"], pulse["snr"]) == (beam, pytest.approx(snr, rel=0.02))
        assert np.abs(np.subtract(found, boxcar)).max() <= 2


def test_every_pulse_is_what_the_model_measures(scene):
    beams = [search.deviations(beam) for beam in scene.exact.beams]
    for pulse in scene.product.candidates[scene.product.candidates["confirmed"] == 1]:
        # A brighter event may have erased a little of it.
        measured = search.snr(beams[pulse["beam"]], search.Boxcar.of(pulse))
        assert pulse["snr"] == pytest.approx(measured, rel=0.02)
        assert search.snr_within_blocks(beams[pulse["beam"]], search.Boxcar.of(pulse)) >= 5


def test_the_manifest_states_the_documented_constants(scene):
    constants = {
        "version": 2,
        "sample_rate": 2.5e6,
        "centre_frequency": 150e6,
        "channels": 256,
        "block_spectra": 1024,
        "beam_spectra": 16,
        "station_antennas": 10,
        "block_flux": 2 * 9**2 * 1024,
    }
    assert {key: scene.manifest[key] for key in constants} == constants
    sweeps = np.array(scene.manifest["trial_measures"]) * search.values_per_measure()[0]
    assert sweeps[-1] == pytest.approx(300 * search.values_per_measure()[0], abs=1)
    assert_allclose(np.diff(sweeps)[:-1], 1 + sweeps[:-2].round() // 384)


def root_mean_square(values):
    return np.sqrt(np.mean(abs(values) ** 2))


def test_the_fixed_point_filter_bank_is_within_its_stated_error(scene):
    for samples in scene.antennas:
        error = channelize(samples, 1, filter_bank.fixed_point) - channelize(samples, 1, filter_bank.ideal)
        assert max(root_mean_square(error.real), root_mean_square(error.imag)) < 1.7


def test_the_ideal_model_agrees_within_the_noise_of_fixed_point(two_stations):
    """The filter bank's error is 0.6% of the noise. It moves 4% of the 8-bit parts by a step, which is 2.3%
    of their deviation of 9, and a product of two by 3.3%. Each limit is about twice what follows from that.
    """
    product = two_stations.product
    ideal = observe(two_stations.antennas, two_stations.manifest, filter_bank.ideal, product, own_gains=True)

    # A kurtosis moves by about 0.001, which flips a weight only right at a threshold. Such a channel
    # then differs for good, through its gains.
    is_flipped = (product.weights != ideal.weights) | (product.summed != ideal.summed)
    assert is_flipped.mean() < 2e-4
    alike = ~is_flipped.any(axis=(0, 1))

    # Products average down over the 3,072 spectra of an integration, to 0.06% of an autocorrelation. In the
    # gains that is 0.2%, as the sources are fainter than the noise, and it comes back two integrations later.
    error = (product.visibilities - ideal.visibilities)[:, alike]
    autocorrelation = ideal.visibilities[:, alike, 0].real.mean()
    assert root_mean_square(error) < 2e-3 * autocorrelation
    assert root_mean_square((product.gains / ideal.gains - 1)[..., alike]) < 4e-3

    # A beam's value averages 16 products, to 0.8%.
    assert root_mean_square((product.beams - ideal.beams)[..., alike]) < 0.016 * ideal.beams.mean()
