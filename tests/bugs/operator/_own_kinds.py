"""Builds a user's own binary against the repository at $KAHN_SOURCE (default: this one), or against a release in its history.

A first build takes minutes, so they are kept in $KAHN_BUILDS (default: target/own-builds). Those of releases never change, so
checkouts can share them in $KAHN_RELEASES (default: the same).
Run by itself, this file builds what all the scripts need, which takes the network. For that, it runs each script that imports `build` or `binaries` as far
as its first call of one. So a script asks for all its binaries at once, and before it starts anything."""

import fcntl
import hashlib
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE = Path(os.environ.get("KAHN_SOURCE") or Path(__file__).resolve().parents[3]).resolve()
BUILDS = Path(os.environ.get("KAHN_BUILDS", SOURCE / "target/own-builds")).resolve()
RELEASES = Path(os.environ.get("KAHN_RELEASES", BUILDS)).resolve()
MANIFEST = """
[package]
name = "own"
edition = "2024"

[dependencies]
kahn = {{ path = "{source}/crates/kahn", default-features = {radio} }}
schemars = "1"
serde = {{ version = "1", features = ["derive"] }}

[profile.dev]
debug = false

[workspace]
"""


def source_of(release):
    if not release:
        return SOURCE
    folder = RELEASES / f"source-{release}"
    if not folder.exists():
        files = subprocess.run(["git", "archive", release], cwd=SOURCE, capture_output=True, check=True)
        part = folder.with_suffix(".part")
        part.mkdir(parents=True, exist_ok=True)
        subprocess.run(["tar", "x"], cwd=part, input=files.stdout, check=True)
        part.rename(folder)
    return folder


def binaries(*mains, radio=True):
    """Each is the text of a src/main.rs, or that and a release."""
    pairs = [(main, None) if isinstance(main, str) else main for main in mains]
    paths = [str(compiled(*pair, radio)) for pair in pairs]
    if "KAHN_BUILD_ONLY" in os.environ:
        sys.exit()
    return paths


def build(site, name, main, release=None):
    """One binary, in the site's folder."""
    return shutil.copy(*binaries((main, release)), site.dir / name)


def compiled(main, release=None, radio=True):
    home = RELEASES if release else BUILDS
    crate = home / f"crate-{release or 'now'}"
    binary = home / "binaries" / hashlib.sha256(f"{release} {radio} {main}".encode()).hexdigest()[:16] / "own"
    for folder in crate / "src", binary.parent:
        folder.mkdir(parents=True, exist_ok=True)
    with open(crate / "turn", "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        source = source_of(release)
        changed = max(path.stat().st_mtime for path in [*source.glob("Cargo.*"), *source.glob("crates/**/*")])
        if not binary.exists() or binary.stat().st_mtime < changed:
            (crate / "src/main.rs").write_text(main)
            (crate / "Cargo.toml").write_text(MANIFEST.format(source=source, radio=str(radio).lower()))
            shutil.copy(source / "Cargo.lock", crate)
            subprocess.run(["cargo", "build", "--quiet", "--target-dir", "target"], cwd=crate, check=True)
            subprocess.run(["strip", "-o", binary, crate / "target/debug/own"], check=True)
    return binary


def build_release(release):
    """The binary of a release is then in `source-RELEASE/target/quick`."""
    line = ["cargo", "build", "--quiet", "--profile", "quick", "--bin", "kahn", "--target-dir", "target"]
    source = source_of(release)
    if not (source / "target/quick/kahn").exists():
        subprocess.run(line, cwd=source, check=True)
        shutil.rmtree(source / "target/quick/deps")


def build_for_scripts():
    for script in Path(__file__).resolve().parents[1].glob("[a-z]*/[a-z]*.py"):
        if re.search(r"own_kinds import .*\b(build|binaries)\b", script.read_text()):
            # One that fails here fails again as a test.
            subprocess.run([sys.executable, script], env=os.environ | {"KAHN": "", "KAHN_BUILD_ONLY": "1"})


if __name__ == "__main__":
    shallow = subprocess.check_output(["git", "rev-parse", "--is-shallow-repository"], cwd=SOURCE)
    with ThreadPoolExecutor() as pool:
        builds = [pool.submit(build_for_scripts), pool.submit(compiled, "fn main() {}")]
        if shallow.strip() == b"false":
            builds.append(pool.submit(compiled, "fn main() {}", "82c55b8"))
            releases = "df82f81", "d23b0ef", "36bdd967", "fbd7538b"
            builds += [pool.submit(build_release, release) for release in releases]
    for done in builds:
        done.result()
