"""A half-second VDIF file that states no rate, with one bit flipped in its last frame's number, must not play as hours of zeros."""

import atexit
import json
import os
import resource
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

KAHN = os.path.abspath(shutil.which(os.environ["KAHN"]))
TMP = Path(tempfile.mkdtemp()).resolve()
atexit.register(shutil.rmtree, TMP, ignore_errors=True)


def finish(right, seen):
    print("RIGHT:" if right else "WRONG:", seen)
    sys.exit(0 if right else 1)


def bounded():
    resource.setrlimit(resource.RLIMIT_DATA, (3 << 30, 3 << 30))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def kahn(*words, timeout=20):
    return subprocess.run(
        [KAHN, *map(str, words)], capture_output=True, timeout=timeout, cwd=TMP, preexec_fn=bounded
    )


def start(*words, log=os.devnull):
    """Starts kahn in the background. It is killed when the script ends."""
    with open(TMP / log, "wb") as errors:
        child = subprocess.Popen(
            [KAHN, *map(str, words)],
            cwd=TMP,
            stdout=subprocess.DEVNULL,
            stderr=errors,
            preexec_fn=bounded,  # noqa: PLW1509
        )
    atexit.register(lambda: (child.kill(), child.wait()))
    return child


def status(job):
    result = kahn("status", job, "--json", "--store", "store")
    return json.loads(result.stdout) if result.returncode == 0 else {}


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.1)
    return False


def chain(name, source):
    """Writes a network of one source and one sink, `out`."""
    path = TMP / f"{name}.json"
    processes = {"source": source, "out": {"kind": "sink"}}
    path.write_text(
        json.dumps({"name": name, "channels": [{"from": "source", "to": "out"}], "processes": processes})
    )
    return path


parts = np.clip(np.rint(np.random.default_rng(1).normal(0, 16, (300, 8000))), -127, 127).astype(np.int8)
numbers = [*range(299), 299 | ("--control" not in sys.argv) << 22]
frames = [
    struct.pack("<8I", 1000, 53 << 24 | number, 1 << 29 | 1004, 1 << 31 | 7 << 26, 0, 0, 0, 0)
    + (part.view(np.uint8) ^ 0x80).tobytes()
    for number, part in zip(numbers, parts)
]
(TMP / "short.vdif").write_bytes(b"".join(frames))
# Without this limit of 42 s it would save 33 GB.
source = {"kind": "recording", "path": str(TMP / "short.vdif"), "blocks": 400}
result = kahn("run", chain("night", source), "--store", "store", "--workers", 1, "--threads", 1, timeout=45)
saved = len(kahn("cat", "night", "out", "--store", "store").stdout)
finish(
    result.returncode in (0, 1, 2) and saved <= 5_000_000 + 524_288,
    f"exit {result.returncode}; a file of 0.48 s played for {saved / 5e6:.1f} s",
)
