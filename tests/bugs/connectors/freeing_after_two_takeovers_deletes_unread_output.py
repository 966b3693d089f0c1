"""A paced job of three workers is moved out with `kahn export --free` as it runs. Two workers of one rack die, and spares take over.
In the next seconds each spare is paused a few times, for the length of an export, which is too short for it to be replaced.

The archive must end with every byte that the job has saved. In the control nobody dies, and the pauses and exports are the same.
"""

import itertools
import random
import signal
import time

import numpy as np
from _connectors import Site, is_control, until, verdict

from _harness.networks import network
from _harness.site import address

SINKS, WORDS, ROUNDS = "abc", 64, 10

with Site() as site:

    def start(domain):
        worker = site.worker("--domain", domain)
        workers[address(worker)] = worker

    def export():
        return site.call("export", "job", "archive", "--free", check=False, timeout=20, may_time_out=True)

    def takeovers():
        return {old: new for event in site.events("job") for old, new in event.get("replaced", {}).items()}

    workers, processes, channels, site.env["KAHN_LOG"] = {}, {}, [], "info"
    start("first")
    site.await_workers(1)
    start("second"), start("second")
    site.await_workers(3)
    rack = [it for it in workers if it != site.leader()]
    for sink in SINKS:
        processes[f"to_{sink}"] = {"kind": "count", "size": 8 * WORDS, "rate": 200, "group": sink}
        processes[sink] = {"kind": "sink", "group": sink}
        # A job of the full array's 15,000 processes has 3 s between its checkpoints. These are nearly idle.
        chain = [f"{sink}_{number}" for number in range(5000)]
        processes |= {name: {"kind": "add", "group": sink} for name in chain}
        processes[chain[0]] = {"kind": "count", "rate": 0.1, "group": sink}
        processes[chain[-1]] = {"kind": "sink", "group": sink}
        channels += [(f"to_{sink}", sink), *itertools.pairwise(chain)]
    site.call("submit", site.network_file(network("job", processes, channels)), "--workers", 3)
    until(lambda: site.saved("job", "a") > 0, 30, "the job runs")
    for round in range(ROUNDS):
        if not is_control():
            start("second"), start("second")
            site.await_workers(5)
        time.sleep(7 if round == 0 else 4)
        if not is_control():
            [workers[it].kill() for it in rack]
            rack = until(
                lambda: all(map((new := takeovers()).get, rack)) and [new[it] for it in rack],
                20,
                "spares take over",
                0.01,
            )
        deadline, done = time.monotonic() + 2, export()
        while time.monotonic() < deadline and not done.returncode:
            # Workers send their output at each multiple of 20 ms, and the pause is to fall just after that.
            time.sleep(0.04 - time.time() % 0.02 + random.uniform(0.001, 0.004))
            (paused := workers[random.choice(rack)]).send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            done = export()
            paused.send_signal(signal.SIGCONT)
        time.sleep(0.3)
        if done.returncode or (done := export()).returncode:
            break
    site.call("stop", "job")
    done, lost = export(), []
    for sink in SINKS:
        values = np.fromfile(site.dir / f"archive/{sink}.bin", np.uint64)[::WORDS].tolist()
        if values != list(range(saved := site.saved("job", sink) // (8 * WORDS))):
            lost.append(f"`{sink}` has saved {saved} tokens, and the archive has {len(values)}")
    verdict(
        lost and f"in round {round + 1}: {'; '.join(lost)}; export exited {done.returncode}: {done.said}",
        f"the archive has every byte after {ROUNDS} rounds",
    )
