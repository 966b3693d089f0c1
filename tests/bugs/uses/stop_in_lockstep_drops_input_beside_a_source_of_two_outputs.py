"""In lockstep, a Python source writes a gain and an offset, each on its own output, for every token of a live source.
1,000 tokens are fed and acknowledged, and the job is stopped while it has yet to run.

Right: all 1,000 are used. With --control, the source writes both numbers on one output."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

TOKENS = 1000
STAGES = """
import kahn
import numpy as np

class Two(kahn.Stage):
    gain, offset = kahn.Out(np.uint64, 1), kahn.Out(np.uint64, 1)

    def fire(self, state):
        self.gain.write(2)
        self.offset.write(1)

class ApplyTwo(kahn.Stage):
    value, gain, offset = kahn.In(np.uint64, 1), kahn.In(np.uint64, 1), kahn.In(np.uint64, 1)
    out = kahn.Out(np.uint64, 1)

    def fire(self, state, value, gain, offset):
        self.out.write(value * gain + offset)

class One(kahn.Stage):
    both = kahn.Out(np.uint64, 2)

    def fire(self, state):
        self.both.write([2, 1])

class ApplyOne(kahn.Stage):
    value, both = kahn.In(np.uint64, 1), kahn.In(np.uint64, 2)
    out = kahn.Out(np.uint64, 1)

    def fire(self, state, value, both):
        self.out.write(value * both[0] + both[1])
"""

with Site() as site:
    site.env["KAHN_PYTHON"] = sys.executable
    (site.dir / "stages.py").write_text(STAGES)
    outputs = 1 if "--control" in sys.argv else 2
    name = "One" if outputs == 1 else "Two"
    processes = {
        "input": {"kind": "live", "size": 8},
        "model": {"kind": "python", "file": "stages.py", "class": name},
        "apply": {"kind": "python", "file": "stages.py", "class": f"Apply{name}"},
        "out": {"kind": "sink"},
    }
    # Short queues keep the model from running ahead of the input.
    channels = [(f"model.{n}>apply.{n + 1}", {"capacity": 1}) for n in range(outputs)]
    channels += ["input>apply.0", "apply>out"]
    file = site.network_file(network("job", processes, channels, lockstep=True))
    site.call("submit", file)
    site.call("feed", "job", "input", "--keep-open", input=bytes(8 * TOKENS))
    site.call("stop", "job")
    site.launch_worker("--allow-programs", memory="1GiB")
    site.await_workers(1)
    site.call("stop", "job")
    site.call("wait", "job")
    print(site.status("job")["stop"])
    used = site.saved("job") // 8
    verdict(
        used != TOKENS and f"the job has finished, and used {used} of {TOKENS} acknowledged tokens",
        "every acknowledged token is used",
    )
