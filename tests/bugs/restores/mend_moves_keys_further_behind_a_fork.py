"""Two Python stages read all keys from a `fork`, and each counts only its own. A mend gives both another hash. Between the fork and
a stage there is another Python stage, a `gather` with a second source, or a tap.

docs/promises.md: "A mend gives a part with a state another share of a stream only on your word". Right: it is refused, or the totals
stay right. With --control the stages are straight on the fork."""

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
    keys = kahn.In(np.uint64)
    totals = kahn.Out(np.uint64, shape=1)

    def __init__(self, part, salt):
        self.part, self.salt = part, salt

    def fire(self, state, keys):
        key = int(keys[0])
        if (key + self.salt) % 2 == self.part:
            setattr(state, f"k{key}", getattr(state, f"k{key}", 0) + 1)
            self.totals.write(getattr(state, f"k{key}"))
"""
PARSE = """
import kahn
import numpy as np


class Parse(kahn.Stage):
    words = kahn.In(np.uint64)
    keys = kahn.Out(np.uint64, shape=1)

    def fire(self, state, words):
        self.keys.write(words[0])
"""
KEYS = np.arange(6, dtype="<u8").tobytes()


def submit(shape, salt, *flags):
    processes, channels = {"in": {"kind": "live"}, "all": {"kind": "fork"}}, ["in>all"]
    for part in range(2):
        count = {"kind": "python", "file": "count.py", "parameters": {"part": part, "salt": salt}}
        processes |= {f"count_{part}": count, f"out_{part}": {"kind": "sink"}}
        channels += [f"count_{part}>out_{part}"]
        if shape == "straight" or (shape, part) == ("tap", 0):
            channels += [f"all.{part}>count_{part}"]
            continue
        channels += [f"all.{part}>way_{part}", f"way_{part}>count_{part}"]
        if shape == "stage":
            processes[f"way_{part}"] = {"kind": "python", "file": "parse.py"}
        elif shape == "gather":
            processes |= {f"way_{part}": {"kind": "gather"}, f"more_{part}": {"kind": "count", "tokens": 0}}
            channels += [f"more_{part}>way_{part}.1"]
        else:
            processes |= {"way_1": {"kind": "fork"}, "tap": {"kind": "sink"}}
            channels += ["way_1.1>tap"]
    path = site.network_file(network(shape, processes, channels))
    return site.call("submit", path, *flags, check=not flags)


with Site() as site:
    (site.dir / "count.py").write_text(COUNT)
    (site.dir / "parse.py").write_text(PARSE)
    site.launch_worker("--allow-programs", memory="4GiB")
    wrong = []
    for shape in ["straight"] if "--control" in sys.argv else ["stage", "gather", "tap"]:
        submit(shape, 0)
        site.call("feed", shape, "in", "--keep-open", input=KEYS)
        saved = lambda shape=shape: site.saved(shape, "out_0") + site.saved(shape, "out_1")
        until(lambda saved=saved: saved() == len(KEYS), 60, "the first keys are counted")
        mend = submit(shape, 1, "--mend")
        assert mend.returncode == 0 or "--keep-state" in mend.said, mend.said
        site.call("feed", shape, "in", input=KEYS * 2)
        site.call("wait", shape)
        output = b"".join(site.call("cat", shape, f"out_{part}").stdout for part in range(2))
        counts = np.frombuffer(output, "<u8").tolist()
        wrong += [f"behind a {shape} the totals are {counts}"] * (sorted(counts) != [1] * 6 + [2] * 6)
    verdict("; ".join(wrong), "no total was split")
