"""Short runs of check.py. KAHN names the binary; etcd and minio come from PATH or from .ci/services."""

import math
import os
import shutil
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

import pytest
from side_by_side import Plan, measure

from historian.hosts import ISOLATE
from historian.trials import TRIALS

HERE = Path(__file__).parent
SERVICES = Path(os.environ.get("KAHN_SERVICES_DIR", HERE / "../../target/services"))
ENVIRONMENT = {
    "KAHN": os.environ.get("KAHN", HERE / "../../target/release/kahn"),
    "PATH": f"{os.environ['PATH']}:{SERVICES.resolve()}/programs/bin",
}
RUNS = {
    "directory": "--seed 1 --python --faults kill_all kill_leader pause halves one_way one_pair flap",
    "etcd_and_s3": "--seed 2 --python --minio 1 --faults kill_all isolate_leader kill_etcd kill_store cut_store",
    "four_minio_on_disks": "--seed 3 --minio 4 --disks "
    "--faults power_cut_all power_cut_minio power_cut_etcd destroy_minio",
    "clocks_and_garbage": "--seed 4 --clocks --faults kill_all clock_ahead leader_clock_back garbage",
    "losses_and_slow_disks": "--seed 5 --faults lose lose_leader slow_disk slow_disks",
    "lost_etcd_and_slow_servers": "--seed 6 --minio 1 --faults lose_etcd lose_leader slow_disks",
}
NEED_LOOP_DEVICES = {
    "four_minio_on_disks",
    "directory_survives_power_cuts",
    "listeners_lose_no_sky",
    "released_samples_survive_any_two",
    "released_samples_survive_random_faults",
    "disks_outlast_an_old_log",
}
# These keep the machine or its disk busy. The others mostly wait for the clock, so a few of them run at once.
ALONE = {"four_minio_on_disks", "wide_deadlocks_end_in_time", "wide_job_survives_faults"}
CORES_EACH = 5
# The cores of those that wait until the others have ended. etcd_and_s3 times many jobs that start together,
# beside three etcd members and MinIO, and the other times ten commands in a row. They need idle cores, but not all.
APART = dict.fromkeys(ALONE, math.inf) | {"etcd_and_s3": 8, "a_job_that_needs_every_worker_resumes": 8}
# The others take about a minute.
SECONDS = {"released_samples_survive_random_faults": 180, "damage_is_never_data": 160}


def check(name):
    """Runs check.py, and keeps its record if it fails."""
    probe = subprocess.run([*ISOLATE, "true"], env=ENVIRONMENT, check=False, capture_output=True, text=True)
    if probe.returncode:
        pytest.skip(f"namespaces can't be made here: {probe.stderr}")
    if name in NEED_LOOP_DEVICES:
        probe = subprocess.run(
            ["losetup", "--find"], env=ENVIRONMENT, check=False, capture_output=True, text=True
        )
        if probe.returncode:
            pytest.skip(f"power cuts need a loop device: {probe.stderr}")
    folder = tempfile.mkdtemp(prefix=f"history-{name}-")
    words = ["trial", folder, name]
    if name in RUNS:
        words = ["local", folder, *RUNS[name].split(), "--seconds", "40", "--rate", "200", "--workers", "4"]
    line = [sys.executable, HERE / "check.py", *words]
    outcome = measure(line, Path.cwd(), ENVIRONMENT, 300)
    if outcome.returncode == 0:
        shutil.rmtree(folder, ignore_errors=True)
    return outcome


def planned(name):
    plan = Plan(
        partial(check, name),
        APART.get(name, CORES_EACH),
        SECONDS.get(name, 60),
        is_apart=name in APART,
    )
    return pytest.param(name, marks=pytest.mark.program(plan=plan))


@pytest.mark.parametrize("name", [planned(name) for name in [*RUNS, *TRIALS]])
def test_promises_hold(name, outcome):
    assert outcome.returncode == 0, (
        f"see the verdicts, and the record in {tempfile.gettempdir()}/history-{name}-*, which .ci/run keeps with its logs"
    )
