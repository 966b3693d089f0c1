"""A job that follows no clock writes a file with `write_file`, which grows steadily.

docs/watching.md calls such a job `unchecked` only if it "has saved nothing for over 5 s". Right: `status` does not say so, however often
it is asked while the file grows by 60 tokens. With --control a `sink` saves them."""

import sys

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

IS_CONTROL, TOKEN = "--control" in sys.argv, 8

with Site() as site:
    file, claims = site.dir / "output", []
    processes = {
        "numbers": {"kind": "count", "size": 4096},
        "slow": {"kind": "command", "command": ["sh", "-c", f"sleep 0.3; head -c {TOKEN}; cat >/dev/null"]},
        "out": {"kind": "sink"} if IS_CONTROL else {"kind": "write_file", "path": str(file)},
    }
    site.launch_worker("--allow-programs")
    site.call("submit", site.network_file(network("night", processes, ["numbers>slow", "slow>out"])))

    def length():
        return site.saved("night") if IS_CONTROL else file.exists() and file.stat().st_size

    def is_over():
        """A claim counts only if the output has grown since the last one."""
        reasons = site.status("night")["verdict"]["reasons"]
        said = [reason for reason in reasons if "saved nothing" in reason]
        claims[:] = [*claims, (length(), said[0])] if said else []
        return is_false() or length() >= 60 * TOKEN

    def is_false():
        return claims and claims[-1][0] - claims[0][0] >= 10 * TOKEN

    until(is_over, 200, "the output grows", 0.5)
    verdict(is_false() and f"the file grows, and yet {claims[-1][1]}", "the job is not said to save nothing")
