"""Three workers. The antenna's link to one fails, the lateness is changed once, and then one frame is lost to all.
Right: the running night goes on with a gap of that frame, and a cancelled job can still read the samples that it keeps."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(lateness):
    with Cluster(3) as c:
        antennas = c.antennas(c.map({0: None}))
        start = int(time.time()) + 3
        c.submit("kept", [0], start, 3)
        c.kahn("cancel", "kept")
        c.submit("night", [0], start)
        until(start + 5)
        antennas.loses = lambda station, frame, port: port == c.ports[2] or frame == (start + 12) * FPS
        time.sleep(1)
        c.map({0: None}, "--lateness", lateness)
        changes = lambda: sum(c.log(f"worker{n}").count("is held by") for n in range(3))
        until(start + 40)
        behind = time.time() - start - c.saved_seconds("night")
        comes_true(lambda: behind < 15 or changes() > 2500, 90)
        antennas.loses = lambda *_: False
        c.submit("kept", [0], start, 3)
        c.reaches("kept", "finished failed", 30)
        kept, (frames, zeros, wrong) = c.status("kept"), c.judge("kept", 0, start)
        text = (
            f"the night fell {behind:.0f} s behind, the holders were changed {changes()} times, and the job that kept its samples "
            f"is {kept['state']} with {frames - len(zeros + wrong)} of 300 frames ({kept.get('cause')})"
        )
        print(f"lateness 0.3 -> {lateness}: {text}")
        return text if behind > 15 or frames < 300 or zeros or wrong else None


with ThreadPoolExecutor() as pool:
    control, wrong = pool.map(trial, [0.3, 0.5])
assert not control, f"the control failed: {control}"
verdict(wrong, "the night went on, and the kept samples were read")
