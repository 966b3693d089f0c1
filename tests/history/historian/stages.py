"""The Python stage of the workload. The model has its own version, as `python`."""

from types import SimpleNamespace

import kahn
import numpy as np
from numpy.typing import NDArray


class Digest(kahn.Stage):
    """Keeps a digest of all that it has read, which also chooses the next input."""

    left, right = kahn.In(np.uint64), kahn.In(np.uint64)
    out = kahn.Out(np.uint64, 1)
    memory = 64 << 20

    def start(self, state: SimpleNamespace) -> None:
        state.digest = np.zeros(1, np.uint64)

    def reads(self, state: SimpleNamespace) -> list[kahn.In]:
        return [self.left, self.right] if state.digest[0] % 3 else [self.left]

    def fire(
        self, state: SimpleNamespace, left: NDArray[np.uint64], right: NDArray[np.uint64] | None
    ) -> None:
        state.digest = state.digest * 31 + left.sum() + (0 if right is None else right.sum())
        self.out.write(state.digest)
