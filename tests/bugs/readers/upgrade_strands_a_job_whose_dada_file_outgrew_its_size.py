"""The last release plays all of a DADA file whose `FILE_SIZE` is too small, and is upgraded midway. Every byte is a sample. If the
job then stops, the size is corrected as its message says, and it is submitted again.

Right: the job finishes with every sample. With --control the size is right from the start."""

import os
import sys
from pathlib import Path

from _upgrade import upgrade_midway

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from reports._dada import header, samples

data = samples(16 << 18).tobytes()
with Site() as site:
    path = site.dir / "a.dada"
    path.write_bytes(header(0, len(data) // (1 if "--control" in sys.argv else 2)) + data)
    processes = {"file": {"kind": "recording", "path": str(path), "pace": 0.2}, "out": {"kind": "sink"}}
    file = site.network_file(network("night", processes, ["file>out"]))
    upgrade_midway(site, os.environ["RELEASE_36BDD967"], file)
    if site.call("wait", "night", check=False, timeout=20, may_time_out=True).returncode:
        status = site.status("night")
        print(status["state"], status["cause"])
        path.write_bytes(header(0, len(data)) + data)
        for flags in [], ["--mend"]:
            print("submit", *flags, site.call("submit", file, *flags, check=False).said)
        site.call("wait", "night", check=False, timeout=15, may_time_out=True)
    status = site.status("night")
    is_whole = site.call("cat", "night", "out", check=False).stdout == data
    verdict(not is_whole and f"the job is {status['state']}: {status['cause']}", "the job finished")
