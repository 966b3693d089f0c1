"""Runs the script of each bug that has been shown, side by side. KAHN names the binary.

A script ends with `RIGHT` and exit 0, or `WRONG` and exit 1. Those in `open.txt` must say `WRONG`.
"""

import os
import re
import subprocess
import sys
import tempfile
from functools import partial
from itertools import cycle
from pathlib import Path

import pytest
from side_by_side import Plan, measure

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
SERVICES = Path(os.environ.get("KAHN_SERVICES_DIR", ROOT / "target/services")).resolve()
# `operator/_own_kinds.py` fills both.
BUILDS = Path(os.environ.get("KAHN_BUILDS", ROOT / "target/own-builds")).resolve()
RELEASES = Path(os.environ.get("KAHN_RELEASES", BUILDS)).resolve()
RELEASE = RELEASES / "source-df82f81"
# Each has its own ports and mounts, and leaves no process behind.
ISOLATE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
START = ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
# Most scripts use a fifth of a core, but far more at times. Those in science/ compute all the time.
CORES_EACH, CORES_EACH_LIVE, CORES_EACH_TIMED = 2 / 3, 2, 8
# A script with one of these words has packets that cannot wait, or servers that are slow to start.
LIVE = re.compile("antenna|observe|capture|station|listener|night|sender|minio", re.IGNORECASE)
RUNS_EACH = int(os.environ.get("KAHN_RUNS", "1"))
LONGEST_SECONDS = 1000
# Folders for temporary files, one to a line, which the scripts take in turn. On one disk they queue for their syncs.
DISKS = cycle(os.environ.get("KAHN_TEST_DISKS", "").splitlines() or [None])
# Copied once, since pytest changes `os.environ` while other threads start scripts.
ENVIRONMENT = {
    "OLD": str(RELEASE / "target/quick/kahn"),
    "OLD_PYTHON": str(RELEASE / "python/src"),
    "D23B0EF": str(RELEASES / "source-d23b0ef/target/quick/kahn"),
    "RELEASE_36BDD967": str(RELEASES / "source-36bdd967/target/quick/kahn"),
    "RELEASE_FBD7538B": str(RELEASES / "source-fbd7538b/target/quick/kahn"),
    **os.environ,
    "PYTHONPATH": str(HERE),
    "KAHN_BUILDS": str(BUILDS),
    "KAHN_RELEASES": str(RELEASES),
    "CARGO_NET_OFFLINE": "true",
    "KAHN": os.path.abspath(os.environ.get("KAHN", ROOT / "target/release/kahn")),
    "KAHN_SOURCE": str(ROOT),
    "PATH": f"{os.environ['PATH']}:{SERVICES}/programs/bin",
}


def listed(file):
    lines = (line.partition("#")[0].strip() for line in (HERE / file).read_text().splitlines())
    return [line for line in lines if line]


SCRIPTS = sorted(f"{path.parent.name}/{path.stem}" for path in HERE.glob("[a-z]*/[a-z]*.py"))
OPEN, TIMED = listed("open.txt"), listed("timed.txt")
COSTS = {name: (int(seconds), int(cpu)) for name, seconds, cpu in map(str.split, listed("costs.txt"))}


def run(name):
    with tempfile.TemporaryDirectory(prefix="bug", dir=next(DISKS), ignore_cleanup_errors=True) as folder:
        # Some scripts act as another user.
        os.chmod(folder, 0o1777)
        line = [*ISOLATE, *START, sys.executable, f"{name}.py"]
        return measure(line, HERE, ENVIRONMENT | {"TMPDIR": folder}, LONGEST_SECONDS)


def needs_missing_history(name):
    shallow = subprocess.check_output(["git", "rev-parse", "--is-shallow-repository"], cwd=ROOT)
    return shallow.strip() == b"true" and re.search(
        r'"OLD"|"D23B0EF"|"RELEASE_\w+"|"82c55b8"', (HERE / f"{name}.py").read_text()
    )


def planned(name):
    seconds, cpu = COSTS.get(name, (1, 0))
    is_science = name.startswith("science/")
    is_live = is_science or LIVE.search((HERE / f"{name}.py").read_text())
    least = CORES_EACH_TIMED if name in TIMED else CORES_EACH_LIVE if is_live else CORES_EACH
    plan = Plan(partial(run, name), max(least, 2 * cpu / seconds), seconds, is_apart=name in TIMED)
    # Each kind has its own place in the schedule of .ci/run.
    kind = "apart" if name in TIMED else "computes" if is_science else "lasts" if seconds > 600 else "waits"
    return pytest.param(name, marks=[pytest.mark.program(plan=plan), getattr(pytest.mark, kind)])


@pytest.mark.parametrize("name", [planned(name) for name in SCRIPTS for _ in range(RUNS_EACH)])
def test_script(name, outcome):
    if outcome.returncode and needs_missing_history(name):
        pytest.xfail("it builds an earlier release, which a shallow clone lacks")
    # One that crashes, or whose control fails, shows nothing.
    if name in OPEN and outcome.returncode == 1 and re.search("^WRONG", outcome.stdout, re.MULTILINE):
        pytest.xfail("open")
    assert outcome.returncode == 0
    assert outcome.stdout.splitlines()[-1].startswith("RIGHT")
    assert name not in OPEN, "it says RIGHT: if the bug is fixed, take it out of open.txt"


def test_the_lists_name_only_scripts():
    assert set(OPEN + TIMED) <= set(SCRIPTS)
