"""Installs kahn, and builds the example crates, outside the checkout and as the docs say.

The git tests see the last commit. Everything is built unoptimized and in one directory, to be quick.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
URL = REPOSITORY.as_uri()
OBSERVE = "observe --antennas 2 --seconds 0.2 --beams 1"
SMALL = "--threads 1 --memory 512MiB"


def run(program, words, folder, **options):
    command = [program, *words.split()]
    return subprocess.run(
        command, cwd=folder, check=True, stdout=subprocess.PIPE, timeout=900, **options
    ).stdout


@pytest.fixture(scope="module")
def target(tmp_path_factory):
    folder = tmp_path_factory.mktemp("target")
    yield folder
    shutil.rmtree(folder)


@pytest.fixture
def cargo(target, monkeypatch):
    monkeypatch.delenv("KAHN_STORE", raising=False)
    quick = {"CARGO_PROFILE_DEV_OPT_LEVEL": "0", "CARGO_PROFILE_DEV_DEBUG": "0", "CARGO_INCREMENTAL": "0"}
    environment = os.environ | quick | {"CARGO_TARGET_DIR": str(target)}
    return lambda words, folder: run("cargo", words, folder, env=environment)


def files(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def assert_observes(kahn, folder):
    assert b"kahn observe" in run(kahn, "--help", folder)
    assert b"stop" in run(kahn, "completions bash", folder)
    assert b"finished" in run(kahn, f"{OBSERVE} --workers 2 {SMALL}", folder)
    run(kahn, "export observation saved", folder)
    run(kahn, f"{OBSERVE} --reference right", folder)
    saved = files(folder / "saved")
    assert len(saved["verdicts.bin"]) == 2 and saved == files(folder / "right")


def test_installing_from_git(cargo, tmp_path):
    cargo(f"install --debug --locked --root . --git {URL} kahn", tmp_path)
    assert_observes(tmp_path / "bin/kahn", tmp_path)


def test_the_wheel_needs_no_rust_and_no_checkout(cargo, tmp_path):
    cargo(f"install --debug --locked --root built --git {URL} kahn", tmp_path)
    packing = os.environ | {"KAHN_BINARY": str(tmp_path / "built/bin/kahn")}
    run(sys.executable, f"-m pip wheel --quiet --no-deps {REPOSITORY}/python", tmp_path, env=packing)
    shutil.rmtree(tmp_path / "built")
    (wheel,) = tmp_path.glob("kahn-*-manylinux_*.whl")
    run(sys.executable, "-m venv venv", tmp_path)
    run(tmp_path / "venv/bin/pip", f"install --quiet --no-compile {wheel}", tmp_path)

    assert_observes(tmp_path / "venv/bin/kahn", tmp_path)
    page = (REPOSITORY / "docs/python-stages.md").read_text()
    example = re.findall(r"```python\n(.*?)```", page, re.DOTALL)[0]
    (tmp_path / "example.py").write_text(example)
    assert b"[0.0, 4.0, 10.0, 17.0]" in run(tmp_path / "venv/bin/python", "example.py", tmp_path, env={})

    (tmp_path / "smooth.py").write_text(example.partition("network =")[0])
    (tmp_path / "network.toml").write_text(
        'name = "file"\nchannels = [{ from = "in", to = "smooth" }, { from = "smooth", to = "out" }]\n'
        '[processes]\nin = { kind = "count", tokens = 4, step = 8 }\nout = { kind = "sink" }\n'
        + re.findall(r"```toml\n(.*?)```", page, re.DOTALL)[0]
    )
    run(tmp_path / "venv/bin/kahn", f"run network.toml {SMALL} --workers 1", tmp_path, env={})
    saved = [run(tmp_path / "venv/bin/kahn", f"cat {job} out", tmp_path) for job in ["file", "smooth"]]
    assert saved[0] == saved[1]


def test_installing_from_packages(cargo, target, tmp_path):
    unpublished = "--exclude kahn-sim --exclude kahn-hollow --exclude smooth --exclude logs --exclude medians"
    cargo(f"package --workspace {unpublished} --no-verify --allow-dirty", REPOSITORY)
    for package in (target / "package").glob("*.crate"):
        with tarfile.open(package) as archive:
            archive.extractall(tmp_path, filter="data")
    crates = {folder.name.rpartition("-")[0]: folder for folder in tmp_path.iterdir()}
    for folder in crates.values():
        for name in ["README.md", "LICENSE"]:
            assert (folder / name).read_bytes() == (REPOSITORY / name).read_bytes()
    # No registry has the packages, so each is named in its place.
    patches = "".join(
        f'{name} = {{ path = "{folder}" }}\n' for name, folder in crates.items() if name != "kahn"
    )
    (tmp_path / "patches.toml").write_text(f"[patch.crates-io]\n{patches}")
    cargo(f"install --debug --root . --config patches.toml --path {crates['kahn']}", tmp_path)
    assert_observes(tmp_path / "bin/kahn", tmp_path)


@pytest.fixture
def example(cargo, target, tmp_path):
    """Copies an example crate to the test's folder, tests it, and returns its binary."""

    def build(name):
        shutil.copytree(REPOSITORY / "examples" / name, tmp_path, dirs_exist_ok=True)
        # The same versions as in the other tests, which then need not be built again.
        shutil.copy(REPOSITORY / "Cargo.lock", tmp_path)
        cargo(f"add kahn --git {URL}", tmp_path)
        assert b"1 passed" in cargo("test", tmp_path)
        cargo("build", tmp_path)
        return target / "debug" / name

    return build


@pytest.fixture
def start_workers(tmp_path):
    workers = []

    def start(program, count):
        command = [program, "worker", "--allow-programs", *SMALL.split()]
        workers.extend(subprocess.Popen(command, cwd=tmp_path) for _ in range(count))
        return workers[-count:]

    yield start
    for worker in workers:
        worker.kill()
        worker.wait()


def wait_until(is_so):
    deadline = time.monotonic() + 120
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_a_stage_of_ones_own_survives_a_crash(example, start_workers, tmp_path):
    smooth, network = example("smooth"), tmp_path / "network.toml"
    network.write_text(network.read_text().replace("tokens = 1000000", "tokens = 20000, rate = 5000"))
    run(smooth, "submit network.toml --workers 2", tmp_path)
    workers = start_workers(smooth, 2)
    wait_until(lambda: run(smooth, "cat smooth out", tmp_path))
    for worker in workers:
        worker.kill()
    start_workers(smooth, 2)
    saved = run(smooth, "cat smooth out --follow", tmp_path)
    run(smooth, "reference network.toml right", tmp_path)
    assert len(saved) == 8 * 20000 and saved == (tmp_path / "right/out.bin").read_bytes()
    assert b'"recovery"' in run(smooth, "events smooth --json", tmp_path)


def test_files_are_read_and_written_once_through_a_crash_and_stop(example, start_workers, tmp_path):
    logs, errors = example("logs"), tmp_path / "errors.log"
    run(logs, f"run network.toml --workers 2 {SMALL} --store first", tmp_path)
    assert errors.read_text().count(" 500 ") == 2
    errors.unlink()

    lines = [f"{number} GET / {500 if number % 3 else 200} 0\n" for number in range(3_000_000)]
    (tmp_path / "server.log").write_text("".join(lines))
    run(logs, "submit network.toml --workers 1", tmp_path)
    (worker,) = start_workers(logs, 1)
    wait_until(lambda: errors.exists() and errors.stat().st_size > 100_000)
    worker.kill()
    worker.wait()
    crashed_at = errors.stat().st_size
    start_workers(logs, 1)
    wait_until(lambda: errors.stat().st_size > crashed_at)
    run(logs, "stop logs", tmp_path)
    read = json.loads(run(logs, "status logs --json", tmp_path))["stop"]["positions"]["log"]["tokens"]
    assert read < len(lines)
    assert errors.read_text() == "".join(line for line in lines[:read] if " 500 " in line)
