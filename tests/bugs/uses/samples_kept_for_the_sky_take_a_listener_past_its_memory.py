"""Workers of 64 MiB, with half of it for antennas, get the nine antennas of 1 MB/s that `kahn map --lateness 2` allows.
There is no fault and no job, and `kahn workers` shows 14 MiB as free for jobs.

Right: each worker stays under its `--memory`. Control: three antennas.
"""

import re
from pathlib import Path

from antennas._nights import *

MEMORY, STATIONS = 64, range(3 if IS_CONTROL else 9)


def peak(worker):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{worker.pid}/status").read_text())[1]) / 1024


with Cluster(3, disk_size="256MiB", rate=10 * RATE) as cluster:
    for flags in cluster.flags:
        flags += ["--memory", f"{MEMORY}MiB", "--antenna-memory", f"{MEMORY // 2}MiB"]
    cluster.start_all()
    cluster.send(cluster.map({station: [0, 1, 2] for station in STATIONS}, "--lateness", 2), 0)
    time.sleep(6)
    print(cluster.kahn("workers").stdout.decode())
    most = max(map(peak, cluster.workers.values()))
    said = f"a worker of {MEMORY} MiB with no job has been resident with {most:.0f} MiB"
    verdict(most > MEMORY and said, said)
