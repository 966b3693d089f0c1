"""`KAHN_ALLOW_PROGRAMS=1` is in a script's environment, and it starts `local_workers(allow_programs=False)`. Those workers
must not run a job's command."""

import os

import kahn
from _clients import KAHN, Site, conclude, until


def runs_command(variable):
    os.environ["KAHN_ALLOW_PROGRAMS"] = variable
    with Site() as site:
        mark = site.dir / "ran"
        command = {"kind": "command", "command": ["touch", str(mark)]}
        processes = {"n": {"kind": "count", "tokens": 1}, "touch": command, "out": {"kind": "sink"}}
        with kahn.Cluster(site.store, binary=KAHN).local_workers(1, allow_programs=False):
            site.must("submit", site.network("job", processes))
            until(lambda: mark.exists() or "--allow-programs" in (site.status("job").get("cause") or ""))
        print(f"KAHN_ALLOW_PROGRAMS={variable}: the command ran: {mark.exists()}")
        return mark.exists()


assert not runs_command("0"), "the control failed"
conclude(runs_command("1") and "`allow_programs=False` was ignored", "the workers ran no program")
