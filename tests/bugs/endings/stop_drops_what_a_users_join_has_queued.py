"""A Python stage limits a rate. It queues its live input in its state, and writes one token for each tick of a clock.

docs/promises.md: a stop "takes back no saved output and no acknowledged input, and ends a generator that such input waits for only on
your word". Right: all is saved, or `stop` asks. With --control it takes one token for each tick, and queues none."""

from _endings import CONTROL, loss_at_stop, start

from _harness.site import Site
from _harness.verdicts import verdict

LIMIT = """
class Limit(kahn.Stage):
    event = kahn.In(np.uint64, 1, may_end=True)
    tick = kahn.In(np.uint64, 1)
    paced = kahn.Out(np.uint64, 1)

    def __init__(self, most):
        self.most = most

    def start(self, state):
        state.queue, state.has_all = [], False

    def reads(self, state):
        return [self.tick if state.has_all or len(state.queue) == self.most else self.event]

    def fire(self, state, event, tick):
        if event is not None:
            state.queue.append(int(event[0]))
        elif tick is None:
            state.has_all = True
        else:
            self.paced.write(state.queue.pop(0))
        if state.has_all and not state.queue:
            raise kahn.End
"""
TOKENS = 600

processes = {
    "limit": {"kind": "python", "file": "stage.py", "parameters": {"most": 1 if CONTROL else 1000}},
    "clock": {"kind": "count", "rate": 8},
}
with Site() as site:
    start(site, processes, ["in>limit.event", "clock>limit.tick", "limit>out"], TOKENS, LIMIT)
    verdict(loss_at_stop(site, TOKENS), "no input is lost")
