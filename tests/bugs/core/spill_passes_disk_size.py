"""Three hundred queues spill until the worker's disk is used up. Its files must take no more than `--disk-size`, as they do for one queue."""

import glob

from _core import *


def trial(queues):
    n = Net()
    for i in range(queues):
        lagged(n, 1024, 10**9, tag=str(i))
    with Cluster() as c:
        disk, most = os.path.realpath(c.dir) + "/disk", [0]
        w = c.worker("128MiB", disk=disk, extra=("--disk-size", "300MiB"))
        c.submit(n)

        def measure(_):
            try:
                most.append(
                    sum(
                        os.stat(f).st_blocks >> 11
                        for f in glob.glob(f"/proc/{w.pid}/fd/*")
                        if os.readlink(f).startswith(disk + "/")
                    )
                )
            except OSError:
                pass

        s = c.wait(timeout=120, each=measure)
        print(queues, "queues:", s["state"], "with up to", max(most), "MiB on the disk")
        return max(most)


assert 100 < trial(1) <= 310
most = trial(300)
verdict(most <= 310, f"with --disk-size 300MiB, spill files took {most} MiB")
