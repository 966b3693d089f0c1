"""Two Python stages read all keys from a `fork`, and each counts only its own. A mend moves keys between them: by another hash in
both, or in a stage before the fork. Right: it is refused until the user says what becomes of the states, and the totals stay right.
A mend of one of them alone moves no key, and needs no word."""

import numpy as np
from _clients import Site, conclude, until

STAGE = """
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
KEYS = np.arange(6, dtype="<u8").tobytes()
MENDS = {"both": {"salts": (1, 1)}, "before": {"amount": 1}, "one": {"salts": (0, 2)}}


def submit(name, *flags, salts=(0, 0), amount=0):
    processes = {"in": {"kind": "live", "size": 8}, "hash": {"kind": "map", "add": amount}}
    processes |= {"all": {"kind": "fork"}, "pass": {"kind": "add", "amount": 0}}
    channels = ["in>hash", "hash>all", "all.0>count_0", "all.1>pass", "pass>count_1"]
    for part, salt in enumerate(salts):
        stage = {"kind": "python", "file": "count.py", "parameters": {"part": part, "salt": salt}}
        processes |= {f"count_{part}": stage, f"out_{part}": {"kind": "sink"}}
        channels += [f"count_{part}>out_{part}"]
    return site.kahn("submit", site.network(name, processes, channels), *flags)


with Site() as site:
    site.write("count.py", STAGE)
    site.worker(memory="4GiB")
    wrong = []
    for name, change in MENDS.items():
        assert (first := submit(name)).returncode == 0, first.said
        site.must("feed", name, "in", "--keep-open", input=KEYS)
        until(lambda name=name: site.saved(name, "out_0") + site.saved(name, "out_1") == len(KEYS))
        if (mend := submit(name, "--mend", **change)).returncode:
            assert mend.returncode == 2 and "--keep-state 'count_*'" in mend.said, mend.said
            wrong += ["a mend of one stage is refused"] * (name == "one")
        site.must("feed", name, "in", input=KEYS * 2)
        site.must("wait", name)
        counts = np.frombuffer(b"".join(site.must("cat", name, f"out_{n}") for n in range(2)), "<u8").tolist()
        wrong += [f"`{name}` gives {counts}"] * (sorted(counts) != [1] * 6 + [2] * 6)
conclude("; ".join(wrong), "no total was split")
