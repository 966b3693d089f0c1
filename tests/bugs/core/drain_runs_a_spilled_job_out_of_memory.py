"""A job has 150 MiB standing for 35 s on a worker of 128 MiB with a --disk. That worker is drained, and the only other has no
disk. Right: the drain is refused, or waits, and the job finishes. In the control the other worker has a disk too."""

from concurrent.futures import ThreadPoolExecutor

from _standing import *

n = standing(2400, 350)


def trial(has_disk):
    with Cluster() as c:
        c.worker("128MiB", disk=True)
        c.submit(n, "--workers", 1)
        until(lambda: c.status()["sinks"].get("out", {}).get("saved_bytes"), 60, "output")
        until(lambda: c.status()["spill"], 10, "spill")
        s = c.status()
        c.worker("128MiB", disk=has_disk)
        c.await_workers(2)
        code = c.kahn("drain", s["workers"][0], timeout=90).returncode
        s = c.wait(timeout=60)
        print(f"spare with a disk: {has_disk} -> drain exits {code}, and the job is {s['state']}")
        return s["state"] == "finished" and is_same(s, n), code, s


with ThreadPoolExecutor() as pool:
    control, (is_right, code, s) = pool.map(trial, (True, False))
assert control[0], "the control did not finish"
verdict(is_right, f"drain exits {code}, and the job is {s['state']}: {s['cause']}")
