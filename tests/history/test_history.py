"""Short runs of check.py. KAHN names the binary; etcd and minio come from PATH or from .ci/services."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from historian.hosts import ISOLATE

HERE = Path(__file__).parent
SERVICES = Path(os.environ.get("KAHN_SERVICES_DIR", HERE / "../../target/services"))
STORES = {
    "directory": "--seed 1 --faults kill_all kill_leader pause halves one_way one_pair flap",
    "etcd_and_s3": "--seed 2 --minio 1 --faults kill_all isolate_leader kill_etcd kill_store cut_store",
}


@pytest.mark.parametrize("store", STORES)
def test_promises_hold_under_faults(store, tmp_path):
    probe = subprocess.run([*ISOLATE, "true"], check=False, capture_output=True, text=True)
    if probe.returncode:
        pytest.skip(f"namespaces can't be made here: {probe.stderr}")
    line = [sys.executable, HERE / "check.py", "local", tmp_path, *STORES[store].split()]
    line += ["--seconds", "40", "--rate", "200", "--workers", "4"]
    environment = {
        "KAHN": os.environ.get("KAHN", HERE / "../../target/release/kahn"),
        "PATH": f"{os.environ['PATH']}:{SERVICES.resolve()}/programs/bin",
    }
    check = subprocess.run(line, env=environment, check=False, timeout=300)
    assert check.returncode == 0, f"see the verdicts above, and the record in {tmp_path}"
