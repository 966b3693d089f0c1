"""Short runs of check.py. KAHN names the binary; etcd and minio come from PATH or from .ci/services."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from historian.hosts import ISOLATE
from historian.trials import TRIALS

HERE = Path(__file__).parent
SERVICES = Path(os.environ.get("KAHN_SERVICES_DIR", HERE / "../../target/services"))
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
CORES_EACH, MOST_AT_ONCE = 2, 4


def check(name, folder):
    """Returns what check.py said, and its exit code."""
    probe = subprocess.run([*ISOLATE, "true"], check=False, capture_output=True, text=True)
    if probe.returncode:
        pytest.skip(f"namespaces can't be made here: {probe.stderr}")
    if name in NEED_LOOP_DEVICES:
        probe = subprocess.run(["losetup", "--find"], check=False, capture_output=True, text=True)
        if probe.returncode:
            pytest.skip(f"power cuts need a loop device: {probe.stderr}")
    environment = {
        "KAHN": os.environ.get("KAHN", HERE / "../../target/release/kahn"),
        "PATH": f"{os.environ['PATH']}:{SERVICES.resolve()}/programs/bin",
    }
    words = ["trial", folder, name]
    if name in RUNS:
        words = ["local", folder, *RUNS[name].split(), "--seconds", "40", "--rate", "200", "--workers", "4"]
    line = [sys.executable, HERE / "check.py", *words]
    return subprocess.run(line, env=environment, check=False, timeout=300, capture_output=True, text=True)


@pytest.fixture(scope="module")
def checked(request, tmp_path_factory):
    """The outcome of each check that was chosen, by name."""
    names = [item.callspec.params["name"] for item in request.session.items if item.module is request.module]
    at_once = min(max(len(os.sched_getaffinity(0)) // CORES_EACH, 1), MOST_AT_ONCE)
    outcomes = {}
    for alone in False, True:
        with ThreadPoolExecutor(1 if alone else at_once) as pool:
            for name in names:
                if (name in ALONE) == alone:
                    outcomes[name] = pool.submit(check, name, tmp_path_factory.mktemp(name))
    return outcomes


@pytest.mark.parametrize("name", [*RUNS, *TRIALS])
def test_promises_hold(name, checked):
    done = checked[name].result()
    print(done.stdout, done.stderr)
    assert done.returncode == 0, f"see the verdicts, and the record in {done.args[3]}"
