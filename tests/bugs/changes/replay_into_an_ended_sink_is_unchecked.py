"""The crash comes just after a sink has ended. A checkpoint may come first, so it is tried several times. See `_unrepeatable.py`."""

from _changes import conclude
from _unrepeatable import trial

faults = next(filter(None, (trial(100 + 30 * it, {"rate": 100}, 0.1) for it in range(8))), [])
conclude(faults, "both branches have the same tokens, or the job failed")
