"""A calibrator's scan serves the next, through a file that pyuvdata reads and writes."""

from types import SimpleNamespace

import numpy as np
import pytest
from pyuvdata import UVCal, UVData
from pyuvdata.utils import uvcalibrate

import kahn
from kahn.archive import Archive
from kahn.radio import Observation, observation_network
from kahn.radio.calfits import write_calfits
from kahn.radio.follow import follow
from kahn.radio.imaging import waterfall
from kahn.radio.uvh5 import write_uvh5

FLUX, BLOCKS = 0.5, 24
SOURCES = f"sources = [{{ ra = 69.32, dec = -17.25, flux = {FLUX} }}]\n"
SKY = f"""
latitude = -26.7
longitude = 116.67
start = 2024-01-05T14:00:00Z
channels = 64
polarisations = 2
phase_centre = {{ ra = 69.32, dec = -17.25 }}
beams = [{{ ra = 69.32, dec = -17.25 }}]
antennas = "antennas.csv"
{SOURCES}"""
TABLE = """name,number,east,north,up,flagged_y
North pad one,7,0,0,0,
b,3,7,1,0,{}
c,20,-4,9,0,
d,5,-11,-5,1,no
e,6,3,-13,0,
"""


def network(cluster, folder, array, *, flag="", **flags):
    (folder / "array.toml").write_text(array)
    (folder / "antennas.csv").write_text(TABLE.format(flag))
    return observation_network(cluster, array=folder / "array.toml", integration=BLOCKS, **flags)


def scan(folder, array, integrations, **flags):
    cluster = kahn.Cluster(folder / "store")
    seconds = integrations * BLOCKS * 65_536 / 2.5e6
    observation = Observation(
        cluster.run(network(cluster, folder, array, seconds=seconds, **flags), workers=1)
    )
    write_uvh5(observation, folder / "scan.uvh5")
    return observation, UVData.from_file(folder / "scan.uvh5")


def fluxes(data, integration):
    """Each baseline's mean over the band, in XX and YY."""
    time = np.unique(data.time_array)[integration]
    cross = data.select(ant_str="cross", times=time, inplace=False)
    cross.select(polarizations=[-5, -6])
    return np.ma.average(np.ma.array(cross.data_array, mask=cross.flag_array), axis=1) / FLUX


@pytest.fixture(scope="module")
def calibrator(tmp_path_factory):
    folder = tmp_path_factory.mktemp("calibrator")
    observation, data = scan(folder, SKY, 2)
    write_calfits(observation, path := folder / "scan.calfits")
    return SimpleNamespace(observation=observation, data=data, path=path, table=UVCal.from_file(path))


def test_pyuvdata_calibrates_the_scan_with_its_own_gains(calibrator):
    data, table = calibrator.data.copy(), calibrator.table
    assert table.telescope.antenna_names[0] == "North pad one" and table.flag_array[:, 0].all()
    assert table.flag_array[:, 1:].mean() < 0.1
    data.flag_array[:] = data.nsample_array == 0
    assert abs(fluxes(data, 1) - 1).max() > 0.4
    assert data.telescope.get_x_orientation_from_feeds() == "east"
    assert (data.telescope.feed_array == table.telescope.feed_array).all()
    with pytest.warns(UserWarning, match="gain_scale|pol_convention"):
        assert abs(fluxes(uvcalibrate(data, table, inplace=False), 1) - 1).max() < 0.03


def test_the_next_scan_is_calibrated_from_its_first_integration(calibrator, tmp_path):
    observation, data = scan(tmp_path, f"{SKY}gains = {{ path = '{calibrator.path}' }}", 4, flag="yes")
    for integration in range(4):
        assert abs(fluxes(data, integration) - 1).max() < 0.04
        assert fluxes(data, integration).count(axis=0).tolist() == [10, 6]
    assert not observation.summed()[:, 3].any()
    given, applied = calibrator.observation.solved_gains()[-1], observation.applied_gains()
    assert np.array_equal(applied[1, :, 1:], given[:, 1:])
    assert (applied[3, 0] != given[0]).mean() > 0.8


def test_a_wrong_gain_has_no_weight_until_it_is_solved(calibrator, tmp_path):
    table = calibrator.table.select(antenna_nums=[7, 3, 20, 5], inplace=False)
    table.gain_array[2] *= 1j
    table.write_calfits(tmp_path / "wrong.calfits")
    observation, data = scan(tmp_path, f"{SKY}gains = {{ path = 'wrong.calfits' }}", 5)
    shares = observation.calibrated()[..., 1:].mean(axis=2).round()
    assert shares[0].tolist() == shares[1].tolist() == [1, 1, 1, 1, 0, 0, 1, 1, 0, 0] and shares[4].all()
    assert max(abs(fluxes(data, integration) - 1).max() for integration in range(5)) < 0.1


@pytest.mark.parametrize("has_model", [True, False])
def test_held_gains_are_applied_all_night(calibrator, empty, tmp_path, has_model):
    table = calibrator.table.copy()
    table.gain_array, table.gain_convention = 1 / table.gain_array, "multiply"
    table.flag_array[1, 40, -1, 0] = True
    table.reorder_antennas("-number")
    table.write_calfits(tmp_path / "own.calfits")
    array, flags = f"{SKY}gains = {{ path = 'own.calfits', hold = true }}", {}
    if not has_model:
        network(empty, tmp_path, SKY)
        empty.binary.call("observe", array=tmp_path / "array.toml", seconds=2, record=tmp_path / "sent")
        array, flags = array.replace(SOURCES, "").replace(", hold = true", ""), {"input": tmp_path / "sent"}
    observation, data = scan(tmp_path, array, 3, **flags)
    applied, calibrated = observation.applied_gains(), observation.calibrated()
    assert (applied == applied[0]).all() and not calibrated[:, 2, 40].any()
    assert calibrated[..., 1:].mean(axis=2).min() > 0.8
    assert max(abs(fluxes(data, integration) - 1).max() for integration in range(3)) < 0.04


def test_gains_that_do_not_fit_are_refused(calibrator, empty, tmp_path):
    def changed(name, change):
        change(table := calibrator.table.copy())
        table.write_calfits(tmp_path / name)
        return name

    (tmp_path / "short").write_bytes(calibrator.path.read_bytes()[:9000])
    for path, array, cause in [
        ("absent", SKY, "No such file"),
        ("antennas.csv", SKY, "not a FITS file"),
        ("short", SKY, "cut short"),
        (calibrator.path, SKY.replace("channels = 64", "channels = 128"), "it has 64 channels"),
        (calibrator.path, f"centre_frequency = 151e6\n{SKY}", "Hz for channel 0"),
        (changed("x", lambda table: table.select(jones=-5)), SKY, "no gains of Y"),
        (changed("zero", lambda table: table.gain_array[2].fill(0)), SKY, "antenna 20 has the gain 0"),
        (changed("flagged", lambda table: table.flag_array.fill(True)), SKY, "none for these antennas"),
    ]:
        with pytest.raises(kahn.BadInput, match=cause):
            network(empty, tmp_path, f"{array}gains = {{ path = '{path}' }}")
    with pytest.raises(kahn.BadInput, match="line 3: `flagged_y`"):
        network(empty, tmp_path, SKY, flag="perhaps")


def test_a_held_gain_that_is_wrong_leaves_the_beams(calibrator, tmp_path):
    table = calibrator.table.copy()
    table.gain_array[2] *= 1j
    table.write_calfits(tmp_path / "wrong.calfits")
    observation, _ = scan(tmp_path, f"{SKY}gains = {{ path = 'wrong.calfits', hold = true }}", 3)
    for qualities in observation.gain_qualities()[..., 1:]:
        for is_used in qualities["beam_weight"] > 0, qualities["error"] < 0.1:
            assert is_used.mean(axis=1).round().tolist() == [1, 1, 1, 1, 0, 0, 1, 1, 1, 1]
    list(follow(observation.job, tmp_path / "followed", 1, free=True))
    write_calfits(Observation(Archive(tmp_path / "followed/raw")), tmp_path / "night.calfits")
    flags = UVCal.from_file(tmp_path / "night.calfits").flag_array
    assert flags.shape[2] == 3 and flags.mean(axis=(1, 2, 3)).round().tolist() == [0, 0, 1, 0, 0]


def test_a_waterfall_has_unit_noise_with_either_polarisation_out(tmp_path):
    dark = SKY.replace(SOURCES, "").replace(
        'antennas = "antennas.csv"',
        "antennas = [{ position = [0, 0, 0], flagged = FLAGS }, { position = [9, 0, 0], flagged = FLAGS }]",
    )
    for flags in "[false, false]", "[false, true]", "[true, false]":
        (folder := tmp_path / flags).mkdir()
        observation, _ = scan(folder, dark.replace("FLAGS", flags), 1)
        power = waterfall(observation, 0, 0.3, 0).power[:, 1:]
        assert power[power != 0].std() == pytest.approx(1, abs=0.06), flags
