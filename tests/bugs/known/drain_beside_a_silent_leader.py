"""The leader freezes just as another worker is drained. Right: `drain` asks the next leader, and exits 0."""

import signal

from _known import *

with Site() as site:
    store = site.dir / "store"
    leader, *_ = site.workers(store, 1)
    until(lambda: len(members(site, store)) == 1, 30, "a leader")
    leaver, _, _ = site.workers(store, 3)
    until(lambda: len(members(site, store)) == 4, 30, "the workers")
    leader.send_signal(signal.SIGSTOP)
    done = site.kahn(store, "drain", address(leaver), check=False, timeout=60)
    leader.send_signal(signal.SIGCONT)
verdict(done.returncode and f"drain exits {done.returncode}: {done.said}", "the worker has left")
