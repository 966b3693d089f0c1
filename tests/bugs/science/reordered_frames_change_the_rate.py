"""A VDIF file states no rate, and has every frame, each within four places of its own. The last frame of a second is counted only
if it comes straight after the one before it, so kahn finds too few frames in a second. It leaves out each second's last
frames, and plays all later ones too early as good samples, by more with each second.
Right: a frame up to 128 frames from its place is played in its place. The control is reordered alike, but not at the seconds' ends."""

from _science import *

COUNT, EACH_SECOND = 3000, 625
true = np.arange(COUNT)
codes = np.random.default_rng(1).integers(1, 120, (COUNT, 1000), "u1")
headers = np.zeros((COUNT, 8), "<u4")
headers[:, 0], headers[:, 1] = 1000 + true // EACH_SECOND, 48 << 24 | true % EACH_SECOND
headers[:, 2:4] = [1 << 29 | 1032 // 8, 1 << 31 | 7 << 26 | 0x4142]


def amiss(here, name, order, **more):
    """How many frames are not played in their places."""
    np.hstack([headers.view("u1"), codes])[order].tofile(here / "a.vdif")
    processes = {"file": {"kind": "recording", "path": str(here / "a.vdif"), **more}, "out": {"kind": "sink"}}
    network = {"name": name, "processes": processes, "channels": [{"from": "file", "to": "out"}]}
    (here / "network.json").write_text(json.dumps(network))
    done = kahn("run", "network.json", "--workers", 1, cwd=here, check=False)
    if done.returncode:
        print(f"{name}: refused: {done.stderr.strip().splitlines()[-1]}")
        return COUNT
    played = np.resize(sink(name, "out", "u1", here) ^ 128, codes.shape)
    count = int((played != codes).any(axis=1).sum())
    print(f"{name}: {count} frames are not in their places")
    return count


with folder() as here:
    delays = np.random.default_rng(4).uniform(0, 5, COUNT)
    shuffled = np.argsort(true + delays)
    calm_ends = np.argsort(true + delays * ((true + 10) % EACH_SECOND > 20))
    if amiss(here, "control", calm_ends):
        print("the control failed")
        sys.exit(2)
    counts = [amiss(here, "counted", shuffled), amiss(here, "given", shuffled, sample_rate=500 * EACH_SECOND)]
    verdict(
        any(counts) and f"{counts} of {COUNT} frames are misplaced or refused", "each frame is in its place"
    )
