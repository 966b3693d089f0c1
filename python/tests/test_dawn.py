"""`kahn-products dawn` loses nothing, and stops no night whose products it cannot write."""

import csv
import dataclasses
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
from conftest import wait_until

import kahn
from kahn.radio import CANDIDATE, Observation, Tap, observation_network
from kahn.radio.dawn import end_night, write_all
from kahn.radio.uvh5 import integration_bytes


def dawn(job, folder):
    list(write_all(end_night(job, folder), folder))
    return {path.name: path.read_bytes() for path in (folder / "raw").iterdir()}


def test_every_tap_is_written_whatever_its_name(empty, tmp_path):
    names = ["beam_levels", "weights_raw", "visibilities_x", "stage2", "2nd"]
    taps = [Tap(name, "rfi_filter.levels") for name in names]
    job = empty.run(observation_network(empty, antennas=2, seconds=0.5, taps=taps), workers=1)
    raw = dawn(job, tmp_path / "out")
    for sink in (f"{name}_{antenna}" for name in names for antenna in (0, 1)):
        assert raw[f"{sink}.bin"] == job.read(sink).tobytes() != b""
    assert "beam_0.bin" not in raw


def test_another_nights_products_are_not_replaced(empty, tmp_path):
    def night():
        return empty.run(observation_network(empty, antennas=2, seconds=0.5), workers=1)

    def files():
        return {path: path.stat().st_mtime_ns for path in (tmp_path / "out").rglob("*") if path.is_file()}

    first = night()
    dawn(first, tmp_path / "out")
    before = files()
    first.remove()
    with pytest.raises(kahn.BadInput, match="another night"):
        dawn(night(), tmp_path / "out")
    assert files() == before


def test_an_older_copy_of_the_night_does_not_replace_its_products(empty, tmp_path):
    def run_until(saved):
        with empty.local_workers(1):
            wait_until(lambda: job.status().sinks["beam_0"].saved_bytes > saved)
        return job.status().sinks["beam_0"].saved_bytes

    job = empty.submit(observation_network(empty, antennas=2, seconds=3000, pace=1))
    early = run_until(0)
    shutil.copytree(empty.store, tmp_path / "backup")
    run_until(3 * early)
    with empty.local_workers(1):
        dawn(job, tmp_path / "out")
    whole = (tmp_path / "out/beams/beam_0.fil").read_bytes()
    backup = kahn.Cluster(tmp_path / "backup").job(job.name)
    backup.cancel()
    with pytest.raises(kahn.BadInput, match="another copy of that night"):
        dawn(backup, tmp_path / "out")
    dawn(job, tmp_path / "out")
    assert (tmp_path / "out/beams/beam_0.fil").read_bytes() == whole


def test_a_file_that_the_night_has_written_among_its_products_is_kept(empty, tmp_path):
    (file := tmp_path / "out/raw/own_0.bin").parent.mkdir(parents=True)
    network = observation_network(empty, antennas=2, seconds=0.5)
    network.chain(network.add("count", "count", tokens=100), network.add("own_0", "write_file", path=file))
    job = empty.run(network, workers=1)
    written = file.read_bytes()
    assert dawn(job, tmp_path / "out")["own_0.bin"] == written != b""


@pytest.fixture
def running(empty):
    """A night that goes on until it is stopped, and has saved something of its tap."""
    taps = [Tap("levels", "rfi_filter.levels")]
    with empty.local_workers(1):
        job = empty.submit(
            observation_network(empty, antennas=2, seconds=3000, pace=1, integration=10, taps=taps)
        )
        wait_until(
            lambda: all(job.status().sinks[sink].saved_bytes for sink in ("levels_0", "manifest", "beam_0"))
        )
        yield job


def test_freed_sinks_replace_no_file_and_what_is_left_of_them_is_kept(running, tmp_path, capsys):
    running.export(tmp_path / "early", ["levels_0"], free=True)
    early = (tmp_path / "early/levels_0.bin").read_bytes()
    wait_until(lambda: running.status().sinks["levels_0"].saved_bytes > len(early))
    first = dawn(running, tmp_path / "out")
    assert "freed" in capsys.readouterr().err and "levels_0.bin" not in first
    assert len(early + first[f"levels_0.from_{len(early)}.bin"]) == len(first["levels_1.bin"])
    running.export(tmp_path / "late", ["levels_1"], free=True)
    assert dawn(running, tmp_path / "out") == first


@pytest.mark.parametrize("obstacle", ["weights_0", "visibilities_3", "folder", "room"])
def test_a_night_whose_products_cannot_be_written_is_not_stopped(running, tmp_path, monkeypatch, obstacle):
    if obstacle == "folder":
        (tmp_path / "raw").touch()
    elif obstacle == "room":
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=1000))
    else:
        wait_until(lambda: Observation(running).integrations)
        running.export(tmp_path / "early", [obstacle], free=True)
    with pytest.raises((kahn.KahnError, OSError)):
        end_night(running, tmp_path)
    saved = running.status().sinks["beam_0"].saved_bytes
    assert running.status().stopped_at is None
    wait_until(lambda: running.status().sinks["beam_0"].saved_bytes > saved)


def test_a_candidate_in_uncalibrated_beams_is_marked(night, tmp_path):
    observation = night.observation
    candidates = np.zeros(4, CANDIDATE)
    candidates["peak_block"] = [0, 23, 24, 50]
    assert observation.were_calibrated(candidates).tolist() == [False, False, True, True]
    with next(write_all(observation, tmp_path)).open() as file:
        marks = [(int(row["peak_block"]), row["calibrated"]) for row in csv.DictReader(file)]
    assert marks and all(mark == str(int(block >= 24)) for block, mark in marks)


def test_the_products_of_a_backlog_need_room_too(empty, tmp_path, monkeypatch):
    (array := tmp_path / "array.toml").write_text(
        "latitude = 0\nlongitude = 0\nsample_rate = 50000\ncentre_frequency = 150e6\nbeams = [{ ra = 0, dec = 0 }]\n"
        'antennas = [{ position = [0, 0, 0], input = { kind = "live" } }, { position = [9, 0, 0], input = { kind = "live" } }]'
    )
    job = empty.submit(observation_network(empty, array=array, integration=20, start="2026-01-01T00:00:00Z"))
    with empty.local_workers(1):
        wait_until(lambda: job.status().sinks["manifest"].saved_bytes)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    for source in "antenna_0", "antenna_1":
        with job.feed(source, keep_open=True) as feeder:
            feeder.write(np.ones(40_000_000, np.int8))
    with pytest.raises(kahn.KahnError, match="left running") as refusal:
        end_night(job, tmp_path / "out")
    room = int(str(refusal.value).split()[4])
    with empty.local_workers(1):
        job.stop()
    monkeypatch.undo()
    dawn(job, tmp_path / "out")
    taken = sum(file.stat().st_size for file in (tmp_path / "out").rglob("*"))
    assert taken <= room < 3 * taken


def test_a_night_whose_manifest_an_earlier_release_freed_is_not_stopped(running, tmp_path, monkeypatch):
    status = running.status()
    manifest = status.sinks["manifest"]
    status.sinks["manifest"] = dataclasses.replace(manifest, freed_bytes=manifest.saved_bytes)
    with monkeypatch.context() as patch, pytest.raises(kahn.KahnError, match="freed"):
        patch.setattr(running, "status", lambda: status)
        end_night(running, tmp_path)
    assert running.status().stopped_at is None


def test_no_file_of_visibilities_is_over_the_limit(night, tmp_path, monkeypatch):
    limit = 3 * integration_bytes(night.observation.manifest) - 1
    monkeypatch.setattr("kahn.radio.dawn.UVH5_BYTES", limit)
    sizes = [path.stat().st_size for path in write_all(night.observation, tmp_path) if path.suffix == ".uvh5"]
    assert limit / 2 < max(sizes) <= limit
