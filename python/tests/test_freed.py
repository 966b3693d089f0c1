"""Products of a night that is exported and freed while it runs."""

import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
from conftest import wait_until

from kahn.radio import Observation, freed, observation_network


def products(job, command, path, *flags, code=0):
    words = [Path(sys.executable).with_name("kahn-products"), command, job.name, path, *flags]
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    assert done.returncode == code, done.stderr
    return done.stderr


def test_products_go_on_from_just_where_those_before_a_freeing_export_end(empty, tmp_path, monkeypatch):
    monkeypatch.setenv("KAHN_STORE", str(empty.store))
    night = {"antennas": 5, "polarisations": 2, "channels": 64, "seconds": 5, "integration": 11}
    job = empty.submit(observation_network(empty, **night, pace=0.5))
    with empty.local_workers(1):
        wait_until(lambda: job.status().sinks["manifest"].saved_bytes and Observation(job).integrations >= 4)
    saved = Observation(job)
    first = min(saved.integrations, len(saved.beam_values(0, stokes=True)) // (11 * 64))
    job.export(tmp_path / "archive", free=True)
    assert not job.status().sinks["beam_0"].ended
    assert freed.first_integration(job.status(), Observation(job).manifest) == first

    whole = empty.submit(observation_network(empty, **night, name="whole"))
    with empty.local_workers(2):
        job.wait()
        whole.wait()
    assert "freed" in products(job, "dawn", tmp_path / "rest")
    assert "freed" in products(job, "uvh5", tmp_path / "rest.uvh5")
    assert "freed" in products(job, "uvh5", tmp_path / "none.uvh5", "--start=0", code=2)
    products(whole, "uvh5", tmp_path / "whole.uvh5")
    for path in "rest.uvh5", f"rest/visibilities_{first:06}.uvh5":
        with h5py.File(tmp_path / path) as rest, h5py.File(tmp_path / "whole.uvh5") as right:
            for name in "Data/visdata", "Data/flags", "Kahn/applied_gains", "Header/time_array":
                assert np.array_equal(rest[name], right[name][first * len(right[name]) // 18 :])
    products(whole, "filterbank", tmp_path, f"--start={first * 11 * 65536 / 2.5e6}")
    beam = tmp_path / f"rest/beams/beam_0_from_{first * 11 * 64}.fil"
    assert (
        beam.read_bytes().split(b"_beam_0")[1] == (tmp_path / "beam_0.fil").read_bytes().split(b"_beam_0")[1]
    )
    products(job, "filterbank", tmp_path / "stokes", "--stokes")

    job.export(tmp_path / "archive", free=True)
    whole.export(tmp_path / "raw")
    for file in (tmp_path / "raw").glob("*.bin"):
        assert file.read_bytes() == (tmp_path / "archive" / file.name).read_bytes()
    kept = {name for name, sink in job.status().sinks.items() if sink.freed_bytes < sink.saved_bytes}
    assert kept - {"candidates"} == {"manifest", "verdicts"}
    products(job, "dawn", tmp_path / "nothing")
