"""`kahn-products follow` and `alerts`, through kills, against one `dawn` of a twin night."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
import pytest
from astropy import units
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time
from conftest import ARRAY
from pyuvdata import UVData

import kahn
from kahn.radio import Observation, freed, observation_network
from kahn.radio.dawn import end_night, write_all
from kahn.radio.follow import follow

PRODUCTS = Path(sys.executable).with_name("kahn-products")

# Follows again and again. Each time it dies at a later one of the steps that change the folder or the store.
DYING = """
import os, signal, sys
import kahn
from kahn.radio.follow import follow

job, folder = kahn.Cluster(sys.argv[1]).job("night"), sys.argv[2]
for fatal in sys.stdin:
    if not os.fork():
        steps = []
        def step(event, details):
            if event == "os.rename" or event == "subprocess.Popen" and "--free" in details[1]:
                steps.append(event)
                if len(steps) == int(fatal):
                    os.kill(os.getpid(), signal.SIGKILL)
        sys.addaudithook(step)
        list(follow(job, folder, 0.1, free=True))
        os._exit(0)
    print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
"""


def products(*words, code=0):
    done = subprocess.run([PRODUCTS, *words], capture_output=True, text=True, check=False)
    assert done.returncode == code, done.stderr
    return done


def spans(folder):
    return sorted(folder.glob("[0-9]*"))


def powers(path):
    return path.read_bytes().partition(b"HEADER_END")[2]


def assert_joined_equal_dawn(folder, dawn):
    with h5py.File(dawn / "visibilities_000000.uvh5") as whole:
        pieces = [h5py.File(span / "visibilities.uvh5") for span in spans(folder)]
        names = [f"{group}/{name}" for group in ("Data", "Kahn") for name in whole[group]]
        for name in [*names, "Header/time_array", "Header/integration_time", "Header/uvw_array"]:
            assert np.array_equal(np.concatenate([piece[name] for piece in pieces]), whole[name]), name
    for beam in (dawn / "beams").iterdir():
        assert b"".join(powers(span / beam.name) for span in spans(folder)) == powers(beam)
    for file in [dawn / "candidates.csv", *(dawn / "raw").iterdir()]:
        assert (folder / file.relative_to(dawn)).read_bytes() == file.read_bytes()


def copy_of(night, folder):
    return kahn.Cluster(shutil.copytree(night.cluster.store, folder)).job("night")


@pytest.fixture(scope="module")
def dawn(night, tmp_path_factory):
    folder = tmp_path_factory.mktemp("dawn")
    list(write_all(end_night(night.observation.job, folder), folder))
    return folder


def test_a_kill_at_any_step_loses_nothing(night, dawn, tmp_path):
    job, out = copy_of(night, tmp_path / "store"), tmp_path / "out"
    words = [sys.executable, "-c", DYING, tmp_path / "store", out]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as dying:

        def die_at(step):
            print(step, file=dying.stdin, flush=True)
            code = int(dying.stdout.readline())
            assert freed.first_integration(job.status(), night.observation.manifest) <= len(spans(out))
            return code

        # A span takes eight: four files, its name, two tables and the freeing. A run after its naming has only the last three.
        assert [die_at(step) for step in (1, 2, 3, 4, 5, 6, 2, 3, 4, 9)] == [-signal.SIGKILL] * 10
        assert die_at(0) == 0
    assert_joined_equal_dawn(out, dawn)
    assert not list(out.rglob("*.partial"))
    joined = UVData.from_file([span / "visibilities.uvh5" for span in spans(out)], axis="blt")
    assert np.array_equal(joined.data_array, UVData.from_file(dawn / "visibilities_000000.uvh5").data_array)
    stored = sum(file.stat().st_size for file in tmp_path.glob("store/**/output/**/*") if file.is_file())
    assert stored < 0.1 * sum(sink.saved_bytes for sink in job.status().sinks.values())
    assert job.read("verdicts").tobytes() == (dawn / "raw/verdicts.bin").read_bytes()


def test_nothing_is_freed_before_it_is_synced(night, tmp_path, monkeypatch):
    job, synced, real_sync = copy_of(night, tmp_path / "store"), {}, os.fsync

    def contents(path):
        return (
            {name for name in os.listdir(path) if "partial" not in name}
            if path.is_dir()
            else path.stat().st_size
        )

    def sync(descriptor):
        real_sync(descriptor)
        synced[os.fstat(descriptor).st_ino] = contents(Path(f"/proc/self/fd/{descriptor}"))

    def export(directory, integrations, *, free):
        assert not free or integrations <= 3 * len(spans(tmp_path / "out"))
        for path in [tmp_path / "out", *(tmp_path / "out").glob("[0-9]*/*"), *spans(tmp_path / "out")] * free:
            assert synced[path.stat().st_ino] == contents(path), path
        kahn.Job.export_beside_products(job, directory, integrations, free=free)

    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(job, "export_beside_products", export)
    assert [span.name for span in follow(job, tmp_path / "out", 3.8, free=True)] == [
        "000000-000002",
        "000003-000004",
    ]
    assert job.status().sinks["beam_0"].freed_bytes == job.status().sinks["beam_0"].saved_bytes


def test_only_what_is_still_in_the_folder_is_freed(night, dawn, tmp_path):
    job, out = copy_of(night, tmp_path / "store"), tmp_path / "out"
    first, second, _ = follow(job, out, 2.5)
    shutil.rmtree(second)
    (first / "beam_1.fil").write_bytes(b"")
    with pytest.raises(kahn.BadInput, match="no longer as it was written"):
        list(follow(job, out, 100, free=True))
    assert not any(sink.freed_bytes for sink in job.status().sinks.values())
    shutil.rmtree(first)
    assert [span.name for span in follow(job, out, 100, free=True)] == ["000000-000003", "000004-000004"]
    assert_joined_equal_dawn(out, dawn)


def test_a_wrong_folder_or_an_unevenly_freed_night_is_refused(night, seeded, dawn, tmp_path):
    job, following = (
        copy_of(night, tmp_path / "store"),
        follow(seeded.observation.job, tmp_path / "other", 100),
    )
    next(following)
    with pytest.raises(kahn.BadInput, match="another follower"):
        next(follow(job, tmp_path / "other", 1, free=True))
    following.close()
    for folder, cause in (tmp_path / "other", "another job"), (dawn, "has other files"):
        with pytest.raises(kahn.BadInput, match=cause):
            next(follow(job, folder, 1, free=True))
    assert not any(sink.freed_bytes for sink in job.status().sinks.values())
    job.export(tmp_path / "archive", ["beam_1"], free=True)
    with pytest.raises(kahn.BadInput, match="`beam_1` has not been freed as far"):
        next(follow(job, tmp_path / "out", 1, free=True))
    assert not (tmp_path / "out").exists()


def test_an_archive_gives_the_products_of_a_job_that_is_gone(night, dawn, tmp_path):
    job = copy_of(night, tmp_path / "store")
    job.export(tmp_path / "archive", free=True)
    job.remove()
    products("uvh5", tmp_path / "archive", tmp_path / "0/visibilities.uvh5")
    products("filterbank", tmp_path / "archive", tmp_path / "0")
    shutil.copy(dawn / "candidates.csv", tmp_path)
    assert "no archive" in products("alerts", tmp_path / "0", code=2).stderr
    assert_joined_equal_dawn(tmp_path.joinpath("archive").rename(tmp_path / "raw").parent, dawn)


def test_an_alert_tells_when_and_where_the_pulse_was(night):
    (pulse,) = [pulse for pulse in night.truth["pulses"] if pulse["time"] < 5]
    line, *echoes = products("alerts", "night", "--store", night.cluster.store).stdout.splitlines()
    alert = json.loads(line)
    seconds = (Time(alert["utc"]) - Time("2024-01-05T14:00:00")).sec
    assert (seconds, alert["measure"]) == (
        pytest.approx(pulse["time"], abs=0.02),
        pytest.approx(pulse["measure"], rel=0.1),
    )
    assert (alert["ra"], alert["dec"]) == [(69.32, -17.25), (58.5, -0.5)][pulse["beam"]]
    frame = AltAz(
        location=EarthLocation(lat=-26.7 * units.deg, lon=116.67 * units.deg), obstime=Time(alert["utc"])
    )
    seen = SkyCoord(alert["ra"], alert["dec"], unit="deg").transform_to(frame)
    assert (alert["azimuth"], alert["elevation"]) == pytest.approx((seen.az.deg, seen.alt.deg), abs=0.01)
    assert alert["calibrated"] == (pulse["time"] > 2 * night.observation.manifest.integration_seconds)
    assert (
        products(
            "alerts", "night", "--store", night.cluster.store, "--after", alert["id"]
        ).stdout.splitlines()
        == echoes
    )
    for wrong in "night.1.0", f"{alert['id']}99":
        assert (
            wrong
            in products("alerts", "night", "--store", night.cluster.store, "--after", wrong, code=2).stderr
        )


def test_a_running_night_is_followed_through_kills(bucket, tmp_path, monkeypatch):
    monkeypatch.setenv("KAHN_STORE", bucket)
    cluster, out, running = kahn.Cluster(), tmp_path / "out", []
    (array := tmp_path / "array.toml").write_text(ARRAY.partition("  { position = [-11")[0] + "]\n")

    def start(*words):
        running.append(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
        return running[-1]

    def start_both(*after):
        follower = start(PRODUCTS, "follow", "night", out, "--every=2", "--free", "--writers=2")
        return follower, start(PRODUCTS, "alerts", "night", "--follow", *after)

    network = observation_network(cluster, array=array, seconds=9, integration=20, name="night", pace=1)
    cluster.submit(network)
    try:
        follower, alerts = start_both()
        worker = start(cluster.binary.path, "worker", "--threads=1")
        first = json.loads(alerts.stdout.readline())
        follower.stdout.readline()
        for process in worker, follower, alerts:
            process.kill()
            process.wait()
        with cluster.local_workers(2):
            follower, alerts = start_both("--after", first["id"])
            twin = cluster.submit(observation_network(cluster, array=array, seconds=9, integration=20))
            later = list(map(json.loads, alerts.stdout))
            assert (follower.wait(), alerts.wait()) == (0, 0)
            twin.wait()
    finally:
        for process in running:
            process.kill()
    products("dawn", twin.name, tmp_path / "dawn")
    assert_joined_equal_dawn(out, tmp_path / "dawn")
    pulses = np.flatnonzero(Observation(twin).candidates()["confirmed"]).tolist()
    assert [int(alert["id"].split(".")[-1]) for alert in [first, *later]] == pulses and later
