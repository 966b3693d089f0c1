"""The search's candidates: as a table, and each pulse as an alert that stands alone.

The design is explained in `journal/decisions/alerts.md`.
"""

import csv
import math
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput, KahnError
from ..job import Job
from . import astrometry
from .files import replacing
from .manifest import CANDIDATE, DOUBTFUL, INTERFERENCE, SOLUTION_DELAY, Manifest, is_solved
from .marks import Marks, marks_of, was_calibrated
from .observation import Observation


def write_candidates(path: Path, manifest: Manifest, candidates: NDArray[np.void], marks: Marks) -> Path:
    with replacing(path) as partial, partial.open("w", newline="") as file:
        (table := csv.writer(file)).writerow([*(candidates.dtype.names or ()), "calibrated"])
        for candidate in candidates:
            is_calibrated = was_calibrated(manifest, candidate, marks)
            table.writerow([*tuple(candidate), "" if is_calibrated is None else int(is_calibrated)])
    return path


def alerts(
    observation: Observation, *, after: str | None = None, follow: bool = False
) -> Iterator[dict[str, Any]]:
    """One for each pulse, or for each `after` the one with that id. With `follow`, until the job stops."""
    job, number = observation.job, 0 if after is None else _number_in(after, observation) + 1
    batches: Iterable[NDArray[np.void]] = [observation.candidates()[number:]]
    if follow and isinstance(job, Job):
        batches = job.stream("candidates", CANDIDATE, number, follow=True)
    for batch in batches:
        if follow and (batch["confirmed"] != INTERFERENCE).any():
            # A change is in the status before any output that it has made.
            observation = observation.later()
        marks = marks_of(observation)
        for candidate in batch:
            if candidate["confirmed"] != INTERFERENCE:
                yield {"id": f"{_night(observation)}{number}", **_describe(observation, candidate, marks)}
            number += 1


def _night(observation: Observation) -> str:
    """What its ids begin with. A job's name may be used again, but not with the same start."""
    return f"{observation.job.name}.{round(observation.status.json['origin'] * 1000)}."


def _number_in(identity: str, observation: Observation) -> int:
    night, count = _night(observation), len(observation.candidates())
    number = identity.removeprefix(night)
    if not identity.startswith(night) or not number.isdecimal():
        raise BadInput(f"`{identity}` is no id of this night, whose ids are like {night}0")
    if int(number) >= count:
        raise BadInput(f"there is no alert {identity}: the job has saved {count} candidates")
    return int(number)


def _describe(observation: Observation, pulse: np.void, marks: Marks) -> dict[str, Any]:
    manifest, beam = observation.manifest, int(pulse["beam"])
    direction = observation.pointing_at(beam, pulse["time"] / manifest.value_seconds)
    seconds, measure = float(pulse["time"]) - manifest.filter_delay, float(pulse["measure"])
    right_ascension, declination = astrometry.equatorial(manifest.site, direction)
    azimuth, elevation = astrometry.horizontal(manifest, direction, seconds)
    width = int(pulse["width"]) * manifest.value_seconds
    sweep = math.ceil(1e6 * manifest.sweep_seconds(measure)) / 1e6
    begins, ends = pulse["time"] - width / 2, pulse["time"] + sweep + width / 2
    moves = [first * manifest.value_seconds for first in observation.moves(beam) if first]
    return {
        "utc": f"{datetime.fromtimestamp(manifest.site.start + seconds, UTC):%Y-%m-%dT%H:%M:%S.%fZ}",
        "frequency": float(manifest.frequencies[-1]),
        "ra": right_ascension,
        "dec": declination,
        "azimuth": round(azimuth, 4),
        "elevation": round(elevation, 4),
        "beam": beam,
        "measure": round(measure, 3),
        "snr": round(float(pulse["snr"]), 2),
        "width": round(width, 6),
        "sweep": sweep,
        "doubtful": bool(pulse["confirmed"] == DOUBTFUL) or any(begins < move < ends for move in moves),
        "calibrated": _was_calibrated(observation, pulse, marks),
        "solved": _had_solved_gains(observation, int(pulse["peak_block"]) // manifest.integration_blocks),
    }


def _was_calibrated(observation: Observation, pulse: np.void, marks: Marks) -> bool | None:
    try:
        return was_calibrated(observation.manifest, pulse, marks)
    except KahnError:
        # The weights have been freed meanwhile, or are damaged.
        return None


def _had_solved_gains(observation: Observation, integration: int) -> bool | None:
    """The forecast, which is known before the integration is over."""
    solved = integration - SOLUTION_DELAY
    if solved < 0:
        return observation.manifest.given_gains is not None
    try:
        qualities = observation.gain_qualities(solved, solved + 1)
    except BadInput:
        return None
    return observation.manifest.calibrates_beams(is_solved(qualities[0])) if len(qualities) else None
