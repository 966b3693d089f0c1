"""A job takes all that it was fed and finishes, before its source has seen the end of the stream. Right: that input is freed.
What was fed after it, and not taken, is kept."""

from _leads_store import *

INPUT = numbers(0, 1000)

with Site() as site:
    processes = {"src": {"kind": "live"}, "first": {"kind": "slice", "take": 1000}, "out": {"kind": "sink"}}
    site.kahn("submit", site.network(processes, ["src>first", "first>out"]))
    site.kahn("feed", "job", "src", "--keep-open", input=INPUT)
    site.kahn("feed", "job", "src", "--offset", len(INPUT), "--keep-open", input=numbers(1000, 1001))
    site.worker()
    site.kahn("wait", "job")
    assert site.kahn("cat", "job", "out").stdout == INPUT
    time.sleep(5)
    kept = len(INPUT) - site.status()["live_sources"]["src"]["trimmed"]
assert kept >= 0, "input that nothing has read is freed"
verdict([kept and f"{kept} used bytes are kept"], "the input is freed")
