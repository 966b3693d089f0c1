"""A Python stage reads an event and a tick of a clock, and writes the event. Its events `may_end`. All of them are saved before the stop.

docs/commands.md: a generator "goes on until that input is used". Right: `stop` finishes the job. With --control the stage also
writes the ticks that have no event."""

from _endings import CONTROL, saved_live, start

from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

STAMP = """
class Stamp(kahn.Stage):
    event = kahn.In(np.uint64, 1, may_end=True)
    tick = kahn.In(np.uint64, 1)
    stamped = kahn.Out(np.uint64, 1)

    def __init__(self, writes_ticks):
        self.writes_ticks = writes_ticks

    def fire(self, state, event, tick):
        if event is not None or self.writes_ticks:
            self.stamped.write((tick if event is None else event)[0])
"""
TOKENS = 10

processes = {
    "stamp": {"kind": "python", "file": "stage.py", "parameters": {"writes_ticks": CONTROL}},
    "clock": {"kind": "count", "rate": 50},
}
with Site() as site:
    start(site, processes, ["in>stamp.event", "clock>stamp.tick", "stamp>out"], TOKENS, STAMP)
    until(lambda: saved_live(site) == TOKENS, 60, "all events are saved")
    stop = site.call("stop", "job", check=False, timeout=120)
    verdict(
        stop.returncode
        and f"all input is saved, but `stop` exited {stop.returncode}: {stop.said.splitlines()[0]}",
        "the job has finished",
    )
