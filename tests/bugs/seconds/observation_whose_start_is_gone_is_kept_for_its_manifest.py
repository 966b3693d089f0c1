"""An observation whose start has been overwritten is submitted while one worker is paused for a moment. `observe --submit` is held up
just after it has recorded the job, until that has saved its manifest. It then learns that the start is gone, but takes the manifest
for a sign that the job has used it.

docs/promises.md: a job "whose start is gone is refused".
Right: it is refused. With --control nothing is paused. With --unheld only the worker is, which is often enough.
"""

import signal
import sys
import time
from datetime import UTC, datetime

from _harness.antennas import RATE
from _harness.verdicts import verdict
from _harness.waits import until
from antennas._nights import IS_CONTROL, Cluster

with Cluster(3, "64MiB", 8 * RATE) as c:
    for flags in c.flags:
        flags += ["--memory", "2GiB"]
    c.start_all()
    stations = dict.fromkeys(range(2))
    routes = c.map(stations, "--spares", 0)
    start = int(time.time()) + 3
    c.send(routes, start)

    def is_held(second):
        done = c.kahn("dump", f"at{time.time_ns()}", "--from", second, "--seconds", 1, check=False)
        return not done.returncode

    until(lambda: is_held(start + 3), 60, "it is heard")
    until(lambda: not is_held(start + 3), 120, "the disks go round", 1)
    array = c.array_file(stations, more=f'start = "{datetime.fromtimestamp(start, UTC):%Y-%m-%dT%H:%M:%SZ}"')
    line = c.binary, "observe", "--array", array, "--name", "night", "--submit"
    plain = c.execute(*line, check=False)
    assert "no longer hold" in plain.said, plain.said

    def is_recorded():
        return not c.kahn("status", "night", check=False).returncode

    # A silent worker has the first look at the start pass.
    if not IS_CONTROL:
        c.signal(signal.SIGSTOP, 2)
    is_held_up = not IS_CONTROL and "--unheld" not in sys.argv
    child = c.launch(*line)
    until(lambda: is_recorded() or child.poll() is not None, 60, "it is recorded", 0.01)
    if is_held_up:
        child.send_signal(signal.SIGSTOP)
    c.signal(signal.SIGCONT, 2)
    if is_held_up:
        began = time.monotonic()
        until(lambda: c.saved("night", "manifest"), 30, "the manifest is saved", 0.01)
        print(f"the manifest is saved after {time.monotonic() - began:.2f} s")
        child.send_signal(signal.SIGCONT)
    print("it exits", code := child.wait(60), child.log.read_text().strip())
    verdict(not code and "an observation whose start is gone is accepted", "it is refused")
