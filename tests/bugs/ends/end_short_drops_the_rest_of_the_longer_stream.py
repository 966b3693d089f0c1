"""In lockstep, a `zip` pairs two live streams. One is longer, and passes a stage first. `stop --end-short` ends the other where it
is, so the `zip` ends with that. The rest of the longer is neither saved nor kept.

docs/promises.md: "Live input that is not known to be used is kept until `rm`". Right: `export --input` still gives what no sink has.
With --control the job is not in lockstep."""

import sys
from pathlib import Path

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

LONG, SHORT = 8000, 80

processes = {name: {"kind": "live"} for name in ("long", "short")}
processes |= {"offset": {"kind": "add"}, "split": {"kind": "fork"}, "pair": {"kind": "zip"}}
processes |= {"seen": {"kind": "slice", "skip": 999}, "last": {"kind": "sink"}, "out": {"kind": "sink"}}
channels = ["short>pair.0", "long>offset", "offset>split", "split.0>pair.1", "pair>out"]
channels += ["split.1>seen", "seen>last"]

with Site() as site:
    site.launch_worker()
    job = network("job", processes, channels, lockstep="--control" not in sys.argv)
    site.call("submit", site.network_file(job))
    for source, length in ("long", LONG), ("short", SHORT):
        site.call("feed", "job", source, "--keep-open", input=bytes(length))
    until(lambda: site.saved("job", "last"), 60, "all has passed the stage")
    site.call("stop", "job", "--end-short")
    site.call("export", "job", "kept", "--input")
    kept, used = Path(site.dir, "kept/long.bin").stat().st_size, site.saved("job")
    verdict(
        used + kept < LONG and f"of {LONG} acknowledged bytes, {used} are paired and {kept} are kept",
        "the unused input is kept",
    )
