"""Finds the programs under test."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from astropy.utils import iers

REPOSITORY = Path(__file__).resolve().parents[2]

# Otherwise astropy fetches a table of leap seconds once its own copy has expired.
iers.conf.auto_download = False


@pytest.fixture(scope="session")
def kahn() -> Path:
    path = Path(os.environ.get("KAHN", REPOSITORY / "target/release/kahn")).resolve()
    assert path.is_file(), f"there is no {path}: run `cargo build --release`, or set KAHN"
    return path


@pytest.fixture(scope="session")
def recording_tool() -> Path:
    """The `recording` example of kahn-recordings, freshly built, with the features that `cargo test --workspace` gives it."""
    build = ["cargo", "build", "--workspace", "--example", "recording", "--message-format=json"]
    messages = subprocess.run(build, cwd=REPOSITORY, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    (path,) = filter(None, (json.loads(message).get("executable") for message in messages))
    return Path(path)
