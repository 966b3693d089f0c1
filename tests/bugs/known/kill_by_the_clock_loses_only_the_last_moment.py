"""With `--lateness 2`, all three listeners are killed three times, by the clock, and restart with their disks. Before the first kill one
antenna's sender has fallen 0.1 s behind. Before the second it has stalled in the midst of a block. The others are on time.

Right: no frame is lost that came over 0.25 s before a kill, or once they listened again. That is a block, the reordering that it
allows for, and the time to write it.
"""

from _lags import *

KILLS = [2.03, 8.06, 14.09]
PLAN = [(0, 0), (1, 0), (1.01, 0.1), (2.5, 0.1), (2.7, 0), (7.04, 0), (7.05, 1.5), (8.55, 0)]

with Night(19, lag_of(*PLAN), flags=["--lateness", 2]) as night:
    night.begin()
    outages = []
    for life, second in enumerate(KILLS, 2):
        sleep_until(night.origin + second)
        killed = time.time() - night.origin
        night.kill(0, 1, 2)
        night.start(0, 1, 2)
        listens = lambda life=life: all(
            night.log(n).count("has this worker listen") >= life for n in range(3)
        )
        require(comes_true(listens, 3.5, 0.02), "they do not listen again")
        outages.append((killed - 0.25, time.time() - night.origin))

    def is_excused(frame, lag):
        return any(low <= (frame + 1) / FPS + lag <= high for low, high in outages)

    lost, wrong = night.flaws()
    lost = [it for it in lost if not is_excused(it, night.lag(it / FPS))]
    for station in range(1, 5):
        zeros, others = night.judge("night", station, night.origin)
        lost, wrong = lost + [it for it in zeros if not is_excused(it, 0)], wrong + others
    verdict(
        (lost or wrong)
        and f"beside the outages {outages}, frames are lost at {spans(lost)}, and wrong at {spans(wrong)}",
        "only the last moment is lost",
    )
