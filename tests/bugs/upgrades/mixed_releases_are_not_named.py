"""A worker of this build joins a leader of an earlier release. In another store, it is the other way round.

Right: this build's worker and its `status` say that the releases differ. With --control all are of this build, and nothing says so."""

import os
import sys

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import comes_true

CONTROL = "--control" in sys.argv
WORDS = "of another release"


def silent(old, old_leads):
    """Those that do not name the difference."""
    with Site() as site:
        job = network(
            "job", {"numbers": {"kind": "count", "rate": 10}, "out": {"kind": "sink"}}, ["numbers>out"]
        )
        site.execute(old, "submit", site.network_file(job), "--workers", 2)
        workers = [{"binary": old, "log": "old.log"}, {"log": "new.log"}][:: 1 if old_leads else -1]
        site.launch_worker(**workers[0])
        assert comes_true(
            lambda: site.execute(old if old_leads else site.binary, "workers", check=False).stdout, 60
        )
        site.launch_worker(**workers[1])
        texts = {
            "the log": (site.dir / "new.log").read_text,
            "status": lambda: site.call("status", "job").stdout.decode(),
            "status --json": lambda: site.status("job").get("other_releases", ""),
        }
        if old_leads:
            texts["workers"] = lambda: site.call("workers", check=False).said
        return [
            name
            for name, text in texts.items()
            if comes_true(lambda text=text: WORDS in text(), 3 if CONTROL else 40) == CONTROL
        ]


olds = [os.environ[name] for name in (["KAHN"] if CONTROL else ["RELEASE_36BDD967", "RELEASE_FBD7538B"])]
trials = ((old, old_leads, silent(old, old_leads)) for old in olds for old_leads in (True, False))
wrong = next((trial for trial in trials if trial[-1]), None)
verdict(
    wrong and f"these are wrong, by the build and whether it leads: {wrong}",
    "each says whether the releases differ",
)
