"""How many blocks went into each visibility."""

import numpy as np
from numpy.typing import NDArray

WORD_BITS = 64


class Coverage:
    """One integration's weights, as a bit for each block, so that a baseline's count is an AND and a count."""

    def __init__(self, weights: NDArray[np.uint8]) -> None:
        """`weights` is `[block][input][channel]`."""
        self.blocks = len(weights)
        self._words = np.zeros((-(-self.blocks // WORD_BITS), *weights.shape[1:]), np.uint64)
        for block, weight in enumerate(weights):
            word = self._words[block // WORD_BITS]
            word <<= np.uint64(1)
            word |= weight

    def counts(self, inputs: range) -> NDArray[np.uint16]:
        """`[pair][channel]`: the blocks in which both had weight 1, for the pairs whose higher input is in `inputs`."""
        rows = [
            np.bitwise_count(self._words[:, : i + 1] & self._words[:, i : i + 1]).sum(axis=0, dtype=np.uint16)
            for i in inputs
        ]
        return np.concatenate(rows)
