"""`submit` of a new night waits for a silent holder, and is paused meanwhile, as by Ctrl-Z or a suspended machine. The same
`submit` is run again, and the night saves until the disks have gone round past its start. When the first one wakes, it still
takes the night for new, finds its start gone, and cancels and removes it with all that it has saved.

Right: the saved output stays. In the control the first `submit` is killed, and a third one is run in place of its waking.
"""

import signal
import subprocess
import time

from _harness.antennas import RATE
from _harness.networks import network
from _harness.processes import end
from _harness.verdicts import conclude
from _harness.waits import until
from antennas._nights import IS_CONTROL, Cluster

with Cluster(3, "32MiB", 8 * RATE) as c:
    c.start_all()
    routes = c.map({0: None}, "--spares", 0)
    start = int(time.time()) + 3
    c.send(routes, start)
    until(
        lambda: not c.kahn("dump", "first", "--from", start, "--seconds", 1, check=False).returncode,
        60,
        "it is heard",
    )
    antenna = {"station": 0, "sample_rate": c.rate, "start": start}
    processes = {
        "antenna_0": {"kind": "live", "size": c.rate // 5, "antenna": antenna},
        "out": {"kind": "sink"},
    }
    file = c.network_file(network("night", processes, ["antenna_0>out"], lockstep=True))

    def is_asking(child):
        return (
            f"pid={child.pid},"
            in subprocess.run(["ss", "-tnp"], capture_output=True, text=True, check=True).stdout
        )

    def pause_a_submit():
        """Before it has recorded the job."""
        c.signal(signal.SIGSTOP, 2)
        child = c.launch(c.binary, "submit", file)
        until(lambda: is_asking(child) or child.poll() is not None, 30, "it asks the holders", 0.01)
        child.send_signal(signal.SIGSTOP)
        c.signal(signal.SIGCONT, 2)
        if c.kahn("status", "night", check=False).returncode:
            return child
        end(child)
        c.kahn("cancel", "night")
        c.kahn("rm", "night")
        return None

    first = until(pause_a_submit, 60, "a submit is paused")
    c.kahn("submit", file)

    def held_from():
        return (c.status("night").get("disks") or {}).get("held_from") or 0

    until(lambda: held_from() > start + 4, 120, "the disks go round", 0.5)
    saved = c.saved("night")
    if IS_CONTROL:
        end(first)
        first = c.launch(c.binary, "submit", file)
    first.send_signal(signal.SIGCONT)
    print("submit exits", first.wait(60), first.log.read_text().strip())
    read = c.kahn("cat", "night", "out", check=False)
    outcome = f"{saved} bytes were saved, and `cat` now gives {len(read.stdout)}. {read.said}"
    conclude(len(read.stdout) < saved, outcome, outcome)
