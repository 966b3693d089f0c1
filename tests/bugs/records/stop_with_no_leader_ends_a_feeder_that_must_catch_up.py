"""Two live sources are in lockstep, and one is behind. No worker is up when the job is asked to stop. The feeder of the short source
gets more input between the two records that `stop` logs. The proxy only picks that moment, which 1 of 8 plain tries has hit.

docs/commands.md: sources in lockstep end "where the furthest one is. The rest catch up". `--acks` prints how many bytes are durable
"at the start and whenever that grows". Right: the feeder brings its source to the other's length, and no acknowledgement falls.
With --control the input comes just after the second record."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.networks import network
from _harness.proxy import Proxy
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

FIRST, LENGTH = 800, 8000
has_sent = False


def send_the_rest():
    global has_sent
    if not has_sent:
        has_sent = True
        feeder.stdin.write(bytes(LENGTH - FIRST))
        feeder.stdin.close()
        time.sleep(2)


def on_request(data):
    if b'"fed":{"' in data and "--control" not in sys.argv:
        send_the_rest()


with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", Proxy(etcd.port, on_request).url)
    processes = {
        "ahead": {"kind": "live"},
        "behind": {"kind": "live"},
        "pair": {"kind": "zip"},
        "out": {"kind": "sink"},
    }
    channels = ["ahead>pair.0", "behind>pair.1", "pair>out"]
    site.call("submit", site.network_file(network("night", processes, channels, lockstep=True)))
    site.call("feed", "night", "ahead", "--keep-open", input=bytes(LENGTH))
    feeder = site.launch(
        site.binary, "feed", "night", "behind", "--acks", "--keep-open", stdin=subprocess.PIPE, bufsize=0
    )
    feeder.stdin.write(bytes(FIRST))
    until(lambda: f"{FIRST}\n" in feeder.log.read_text(), 30, "the first bytes are acknowledged")

    site.call("stop", "night")
    send_the_rest()
    feeder.wait(60)
    lines = feeder.log.read_text().splitlines()
    acks = [int(line) for line in lines if line.isdigit()]
    durable = site.status("night")["live_sources"]["behind"]["durable"]
    verdict(
        (durable < LENGTH or acks != sorted(acks))
        and f"the source has {durable} of the {LENGTH} bytes that the stop needs; `feed` exits {feeder.returncode} after {lines}",
        "the short source has caught up",
    )
