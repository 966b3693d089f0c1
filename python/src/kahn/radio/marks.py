"""Whether a candidate's beam was calibrated, for tables and alerts alike.

The design is explained in `journal/decisions/alerts.md`.
"""

import functools
import math
from collections.abc import Callable
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from .manifest import GOOD_ERROR, SOLUTION_DELAY, Manifest

if TYPE_CHECKING:
    from .observation import Observation

HINDSIGHT = SOLUTION_DELAY + 1
"""A pulse takes the weight from its own integrations, and from those to which their solutions are applied."""


class Mark(NamedTuple):
    """What holds in most channels of an integration."""

    had_weight: bool
    is_steady: bool = False
    """It had none, and the next integration has the same gains."""


Marks = Callable[[int], Mark | None]
"""By integration, with `None` for one that is freed or still to come."""


def mark_of(
    observation: "Observation",
    number: int,
    calibrated: NDArray[np.bool_],
    gains: Callable[[int], NDArray[np.complex64] | None],
) -> Mark:
    """That of an integration with these weights. `gains` gives any applied ones that are at hand."""
    manifest = observation.manifest
    had_weight = manifest.calibrates_beams(calibrated)
    if had_weight or not manifest.calibrates or number < manifest.first_calibrated:
        return Mark(had_weight)

    def applied(number: int) -> NDArray[np.complex64]:
        if (own := gains(number)) is not None:
            return own
        solved = number - SOLUTION_DELAY
        rows = (
            observation.solved_gains(solved, solved + 1) if solved >= 0 else observation.applied_gains(0, 1)
        )
        return np.asarray(rows[0])

    try:
        return Mark(
            False, manifest.calibrates_beams(abs(applied(number + 1) / applied(number) - 1) <= GOOD_ERROR)
        )
    except BadInput:
        # The gains are freed.
        return Mark(False)


def marks_of(observation: "Observation") -> Marks:
    first = observation.first_unfreed_integration()

    @functools.cache
    def mark(number: int) -> Mark | None:
        if number >= observation.integrations:
            return Mark(False) if observation.status.state == "finished" else None
        if number < first:
            return None
        return mark_of(observation, number, observation.calibrated(number, number + 1)[0], lambda _: None)

    return mark


def was_calibrated(manifest: Manifest, candidate: np.void, marks: Marks) -> bool | None:
    """Whether every integration that it reached had weight, or `None` if the marks don't tell.

    A pulse that is bright enough to have taken that weight itself needs only that the same gains have it again after it.
    """
    first, length = int(candidate["peak_block"]), manifest.integration_blocks
    width = int(candidate["width"]) * manifest.value_seconds
    end = float(candidate["time"]) + manifest.sweep_seconds(float(candidate["measure"])) + width / 2
    reached = range(first // length, max(first, int(end / manifest.block_seconds)) // length + 1)
    if not manifest.calibrates or reached.start < manifest.first_calibrated:
        return False
    # Its ratio in one channel of a whole integration, which is what a solver sees.
    is_bright = candidate["snr"] * math.sqrt(width / manifest.integration_seconds / manifest.channels) >= 1

    def is_borne_out(number: int) -> bool | None:
        for later in range(number, reached.stop + HINDSIGHT):
            if (mark := marks(later)) is None:
                return None
            if mark.had_weight or not (is_bright and mark.is_steady):
                return mark.had_weight
        return False

    verdicts = set(map(is_borne_out, reached))
    return False if False in verdicts else None if None in verdicts else True
