"""Fed keys are dealt to Python stages that count them, each behind a stage with no state. A mend changes the number of parts.
Right: it is refused, and names just the counters, until the user says what becomes of their states. A fork's new branch needs no word."""

import numpy as np
from _clients import Site, conclude, until

STAGES = """
import kahn
import numpy as np


class Route(kahn.Stage):
    keys = kahn.In(np.uint64)

    def __init__(self, parts):
        self.parts = [kahn.Out(np.uint64, shape=1) for _ in range(parts)]

    def fire(self, state, keys):
        self.parts[int(keys[0]) % len(self.parts)].write(keys)


class Pass(kahn.Stage):
    keys = kahn.In(np.uint64)
    out = kahn.Out(np.uint64, shape=1)

    def fire(self, state, keys):
        self.out.write(keys)


class Count(Pass):
    def start(self, state):
        state.seen = {}

    def fire(self, state, keys):
        key = int(keys[0])
        state.seen[key] = state.seen.get(key, 0) + 1
        self.out.write(state.seen[key])
"""


def submit(router, parts, *flags):
    python = lambda name, **parameters: {
        "kind": "python",
        "file": "stages.py",
        "class": name,
        "parameters": parameters,
    }
    processes = {
        "in": {"kind": "live", "size": 8},
        "route": python("Route", parts=parts) if router == "python" else {"kind": router},
    }
    channels = [("in", "route")]
    if router == "switch":
        processes["both"] = {"kind": "fork"}
        channels = [("in", "both"), ("both.0", "route.0"), ("both.1", "route.1")]
    for n in range(parts):
        processes |= {
            f"pass_{n}": python("Pass"),
            f"count_{n}": python("Count"),
            f"out_{n}": {"kind": "sink"},
        }
        channels += [(f"route.{n}", f"pass_{n}"), (f"pass_{n}", f"count_{n}"), (f"count_{n}", f"out_{n}")]
    return site.kahn("submit", site.network(router, processes, channels), *flags)


def last_count(router, rounds):
    """Feeds key 0 and five others, and returns what the first part then counts for key 0."""
    before = len(site.kahn("cat", router, "out_0").stdout)
    site.kahn("feed", router, "in", "--keep-open", input=np.arange(6, dtype="<u8").tobytes() * rounds)
    until(lambda: sum(it["saved_bytes"] for it in site.status(router)["sinks"].values()) >= 48 * rounds)
    return until(lambda: site.kahn("cat", router, "out_0").stdout[before:])[0]


with Site() as site:
    (site.dir / "stages.py").write_text(STAGES)
    site.worker(memory="4GiB")
    accepted = []
    words = {
        "python": ("--afresh", 1),
        "deal": ("--keep-state", 2),
        "switch": ("--keep-state", 2),
        "fork": (None, None),
    }
    for router, (word, count) in words.items():
        assert (first := submit(router, 2)).returncode == 0, first.stderr.decode()
        assert last_count(router, 1) == 1
        mend = submit(router, 3, "--mend")
        if word and mend.returncode:
            assert mend.returncode == 2 and f"{word} 'count_*'" in mend.stderr.decode(), mend.stderr.decode()
            assert submit(router, 3, "--mend", word, "count_*").returncode == 0
            assert last_count(router, 2) == count
        elif not mend.returncode:
            accepted.append(router)
        site.kahn("cancel", router)
conclude(
    accepted != ["fork"] and f"with no word, these were mended: {accepted}",
    "the mend asked about the parts' states",
)
