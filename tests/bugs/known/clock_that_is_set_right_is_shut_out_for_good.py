"""An antenna starts with its clock 0.2 s slow, and is set right before the night begins. From then on its packets
come together with the other four antennas', and agree with the workers' date. Nothing is stated in the map.

Right: the night has its frames, at the latest from 10 s after the clock was set. Control: the clock is always right.
"""

from _lags import *

with Night(16, lambda second: 0, lambda second: -0.2 * (second < -0.5 and not IS_CONTROL)) as night:
    night.begin()
    lost, wrong = night.flaws()
    is_wrong = wrong or any(it > 10 * FPS for it in lost)
    verdict(
        is_wrong and f"an antenna whose clock is right all night is zeros at {spans(lost)}, of 16 s",
        "the antenna is heard",
    )
