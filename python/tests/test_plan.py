"""`kahn observe --plan`, in what does not depend on the machine. `bench/plan.py` compares the rest."""

import json

import pytest

import kahn
from kahn.radio import observation_network


def plan(cluster, **flags):
    return json.loads(cluster.binary.call("observe", plan=True, json=True, **flags))


@pytest.mark.parametrize(
    "shape", [{"antennas": 9}, {"antennas": 4, "channels": 64, "polarisations": 2, "beams": 3}]
)
def test_a_night_runs_in_its_planned_memory_and_saves_its_planned_bytes(empty, shape):
    night = {"integration_seconds": 1.05, "seconds": 2.1, **shape}
    planned = plan(empty, workers=2, threads=1, **night)
    job = empty.run(observation_network(empty, **night), workers=2, threads=1, memory=planned["memory_bytes"])
    saved = sum(sink.saved_bytes for name, sink in job.status().sinks.items() if not name.startswith("dump_"))
    assert planned["stored_bytes_per_hour"] == pytest.approx(saved / 2.1 * 3600, rel=0.05)
    assert "disk_seconds" not in planned


def test_live_antennas_are_heard_and_held_three_times(empty):
    planned = plan(empty, live=True, antennas=6, workers=3, disk_size="6GB")
    assert planned["antenna_bytes_per_second"] == 3 * 6 * 5e6 < planned["network_bytes_per_second"]
    assert (planned["disk_seconds"], planned["kept_seconds"]) == (100, 150)
    assert b"holds the last 100 s" in empty.binary.call(
        "observe", plan=True, live=True, antennas=6, workers=3, disk_size="6GB"
    )
    for flags, cause in ({"workers": 2}, "at least 3 workers"), ({}, "--workers"):
        with pytest.raises(kahn.BadInput, match=cause):
            plan(empty, live=True, **flags)
