"""A source is fed 8,000 bytes by the last release, and the job uses and frees them. The cluster is upgraded, and the feeder
resumes from byte 4,000 with the same bytes and more. `feed` exits 2, though it may resume "from any offset up to the last one
acknowledged". Controls: either build alone takes it. $OLD is the binary of df82f81."""

import os
import sys

import _leads_store
from _leads_store import KAHN, Site, numbers, until, verdict

INPUT, FED = numbers(0, 2000), 8000


def trial(first, second):
    with Site() as site:
        _leads_store.KAHN = first
        site.kahn("submit", site.network({"src": {"kind": "live"}, "out": {"kind": "sink"}}, ["src>out"]))
        site.kahn("feed", "job", "src", "--keep-open", input=INPUT[:FED])
        worker = site.worker()
        until(lambda: site.status()["live_sources"]["src"]["trimmed"] == FED, "the input is used")
        site.kill(worker)
        _leads_store.KAHN = second
        site.kahn("init")
        fed = site.kahn("feed", "job", "src", "--offset", 4000, input=INPUT[4000:], check=False)
        return fed.returncode and f"feed exits {fed.returncode}: {fed.said}"


OLD = os.environ["OLD"]
if failure := trial(OLD, OLD) or trial(KAHN, KAHN):
    print(f"a control failed: {failure}")
    sys.exit(2)
verdict([trial(OLD, KAHN)], "the feeder resumed")
