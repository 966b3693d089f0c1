"""A state has the stage's object of settings, and a part of that. A mend changes a setting. The job must go on with its
state. If the mend changes that very part, the job must fail by name before it writes more."""

import numpy as np
from _clients import Site, conclude, until
from _stages import control

STAGE = """
import kahn
import numpy as np


class Settings:
    def __init__(self, gain, taps):
        self.gain, self.taps = gain, np.array(taps)
        self.bands = dict(low=[1, 2], high=[3, 4])


class Stage(kahn.Stage):
    values = kahn.In(np.uint64, shape=1)
    out = kahn.Out(np.float64, shape=1)

    def __init__(self, gain=1, taps=(1, 2, 3)):
        self.parameters = gain, taps

    def open(self):
        self.settings = Settings(*self.parameters)

    def start(self, state):
        state.part = None

    def fire(self, state, values):
        if state.part is None:
            state.settings, state.part = self.settings, {part}
        self.out.write(float(state.settings.gain * sum(state.part)))
"""


def last_after_mend(part, **parameters):
    with Site() as site:

        def network(**parameters):
            stage = {"kind": "python", "file": "stage.py", "parameters": parameters}
            return site.network(
                "job", {"n": {"kind": "live", "size": 8}, "stage": stage, "out": {"kind": "sink"}}
            )

        site.write("stage.py", STAGE.format(part=part))
        site.workers(1)
        site.must("submit", network())
        site.must("feed", "job", "n", "--keep-open", input=bytes(80))
        until(lambda: site.saved("job") == 80)
        site.must("submit", network(**parameters), "--mend")
        site.kahn("feed", "job", "n", "--offset", 80, input=bytes(80))
        code, last = site.kahn("wait", "job").returncode, np.frombuffer(site.must("cat", "job", "out"))[-1]
        print(f"{part}, {parameters}: exit {code}, last {last}", site.status("job").get("cause") or "")
        return site.status("job")["cause"] if code and site.saved("job") == 80 else None if code else last


control(last_after_mend("[1, 2]", gain=2) == 6)
wrong = []
if last_after_mend("self.settings.bands['low']", gain=2) != 6:
    wrong.append("a new gain failed the job")
if "`Settings.taps`" not in str(last := last_after_mend("self.settings.taps[:2]", taps=[1.0, 2.0, 3.5])):
    wrong.append(f"new taps give {last}")
conclude("; ".join(wrong), "each went on with its state")
