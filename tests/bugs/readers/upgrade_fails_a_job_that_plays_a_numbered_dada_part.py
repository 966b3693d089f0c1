"""The last release plays the first of two numbered DADA parts, and is upgraded midway. No file is touched.

Right: the job finishes, and has all of the part that it was given. With --control the second part is in no folder."""

import os
import sys
from pathlib import Path

from _upgrade import upgrade_midway

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from reports._dada import header, part, samples

data = samples(16 << 18).tobytes()
with Site() as site:
    for number in range(1 if "--control" in sys.argv else 2):
        offset = number * len(data)
        part(site, offset, number).write_bytes(header(offset, len(data)) + data)
    processes = {
        "file": {"kind": "recording", "path": str(part(site, 0)), "pace": 0.2},
        "out": {"kind": "sink"},
    }
    file = site.network_file(network("night", processes, ["file>out"]))
    upgrade_midway(site, os.environ["RELEASE_36BDD967"], file)
    site.call("wait", "night", check=False, timeout=30)
    status = site.status("night")
    is_whole = site.call("cat", "night", "out", check=False).stdout.startswith(data)
    if not is_whole:
        print("submit again:", site.call("submit", file, check=False).said)
    verdict(not is_whole and f"the job is {status['state']}: {status['cause']}", "the job finished")
