"""A job's name is 44 Cyrillic letters: 88 bytes, of the 128 allowed.
Right: the job runs, or `check` and `run` both refuse it with exit 2. The control has 128 ASCII letters."""

import time

from _health import CONTROL, Site, conclude, network

with Site() as site:
    name = "n" * 128 if CONTROL else "ночь" * 11
    processes = {"numbers": {"kind": "count", "tokens": 3}, "out": {"kind": "sink"}}
    file = site.network_file(network(name, processes, ["numbers>out"]), "network.json")
    checked, began = site.call("check", file, check=False), time.time()
    run = site.call(
        "run", file, "--workers", 1, "--threads", 1, "--memory", "256MiB", check=False, timeout=100
    )
conclude(
    (checked.returncode, run.returncode) not in [(0, 0), (2, 2)],
    f"`check` exits {checked.returncode}, and `run` {run.returncode} after {time.time() - began:.0f} s: ...{run.said[-45:]}",
    "the name works, or is refused at once",
)
