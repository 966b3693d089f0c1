"""One packet in a capture's first second is stamped a second ahead. Right: only that frame is a gap."""

import atexit
import json
import os
import resource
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


def free_port():
    for port in range(25000 + os.getpid() % 900, 26000):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
            try:
                probe.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass


RATE, PER_SECOND, STRAY = 400_000, 100, 70


def noise(frames, seed):
    """Complex noise of deviation 16, as int8[frame][8000 parts]."""
    return np.clip(np.rint(np.random.default_rng(seed).normal(0, 16, (frames, 8000))), -127, 127).astype(
        np.int8
    )


def packet(parts, index, second=1_000_000, epoch=53):
    """An 8-bit complex EDV 1 frame of 4,000 samples, `index` frames after `second`."""
    later, number = divmod(index, PER_SECOND)
    words = [second + later, epoch << 24 | number, 1 << 29 | 1004, 1 << 31 | 7 << 26]
    return (
        struct.pack("<8I", *words, 1 << 24 | RATE // 1000, 0xACABFEED, 0, 0)
        + (parts.view(np.uint8) ^ 0x80).tobytes()
    )


def capture(name, *flags):
    port = free_port()
    child = start(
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
        RATE,
        *flags,
        log=f"{name}.log",
    )
    time.sleep(1)
    return child, port


def send(port, packets, apart=1 / PER_SECOND):
    began = time.monotonic()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for number, each in enumerate(packets, 1):
            sender.sendto(each, ("127.0.0.1", port))
            time.sleep(max(0, began + number * apart - time.monotonic()))


def warnings(name):
    return [
        line
        for line in (TMP / f"{name}.log").read_text().splitlines()
        if "WARN" in line.upper() and "rmem_max" not in line
    ]


want = noise(300, 1)
packets = [packet(parts, index) for index, parts in enumerate(np.concatenate([want, want[:100]]))]
# A frame of the first second, whose second counter is one too high.
if "--control" not in sys.argv:
    packets[STRAY] = packet(want[STRAY], STRAY + PER_SECOND)
network = chain("night", {"kind": "live", "size": 8000})
kahn("submit", network, "--store", "store")
child, port = capture("night", "--seconds", 3)
send(port, packets)
until(lambda: child.poll() is not None, 5)
kahn("run", network, "--store", "store", "--workers", 1, "--threads", 1)
saved = np.frombuffer(kahn("cat", "night", "out", "--store", "store").stdout, np.int8).reshape(-1, 8000)
if len(saved) != len(want):
    finish(False, f"{len(saved)} of {len(want)} frames were saved")
gaps = [index for index in range(300) if not saved[index].any()]
wrong = [index for index in range(300) if index not in gaps and (saved[index] != want[index]).any()]
finish(
    not wrong and set(gaps) <= {STRAY},
    f"{len(gaps)} gaps, from frame {gaps[:1]}; {len(warnings('night'))} warnings; frames that hold another time's samples: {len(wrong)} {wrong}",
)
