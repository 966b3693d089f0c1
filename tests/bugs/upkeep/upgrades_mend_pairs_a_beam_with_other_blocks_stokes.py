"""An observation of two polarisations is left unfinished by the last release. After the upgrade its command is run again with
`--mend`, as the changelog says. The mend connects each beam's Q, U and V to its baseline, wherever those stages then are.

Right: the search covers the whole night, so `verdicts` has a byte for each block. The stages are level now and then, so it is
tried several times. With --control the job only resumes."""

import json
import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.processes import end
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import until

OLD, CONTROL = os.environ["RELEASE_36BDD967"], "--control" in sys.argv
NIGHT = [
    "--antennas",
    4,
    "--seconds",
    16,
    "--polarisations",
    2,
    "--integration",
    16,
    "--beams",
    4,
    "--submit",
]
BLOCK = 256 * 64 * 4  # bytes of a beam


def upgrade():
    """Returns the night's blocks, and those that were searched."""
    with Site() as site:
        workers = [site.launch_worker(binary=OLD, memory="1GiB") for _ in range(3)]
        until(lambda: site.execute(OLD, "workers", check=False).stdout.count(b"\n") > 3, 30, "workers start")
        site.execute(OLD, "observe", *NIGHT)
        status = lambda: json.loads(site.execute(OLD, "status", "observation", "--json").stdout)
        until(lambda: status()["sinks"]["beam_0"]["saved_bytes"] > 16 * BLOCK, 60, "the night begins")
        end(*workers)

        for _ in range(3):
            site.launch_worker(memory="1GiB")
        site.await_workers(3)
        if not CONTROL:
            mend = site.call("observe", *NIGHT, "--mend", check=False)
            # It would be right to refuse.
            print(f"the mend exits {mend.returncode} {mend.said}")
        site.execute(KAHN, "wait", "observation", timeout=120)
        return site.saved("observation", "beam_0") // BLOCK, site.saved("observation", "verdicts")


for _ in range(2 if CONTROL else 8):
    blocks, searched = upgrade()
    if searched != blocks:
        break
verdict(
    searched != blocks and f"the job has finished, and has searched {searched} of its {blocks} blocks",
    f"all {blocks} blocks were searched",
)
