"""Under a name with a range, braces in a Python class's own `Setting` are taken for a template, and are replaced.

The stage formats each number with the setting "{0:3}". Added as `format_{n}`, it gets "000" instead, and the job
finishes with that in place of every number. It must save the numbers, or be refused. `--control` writes the names out.
"""

import kahn
import numpy as np
from _reports import CONTROL, Lab

from _harness.verdicts import verdict


class Format(kahn.Stage):
    numbers = kahn.In(np.uint64, 1)
    text = kahn.Out(np.uint8, most=64)
    form = kahn.Setting("{0:3}")

    def fire(self, state, numbers):
        self.text.write(self.form.format(int(numbers[0])).encode())


network = kahn.Network("formats")
if not CONTROL:
    network.document["ranges"] = {"n": 2}
for n in [0, 1] if CONTROL else ["{n}"]:
    source = network.add(f"numbers_{n}", "count", tokens=3, start=7)
    network.chain(source, network.add(f"format_{n}", Format()), network.add(f"out_{n}", "sink"))
with Lab(1) as lab:
    try:
        job = lab.cluster.submit(network)
    except kahn.BadInput as refusal:
        verdict(CONTROL and refusal, f"it was refused: {refusal}")
    state, cause = lab.outcome("formats")
    saved = job.read("out_1").tobytes()
verdict(
    saved != b"  7  8  9" and f"the job is {state}, and saved {saved} for 7, 8 and 9",
    "the numbers were formatted",
)
