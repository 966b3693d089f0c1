"""A busy job is cancelled, and a stage is given another parameter with `submit --mend`.
Right: the mend is made, as it is while the job runs (the control). An ordinary checkpoint may happen to do, so it is tried on several."""

from _leads_store import *


def network(site, amount):
    processes = {
        "src": {"kind": "count", "group": "a"},
        "stage": {"kind": "add", "amount": amount, "group": "b"},
        "pick": {"kind": "filter", "modulus": 100_000, "high": 1, "group": "c"},
        "out": {"kind": "sink", "group": "c"},
    }
    return site.network(processes, ["src>stage", "stage>pick", "pick>out"])


def trial(is_cancelled):
    with Site() as site:
        site.kahn("submit", network(site, 0), "--workers", 2)
        site.worker(), site.worker()
        until(lambda: list(site.store.glob("objects/jobs/*/checkpoints/*")), "a checkpoint")
        time.sleep(1)
        if is_cancelled:
            site.kahn("cancel", "job")
        mend = site.kahn("submit", network(site, 1), "--mend", check=False)
        print(f"cancelled: {is_cancelled}; the mend exits {mend.returncode} {mend.said}")
        return mend.returncode and f"the mend of a cancelled job exits {mend.returncode}"


assert not trial(False), "the control fails"
verdict([next(filter(None, (trial(True) for _ in range(4))), None)], "the job was mended")
