"""Plays a VDIF file that states no rate, and lacks the last frame of each of its first seconds."""

from _science import *

EACH_SECOND, SECONDS, BYTES = 250, 10, 1000
COUNT = EACH_SECOND * SECONDS
CODES = np.random.default_rng(1).integers(1, 120, (COUNT, BYTES), "u1")


def misplaced(here, name, damaged_seconds, **more):
    """`None` if the file is refused."""
    seconds, numbers = np.divmod(np.arange(COUNT), EACH_SECOND)
    headers = np.zeros((COUNT, 8), "<u4")
    headers[:, 0], headers[:, 1] = 1000 + seconds, 48 << 24 | numbers
    headers[:, 2:4] = [1 << 29 | (BYTES + 32) // 8, 1 << 31 | 7 << 26 | 0x4142]
    kept = np.flatnonzero((seconds >= damaged_seconds) | (numbers < EACH_SECOND - 1))
    np.hstack([headers.view("u1"), CODES])[kept].tofile(here / "a.vdif")
    processes = {"file": {"kind": "recording", "path": "a.vdif", **more}, "out": {"kind": "sink"}}
    network = {"name": name, "processes": processes, "channels": [{"from": "file", "to": "out"}]}
    (here / "network.json").write_text(json.dumps(network))
    done = kahn("run", "network.json", "--workers", 1, cwd=here, check=False)
    if done.returncode:
        print(f"{name}: {done.stderr}")
        return None
    out = sink(name, "out", "u1", here) ^ 128
    count = sum(out[it * BYTES : (it + 1) * BYTES].tobytes() != CODES[it].tobytes() for it in kept)
    print(f"{name}: {count} frames are not in their places")
    return count
