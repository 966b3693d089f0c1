"""A script pipes its whole output to `feed`, and exits 0. It has a watchdog in the background, which writes nothing, and which it
ends with `kill -9`.

Right: `feed` ends the stream and exits 0, so the job finishes. With --control the watchdog gets SIGTERM."""

import sys

from _harness.networks import network
from _harness.site import KAHN, Site
from _harness.verdicts import verdict

SIGNAL = "TERM" if "--control" in sys.argv else "KILL"
PRODUCER = f"""
sleep 600 &
printf 'line 01\\n'
until [ -s acks ]; do sleep 0.1; done
kill -{SIGNAL} $!
printf 'line 02\\n'
"""

with Site() as site:
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    (site.dir / "producer.sh").write_text(PRODUCER)
    line = f"sh producer.sh | (sleep 1; exec {KAHN} feed night sky --acks > acks); echo ${{PIPESTATUS[@]}}"
    done = site.execute("bash", "-c", line, text=True)
    producer, feeder = map(int, done.stdout.split())
    source = site.status("night")["live_sources"]["sky"]
    assert (producer, source["durable"]) == (0, 16)
    verdict(
        (feeder or not source["ended"]) and f"`feed` exits {feeder}, and leaves {source}: {done.said}",
        "the stream has ended",
    )
