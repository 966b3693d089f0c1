"""Runs the script of each bug that has been shown, side by side. KAHN names the binary.

A script ends with `RIGHT` and exit 0, or `WRONG` and exit 1. Those in `open.txt` are expected to say `WRONG`.
"""

import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
SERVICES = Path(os.environ.get("KAHN_SERVICES_DIR", ROOT / "target/services")).resolve()
# `operator/_own_kinds.py` fills it, with an earlier release too.
BUILDS = Path(os.environ.get("KAHN_BUILDS", ROOT / "target/own-builds")).resolve()
RELEASE = BUILDS / "source-df82f81"
# Each has its own ports and mounts, and leaves no process behind.
ISOLATE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
START = ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
CORES_EACH, CORES_EACH_TIMED = 2, 8
LONGEST_SECONDS = 1000


def listed(file):
    lines = (line.partition("#")[0].strip() for line in (HERE / file).read_text().splitlines())
    return [line for line in lines if line]


SCRIPTS = sorted(f"{path.parent.name}/{path.stem}" for path in HERE.glob("*/[a-z]*.py"))
OPEN, LONG, TIMED = map(listed, ["open.txt", "long.txt", "timed.txt"])


def run(name):
    with tempfile.TemporaryDirectory(prefix="bug", ignore_cleanup_errors=True) as folder:
        # Some scripts act as another user.
        os.chmod(folder, 0o1777)
        earlier = {"OLD": str(RELEASE / "target/quick/kahn"), "OLD_PYTHON": str(RELEASE / "python/src")}
        environment = (
            earlier
            | os.environ
            | {
                "KAHN_BUILDS": str(BUILDS),
                "CARGO_NET_OFFLINE": "true",
                "KAHN": os.path.abspath(os.environ.get("KAHN", ROOT / "target/release/kahn")),
                "KAHN_SOURCE": str(ROOT),
                "PATH": f"{os.environ['PATH']}:{SERVICES}/programs/bin",
                "TMPDIR": folder,
            }
        )
        line = [*ISOLATE, *START, sys.executable, f"{name}.py"]
        return subprocess.run(
            line,
            cwd=HERE,
            env=environment,
            timeout=LONGEST_SECONDS,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            errors="replace",
        )


def needs_missing_history(name):
    shallow = subprocess.check_output(["git", "rev-parse", "--is-shallow-repository"], cwd=ROOT)
    return shallow.strip() == b"true" and re.search(r'"OLD"|"82c55b8"', (HERE / f"{name}.py").read_text())


def pool_with(cores_each):
    return ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // cores_each, 1))


@pytest.fixture(scope="module")
def outcomes(request):
    items = [item for item in request.session.items if item.originalname == "test_script"]
    names = [item.callspec.params["name"] for item in items]
    names.sort(key=lambda name: name not in LONG)
    with pool_with(CORES_EACH) as pool, pool_with(CORES_EACH_TIMED) as last_pool:
        first = {name: pool.submit(run, name) for name in names if name not in TIMED}

        def run_last(name):
            wait(first.values())
            return run(name)

        yield first | {name: last_pool.submit(run_last, name) for name in names if name in TIMED}


@pytest.mark.parametrize("name", SCRIPTS)
def test_script(name, outcomes):
    done = outcomes[name].result()
    print(done.stdout, done.stderr)
    if done.returncode and needs_missing_history(name):
        pytest.xfail("it builds an earlier release, which a shallow clone lacks")
    # One that crashes, or whose control fails, shows nothing.
    if name in OPEN and done.returncode == 1 and re.search("^WRONG", done.stdout, re.MULTILINE):
        pytest.xfail("open")
    assert done.returncode == 0
    assert done.stdout.splitlines()[-1].startswith("RIGHT")


def test_the_lists_name_only_scripts():
    assert set(OPEN + LONG + TIMED) <= set(SCRIPTS)
