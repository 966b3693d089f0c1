"""With no spare, the loss or the drain of one worker restarted the whole job, though the other seven were nearly idle.

Eight paced pipelines each cross three of eight workers. One worker is killed, and then the one that took its seat. A third is
drained. A change of settings comes in between.

Right: every recovery and move names who took over, and each sink has what the network gives with the logged change.
With --control, there are three spares.
"""

import sys
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict
from _harness.waits import until

with Cluster() as site:
    site.start(11 if "--control" in sys.argv else 8)
    processes, channels = {}, []
    for index in range(8):
        stages = {
            "numbers": {"kind": "count", "rate": 20, "tokens": 600, "step": index + 1},
            "pick": {"kind": "filter", "modulus": 10},
            "out": {"kind": "sink"},
        }
        for step, (name, stage) in enumerate(stages.items()):
            processes[f"{name}_{index}"] = stage | {"group": f"g{(index + step) % 8}"}
        channels += [f"numbers_{index}>pick_{index}", f"pick_{index}>out_{index}"]
    path = site.network_file(network("job", processes, channels))
    site.call("submit", path, "--workers", 8)

    def changes():
        return [it for it in site.events("job") if it["event"] in ("recovery", "move")]

    def strike(blow):
        # By then the last new life has floors.
        time.sleep(3)
        before = len(changes())
        blow()
        return until(lambda: changes()[before:], 20, "the job goes on")[0].get("replaced", {})

    victim = site.host("job", "pick_0")
    heir = strike(site.workers[victim].kill).get(victim)
    if heir:
        strike(site.workers[heir].kill)
        site.call("set", "job", "pick_*", "high=5")
        strike(lambda: site.call("drain", site.host("job", "pick_4")))
    status = site.await_end("job", 60)
    site.show("job")
    (site.dir / "status.json").write_bytes(site.call("status", "job", "--json").stdout)
    site.execute(site.binary, "reference", path, "right", "--changes", "status.json")
    wrong = [
        sink
        for sink in (f"out_{index}" for index in range(8))
        if site.call("cat", "job", sink).stdout != (site.dir / f"right/{sink}.bin").read_bytes()
    ]
    verdict(
        (status["state"] != "finished" or wrong)
        and f"the job is {status['state']}, and these sinks differ: {wrong}"
        or not all(it.get("replaced") for it in changes())
        and "the whole job restarted",
        "other workers took the seats over, and the output is right",
    )
