"""A `gather` takes a live token, 1,000 of a generator's, and a summary of those that comes back to it. Without the generator no summary
comes, so it cannot read on.

docs/promises.md: a stop "takes back no saved output and no acknowledged input, and ends a generator that such input waits for only on
your word". Right: all is saved, or `stop` asks. With --control no summary comes back."""

from _endings import CONTROL, loss_at_stop, start

from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

TOKENS = 100

processes = {
    "offset": {"kind": "add"},
    "clock": {"kind": "count", "rate": 20},
    "mix": {"kind": "gather", "counts": [1, 1000] + [1] * (not CONTROL)},
    "split": {"kind": "fork"},
    "summary": {"kind": "zip", "counts": [1001]},
    "small": {"kind": "map", "mul": 0},
}
channels = ["in>offset", "offset>mix.0", "clock>mix.1", "mix>split", "split.0>out", "split.1>summary"]
channels += ["summary>small", "small>summaries" if CONTROL else "small>mix.2"]
if CONTROL:
    processes["summaries"] = {"kind": "sink"}

with Site() as site:
    start(site, processes, channels, TOKENS)
    until(lambda: site.saved("job"), 60, "the first token is saved")
    verdict(loss_at_stop(site, TOKENS), "no input is lost")
