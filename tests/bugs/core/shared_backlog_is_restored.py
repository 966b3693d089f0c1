"""Five branches share a standing backlog of 69 MiB on a worker of 256 MiB with no disk. A checkpoint has it once for each.
Right: one is committed, and after a kill a like worker restores it, within its `--memory`, and finishes the job."""

from _saved_backlogs import *

with Cluster() as c:
    net = standing(1100, 3, branches=5)
    first = c.worker("256MiB")
    c.submit(
        {**net.d, "processes": net.d["processes"] | {"clock": {"kind": "live", "size": 8}}}, "--workers", 1
    )
    await_checkpoint(c, 5 * 1100, 60)
    first.kill()
    first.wait()
    second = c.worker("256MiB")
    result = outcome(c, net)
    with open(f"/proc/{second.pid}/io") as counters:
        read = int(counters.readline().split()[1])
    peak = c.peaks()[-1]
    verdict(
        not result and read > 5 * 1100 * 60000 and peak <= 256 << 20,
        f"the job is {result or 'finished'}; its second worker read {read >> 20} MiB, and came to {peak >> 20} MiB",
    )
