"""Builds a user's own binary against the repository at $KAHN_SOURCE (default: this one), or against a release in its history.

A build takes minutes. If $KAHN_BUILDS names a folder, they are kept there for the next time."""

import os
import shutil
import subprocess
from pathlib import Path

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


def source_of(site, release):
    if not release:
        return SOURCE
    folder = Path(os.environ.get("KAHN_BUILDS", site.dir)) / f"source-{release}"
    if not folder.exists():
        files = subprocess.run(["git", "archive", release], cwd=SOURCE, capture_output=True, check=True)
        folder.mkdir(parents=True)
        subprocess.run(["tar", "x"], cwd=folder, input=files.stdout, check=True)
    return folder


def build(site, name, main, release=None):
    """`main` is the text of src/main.rs."""
    source = source_of(site, release)
    crate = Path(os.environ.get("KAHN_BUILDS", site.dir)) / f"crate-{release or 'now'}"
    (crate / "src").mkdir(parents=True, exist_ok=True)
    (crate / "src/main.rs").write_text(main)
    (crate / "Cargo.toml").write_text(MANIFEST.format(source=source))
    shutil.copy(source / "Cargo.lock", crate)
    subprocess.run(["cargo", "build", "--quiet", "--target-dir", "target"], cwd=crate, check=True)
    return shutil.copy(crate / "target/debug/own", site.dir / name)
