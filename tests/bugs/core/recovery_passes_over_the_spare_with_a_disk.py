"""A job for one worker has 100 MiB standing on that worker's disk, and in its checkpoint. Three spares have as much memory, and
one of them has a disk. After a kill, the job is tried only on a spare with no disk, and stops as out of memory. Right: it goes
on, on the spare with the disk. In the control all the spares have disks."""

from concurrent.futures import ThreadPoolExecutor

from _saved_backlogs import *


def run(disks):
    with Cluster() as c:
        net, fed = held(1600)
        first = c.worker("64MiB", disk=True)
        c.submit(fed, "--workers", 1)
        await_checkpoint(c, 1600)
        for disk in disks:
            c.worker("64MiB", disk=disk)
            time.sleep(0.7)
        first.kill()
        time.sleep(7)
        if result := outcome(c, net):
            c.submit(fed, "--workers", 1)
            time.sleep(1)
            return f"{result}; submitted again: {outcome(c, net) or 'finished'}"


cases = [[True] * 3] + [[i == j for j in range(3)] for i in range(3)]
with ThreadPoolExecutor(4) as pool:
    control, *results = pool.map(run, cases)
if control:
    print(f"the control failed: {control}")
    raise SystemExit(2)
wrong = [f"spares' disks {disks}: {result}" for disks, result in zip(cases[1:], results) if result]
verdict(not wrong, " | ".join(wrong) or "the job went on, on the spare with a disk")
