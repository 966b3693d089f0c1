"""Input is fed while a job waits for workers, and `feed` exits 0. Twenty seconds later etcd is lost, and nothing else is.
It is restored from a snapshot as docs/backups.md says. With --leader, one worker is up, and the job waits for a second.

"Bytes that `feed --acks` has acknowledged survive, and need never be sent again". Right: the job saves that input.
Control: a worker runs the job, which reads it.
"""

import os
import sys
import time

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.processes import end
from _harness.site import Site
from _harness.verdicts import verdict

INPUT, IS_CONTROL, HAS_LEADER = os.urandom(800_000), "--control" in sys.argv, "--leader" in sys.argv

with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live", "size": 8000}, "out": {"kind": "sink"}}
    site.call(
        "submit", site.network_file(network("night", processes, ["sky>out"])), "--workers", 1 + HAS_LEADER
    )
    etcd.save()

    workers = [site.launch_worker()] if IS_CONTROL or HAS_LEADER else []
    time.sleep(3)
    acks = site.call("feed", "night", "sky", "--keep-open", "--acks", input=INPUT).stdout.split()
    time.sleep(20)
    print("acknowledged:", acks[-1].decode(), "bytes; the job is", site.status("night")["state"])

    end(*workers)
    etcd.restore()
    restored = site.call("init", "--restored", "--take-over")
    print(restored.stdout.decode().strip(), restored.said)
    site.launch_worker(), site.launch_worker()
    site.call("feed", "night", "sky", input=b"", check=False)
    waited = site.call("wait", "night", check=False)
    saved = site.call("cat", "night", "out").stdout
    print("events:", [event["event"] for event in site.events("night")])
    verdict(
        saved != INPUT
        and f"`wait` exits {waited.returncode}, with {len(saved)} of {len(INPUT)} acknowledged bytes",
        "the input is saved",
    )
