"""Fed keys are dealt to two Python stages that count them. A mend keeps those parts, and sends keys elsewhere: by another hash in the
router or before a `switch`, or to a new output with only a sink. Right: each is refused until the user says what becomes of the
states. So is a mend of a stage before the router, which might compute the hash; with --keep-state it goes on. One of the counters needs
no word. The totals stay right."""

import numpy as np
from _clients import Site, conclude, until

STAGE = """
import kahn
import numpy as np


class Own(kahn.Stage):
    keys = kahn.In(np.uint64)

    def __init__(self, salt=0, parts=1):
        self.salt, self.parts = salt, [kahn.Out(np.uint64, shape=1) for _ in range(parts)]

    def fire(self, state, keys):
        key = int(keys[0])
        {}
"""
FIRES = {
    "route": "self.parts[(key + self.salt) % len(self.parts)].write(key)",
    "count": "setattr(state, f'k{key}', getattr(state, f'k{key}', 0) + 1); self.parts[0].write(getattr(state, f'k{key}'))",
}
KEYS = np.arange(6, dtype="<u8").tobytes()
MENDS = {"salt": 1, "parts": 3, "control": 1, "before": 1000, "counters": 1}


def submit(name, *flags, salt=0, parts=2, control=0, before=100, counters=0):
    python = lambda file, **parameters: {"kind": "python", "file": f"{file}.py", "parameters": parameters}
    processes = {"in": {"kind": "live", "size": 8}, "first": {"kind": "slice", "take": before}}
    if name == "control":
        processes |= {"both": {"kind": "fork"}, "hash": {"kind": "add", "amount": control}}
        processes["route"] = {"kind": "switch"}
        channels = ["in>first", "first>both", "both.0>hash", "hash>route.0", "both.1>route.1"]
    else:
        processes["route"] = python("route", salt=salt, parts=parts)
        channels = ["in>first", "first>route"]
    for n in range(2):
        processes |= {f"count_{n}": python("count", salt=counters), f"out_{n}": {"kind": "sink"}}
        channels += [f"route.{n}>count_{n}", f"count_{n}>out_{n}"]
    if parts == 3:
        processes["rest"] = {"kind": "sink"}
        channels += ["route.2>rest"]
    return site.kahn("submit", site.network(name, processes, channels), *flags)


with Site() as site:
    for file, fire in FIRES.items():
        site.write(f"{file}.py", STAGE.format(fire))
    site.worker(memory="4GiB")
    wrong = []
    for name, value in MENDS.items():
        assert (first := submit(name)).returncode == 0, first.said
        site.must("feed", name, "in", "--keep-open", input=KEYS)
        until(lambda name=name: site.saved(name, "out_0") + site.saved(name, "out_1") == len(KEYS))
        mend = submit(name, "--mend", **{name: value})
        if mend.returncode:
            assert mend.returncode == 2 and "--keep-state 'count_*'" in mend.said, mend.said
            wrong += [f"other {name} is refused"] * (name == "counters")
        if name == "before":
            wrong += ["an earlier stage is mended unasked"] * (mend.returncode == 0)
            assert (mend := submit(name, "--mend", "--keep-state", "count_*", before=value)).returncode == 0, mend.said
        site.must("feed", name, "in", input=KEYS * 2)
        site.must("wait", name)
        counts = np.frombuffer(b"".join(site.must("cat", name, f"out_{n}") for n in range(2)), "<u8").tolist()
        wrong += [f"other {name} gives {counts}"] * (sorted(counts) != [1] * 6 + [2] * 6)
conclude("; ".join(wrong), "no total was split")
