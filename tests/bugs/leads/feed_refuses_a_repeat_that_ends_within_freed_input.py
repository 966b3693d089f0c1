"""A source is fed 8,000 bytes, and the job uses and frees them. A producer that starts over then gives the first 3,001 again.
Right: `feed` skips them and exits 0, as it does if no worker has run and nothing is freed (--control)."""

from _leads_store import *

INPUT = numbers(0, 1000)

with Site() as site:
    site.kahn("submit", site.network({"src": {"kind": "live"}, "out": {"kind": "sink"}}, ["src>out"]))
    site.kahn("feed", "job", "src", "--keep-open", input=INPUT)
    if "--control" not in sys.argv:
        site.worker()
        until(lambda: site.status()["live_sources"]["src"]["trimmed"] == len(INPUT), "the input is used", 90)
    done = site.kahn("feed", "job", "src", "--keep-open", input=INPUT[:3001], check=False)
    verdict([done.returncode and f"`feed` exits {done.returncode}: {done.said}"], "the repeat is skipped")
