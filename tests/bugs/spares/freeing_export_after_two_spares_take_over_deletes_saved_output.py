"""Two workers of a paced job are killed (or with --drain, sent SIGTERM) together, and spares take over. `kahn export --free` runs just
after that, while one of the spares is held up for under a second. The export deletes an object that the two spares share,
before the held one's part of it is logged as saved. That part is then logged, and is gone.

Right: all that `status` calls saved can be exported.
With --control the same pause and export come 3 s after the spares have taken over.
"""

import glob
import itertools
import signal
import struct
import sys
import time

from _spares import Cluster

from _harness.networks import network
from _harness.verdicts import verdict
from _harness.waits import comes_true

GROUPS, TRIES = "abcde", 16
CONTROL, HOW = "--control" in sys.argv, signal.SIGTERM if "--drain" in sys.argv else signal.SIGKILL

with Cluster() as site:
    site.start(len(GROUPS), memory="128MiB")
    processes, channels = {}, []
    for g in GROUPS:
        processes |= {
            f"count_{g}": {"kind": "count", "rate": 2000, "group": g},
            g: {"kind": "sink", "group": g},
        }
        channels.append(f"count_{g}>{g}")
    # Checkpoints of a wider job are further apart: here 0.6 s, and 3 s for 15,000 processes. These are idle.
    idle = ["quiet", *(f"idle_{n}" for n in range(3000)), "none"]
    processes |= {name: {"kind": "add", "group": "a"} for name in idle}
    processes |= {
        "quiet": {"kind": "count", "rate": 0.001, "group": "a"},
        "none": {"kind": "sink", "group": "a"},
    }
    channels += itertools.pairwise(idle)
    site.call("submit", site.network_file(network("job", processes, channels)), "--workers", len(GROUPS))
    time.sleep(3)
    archive, wrong = site.dir / "archive", None

    def early_objects():
        """The store is looked at only to time the pause."""
        return set(glob.glob(f"{site.store}/**/job-*/output/*-0/*", recursive=True))

    for attempt in range(1, (6 if CONTROL else TRIES) + 1):
        old = set(site.workers)
        site.start(2, memory="128MiB")
        time.sleep(1.5)
        spares, leader = [it for it in site.workers if it not in old], site.leader()
        gatherer = next(it["address"] for it in site.members() if it["is_gatherer"])
        others = [it for it in site.status("job")["workers"] if it != gatherer]
        seen = early_objects()
        for victim in [it for it in others if it != leader][attempt % 2 :][:2]:
            site.workers[victim].send_signal(HOW)
        comes_true(lambda: early_objects() - seen, 1, 0.002)
        time.sleep(3 if CONTROL else 0.05)
        # One worker puts the others' output in the store. Holding it for a moment makes sure that the held one has
        # some under way.
        site.workers[gatherer].send_signal(signal.SIGSTOP)
        time.sleep(0.06)
        site.workers[spares[0]].send_signal(signal.SIGSTOP)
        site.workers[gatherer].send_signal(signal.SIGCONT)
        time.sleep(0.2)
        site.call("export", "job", archive, "--free")
        site.workers[spares[0]].send_signal(signal.SIGCONT)
        time.sleep(1)
        sinks = site.status("job")["sinks"]
        second = site.call("export", "job", archive, "--free", check=False)
        for g in GROUPS:
            tokens = sinks[g]["saved_bytes"] // 8
            if not (archive / f"{g}.bin").read_bytes().startswith(struct.pack(f"<{tokens}Q", *range(tokens))):
                wrong = f"saved output is gone: `{g}` has saved {8 * tokens} bytes, but: {' '.join(second.said.split())}"
        if wrong:
            break
    print(
        [
            (it["event"], len(it.get("replaced", [])))
            for it in site.events("job")
            if it["event"] in ("move", "recovery")
        ]
    )
    print(f"after {attempt} tries")
    verdict(wrong, "all saved output was exported")
