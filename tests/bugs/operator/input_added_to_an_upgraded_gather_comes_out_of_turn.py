"""A `gather` of two inputs waits for its second when df82f81 is upgraded. Before more is fed, a mend gives it a third.
Right: it goes round the inputs in their order, as when this build began the job (the control)."""

import os
import struct

from _operators import *


def order(site, store, first):
    """The inputs from which the tokens around the seam came. A token's value is its input's number."""
    constant = lambda value: {"kind": "count", "start": value, "step": 0, "tokens": 20}
    processes = {
        "zeros": constant(0),
        "sky": {"kind": "live"},
        "all": {"kind": "gather"},
        "out": {"kind": "sink"},
    }
    channels = [("zeros", "all.0"), ("sky", "all.1"), ("all", "out")]
    ones = lambda count: struct.pack("<Q", 1) * count
    site.kahn(store, "submit", site.network("job", processes, channels), binary=first)
    site.kahn(store, "feed", "job", "sky", "--keep-open", input=ones(10), binary=first)
    workers = site.workers(store, 1, binary=first)
    until(
        lambda: site.status(store, "job", binary=first)["live_sources"]["sky"]["trimmed"] == 80,
        60,
        "a checkpoint",
    )
    site.kill(*workers)
    site.kahn(store, "init")
    workers = site.workers(store, 1)
    site.kahn(
        store,
        "submit",
        site.network("job", processes | {"twos": constant(2)}, [*channels, ("twos", "all.2")]),
        "--mend",
    )
    site.kahn(store, "feed", "job", "sky", input=ones(20))
    site.kahn(store, "wait", "job")
    site.kill(*workers)
    return "".join(
        str(value) for (value,) in struct.iter_unpack("<Q", site.kahn(store, "cat", "job", "out").stdout)
    )[18:30]


with Site() as site:
    control, upgraded = order(site, "control", KAHN), order(site, "upgraded", os.environ["OLD"])
    assert "012012" in control, control
verdict(
    "012012" not in upgraded and f"the inputs come as {upgraded}, and not as {control}", "they come in turn"
)
