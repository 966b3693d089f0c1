"""A job plays the first and third DADA parts of a recording, with a gap between them. Meanwhile the second is copied beside them,
and then the job's worker is killed.

docs/recordings.md lets parts "leave gaps", and fails a job only "if a file changes". docs/promises.md says that killed workers fail none.
Right: the job goes on with its two parts, as it does with --control, in which nothing is killed."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

BLOCK, BLOCKS = 2 * 262_144, 2
SIZE = BLOCKS * BLOCK
PLAYED = b"\1" * SIZE + bytes(SIZE) + b"\3" * SIZE


def write_part(number):
    keys = {
        "HEADER": "DADA",
        "HDR_VERSION": "1.0",
        "HDR_SIZE": 4096,
        "FILE_SIZE": SIZE,
        "OBS_OFFSET": number * SIZE,
    }
    keys |= {"UTC_START": "2026-03-01-00:00:00", "FREQ": 150, "BW": 0.4, "TSAMP": 2.5}
    keys |= {"NBIT": 8, "NDIM": 2, "NPOL": 1, "NCHAN": 1}
    header = "".join(f"{key} {value}\n" for key, value in keys.items()).encode().ljust(4096, b"\0")
    path = site.dir / f"2026-03-01-00:00:00_{number * SIZE:016}.000000.dada"
    path.write_bytes(header + bytes([number + 1]) * SIZE)
    return path


with Site() as site:
    first, _ = write_part(0), write_part(2)
    # The test lets the blocks through a `switch` one by one.
    processes = {
        "file": {"kind": "recording", "path": str(first)},
        "control": {"kind": "live"},
        "gate": {"kind": "switch"},
        "out": {"kind": "sink"},
    }
    channels = ["control>gate.0", ("file>gate.1", {"capacity": 1}), "gate>out"]
    worker = site.launch_worker("--allow-programs")
    site.call("submit", site.network_file(network("night", processes, channels)))
    site.call("feed", "night", "control", "--keep-open", input=bytes(8))
    until(lambda: site.saved("night") == BLOCK, 60, "the first block is saved")
    write_part(1)
    if "--control" not in sys.argv:
        worker.kill()
        site.launch_worker("--allow-programs")
    site.call("feed", "night", "control", input=bytes(8 * 3 * BLOCKS))
    done = site.call("wait", "night", check=False, timeout=120)
    is_right = not done.returncode and site.call("cat", "night", "out").stdout == PLAYED
    verdict(
        not is_right and f"`wait` exits {done.returncode}: {done.said}", "the job has played its two parts"
    )
