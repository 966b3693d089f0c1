"""After a restart the antennas' clocks are a day ahead, so the job is paused. The operator tries `give-up`, with every
worker up, and then sets the clocks right. Right: a later night has its samples, as it has without the command."""

import time
from concurrent.futures import ThreadPoolExecutor

from _clocks import MistimedAntennas
from _leads_live import *


def trial(gives_up):
    with Cluster(3) as c:
        routes, start = c.map({0: [0, 1, 2], 1: [0, 1, 2]}), int(time.time()) + 4
        antennas = MistimedAntennas(c, routes, lambda station, second: 0)
        c.submit("night", [0], start, 60)
        assert comes_true(lambda: c.saved_seconds("night") >= 2, 30)
        c.kill(0, 1, 2)
        antennas.error = lambda station, second: 86400
        c.start(0, 1, 2)
        time.sleep(12)
        if gives_up:
            c.kahn("give-up", "night", check=False)
        time.sleep(4)
        antennas.error = lambda station, second: 0
        later = int(time.time()) + 7
        c.submit("later", [0], later, 5)
        c.reaches("later", "finished failed", 30)
        state, (saved, zeros, wrong) = c.status("later")["state"], c.judge("later", 0, later)
        right = saved - len(zeros) - len(wrong)
        text = f"{'with' if gives_up else 'without'} give-up, the later night is {state} with {right} of 500 frames"
        print(text + "\n", end="")
        return text if right < 500 else None


with ThreadPoolExecutor(2) as pool:
    control, outcome = pool.map(trial, [False, True])
assert not control, f"the control failed: {control}"
verdict(outcome, "the later night has every frame")
