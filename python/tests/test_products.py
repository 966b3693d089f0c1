"""The arrays behind the pictures, and the installed command."""

import os
import subprocess
import sysconfig
from pathlib import Path
from types import SimpleNamespace

import h5py
import numpy as np
import pytest
from matplotlib.image import imread

import kahn
from kahn.radio import Manifest, Observation, astrometry, observation_network
from kahn.radio.files import replacing
from kahn.radio.imaging import sky_image, waterfall


def products(run, directory, *arguments):
    program = Path(sysconfig.get_path("scripts"), "kahn-products")
    command = [program, *arguments, "--store", run.cluster.store]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)


def test_the_image_has_the_source_at_its_place_and_flux(night):
    image, source = sky_image(night.observation, 3), night.truth["sources"][0]
    north, east = image.cosines[list(np.unravel_index(np.nanargmax(image.flux), image.flux.shape))]
    assert (east, north) == pytest.approx(source["direction"][:2], abs=0.01)
    assert np.nanmax(image.flux) == pytest.approx(source["flux"], rel=0.15)


def test_directions_turn_to_the_west(night):
    manifest = night.observation.manifest
    pole, before = np.array(night.truth["pole"]), manifest.beams[0]
    after = astrometry.direction_at(manifest, before, 86_164.09 / 4)
    assert after == pytest.approx(pole * (pole @ before) - np.cross(pole, before), abs=1e-5)


def test_the_waterfall_and_the_records_have_the_pulse(night):
    observation, (pulse,) = night.observation, night.truth["pulses"]
    found = waterfall(observation, pulse["beam"], pulse["time"], pulse["measure"])
    assert found.times[found.profile.argmax()] == pytest.approx(pulse["time"], abs=0.002)
    candidates = observation.candidates()
    candidate, *echoes = candidates[candidates["confirmed"] == 1]
    assert len(echoes) <= pulse["echoes"]
    assert candidate["time"] == pytest.approx(pulse["time"], abs=0.02)
    assert (candidate["beam"], candidate["confirmed"]) == (pulse["beam"], 1)
    dumped = observation.dumped_blocks()
    assert candidate["peak_block"] in dumped[:2] and (np.diff(dumped) == 1).all() and len(dumped) > 3
    assert observation.dump(12).shape == (len(dumped), 262_144, 2)
    events = observation.rfi_events()
    spells = events[(events["channel"] == 65_535) & (events["antenna"] == 12)]
    # Channel 0 has no weight whether it is flagged or not.
    assert 0 <= spells["flagged"].sum() - (observation.summed()[:, 12, 1:] == 0).sum() <= observation.blocks


def test_the_commands_write_their_files(night, seeded, tmp_path):
    for run, name in [(night, "night"), (seeded, "observation")]:
        assert products(run, tmp_path, "plot", name, f"{name}.png").returncode == 0
    colourful = [np.ptp(imread(path)[:, 800:, :3], axis=2).mean() for path in sorted(tmp_path.iterdir())]
    assert colourful[0] > 0.05 > colourful[1], "only the first has a waterfall"
    said = products(night, tmp_path, "uvh5", "night", "a.uvh5", "--start", "1.3", "--stop", "2.6").stderr
    assert "first 2.5 s are uncalibrated" in said
    with h5py.File(tmp_path / "a.uvh5") as file:
        assert file["Header/Ntimes"][()] == 2
    products(night, tmp_path, "filterbank", "night", "beams")
    assert sorted(path.name for path in (tmp_path / "beams").iterdir()) == ["beam_0.fil", "beam_1.fil"]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("uvh5 nigt kept", "night"),
        ("uvh5 night kept --start 100", "5 are saved"),
        ("uvh5 night kept --start 2 --stop 1", "after --start"),
        ("uvh5 night .", "not a plain file"),
        ("filterbank night out --beam 2", "no beam 2"),
        ("plot night kept", ".png"),
        ("plot night out.png --candidate 99", "no candidate 99"),
    ],
)
def test_bad_requests_are_refused_and_spoil_nothing(night, tmp_path, arguments, cause):
    (tmp_path / "kept").write_text("earlier")
    result = products(night, tmp_path, *arguments.split())
    assert (result.returncode, cause in result.stderr) == (2, True), result.stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == ["earlier"]


def test_a_later_format_is_refused(night):
    with pytest.raises(kahn.BadInput, match="version 3"):
        Manifest.from_json(night.truth | {"version": 3})


def test_products_are_the_same_from_s3(bucket, tmp_path):
    for store, folder in [(bucket, tmp_path / "s3"), (tmp_path / "store", tmp_path / "directory")]:
        cluster = kahn.Cluster(store)
        cluster.run(observation_network(cluster, antennas=3, seconds=1, integration=4), workers=2, threads=1)
        folder.mkdir()
        for command, output in [("uvh5", "a.uvh5"), ("filterbank", "."), ("plot", "a.png")]:
            done = products(SimpleNamespace(cluster=cluster), folder, command, "observation", output)
            assert done.returncode == 0, done.stderr
    assert (tmp_path / "s3/beam_0.fil").read_bytes() == (tmp_path / "directory/beam_0.fil").read_bytes()
    with h5py.File(tmp_path / "s3/a.uvh5") as one, h5py.File(tmp_path / "directory/a.uvh5") as other:
        assert np.any(one["Data/visdata"]) and np.array_equal(one["Data/visdata"], other["Data/visdata"])


def test_a_file_is_synced_before_it_gets_its_name(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(Path(f"/proc/self/fd/{file}").resolve()))
    with replacing(tmp_path / "a") as partial:
        partial.write_text("whole")
    assert synced == [partial, tmp_path]


def test_two_writers_of_one_file_do_not_mix(tmp_path):
    with replacing(tmp_path / "a") as one, replacing(tmp_path / "a") as other:
        one.write_text("one")
        other.write_text("the other")
    assert [path.read_text() for path in tmp_path.iterdir()] == ["one"]


def test_a_table_of_pointings_moves_its_beams_and_sends_the_others_back(night):
    observation = Observation(night.observation.job)
    east, north, usual = [1, 0, 0], [0, 1, 0], observation.manifest.beams.tolist()
    settings = {3: {"pointings.1": east}, 5: {"pointings": {"0": north}}}
    observation.status.json["changes"] = [
        {"processes": "beamformer_*", "values": values, "at": block} for block, values in settings.items()
    ]
    stretches = [[(values.start, at.tolist()) for values, at in observation.pointings(b)] for b in (0, 1)]
    assert stretches == [[(0, usual[0]), (320, north)], [(0, usual[1]), (192, east), (320, usual[1])]]
