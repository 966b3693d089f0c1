"""A machine's first-ever worker starts before the store's file system is mounted (a bind mount that is not in fstab; it needs root). It is
restarted whenever it exits. Right: it makes no store beneath the mount point, and runs the job once that is mounted. The control mounts first."""

from _late_mount import made_and_state
from _leads_store import verdict

assert made_and_state(False) == (False, "finished"), "the control fails"
is_made, state = made_and_state(True)
verdict(
    [is_made and "another store was made", state != "finished" and f"the job is {state}"],
    "the worker waited for its store",
)
