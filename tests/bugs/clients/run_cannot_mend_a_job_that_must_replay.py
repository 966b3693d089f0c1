"""A job has saved output beyond its checkpoint when its `kahn run` is killed, or it is cancelled. So a mend needs a replay, and no
worker is up. Right: `kahn run --mend` starts them, and the output changes just at the seam, after all that was saved."""

import numpy as np
from _clients import Site, conclude, until

TOKENS = 4000


def attempt(is_cancelled):
    with Site() as site:

        def network(amount, rate):
            numbers = {"kind": "count", "tokens": TOKENS, "rate": rate}
            return site.network(
                "job", {"numbers": numbers, "add": {"kind": "add", "amount": amount}, "out": {"kind": "sink"}}
            )

        run = site.start("run", network(0, 20), "--workers", 2)
        until(lambda: site.saved("job"))
        site.must("cancel", "job") if is_cancelled else run.kill()
        run.wait()
        saved = site.saved("job")
        mend = site.kahn("run", network(TOKENS, 4000), "--workers", 1, "--mend")
        if mend.returncode:
            return f"cancelled: {is_cancelled}, exit {mend.returncode}: {mend.said!r}"
        (seam,) = (event["sinks"]["out"] for event in site.events("job") if event["event"] == "mend")
        right = np.arange(TOKENS, dtype="<u8")
        right[seam // 8 :] += TOKENS
        print(f"{saved} bytes were saved, and the seam is at {seam}")
        return (seam < saved or site.must("cat", "job", "out") != right.tobytes()) and "the output is wrong"


conclude("; ".join(filter(None, map(attempt, [True, False]))), "both jobs were mended")
