"""Whether a candidate's beam was calibrated, for tables and alerts alike.

The design is explained in `journal/decisions/alerts.md`.
"""

import functools
import math
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput
from .manifest import GOOD_ERROR, SOLUTION_DELAY, Manifest

if TYPE_CHECKING:
    from .observation import Observation

LEAST_SHARE = 0.75
"""Of a beam's inputs, so many must be right. With half, a side lobe may be as strong as the beam."""

HINDSIGHT = SOLUTION_DELAY + 1
"""A pulse takes the weight from its own integrations, and from those to which their solutions are applied."""


class Mark(NamedTuple):
    """What holds for the inputs of the beams, in most channels of an integration."""

    had_weight: bool
    is_steady: bool = False
    """It had none, and the next integration has the same gains."""


Marks = Callable[[int], Mark | None]
"""By integration, with `None` for one that is freed or still to come."""


class Checks(NamedTuple):
    """`[input][channel]` of one integration."""

    calibrated: NDArray[np.bool_]
    summed: NDArray[np.bool_]
    bounds: NDArray[np.float32]
    has_beam_weight: NDArray[np.bool_]


def beam_weights(observation: "Observation", integrations: range) -> NDArray[np.bool_]:
    """`[integration][input][channel]`: whether it may have been in the beams."""
    manifest = observation.manifest
    result = np.ones((len(integrations), manifest.inputs, manifest.channels), bool)
    first, end = (max(end - SOLUTION_DELAY, 0) for end in (integrations.start, integrations.stop))
    # They may be freed.
    with suppress(BadInput):
        result[len(result) - (end - first) :] = observation.gain_qualities(first, end)["beam_weight"] > 0
    return result


def mark_of(
    observation: "Observation",
    number: int,
    checks: Checks,
    gains: Callable[[int], NDArray[np.complex64] | None],
) -> Mark:
    """That of an integration. `gains` gives any applied ones that are at hand."""
    manifest, is_checked = observation.manifest, np.isfinite(checks.bounds)
    # An input whose gain was wrong is not summed, like one that was absent. Only its check tells them apart.
    may_be_wrong = is_checked | (~is_checked.any(axis=0) & (len(manifest.sources) > 0))
    in_beams = checks.has_beam_weight & (checks.summed | may_be_wrong)

    def holds(is_right: NDArray[np.bool_]) -> bool:
        is_most = (is_right & in_beams).sum(axis=0) >= LEAST_SHARE * in_beams.sum(axis=0)
        return manifest.calibrates_beams(is_right & in_beams & is_most)

    had_weight = holds(checks.calibrated)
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
        return Mark(False, holds(abs(applied(number + 1) / applied(number) - 1) <= GOOD_ERROR))
    except BadInput:
        # The gains are freed.
        return Mark(False)


def marks_of(observation: "Observation") -> Marks:
    first, sinks = observation.first_unfreed_integration(), observation.status.sinks
    # A follower's archive has no weights, though its night has ended.
    has_all = all(
        sink.ended for name, sink in sinks.items() if name.startswith(("weights_", "visibilities_"))
    )

    @functools.cache
    def mark(number: int) -> Mark | None:
        if number >= observation.integrations:
            return Mark(False) if has_all and observation.status.state == "finished" else None
        if number < first:
            return None
        blocks = observation.blocks_of(number)
        try:
            summed = np.asarray(observation.summed(blocks.start, blocks.stop).any(axis=0))
            bounds = observation.gain_bounds(number, number + 1)[0]
        except BadInput:
            # They are freed.
            return None
        calibrated, weights = (
            observation.calibrated(number, number + 1),
            beam_weights(observation, range(number, number + 1)),
        )
        return mark_of(observation, number, Checks(calibrated[0], summed, bounds, weights[0]), lambda _: None)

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
