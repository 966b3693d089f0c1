"""The end of a night: stopping the observation, and leaving all of its products in one folder."""

import csv
import sys
from collections.abc import Iterator
from pathlib import Path

from ..errors import BadInput, KahnError
from ..job import Job
from .files import replacing
from .filterbank import write_filterbanks
from .observation import Observation
from .uvh5 import write_uvh5

# pyuvdata reads a whole file into memory.
UVH5_BYTES = 8 << 30
AS_PRODUCTS = ("visibilities_", "weights_", "beam_")


def end_night(job: Job, folder: Path) -> Observation:
    """Stops the job. One that cannot finish still gives what it has saved."""
    if "manifest" not in job.status().sinks:
        raise BadInput(f"job `{job.name}` is not an observation: it has no sink `manifest`")
    # A stop cannot be taken back, so a wrong folder must be found first.
    folder.mkdir(parents=True, exist_ok=True)
    try:
        job.stop()
    except KahnError as error:
        print(f"warning: {error}", file=sys.stderr)
    return Observation(job)


def write_all(observation: Observation, folder: Path) -> Iterator[Path]:
    """Writes the products, the smallest first, and gives each one's path when it is whole."""
    # Matplotlib takes longer to import than a small export takes to run.
    from . import plots

    yield _write_candidates(observation, folder / "candidates.csv")
    if observation.integrations:
        plots.save(plots.draw(observation), folder / "sky.png")
        yield folder / "sky.png"
    observation.job.export(folder / "raw", _other_sinks(observation))
    yield folder / "raw"
    if observation.beam_values(0):
        write_filterbanks(observation, folder / "beams")
        yield folder / "beams"
    saved = sum(
        sink.saved_bytes for name, sink in observation.status.sinks.items() if "visibilities_" in name
    )
    step = max(1, UVH5_BYTES * observation.integrations // max(saved, 1))
    for start in range(0, observation.integrations, step):
        write_uvh5(observation, path := folder / f"visibilities_{start:06}.uvh5", start, start + step)
        yield path


def _other_sinks(observation: Observation) -> set[str]:
    """By stage, since a large array has too many for one command line."""
    names = (name for name in observation.status.sinks if not name.startswith(AS_PRODUCTS))
    return {name.rstrip("0123456789") + "*" if name[-1].isdigit() else name for name in names}


def _write_candidates(observation: Observation, path: Path) -> Path:
    candidates = observation.candidates()
    with replacing(path) as partial, partial.open("w", newline="") as file:
        csv.writer(file).writerows([candidates.dtype.names or (), *map(tuple, candidates)])
    return path
