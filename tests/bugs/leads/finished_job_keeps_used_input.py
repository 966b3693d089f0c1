"""A job takes all that it was fed and finishes, before its source has seen the end of the stream. Right: that input is freed."""

from _leads_store import *

INPUT = numbers(0, 1000)

with Site() as site:
    processes = {"src": {"kind": "live"}, "first": {"kind": "slice", "take": 1000}, "out": {"kind": "sink"}}
    site.kahn("submit", site.network(processes, ["src>first", "first>out"]))
    site.kahn("feed", "job", "src", "--keep-open", input=INPUT)
    site.worker()
    site.kahn("wait", "job")
    assert site.kahn("cat", "job", "out").stdout == INPUT
    time.sleep(5)
    kept = len(INPUT) - site.status()["live_sources"]["src"]["trimmed"]
verdict([kept and f"{kept} used bytes are kept"], "the input is freed")
