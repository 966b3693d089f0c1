"""A VDIF file of three whole seconds states no rate. It lacks the last frame of its first two, and has that of the third.
Every frame must be played at its own time, or the file must be refused; with `sample_rate`, it must be played."""

from _science import *

EACH_SECOND, COUNT, BYTES = 1000, 3000, 1000
CODES = np.random.default_rng(1).integers(1, 120, (COUNT, BYTES), "u1")


def misplaced(here, name, lost, **more):
    """Gives `None` if the file is refused."""
    kept = np.setdiff1d(np.arange(COUNT), lost)
    headers = np.zeros((len(kept), 8), "<u4")
    headers[:, 0], headers[:, 1] = 1000 + kept // EACH_SECOND, 48 << 24 | kept % EACH_SECOND
    headers[:, 2:4] = [1 << 29 | (BYTES + 32) // 8, 1 << 31 | 7 << 26 | 0x4142]
    np.hstack([headers.view("u1"), CODES[kept]]).tofile(here / "a.vdif")
    processes = {"file": {"kind": "recording", "path": "a.vdif", **more}, "out": {"kind": "sink"}}
    network = {"name": name, "processes": processes, "channels": [{"from": "file", "to": "out"}]}
    (here / "network.json").write_text(json.dumps(network))
    done = kahn("run", "network.json", "--workers", 1, cwd=here, check=False)
    if done.returncode:
        print(f"{name}: {done.stderr}")
        return None
    out = sink(name, "out", "u1", here) ^ 128
    count = sum(out[it * BYTES : (it + 1) * BYTES].tobytes() != CODES[it].tobytes() for it in kept)
    print(f"{name}: {count} good frames are not in their places")
    return count


with folder() as here:
    assert misplaced(here, "one", [999]) == 0, "the control failed"
    wrong = []
    if count := misplaced(here, "two", [999, 1999]):
        wrong.append(f"{count} frames are played at other times")
    if misplaced(here, "stated", [999, 1999], sample_rate=EACH_SECOND * BYTES // 2) != 0:
        wrong.append("the true rate is refused")
    verdict("; ".join(wrong), "each frame is in its place")
