"""Finding masked values, which have no bytes of their own to send."""

import numpy as np

REMEDY = "say what stands for them, with `.filled(...)`"


def is_masked(value: object) -> bool:
    """Whether it is an array of which any part is masked, in NumPy's way or astropy's."""
    return isinstance(value, np.ndarray) and bool(
        np.frombuffer(np.ma.getmask(value).tobytes(), np.uint8).any()
    )
