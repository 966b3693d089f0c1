"""V1. In `producer | kahn feed JOB SOURCE` the producer is killed, in the middle of a number, before `feed` has started. It is then run again.

Right: the job can still get the whole input, and saves no number that was never sent.
Control: the producer is run as `kahn feed JOB SOURCE -- producer`.
"""

import struct
import sys

from _harness.networks import network
from _harness.site import KAHN, Site
from _harness.verdicts import verdict

NUMBERS = [10**12 + n for n in range(1000)]

with Site() as site:
    (site.dir / "numbers").write_bytes(struct.pack("<1000Q", *NUMBERS))
    processes = {"in": {"kind": "live"}, "copy": {"kind": "map"}, "out": {"kind": "sink"}}
    site.launch_worker()
    site.await_workers(1)
    site.call("submit", site.network_file(network("sums", processes, ["in>copy", "copy>out"])))

    producer, feed = "sh -c 'head -c 4003 numbers; kill -KILL $$'", f"{KAHN} feed sums in"
    # `feed` notices a producer that it has seen alive.
    piped = f"{{ {producer}; touch died; }} | {{ until [ -e died ]; do sleep 0.01; done; {feed}; }}"
    first = site.execute(
        "sh", "-c", f"{feed} -- {producer}" if "--control" in sys.argv else piped, check=False
    )
    again = site.call("feed", "sums", "in", "--", "cat", "numbers", check=False)
    waited, saved = site.call("wait", "sums", check=False), site.call("cat", "sums", "out").stdout
    saved = [number for (number,) in struct.iter_unpack("<Q", saved)]
    print(f"the first feed exits {first.returncode}, and the second {again.returncode}: {again.said}")
    verdict(
        saved != NUMBERS
        and f"`wait` exits {waited.returncode} with {len(saved)} of 1000 numbers, and the last is {saved[-1]}",
        "the whole input is saved",
    )
