"""A stage maps a table of 600 MiB in `open`, and reads a few entries. The worker's trials sample every array outside the state at an even stride,
which brings every page of the table into memory, and the job fails for the memory that the check took.

Right: the job finishes, as on df82f81. Control: a table of 1 MiB."""

from _clients import Site, conclude
from _stages import control, run

STAGE = """
import kahn
import numpy as np


class LookUp(kahn.Stage):
    values = kahn.In(np.uint64)
    result = kahn.Out(np.uint64, shape=1)

    def open(self):
        self.table = np.memmap("PATH", np.uint32, "r")

    def fire(self, state, values):
        # It would be allowed to pass its declaration, so it checks that itself.
        assert int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) >> 10 <= 128
        self.result.write(int(self.table[values[0]]))
"""


def finishes(site, name, size):
    path = site.write(f"{name}.bin", b"\1\0\0\0" * 100)
    with open(path, "r+b") as file:
        file.truncate(size)
    code, saved, _ = run(site, name, STAGE.replace("PATH", str(path)))
    return code == 0 and saved == [1] * 100


with Site() as site:
    control(finishes(site, "control", 1 << 20))
    is_right = finishes(site, "large", 600 << 20)
conclude(not is_right and "a stage that reads 400 bytes of a mapped table failed", "it finished")
