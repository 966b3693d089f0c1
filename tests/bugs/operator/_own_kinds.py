"""Builds a user's own binary against the repository at $KAHN_SOURCE (default: this one), or against a release in its history.

A build takes minutes. If $KAHN_BUILDS names a folder, they are kept there for the next time. Run by itself, this
file builds what they all need there, which takes the network."""

import fcntl
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

SOURCE = Path(os.environ.get("KAHN_SOURCE") or Path(__file__).resolve().parents[3]).resolve()
MANIFEST = """
[package]
name = "own"
edition = "2024"

[dependencies]
kahn = {{ path = "{source}/crates/kahn" }}
schemars = "1"
serde = {{ version = "1", features = ["derive"] }}

[profile.dev]
debug = false

[workspace]
"""


def builds_of(site):
    return Path(os.environ.get("KAHN_BUILDS", site.dir))


def source_of(builds, release):
    if not release:
        return SOURCE
    folder = builds / f"source-{release}"
    if not folder.exists():
        files = subprocess.run(["git", "archive", release], cwd=SOURCE, capture_output=True, check=True)
        folder.mkdir(parents=True)
        subprocess.run(["tar", "x"], cwd=folder, input=files.stdout, check=True)
    return folder


def build(site, name, main, release=None):
    """`main` is the text of src/main.rs."""
    builds = builds_of(site)
    crate = builds / f"crate-{release or 'now'}"
    (crate / "src").mkdir(parents=True, exist_ok=True)
    with open(crate / "turn", "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        return shutil.copy(compiled(crate, source_of(builds, release), main), site.dir / name)


def compiled(crate, source, main):
    (crate / "src/main.rs").write_text(main)
    (crate / "Cargo.toml").write_text(MANIFEST.format(source=source))
    shutil.copy(source / "Cargo.lock", crate)
    subprocess.run(["cargo", "build", "--quiet", "--target-dir", "target"], cwd=crate, check=True)
    return crate / "target/debug/own"


def build_release(builds, release):
    """The binary of a release is then in `source-RELEASE/target/quick`."""
    line = ["cargo", "build", "--quiet", "--profile", "quick", "--bin", "kahn", "--target-dir", "target"]
    subprocess.run(line, cwd=source_of(builds, release), check=True)


if __name__ == "__main__":
    site = SimpleNamespace(dir=Path(os.environ["KAHN_BUILDS"]))
    shallow = subprocess.check_output(["git", "rev-parse", "--is-shallow-repository"], cwd=SOURCE)
    with ThreadPoolExecutor() as pool:
        builds = [pool.submit(build, site, "now", "fn main() {}")]
        if shallow.strip() == b"false":
            builds.append(pool.submit(build, site, "earlier", "fn main() {}", "82c55b8"))
            builds.append(pool.submit(build_release, site.dir, "df82f81"))
    for done in builds:
        done.result()
