"""The crash comes many checkpoints after a stage has written a backlog. See `_unrepeatable.py`."""

from _changes import conclude
from _unrepeatable import trial

conclude(trial(200, {}, 6), "both branches have the same tokens, or the job failed")
