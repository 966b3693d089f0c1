"""A job plays two DADA parts. They are copied to another prefix in their folder, a mend gives the job the new path, and its worker is
killed. Another recording then takes the old names, and a worker starts.

docs/changes.md says that a file "may have been moved", and docs/promises.md that killed workers fail no job. Right: the job plays
its two parts. With --control the old names stay free."""

import shutil
import sys

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until
from reports._dada import header

BLOCK, BLOCKS, PARTS = 2 * 262_144, 2, (0, 1)
SIZE = BLOCKS * BLOCK


def path(prefix, number):
    return site.dir / f"{prefix}_{number * SIZE:016}.000000.dada"


def record(first):
    for number in PARTS:
        path("scan", number).write_bytes(header(number * SIZE, SIZE) + bytes([first + number]) * SIZE)


def submit(prefix, *flags):
    # The test lets the blocks through a `switch` one by one.
    processes = {
        "file": {"kind": "recording", "path": str(path(prefix, 0))},
        "control": {"kind": "live"},
        "gate": {"kind": "switch"},
        "out": {"kind": "sink"},
    }
    channels = ["control>gate.0", ("file>gate.1", {"capacity": 1}), "gate>out"]
    site.call("submit", site.network_file(network("night", processes, channels)), *flags)


with Site() as site:
    record(1)
    worker = site.launch_worker("--allow-programs")
    submit("scan")
    site.call("feed", "night", "control", "--keep-open", input=bytes(8))
    until(lambda: site.saved("night") == BLOCK, 60, "the first block is saved")
    for number in PARTS:
        shutil.copy(path("scan", number), path("crab", number))
    submit("crab", "--mend")
    worker.kill()
    worker.wait()
    for number in PARTS:
        path("scan", number).unlink()
    if "--control" not in sys.argv:
        record(11)
    site.launch_worker("--allow-programs")
    site.call("feed", "night", "control", input=bytes(8 * 2 * BLOCKS), check=False)
    done = site.call("wait", "night", check=False, timeout=120)
    is_right = not done.returncode and site.call("cat", "night", "out").stdout == b"\1" * SIZE + b"\2" * SIZE
    verdict(not is_right and f"`wait` exits {done.returncode}: {done.said}", "the job has played its parts")
