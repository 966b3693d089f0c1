"""Live input is mixed with a heartbeat, and passes a chain of Python stages that count their tokens. A `select` then takes one token
for each of a generator's. All the input is saved. `stop --drop-input` gives the stages up one after another, 5 s each.

docs/commands.md has `--drop-input` give up what has not been used "for 5 s". Right: the wait does not grow with the chain.
With --control the stages have no state."""

import time

from _harness.site import Site
from _harness.verdicts import conclude
from _harness.waits import until
from endings._endings import CONTROL, saved_live, start

STAGE = f"""
class Counter(kahn.Stage):
    one = kahn.In(np.uint64, 1)
    same = kahn.Out(np.uint64, 1)

    def fire(self, state, one):
        if {not CONTROL}:
            state.count = getattr(state, "count", 0) + 1
        self.same.write(one)
"""
STAGES, TOKENS = [f"counter_{n}" for n in range(8)], 5

processes = {name: {"kind": "python", "file": "stage.py"} for name in STAGES}
processes |= {"beat": {"kind": "count", "rate": 2}, "mix": {"kind": "gather", "counts": [1000, 1]}}
processes |= {"which": {"kind": "count", "step": 0}, "pick": {"kind": "select"}}
channels = ["in>mix.0", "beat>mix.1", ("which>pick.0", {"capacity": 64}), "pick>out"]
channels += zip(["mix", *STAGES], [*STAGES, "pick.1"])

with Site() as site:
    start(site, processes, channels, TOKENS, STAGE)
    until(lambda: saved_live(site) == TOKENS, 60, "all is saved")
    began = time.monotonic()
    site.call("stop", "job", "--drop-input", timeout=180)
    outcome = f"behind {len(STAGES)} stages the stop takes {(took := time.monotonic() - began):.0f} s"
    conclude(took > 30, outcome, outcome)
