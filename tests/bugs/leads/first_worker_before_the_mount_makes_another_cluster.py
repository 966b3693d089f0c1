"""A machine's first-ever worker starts before the store's file system is mounted (a bind mount that is not in fstab; it needs root). It is
restarted whenever it exits. The bare mount point is like any new directory, so it may make a store there.
Right: it leaves that, and runs the job, once the real one is mounted. The control mounts first."""

from _late_mount import made_and_state
from _leads_store import verdict

assert made_and_state(False)[1] == "finished", "the control fails"
state = made_and_state(True)[1]
verdict([state != "finished" and f"the job is {state}"], "the worker ran the job")
