"""A job runs `cat` on many 8-byte tokens, on a worker that holds 100 MiB of other tokens. `cat` takes under 2 MiB, so
the job must never fail for its memory."""

import time

from _clients import Site, conclude

RUNS, PARTS = 1500, 4


def attempt(token_size):
    with Site() as site:
        processes = {
            "backlog": {"kind": "count", "tokens": 200, "size": token_size},
            "all": {"kind": "zip", "counts": [RUNS] * PARTS + [200]},
            "out": {"kind": "sink"},
        }
        channels = [("backlog", f"all.{PARTS}"), ("all", "out")]
        for part in range(PARTS):
            processes[f"numbers{part}"] = {"kind": "count", "tokens": RUNS}
            processes[f"cat{part}"] = {"kind": "command", "command": ["cat"]}
            channels += [(f"numbers{part}", f"cat{part}"), (f"cat{part}", f"all.{part}")]
        network = site.network("job", processes, channels, capacity="256MiB")
        done = site.kahn("run", network, "--workers", 1, "--threads", PARTS, timeout=140)
        cause = done.stderr.decode().strip().splitlines()[-1] if done.returncode else ""
        print(f"backlog of 200 tokens of {token_size}: exit {done.returncode} {cause}", flush=True)
        assert not done.returncode or "took" in cause, cause
        return "took" in cause


began, tries, is_wrong = time.monotonic(), 0, False
assert not attempt("8B"), "the control failed"
while not is_wrong and tries < 20 and time.monotonic() - began < 150:
    tries, is_wrong = tries + 1, attempt("512KiB")
conclude(
    is_wrong and f"`cat` was killed for the worker's own memory, in try {tries}",
    f"no failure in {tries} tries",
)
