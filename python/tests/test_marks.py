"""Which pulses count as calibrated, from their integrations' weights and gains."""

import numpy as np
import pytest

from kahn.radio import CANDIDATE
from kahn.radio.marks import Mark, was_calibrated

MARKS = {"w": Mark(True, True), "-": Mark(False, True), "x": Mark(False, False), "?": None}
"""With weight; without; without, and before new gains; and not known."""


@pytest.mark.parametrize(
    ("marks", "is_straddling", "faint", "bright"),
    [
        ("w????", False, True, True),
        ("w????", True, None, None),
        ("w-xw?", True, False, False),
        ("-w-ww", False, False, True),
        ("----w", True, False, True),
        ("-xwww", False, False, False),
        ("-----", False, False, False),
        ("-????", False, False, None),
        ("?wwww", False, None, None),
    ],
)
def test_only_a_bright_pulse_is_excused_and_only_by_the_same_gains(
    night, marks, is_straddling, faint, bright
):
    manifest = night.observation.manifest
    pulse = np.zeros(1, CANDIDATE)[0]
    pulse["time"], pulse["width"] = (2.999 if is_straddling else 2.5) * manifest.integration_seconds, 8
    pulse["peak_block"] = pulse["time"] // manifest.block_seconds
    for pulse["snr"], expected in (10, faint), (5000, bright):
        assert was_calibrated(manifest, pulse, lambda number: MARKS[marks[number - 2]]) is expected
