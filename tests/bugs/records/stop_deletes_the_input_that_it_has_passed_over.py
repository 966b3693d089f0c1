"""Live input passes one stage, and then waits before a `zip` whose generator is filtered out. `stop` once gave that join up, and the input
was lost. The filter passes its first token after 1,000 s.

docs/promises.md: "Live input that is not known to be used is kept until `rm`", and a stop "takes back no saved output and no
acknowledged input". Right: `stop` exits 1 and names `--drop-input`, and the job keeps all of the input through a cancel, so that a
mend of the filter saves it. With --control the input goes straight to the `zip`."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

FED = b"".join(number.to_bytes(8, "little") for number in range(1000))

processes = {
    "input": {"kind": "live"},
    "clock": {"kind": "count", "rate": 100},
    "trigger": {"kind": "filter", "modulus": 100_000, "low": 99_999},
    "pair": {"kind": "zip"},
    "out": {"kind": "sink"},
}
channels = ["clock>trigger", "trigger>pair.0", "pair>out"]
if "--control" in sys.argv:
    channels += ["input>pair.1"]
else:
    processes["offset"] = {"kind": "add"}
    channels += ["input>offset", "offset>pair.1"]

with Site() as site:
    site.launch_worker()
    site.call("submit", site.network_file(network("night", processes, channels)))
    site.call("feed", "night", "input", "--keep-open", input=FED)
    until(lambda: site.status("night")["state"] == "running", 30, "the job runs")
    stop = site.call("stop", "night", check=False)
    print(
        stop.said, *(event["cause"] for event in site.events("night") if event["event"] == "stall"), sep="\n"
    )
    assert site.saved("night") == 0
    if stop.returncode == 0:
        site.call("export", "night", "kept", "--input")
        kept = Path(site.dir, "kept/input.bin").read_bytes()
        verdict(
            kept != FED
            and f"no sink has any of {len(FED)} acknowledged bytes, and the journal keeps {len(kept)}",
            "the unused input is kept",
        )
    assert stop.returncode == 1 and "--drop-input" in stop.said
    site.call("cancel", "night")
    processes["trigger"]["low"] = 0
    site.call("submit", site.network_file(network("night", processes, channels)), "--mend")
    site.call("wait", "night")
    saved = site.saved("night")
    verdict(
        saved != len(FED) and f"{saved} of {len(FED)} bytes are used", "the input was kept, and then used"
    )
