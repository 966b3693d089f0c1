"""The search's dumps as dated VDIF, a folder for each run of dumped blocks."""

from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from ..binary import PathLike
from ..errors import BadInput
from .files import new_folder
from .manifest import SAMPLE_BYTES, Manifest
from .observation import Observation


def fits_vdif(manifest: Manifest) -> bool:
    """Its headers state the rate in kilohertz."""
    return manifest.sample_rate % 1000 == 0


def write_dumps(observation: Observation, folder: PathLike, start: int = 0) -> Iterator[tuple[range, Path]]:
    """Gives the blocks and the folder of each dump from block `start` on that is wholly saved, and not freed.

    A folder that is there already is left as it is.
    """
    manifest, folder = observation.manifest, Path(folder).expanduser()
    if not fits_vdif(manifest):
        raise BadInput(f"VDIF cannot state a rate of {manifest.sample_rate} samples a second")
    names = [f"dump_{number}" for number in range(manifest.inputs)]
    sinks = [observation.status.sinks[name] for name in names]
    block_bytes = manifest.block_spectra * manifest.channels * SAMPLE_BYTES
    first_kept = -(-max(sink.freed_bytes for sink in sinks) // block_bytes)
    saved = min(sink.saved_bytes for sink in sinks) // block_bytes
    for blocks, rows in _runs(observation):
        if blocks.start < start or rows.start < first_kept or rows.stop > saved:
            continue
        time = datetime.fromtimestamp(manifest.site.start + blocks.start * manifest.block_seconds, UTC)
        if not (path := folder / f"{time:%Y%m%dT%H%M%S.%fZ}").exists():
            folder.mkdir(parents=True, exist_ok=True)
            with new_folder(path) as partial, observation.files(names, rows, block_bytes, partial) as files:
                (files[0].parent / "manifest.bin").write_bytes(observation.manifest_text)
                observation.job.binary.call("frame-dump", files[0].parent, partial, block=blocks.start)
        yield blocks, path


def _runs(observation: Observation) -> Iterator[tuple[range, range]]:
    """The runs of dumped blocks that have ended, each with its blocks' places in the dumps."""
    dumped, verdicts = observation.dumped_blocks(), observation.status.sinks["verdicts"]
    row = 0
    for run in np.split(dumped, np.flatnonzero(np.diff(dumped) > 1) + 1):
        if len(run) and (verdicts.ended or run[-1] + 1 < verdicts.saved_bytes):
            yield range(run[0], run[-1] + 1), range(row, row + len(run))
        row += len(run)
