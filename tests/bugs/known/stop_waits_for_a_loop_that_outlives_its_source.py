"""A source starts a loop, which then goes on by itself for ever. Right: `stop` returns."""

from _known import *

processes = {
    "src": {"kind": "count", "tokens": 1},
    "join": {"kind": "gather"},
    "split": {"kind": "fork"},
    "few": {"kind": "filter", "modulus": 100_000, "high": 1},
    "next": {"kind": "add", "amount": 1},
    "out": {"kind": "sink"},
}
channels = [("src", "join.0"), ("join", "split"), ("split.0", "next"), ("next", "join.1")]
channels += [("split.1", "few"), ("few", "out")]
with Site() as site:
    store = site.dir / "store"
    site.kahn(store, "submit", site.network("job", processes, channels))
    site.workers(store, 1)
    until(lambda: site.saved(store, "job"), 30, "output")
    stop = site.kahn(store, "stop", "job", check=False, timeout=10)
verdict(stop.returncode == "timeout" and "the stop goes on waiting", f"stop exits {stop.returncode}")
