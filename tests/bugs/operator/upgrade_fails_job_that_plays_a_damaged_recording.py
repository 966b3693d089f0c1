"""A job plays a VDIF file whose clock is now and then wrong. Its worker is stopped, and the cluster is upgraded as docs/formats.md says.
Right: the job goes on and finishes, with what it had saved. The controls have a whole file, or no upgrade.
$OLD is the binary of df82f81; with an argument, that names another release's."""

import numpy as np
from _operators import *

EARLIER = sys.argv[1] if len(sys.argv) > 1 else os.environ["OLD"]
COUNT, EACH_SECOND = 4000, 625


def write(path, is_damaged):
    true = np.arange(COUNT)
    stamps = true + 20 * is_damaged * (true % 400 >= 200) * (true < COUNT - 400)
    headers = np.zeros((COUNT, 8), "<u4")
    headers[:, 0], headers[:, 1] = 1000 + stamps // EACH_SECOND, 48 << 24 | stamps % EACH_SECOND
    headers[:, 2:6] = [1 << 29 | 8032 // 8, 1 << 31 | 7 << 26 | 0x4142, 1 << 24 | 2500, 0xACABFEED]
    frames = np.hstack([headers.view("u1"), np.random.default_rng(1).integers(1, 120, (COUNT, 8000), "u1")])
    frames[(true % 400 != 399) | (not is_damaged)].tofile(path)


def trouble(first, is_damaged):
    with Site() as site:
        store, file = site.dir / "store", site.dir / "a.vdif"
        write(file, is_damaged)
        source = {"kind": "recording", "path": str(file), "pace": 0.7, "checkpoint_blocks": 1000}
        network = site.network("night", {"file": source, "out": {"kind": "sink"}}, [("file", "out")])
        site.kahn(store, "submit", network, binary=first)
        workers = site.workers(store, 1, "--allow-programs", binary=first)
        until(lambda: site.saved(store, "night", binary=first) > 600 * 8000, 60, "output is saved")
        site.kill(*workers, how=signal.SIGKILL)
        before = site.kahn(store, "cat", "night", "out").stdout

        site.workers(store, 1, "--allow-programs")
        if site.kahn(store, "wait", "night", check=False).returncode:
            site.kahn(store, "submit", network, check=False)
        done = site.kahn(store, "wait", "night", check=False)
        assert site.kahn(store, "cat", "night", "out").stdout.startswith(before)
        print(f"upgraded: {first != KAHN}; damaged: {is_damaged}; wait exits {done.returncode}: {done.said}")
        return done.returncode and done.said


if trouble(EARLIER, False) or trouble(KAHN, True):
    print("a control fails")
    sys.exit(2)
verdict(trouble(EARLIER, True), "the job went on")
