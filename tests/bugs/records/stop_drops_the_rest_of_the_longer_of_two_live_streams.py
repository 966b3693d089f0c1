"""A `zip` pairs two live streams. One is longer, and passes a stage first. `stop` ends both, so the `zip` ends with the shorter.

docs/promises.md: "Live input that is not known to be used is kept until `rm`". Right: `export --input` still gives what no sink has.
With --control the longer stream goes straight to the `zip`."""

import sys
from pathlib import Path

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

LONG, SHORT = 8000, 80

processes = {name: {"kind": "live"} for name in ("long", "short")}
processes |= {"pair": {"kind": "zip"}, "out": {"kind": "sink"}}
channels = ["short>pair.0", "pair>out"]
if "--control" in sys.argv:
    channels += ["long>pair.1"]
else:
    processes |= {
        "offset": {"kind": "add"},
        "split": {"kind": "fork"},
        "seen": {"kind": "slice", "skip": 999},
    }
    processes["last"] = {"kind": "sink"}
    channels += ["long>offset", "offset>split", "split.0>pair.1", "split.1>seen", "seen>last"]

with Site() as site:
    site.launch_worker()
    site.call("submit", site.network_file(network("night", processes, channels)))
    for source, length in ("long", LONG), ("short", SHORT):
        site.call("feed", "night", source, "--keep-open", input=bytes(length))
    until(lambda: "last" not in processes or site.saved("night", "last"), 60, "all has passed the stage")
    if site.call("stop", "night", check=False).returncode == 1:
        verdict("", "`stop` asks for the user's word")
    site.call("export", "night", "kept", "--input")
    kept, used = Path(site.dir, "kept/long.bin").stat().st_size, site.saved("night")
    verdict(
        used + kept < LONG and f"of {LONG} acknowledged bytes, {used} are paired and {kept} are kept",
        "the unused input is kept",
    )
