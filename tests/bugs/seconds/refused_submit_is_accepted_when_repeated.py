"""A night whose start has been overwritten is submitted while one worker is paused for a moment. So `submit` records the job, and
refuses it only at its second look. The same command is run again, with all workers well. It finds the cancelled job, and resumes it
without a look at its start. That job waits for good, and keeps the disks. With --night, another night then shows what that costs.

docs/promises.md: a job "whose start is gone is refused".
Right: the second `submit` is refused too. With --control no worker is paused.
"""

import signal
import sys
import time

from _harness.antennas import RATE
from _harness.verdicts import verdict
from _harness.waits import until
from antennas._nights import IS_CONTROL, Cluster

with Cluster(3, "32MiB", 8 * RATE) as c:
    c.start_all()
    routes = c.map({0: None}, "--spares", 0)
    start = int(time.time()) + 3
    c.send(routes, start)

    def is_held(second):
        done = c.kahn("dump", f"at{time.time_ns()}", "--from", second, "--seconds", 1, check=False)
        return not done.returncode

    until(lambda: is_held(start + 3), 60, "it is heard")
    until(lambda: not is_held(start + 3), 120, "the disks go round", 1)
    assert c.submit("night", [0], start, check=False).returncode == 2
    line = c.binary, "submit", c.dir / "night.json"

    def is_recorded():
        return not c.kahn("status", "night", check=False).returncode

    def refuse_a_submit():
        if not IS_CONTROL:
            c.signal(signal.SIGSTOP, 2)
        child = c.launch(*line)
        until(lambda: is_recorded() or child.poll() is not None, 60, "it is recorded", 0.01)
        c.signal(signal.SIGCONT, 2)
        print("the first exits", child.wait(60), child.log.read_text().strip())
        if not child.returncode:
            c.kahn("cancel", "night")
            c.kahn("rm", "night")
        return child.returncode

    until(refuse_a_submit, 120, "a submit is refused")
    again = c.execute(*line, check=False)
    print("the second exits", again.returncode, again.said)
    if "--night" in sys.argv:
        c.submit("next", [0], later := int(time.time()) + 2, 45)
        c.finishes("next", 90)
        c.judge("next", 0, later)
        print(*c.causes("next"), sep="\n")
    verdict(not again.returncode and "a job whose start is gone is accepted", "it is refused")
