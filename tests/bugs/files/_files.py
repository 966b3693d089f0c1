"""What the scripts of this folder share: running kahn, playing a recording, and feeding a capture."""

import atexit
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

KAHN = os.path.abspath(shutil.which(os.environ["KAHN"]))
CONTROL = "--control" in sys.argv
TMP = Path(tempfile.mkdtemp()).resolve()
atexit.register(shutil.rmtree, TMP, ignore_errors=True)

FRAME_BYTES = 800
"""The samples of a frame: 400 complex ones of 8+8 bits."""
EPOCH, EPOCH_BEGAN = 53, 1_782_864_000


def finish(right, seen):
    print("RIGHT:" if right else "WRONG:", seen)
    sys.exit(0 if right else 1)


def kahn(*words, timeout=90):
    return subprocess.run([KAHN, *map(str, words)], capture_output=True, timeout=timeout, cwd=TMP)


def chain(name, source):
    """Writes a network of one source and one sink, `out`."""
    path = TMP / f"{name}.json"
    processes = {"source": source, "out": {"kind": "sink"}}
    path.write_text(
        json.dumps({"name": name, "channels": [{"from": "source", "to": "out"}], "processes": processes})
    )
    return path


def noise(frames, seed=1):
    """Noise of deviation 16, as int8[frame][part]."""
    return np.clip(
        np.rint(np.random.default_rng(seed).normal(0, 16, (frames, FRAME_BYTES))), -127, 127
    ).astype(np.int8)


def frame(parts, index, per_second, *, second=1000, thread=0, states_rate=True, invalid=False):
    """A VDIF frame that is stamped `index` frames after `second`."""
    later, number = divmod(index, per_second)
    words = [
        second + later | invalid << 31,
        EPOCH << 24 | number,
        1 << 29 | (32 + FRAME_BYTES) // 8,
        1 << 31 | 7 << 26 | thread << 16,
    ]
    extended = [1 << 24 | per_second * FRAME_BYTES // 2000, 0xACABFEED, 0, 0] if states_rate else [0] * 4
    return struct.pack("<8I", *words, *extended) + (parts.view(np.uint8) ^ 0x80).tobytes()


def saved_frames(name):
    saved = np.frombuffer(kahn("cat", name, "out", "--store", "store").stdout, np.int8)
    return saved[: len(saved) // FRAME_BYTES * FRAME_BYTES].reshape(-1, FRAME_BYTES)


def play(name, path, **parameters):
    """Runs a recording into a sink. Gives the saved frames, or None and the message."""
    network = chain(name, {"kind": "recording", "path": str(path), "blocks": 100, **parameters})
    result = kahn("run", network, "--store", "store", "--workers", 1, "--threads", 1)
    message = result.stderr.decode().strip().replace(f"{TMP}/", "").replace("\n", " ")
    return (saved_frames(name) if result.returncode == 0 else None), message


def compare(saved, want):
    """The frames that are gaps, and those that hold other samples."""
    gaps = [index for index in range(len(want)) if index >= len(saved) or not saved[index].any()]
    wrong = [
        index
        for index in range(min(len(want), len(saved)))
        if saved[index].any() and (saved[index] != want[index]).any()
    ]
    return gaps, wrong


def spans(numbers):
    runs = []
    for number in numbers:
        if runs and runs[-1][1] == number - 1:
            runs[-1][1] = number
        else:
            runs.append([number, number])
    return ", ".join(f"{a}-{b}" if a != b else str(a) for a, b in runs) or "none"


def capture(name, seconds, stamps, *, clock_offset=0, burst=1, lost=(), port=25500):
    """One antenna sends 100 frames a second to a capture, in real time. `stamps` says which frames have a wrong time, and by
    how many frames. Its clock is `clock_offset` seconds ahead of this machine's. Gives what is saved, and what was sent."""
    want = noise(100 * seconds + 100)
    network = chain(name, {"kind": "live", "size": FRAME_BYTES})
    kahn("submit", network, "--store", "store")
    words = [
        "capture",
        name,
        "--store",
        "store",
        "--listen",
        f"127.0.0.1:{port}",
        "--senders",
        "127.0.0.1",
        "--stations",
        0,
        "--source",
        "source",
        "--sample-rate",
        100 * FRAME_BYTES // 2,
        "--seconds",
        seconds,
    ]
    child = subprocess.Popen([KAHN, *map(str, words)], cwd=TMP)
    atexit.register(lambda: (child.kill(), child.wait()))
    began = int(time.time()) + 3
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for index, parts in enumerate(want):
            packet = frame(
                parts, index + stamps.get(index, 0), 100, second=began + clock_offset - EPOCH_BEGAN
            )
            time.sleep(max(0, began + (index // burst + 1) * burst / 100 - time.time()))
            if index not in lost:
                sender.sendto(packet, ("127.0.0.1", port))
    try:
        child.wait(15)
    except subprocess.TimeoutExpired:
        finish(False, "the capture did not end")
    kahn("run", network, "--store", "store", "--workers", 1, "--threads", 1)
    return saved_frames(name), want[: 100 * seconds]


def read_table(text):
    """What an observation makes of a table of antennas: its manifest, or None, and the messages."""
    (TMP / "antennas.csv").write_text(text)
    (TMP / "array.toml").write_text(
        'latitude = -26.7\nlongitude = 116.67\nstart = 2027-01-05T14:00:00Z\nbeams = [{ ra = 69.32, dec = -47.25 }]\nantennas = "antennas.csv"\n'
    )
    result = kahn("observe", "--array", "array.toml", "--truth", "--seconds", 1)
    return (json.loads(result.stdout) if result.returncode == 0 else None), result.stderr.decode().strip()
