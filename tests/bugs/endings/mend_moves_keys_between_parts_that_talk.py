"""Two Python stages read all keys from a `fork`, and each counts only its own. They also tell each other how many they have counted,
as neighbours do that share a total. A mend gives both another hash.

docs/promises.md: "A mend gives a part with a state another share of a stream only on your word". Right: it is refused, or the totals
stay right. With --control each stage tells only itself."""

import sys

import numpy as np

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

COUNT = """
import kahn
import numpy as np


class Count(kahn.Stage):
    keys = kahn.In(np.uint64, 1)
    heard = kahn.In(np.uint64, 1)
    totals = kahn.Out(np.uint64, 1)
    told = kahn.Out(np.uint64, 1)

    def __init__(self, part, salt):
        self.part, self.salt = part, salt

    def start(self, state):
        state.totals = {}

    def fire(self, state, keys, heard):
        key = int(keys[0])
        if (key + self.salt) % 2 == self.part:
            state.totals[key] = state.totals.get(key, 0) + 1
            self.totals.write(state.totals[key])
        self.told.write(sum(state.totals.values()))
"""
KEYS = np.arange(6, dtype="<u8").tobytes()


def submit(salt, *flags):
    processes, channels = {"in": {"kind": "live"}, "all": {"kind": "fork"}}, ["in>all"]
    for part in range(2):
        count = {"kind": "python", "file": "count.py", "parameters": {"part": part, "salt": salt}}
        processes |= {f"count_{part}": count, f"out_{part}": {"kind": "sink"}}
        other = part if "--control" in sys.argv else 1 - part
        channels += [f"all.{part}>count_{part}.keys", f"count_{part}.totals>out_{part}"]
        channels += [(f"count_{part}.told>count_{other}.heard", {"initial": [0]})]
    path = site.network_file(network("job", processes, channels))
    return site.call("submit", path, *flags, check=not flags)


with Site() as site:
    (site.dir / "count.py").write_text(COUNT)
    site.launch_worker("--allow-programs", memory="2GiB")
    submit(0)
    site.call("feed", "job", "in", "--keep-open", input=KEYS)
    until(
        lambda: site.saved("job", "out_0") + site.saved("job", "out_1") == len(KEYS), 90, "keys are counted"
    )
    mend = submit(1, "--mend")
    assert mend.returncode == 0 or "--keep-state" in mend.said, mend.said
    site.call("feed", "job", "in", input=KEYS * 2)
    site.call("wait", "job")
    output = b"".join(site.call("cat", "job", f"out_{part}").stdout for part in range(2))
    counts = np.frombuffer(output, "<u8").tolist()
    verdict(
        sorted(counts) != [1] * 6 + [2] * 6 and f"each key came twice, and the totals are {counts}",
        "no total was split",
    )
