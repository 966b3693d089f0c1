"""In `producer | kahn feed JOB SOURCE` the producer is killed once some of its output is durable. It is then run again.
Before Linux 6.15 its status is known only until its parent takes it, so there that waits.

Right: `feed` exits 1, and the job can still get the whole input. With --control the producer ends by itself, in the middle of
a token and with exit code 1, as `grep` may. That ends the stream."""

import os
import signal
import subprocess
import sys

from _harness.networks import network
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import until

INPUT = os.urandom(8000)
KEEPS_STATUSES = tuple(int(part) for part in os.uname().release.split(".")[:2]) >= (6, 15)

with Site() as site:
    (site.dir / "start").write_bytes(INPUT[:4003])
    site.call(
        "submit",
        site.network_file(network("job", {"in": {"kind": "live"}, "out": {"kind": "sink"}}, ["in>out"])),
    )
    source = lambda: site.status("job")["live_sources"].get("in", {})
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    producer = site.launch("sh", "-c", "cat start; read line; exit 1", **pipes)
    feed = site.launch(KAHN, "feed", "job", "in", stdin=producer.stdout)
    until(lambda: source().get("durable") == 4003, 30, "the start is durable")

    # So its parent has taken its status before `feed` looks.
    if KEEPS_STATUSES:
        feed.send_signal(signal.SIGSTOP)
    producer.stdin.close() if "--control" in sys.argv else producer.kill()
    if KEEPS_STATUSES:
        producer.wait()
        feed.send_signal(signal.SIGCONT)
    code = feed.wait(30)
    print(f"`feed` exits {code}: {feed.log.read_text()}")
    if "--control" in sys.argv:
        verdict((code or not source()["ended"]) and "the stream has not ended", "the stream has ended")
    again = site.call("feed", "job", "in", input=INPUT, check=False)
    verdict(
        (code != 1 or again.returncode or source()["durable"] != len(INPUT))
        and f"`feed` exited {code}, and the rest of the input gets: {again.said}",
        "the source has the whole input",
    )
