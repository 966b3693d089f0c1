"""Two nights finish under $OLD, the binary of df82f81, and the workers are upgraded at once. No holder has yet noticed the end.
Right: neither gets a `gap` event for the outage."""

import os

from _finished_nights import new_gaps
from _live import verdict

verdict("; ".join(new_gaps(os.environ["OLD"])), "the finished jobs got no new gaps")
