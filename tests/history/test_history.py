"""Short runs of check.py. KAHN names the binary; etcd and minio come from PATH or from .ci/services."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from historian.hosts import ISOLATE
from historian.trials import TRIALS

HERE = Path(__file__).parent
SERVICES = Path(os.environ.get("KAHN_SERVICES_DIR", HERE / "../../target/services"))
RUNS = {
    "directory": "--seed 1 --faults kill_all kill_leader pause halves one_way one_pair flap",
    "etcd_and_s3": "--seed 2 --minio 1 --faults kill_all isolate_leader kill_etcd kill_store cut_store",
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
    "disks_outlast_an_old_log",
}


def check(name, command, folder, *arguments):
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
    line = [sys.executable, HERE / "check.py", command, folder, *arguments]
    result = subprocess.run(line, env=environment, check=False, timeout=300)
    assert result.returncode == 0, f"see the verdicts above, and the record in {folder}"


@pytest.mark.parametrize("name", RUNS)
def test_promises_hold_under_faults(name, tmp_path):
    check(name, "local", tmp_path, *RUNS[name].split(), "--seconds", "40", "--rate", "200", "--workers", "4")


@pytest.mark.parametrize("name", TRIALS)
def test_trial(name, tmp_path):
    check(name, "trial", tmp_path, name)
