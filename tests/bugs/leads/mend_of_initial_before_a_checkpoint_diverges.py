"""A job's workers die after its first output but before its first checkpoint, and a mend changes a channel's `initial`.
Right: the mend is refused, or the job goes on. The control changes a parameter instead, which is refused."""

import itertools

from _leads_store import *


def network(site, initial, mul):
    # The line of idle stages puts the first checkpoint off by a second, as in any job of that size.
    line = [f"idle_{n}" for n in range(5000)]
    processes = {
        "src": {"kind": "count", "tokens": 300, "rate": 100},
        "scale": {"kind": "map", "mul": mul},
        "out": {"kind": "sink"},
        "one": {"kind": "count", "tokens": 1},
        "other": {"kind": "sink"},
    } | {name: {"kind": "add"} for name in line}
    line = ["one", *line, "other"]
    return site.network(
        processes,
        [
            ("src>scale", {"initial": initial}),
            "scale>out",
            *(f"{a}>{b}" for a, b in itertools.pairwise(line)),
        ],
    )


def trial(initial, mul):
    with Site() as site:
        old = network(site, [7], 1)
        site.kahn("submit", old)
        worker = site.worker()
        until(site.saved, "output", pause=0.01)
        site.kill(worker)
        assert not list(site.store.glob("objects/jobs/*/checkpoints/*")), "there is a checkpoint already"
        mend = site.kahn("submit", network(site, initial, mul), "--mend", check=False)
        site.worker()
        wait = site.kahn("wait", "job", check=False)
        print(
            f"initial {initial}, mul {mul}: the mend exits {mend.returncode} {mend.said[-120:]!r}; wait exits {wait.returncode} {wait.said[-250:]!r}"
        )
        if wait.returncode:
            back = site.kahn("submit", old, "--mend", check=False)
            print(
                f"  mending it back exits {back.returncode}, and wait then {site.kahn('wait', 'job', check=False).returncode}"
            )
        return wait.returncode != 0 and "the mend was accepted, and the job then failed"


assert not trial([7], 2), "the control fails"
verdict([trial([8], 1)], "the job went on")
