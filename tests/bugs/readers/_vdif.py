"""VDIF files that state no rate, with frames of 1,000 complex samples."""

import numpy as np

from _harness.networks import network

FRAME_SAMPLES = 1000


def frame(second, number, thread=0, invalid=False):
    words = [invalid << 31 | 1000 + second, 48 << 24 | number, 1 << 29 | (2 * FRAME_SAMPLES + 32) // 8]
    header = np.array([*words, 1 << 31 | 7 << 26 | thread << 16 | 0x4142, 0, 0, 0, 0], "<u4")
    codes = np.random.default_rng([second, number, thread]).integers(129, 250, 2 * FRAME_SAMPLES, "u1")
    return header.tobytes() + codes.tobytes()


def outcome(site, frames, **keys):
    """Empty if the file is refused for its rate. Otherwise it says what was played."""
    (path := site.dir / "a.vdif").write_bytes(b"".join(frames))
    processes = {"file": {"kind": "recording", "path": str(path), **keys}, "out": {"kind": "sink"}}
    done = site.call(
        "run", site.network_file(network("play", processes, ["file>out"])), "--workers", 1, check=False
    )
    if done.returncode == 2 and "frames are numbered up to" in done.said:
        return ""
    saved = site.call("cat", "play", "out").stdout.rstrip(b"\0")
    return f"`run` exited {done.returncode}, and {saved.count(0) / len(saved):.0%} of what it played is gaps"
