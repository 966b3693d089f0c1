"""Plays a VDIF file whose frames have the times that a script chooses."""

from _science import *

COUNT, EACH_SECOND = 1500, 625
CODES = np.random.default_rng(1).integers(1, 120, (COUNT, 8000), "u1")


def play(here, name, kept, stamps):
    """How many of the `kept` frames are played at another time than their own, and how many not at all."""
    headers = np.zeros((COUNT, 8), "<u4")
    headers[:, 0], headers[:, 1] = 1000 + stamps // EACH_SECOND, 48 << 24 | stamps % EACH_SECOND
    headers[:, 2:6] = [1 << 29 | 8032 // 8, 1 << 31 | 7 << 26 | 0x4142, 1 << 24 | 2500, 0xACABFEED]
    np.hstack([headers.view("u1"), CODES])[kept].tofile(here / "a.vdif")
    processes = {"file": {"kind": "recording", "path": str(here / "a.vdif")}, "out": {"kind": "sink"}}
    network = {"name": name, "processes": processes, "channels": [{"from": "file", "to": "out"}]}
    (here / "network.json").write_text(json.dumps(network))
    kahn("run", "network.json", "--workers", 1, cwd=here)
    out = sink(name, "out", "u1", here) ^ 128
    places = {out[at : at + 16].tobytes(): at // 8000 for at in range(0, len(out), 8000)}
    found = [(frame, places.get(CODES[frame, :16].tobytes())) for frame in kept]
    counts = sum(at not in (frame, None) for frame, at in found), sum(at is None for _, at in found)
    print(f"{name}: {counts[0]} frames are misplaced, and {counts[1]} are left out")
    return counts
