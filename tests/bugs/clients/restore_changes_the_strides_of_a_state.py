"""A deterministic Python stage keeps a reversed view, `template[::-1]`, in its state. A restore makes it contiguous, and
NumPy then adds a product up in another order. So after a kill the job saves other bytes than without one, with exit 0.
If the view is there from the start, the job fails with no fault, and is told to "use no clock". Right: the same bytes.
The control keeps a copy."""

from _clients import conclude
from _restored import halves
from _stages import control

STAGE = """
import kahn
import numpy as np

class Matched(kahn.Stage):
    state_bytes = 1 << 20
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, shape=1)

    def start(self, state):
        state.taps = np.ones(1000)

    def fire(self, state, values):
        block = np.random.default_rng(values[0]).normal(size=1000)
        if values[0] == {learns_at}:
            state.taps = block[::-1]{copy}
        self.out.write(state.taps @ block)
"""


def differing(copy):
    stage = STAGE.format(learns_at=100, copy=copy)
    (calm_code, calm), (code, killed) = halves(stage, kill=False), halves(stage, kill=True)
    control(calm_code == 0)
    count = 400 if code else int((calm != killed).sum())
    print(f"block[::-1]{copy}: {count} of 400 values differ after the kill")
    return count


control(differing(".copy()") == 0)
count = differing("")
wrong = [f"{count} values differ after a kill"] * bool(count)
wrong += ["a deterministic stage failed with no fault"] * bool(
    halves(STAGE.format(learns_at=0, copy=""), False)[0]
)
conclude("; ".join(wrong), "a restore changed nothing")
