"""An observation of an earlier release is unfinished when the cluster is upgraded. Right: it pauses and names the kinds that
have changed. What it saved exports as it did before, and makes products. Whatever would run it with the new kinds is refused.
$OLD is the binary of df82f81; an argument names another release's."""

import json
import os
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.processes import end
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import until

ARRAY = ["--antennas", 4, "--channels", 64, "--sample-rate", "128e3"]
NIGHT = ["observe", "--name", "night", *ARRAY, "--integration", 2, "--seconds", 600]
SUBMIT = [*NIGHT, "--pace", 2, "--submit"]


def exported(site, name):
    site.call("export", "night", site.dir / name)
    return {path.name: path.read_bytes() for path in (site.dir / name).glob("*.bin")}


with Site() as site:
    site.binary = sys.argv[1] if sys.argv[1:] else os.environ["OLD"]
    worker = site.launch_worker()
    site.await_workers(1)
    site.call(*SUBMIT)
    until(lambda: site.saved("night", "verdicts") >= 10, 60, "the night saves output")
    end(worker, how=signal.SIGKILL)
    before = exported(site, "before")

    site.binary = KAHN
    site.call("init")
    site.launch_worker()
    until(lambda: "`gain_solver`" in (site.status("night")["cause"] or ""), 60, "it says why it waits")
    status = site.status("night")
    print(status["state"], status["cause"])
    assert status["state"] == "paused" and "`verifier`" in status["cause"]
    (site.dir / "status.json").write_text(json.dumps(status))
    for words, cause in [
        (SUBMIT, "use another name"),
        ([*SUBMIT, "--mend", "--afresh", "gain_table,solver_*"], "cannot be mended"),
        ([*NIGHT, "--reference", site.dir / "right", "--changes", site.dir / "status.json"], "`verifier`"),
    ]:
        done = site.call(*words, check=False)
        print(done.said)
        assert done.returncode == 2 and cause in done.said
    print(site.execute("kahn-products", "dawn", "night", site.dir / "results", check=False).said)
    assert any((site.dir / "results").glob("**/*.uvh5"))
    verdict(exported(site, "after") != before and "its output is not what it was", "it pauses, and is whole")
