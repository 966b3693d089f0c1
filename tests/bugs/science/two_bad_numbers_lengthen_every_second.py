"""A VDIF file of 15 seconds states no rate. Two of its 3,000 frames have a number that no second has. Every other frame
must be played at its own time, or the file must be refused; with `sample_rate`, it must be played."""

from _science import *

EACH_SECOND, COUNT, BYTES = 200, 3000, 1000
CODES = np.random.default_rng(1).integers(1, 120, (COUNT, BYTES), "u1")


def misplaced(here, name, damaged, **more):
    """`damaged` has some frames' seconds and numbers. Gives `None` if the file is refused."""
    times = np.array([damaged.get(it, divmod(it, EACH_SECOND)) for it in range(COUNT)])
    headers = np.zeros((COUNT, 8), "<u4")
    headers[:, 0], headers[:, 1] = 1000 + times[:, 0], 48 << 24 | times[:, 1]
    headers[:, 2:4] = [1 << 29 | (BYTES + 32) // 8, 1 << 31 | 7 << 26 | 0x4142]
    np.hstack([headers.view("u1"), CODES]).tofile(here / "a.vdif")
    processes = {"file": {"kind": "recording", "path": "a.vdif", **more}, "out": {"kind": "sink"}}
    network = {"name": name, "processes": processes, "channels": [{"from": "file", "to": "out"}]}
    (here / "network.json").write_text(json.dumps(network))
    done = kahn("run", "network.json", "--workers", 1, cwd=here, check=False)
    if done.returncode:
        print(f"{name}: {done.stderr}")
        return None
    out = sink(name, "out", "u1", here) ^ 128
    good = (it for it in range(COUNT) if it not in damaged)
    count = sum(out[it * BYTES : (it + 1) * BYTES].tobytes() != CODES[it].tobytes() for it in good)
    print(f"{name}: {count} good frames are not in their places")
    return count


with folder() as here:
    assert misplaced(here, "one", {1200: (5, EACH_SECOND)}) == 0, "the control failed"
    cases = {
        "late_ticks": {1200: (5, EACH_SECOND), 2200: (10, EACH_SECOND)},
        "flipped_bits": {250: (1, 1024 + 50), 450: (2, 1024 + 50)},
    }
    wrong = [name for name, damaged in cases.items() if misplaced(here, name, damaged)]
    if misplaced(here, "stated", cases["late_ticks"], sample_rate=EACH_SECOND * BYTES // 2) != 0:
        wrong.append("the true rate is refused")
    verdict("; ".join(wrong), "each good frame is in its place")
