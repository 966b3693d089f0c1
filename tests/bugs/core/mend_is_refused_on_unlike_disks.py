"""Backlogs of 150 and 88 MiB stand on two workers with disks of 120 and 200 MiB. A mend that only adds a counter and its sink is
refused, since the leader finds that the workers could not restore the backlogs. Right: the job is mended, and finishes.
The control has two disks of 200 MiB."""

from concurrent.futures import ThreadPoolExecutor

from _saved_backlogs import *


def run(disks):
    with Cluster() as c:
        for size in disks:
            c.worker("64MiB", disk=True, extra=["--disk-size", f"{size}MiB"])
            time.sleep(0.7)
        net, fed = held(2400, 1400)
        c.submit(fed, "--workers", 2)
        await_checkpoint(c, 3800)
        fed["processes"] |= {"x": {"kind": "count", "tokens": 3}, "y": {"kind": "sink"}}
        mend = c.submit({**fed, "channels": [*fed["channels"], {"from": "x", "to": "y"}]}, "--mend")
        return mend.stderr.strip() if mend.returncode else outcome(c, net)


with ThreadPoolExecutor(2) as pool:
    control, result = pool.map(run, [(200, 200), (120, 200)])
if control:
    print(f"the control failed: {control}")
    raise SystemExit(2)
verdict(not result, result or "the job was mended")
