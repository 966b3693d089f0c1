"""A busy job is cancelled, and mended so as to take out a stage that changes nothing. No capacity is stated, and nothing lags. The sink gets only token number N of a count.
Right: the mend is refused, or that token is N. The controls resume the job with no mend, and mend it by adding that stage."""

import random

from _leads_store import *

N = 60_000_000


def network(site, has_stage):
    processes = {
        "src": {"kind": "count", "group": "a"},
        "pick": {"kind": "slice", "skip": N, "take": 1, "group": "c"},
        "out": {"kind": "sink", "group": "c"},
    }
    processes |= {"stage": {"kind": "add", "amount": 0, "group": "b"}} if has_stage else {}
    return site.network(
        processes, ["pick>out", *(["src>stage", "stage>pick"] if has_stage else ["src>pick"])]
    )


def trial(had_stage, has_stage):
    with Site() as site:
        old, new = network(site, had_stage), network(site, has_stage)
        site.kahn("submit", old, "--workers", 3)
        for _ in range(3):
            site.worker()
        until(
            lambda: list(site.store.glob("objects/jobs/*/checkpoints/*")) or site.saved(),
            "a checkpoint",
            pause=0.01,
        )
        time.sleep(0.05 + random.random() / 10)
        site.kahn("cancel", "job")
        mend = site.kahn("submit", new, "--mend", check=False) if had_stage != has_stage else None
        if not mend or mend.returncode:
            site.kahn("submit", old)
        wait = site.kahn("wait", "job", check=False)
        got = [int(value) for value in np.frombuffer(site.kahn("cat", "job", "out").stdout, "<u8")]
        print(
            f"stage {had_stage} -> {has_stage}: mend {mend and (mend.returncode, mend.said[-90:])}; wait exits {wait.returncode} {wait.said[-200:]}; token {N} is {got}",
            flush=True,
        )
        return got != [N] and f"after the mend, wait exits {wait.returncode}, and token {N} is {got}"


assert not trial(True, True) and not trial(False, True), "a control fails"
verdict([next(filter(None, (trial(True, False) for _ in range(10))), None)], "no token was repeated or lost")
