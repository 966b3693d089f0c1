"""The leader dies just as another worker is drained, and that worker is a second late in finding the next one.
Right: `drain` exits 0."""

import signal

from _known import *

with Site() as site:
    store = site.dir / "store"
    leader, *_ = site.workers(store, 1)
    until(lambda: len(members(site, store)) == 1, 30, "a leader")
    leaver, _, _ = site.workers(store, 3)
    until(lambda: len(members(site, store)) == 4, 30, "the workers")
    leaver.send_signal(signal.SIGSTOP)
    site.kill(leader)
    drain = site.start(KAHN, "drain", "--store", store, address(leaver))
    time.sleep(1)
    leaver.send_signal(signal.SIGCONT)
    code = drain.wait(60)
    said = drain.log.read_text().strip()
verdict(code and f"drain exits {code}: {said}", "the worker has left")
