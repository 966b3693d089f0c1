"""Two workers of 64 MiB have disks of 200 and 120 MiB, on which backlogs of 150 and 88 MiB stand. Once a checkpoint has those,
both workers are killed and started again as they were. The restore puts the large backlog's reader beside the small disk, tries
no other way round, and stops the job as out of memory. Right: the job finishes in whichever order the workers start.
The control has two disks of 200 MiB."""

from concurrent.futures import ThreadPoolExecutor

from _saved_backlogs import *

BLOCKS = (2400, 1400)


def run(disks, order):
    with Cluster() as c:

        def start(i):
            worker = c.worker("64MiB", disk=f"{c.dir}/d{i}", extra=["--disk-size", f"{disks[i]}MiB"])
            time.sleep(0.7)
            return worker

        net, fed = held(*BLOCKS)
        workers = [start(0), start(1)]
        c.submit(fed, "--workers", 2)
        await_checkpoint(c, sum(BLOCKS))
        if c.status()["state"] != "running":
            return None
        for worker in workers:
            worker.kill()
            worker.wait()
        for i in order:
            start(i)
        time.sleep(6)
        if first := outcome(c, net):
            c.submit(fed, "--workers", 2)
            time.sleep(1)
            return f"{first}; submitted again: {outcome(c, net) or 'finished'}"


cases = [((200, 200), (0, 1))] + [(d, o) for d in ((120, 200), (200, 120)) for o in ((0, 1), (1, 0))]
with ThreadPoolExecutor(5) as pool:
    control, *results = pool.map(lambda case: run(*case), cases)
if control:
    print(f"the control failed: {control}")
    raise SystemExit(2)
wrong = [f"disks {d} restarted in order {o}: {r}" for (d, o), r in zip(cases[1:], results) if r]
verdict(not wrong, " | ".join(wrong) or "the job finished after each restart")
