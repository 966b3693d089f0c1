"""deploy/slurm/night.sbatch on the three-node Slurm of tests/deployment. An hour before dawn its step of workers is killed.
Right: the night is not ended for good: its workers come back, or the same `sbatch` resumes it, as after `scancel`.
It needs root, Slurm and munge, and takes the script from $KAHN_SOURCE (default: this repository)."""

import json
import os
import sys
import tempfile
import time
from pathlib import Path

from _operators import KAHN, verdict
from _own_kinds import SOURCE

sys.path.insert(0, str(SOURCE / "tests/deployment"))
from conftest import Sandbox
from test_slurm import BOOT, SETTINGS

FLAGS = "--antennas 3 --channels 64 --seconds 3600 --pace 0.3 --integration 16"


def trial(sandbox, name, fault):
    def status():
        return json.loads(sandbox.run(f"kahn status {name} --json 2>/dev/null", check=False) or "{}")

    blocks = lambda: status().get("sinks", {}).get("verdicts", {}).get("saved_bytes", 0)
    night = f"sbatch --parsable --nodes 3 --time 60 --output {name}.log {SOURCE}/deploy/slurm/night.sbatch {name} {name} {FLAGS}"
    job = sandbox.run(night).strip()
    sandbox.eventually(blocks)
    sandbox.run(fault.replace("JOB", job))
    deadline = time.monotonic() + 30
    while sandbox.run("squeue --noheader") and time.monotonic() < deadline:
        time.sleep(0.5)
    before = blocks()
    if not sandbox.run("squeue --noheader"):
        job = sandbox.run(night).strip()
    sandbox.eventually(lambda: status()["state"] == "finished" or blocks() > before + 200)
    story = f"after `{fault}` and the same sbatch, the night is {status()['state']} with {blocks()} blocks of an hour"
    is_over = status()["state"] == "finished"
    sandbox.run(f"kahn cancel {name}; scancel {job}", check=False)
    sandbox.eventually(lambda: not sandbox.run("squeue --noheader"))
    print(story)
    return story if is_over else None


with tempfile.TemporaryDirectory(prefix="kahn-") as folder:
    sandbox = Sandbox(Path(folder))
    os.mkdir(f"{folder}/bin")
    os.symlink(KAHN, f"{folder}/bin/kahn")
    Path(folder, "slurm.conf").write_text(SETTINGS)
    sandbox.environment["PATH"] = f"{folder}/bin:{sandbox.environment['PATH']}"
    sandbox.environment |= {"SLURM_CONF": f"{folder}/slurm.conf", "KAHN_STORE": "store"}
    try:
        sandbox.boot(BOOT)
        sandbox.shows("sinfo --noheader --format '%D %t'", "3 idle")
        assert not trial(sandbox, "control", "scancel JOB")
        wrong = trial(sandbox, "night", "scancel JOB.0")
    finally:
        sandbox.outer.kill()
        sandbox.outer.wait()
verdict(wrong, "the night went on")
