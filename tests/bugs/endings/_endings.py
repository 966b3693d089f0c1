"""A job with the live source `in` and the sink `out`, which is fed and stopped."""

import sys
from pathlib import Path

import numpy as np

from _harness.networks import network
from _harness.waits import until

CONTROL = "--control" in sys.argv
FIRST = 10**9
"""Live tokens count from here, and generators stay below."""


def start(site, processes, channels, tokens, stage=None):
    if stage:
        (site.dir / "stage.py").write_text("import kahn\nimport numpy as np\n" + stage)
    site.launch_worker("--allow-programs", memory="1GiB")
    processes = processes | {"in": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("job", processes, channels)))
    site.call("feed", "job", "in", "--keep-open", input=(FIRST + np.arange(tokens, dtype="<u8")).tobytes())
    until(lambda: site.status("job")["state"] == "running", 90, "the job runs")


def saved_live(site):
    return int((np.frombuffer(site.call("cat", "job", "out").stdout, "<u8") >= FIRST).sum())


def loss_at_stop(site, tokens):
    """Says what a `stop` with no flag has lost, if anything."""
    stop = site.call("stop", "job", check=False, timeout=180)
    if stop.returncode == 1 and "--drop-input" in stop.said:
        return ""
    site.call("export", "job", "kept", "--input")
    kept, saved = Path(site.dir, "kept/in.bin").stat().st_size // 8, saved_live(site)
    return (
        saved + kept < tokens
        and f"`stop` exited {stop.returncode}; of {tokens} acknowledged tokens, {saved} are saved and {kept} are kept"
    )
