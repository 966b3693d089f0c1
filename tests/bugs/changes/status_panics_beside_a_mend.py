"""`kahn status` of a job that is behind waits 2 s for a second reading. If a mend adds a stage meanwhile, soon after a restart of
the job, it panics: it looks the new network's stages up in the old one's. Right: it gives a status, as it does when the mend adds nothing."""

import itertools
import subprocess
import sys
import time

from _changes import Cluster, conclude, network


def line(stages):
    """Its source is too fast for any machine."""
    kinds = {"source": {"kind": "count", "rate": 10**12, "size": 1024}}
    kinds |= {name: {"kind": "add"} for name in "abcdefgh"[:stages]}
    kinds |= {"sum": {"kind": "zip", "counts": [10000]}, "out": {"kind": "sink"}}
    return network("job", kinds, [f"{a}>{b}" for a, b in itertools.pairwise(kinds)])


def panics(cluster, networks):
    for delay, mended in zip(itertools.cycle([1.0, 1.3, 1.6]), networks):
        cluster.run("cancel", "job")
        cluster.submit(cluster.current, "--workers", 1)
        time.sleep(delay)
        asked = []
        for _ in range(4):
            asked.append(cluster.spawn("status", "job", stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
            time.sleep(0.05)
        if cluster.submit(mended, "--mend", "--workers", 3, check=False).returncode == 0:
            cluster.current = mended
        for status in asked:
            said = status.communicate()[1].decode()
            if "panicked" in said:
                return f"`status` exited {status.returncode}: " + " ".join(said.strip().splitlines()[:2])
    return None


with Cluster(workers=3) as cluster:
    cluster.current = line(1)
    cluster.submit(cluster.current, "--workers", 1)
    time.sleep(12)
    alike = [line(1) for _ in range(3)]
    for amount, each in enumerate(alike, 2):
        each["processes"]["a"]["amount"] = amount
    if found := panics(cluster, alike):
        print(f"the control failed: {found}")
        sys.exit(2)
    found = panics(cluster, [line(stages) for stages in range(2, 9)])
conclude([found] if found else [], "`status` answers beside a mend")
