"""`kahn stop --fill-gaps` on a night whose antennas are off and whose workers have restarted, whose antennas never sent, or that begins in an hour.
Right: the short sources are filled up with a gap, as `stop` says, and the job finishes."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *

ROUTES = {0: [0, 1, 2], 1: [1, 2, 0], 2: [2, 0, 1]}


def trial(case):
    with Cluster(3) as c:
        routes, start = c.map(ROUTES), int(time.time()) + 2
        antennas = c.antennas({} if case == "never sent" else routes)
        c.submit("night", ROUTES, start + 3600 * (case == "on, the start is to come"))
        until(start + 5)
        antennas.routes = routes if case.startswith("on") else {}
        time.sleep(6)
        if case == "off, then a restart":
            c.kill(0, 1, 2, how=signal.SIGTERM)
            c.start(0, 1, 2)
            c.await_workers(3)
        time.sleep(10)
        try:
            stop = c.kahn("stop", "night", "--fill-gaps", check=False, timeout=60)
            outcome, said = f"exited {stop.returncode}", stop.stderr
        except subprocess.TimeoutExpired as expired:
            outcome, said = "hangs", expired.stderr or b""
        state = c.status("night")["state"]
        print(
            f"antennas {case}: `stop` {outcome}, the job is {state}; it said {said.decode().splitlines()[:1]}"
        )
        return (
            None
            if state == "finished"
            else f"antennas {case}: `stop` {outcome} and the job is {state} after 60 s"
        )


with ThreadPoolExecutor(4) as pool:
    control, *cases = pool.map(
        trial, ["off", "off, then a restart", "never sent", "on, the start is to come"]
    )
assert not control, f"the control failed: {control}"
verdict("; ".join(filter(None, cases)), "`stop` finished every night")
