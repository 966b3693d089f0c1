"""Two nights finish, since their sinks have had all that they take, and the workers are restarted at once. No holder has yet noticed
the end. One night has no stated length, and the other has a longer one. Right: neither gets a `gap` event for the outage."""

from _finished_nights import new_gaps
from _live import verdict

verdict("; ".join(new_gaps()), "the finished jobs got no new gaps")
