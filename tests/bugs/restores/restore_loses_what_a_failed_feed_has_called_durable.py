"""After etcd's snapshot, a producer writes 4 MiB and is killed: once in a pipe, and once as `feed -- COMMAND`. Each `feed` says
"what it wrote is durable". Then only etcd is lost, and is restored.

docs/backups.md: "The copy has all that a command or `feed --acks` has acknowledged". Right: the bytes are still there.
With --control the producers exit 0."""

import shlex
import sys

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.site import KAHN, Site
from _harness.verdicts import verdict

ENDING = "true" if "--control" in sys.argv else "kill -9 $$"
# It writes more than a pipe holds, so `feed` has begun to read by its end.
LENGTH = 4 << 20
PRODUCER = shlex.join(["sh", "-c", f"head -c {LENGTH} /dev/zero; {ENDING}"])
FEEDS = {"pipe": f"{PRODUCER} | {KAHN} feed night sky", "command": f"{KAHN} feed night sky -- {PRODUCER}"}

with Site() as site:
    etcd, wrong = Etcd(site).start(), []
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    for way, line in FEEDS.items():
        site.store = site.dir / way
        site.call("init", "--etcd", etcd.url)
        site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
        etcd.save()
        fed = site.execute("sh", "-c", line, check=False)
        assert fed.returncode == 0 or "what it wrote is durable" in fed.said, fed.said

        etcd.restore()
        site.call("init", "--restored", "--take-over")
        durable = site.status("night")["live_sources"]["sky"]["durable"]
        wrong += [f"the {way}'s source has {durable} of {LENGTH} bytes"] * (durable != LENGTH)
    verdict("; ".join(wrong), "the input is there")
