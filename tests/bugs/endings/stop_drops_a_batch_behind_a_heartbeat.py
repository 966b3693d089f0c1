"""Live input is mixed with a heartbeat. A Python stage collects batches, and writes the last in `finish`. A `select` then takes one
token for each of a generator's.

docs/promises.md: a stop "takes back no saved output and no acknowledged input, and ends a generator that such input waits for only on
your word". Right: all is saved, or `stop` asks. With --control there is no heartbeat."""

from _endings import CONTROL, loss_at_stop, start

from _harness.site import Site
from _harness.verdicts import verdict

BATCH = """
class Batch(kahn.Stage):
    one = kahn.In(np.uint64, 1)
    batch = kahn.Out(np.uint64, 1, tokens=1000)

    def start(self, state):
        state.held = []

    def fire(self, state, one):
        state.held.append(int(one[0]))
        if len(state.held) == 1000:
            self.finish(state)

    def finish(self, state):
        for token in state.held:
            self.batch.write(token)
        state.held = []
"""
TOKENS = 500

processes = {
    "batch": {"kind": "python", "file": "stage.py"},
    "which": {"kind": "count", "step": 0},
    "pick": {"kind": "select"},
}
channels = [("which>pick.0", {"capacity": 64}), "batch>pick.1", "pick>out"]
if CONTROL:
    channels += ["in>batch"]
else:
    processes |= {"beat": {"kind": "count", "rate": 1}, "mix": {"kind": "gather", "counts": [1000, 1]}}
    channels += ["in>mix.0", "beat>mix.1", "mix>batch"]

with Site() as site:
    start(site, processes, channels, TOKENS, BATCH)
    verdict(loss_at_stop(site, TOKENS), "no input is lost")
