"""The search's dumps as dated VDIF, a folder for each run of dumped blocks."""

import filecmp
import tempfile
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from ..binary import PathLike
from ..errors import BadInput, KahnError
from .files import PARTIAL, sync
from .manifest import SAMPLE_BYTES, Manifest
from .observation import Observation


def fits_vdif(manifest: Manifest) -> bool:
    """Its headers state the rate in kilohertz."""
    return manifest.sample_rate % 1000 == 0


def write_dumps(
    observation: Observation, folder: PathLike, start: int = 0, *, is_own: bool = False
) -> Iterator[tuple[range, Path]]:
    """Gives the blocks and the folder of each dump from block `start` on that is wholly saved, and not freed.

    A file that is there already is left as it is, and must have this job's samples. That needs no proof if the folder
    `is_own`, by a label. One that cannot be made holds up no other: the error comes last.
    """
    manifest, folder = observation.manifest, Path(folder).expanduser()
    if not fits_vdif(manifest):
        raise BadInput(f"VDIF cannot state a rate of {manifest.sample_rate} samples a second")
    sinks = [observation.status.sinks[f"dump_{number}"] for number in range(manifest.inputs)]
    block_bytes = manifest.block_spectra * manifest.channels * SAMPLE_BYTES
    first_kept = -(-max(sink.freed_bytes for sink in sinks) // block_bytes)
    saved = min(sink.saved_bytes for sink in sinks) // block_bytes
    failure: KahnError | None = None
    for blocks, rows in _runs(observation):
        if blocks.start < start or rows.start < first_kept or rows.stop > saved:
            continue
        time = datetime.fromtimestamp(manifest.site.start + blocks.start * manifest.block_seconds, UTC)
        path = folder / f"{time:%Y%m%dT%H%M%S.%fZ}"
        try:
            offset, length = rows.start * block_bytes, len(rows) * block_bytes
            _write_missing(observation, path, blocks.start, offset, length, is_own)
        except KahnError as error:
            failure = failure or error
        if not failure:
            yield blocks, path
    if failure:
        raise failure


def _write_missing(
    observation: Observation, path: Path, block: int, offset: int, length: int, is_own: bool
) -> None:
    inputs = range(observation.manifest.inputs)
    if not (sinks := [f"dump_{n}" for n in inputs if not (is_own and (path / f"antenna_{n}.vdif").exists())]):
        return
    path.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(PARTIAL, ".", path.parent) as scratch:
        failure = None
        try:
            observation.job.export(scratch, sinks, offset=offset, length=length, sync=False)
        except KahnError as error:
            # A damaged sink costs only its own file.
            failure = error
        observation.check_job()
        for file in Path(scratch).glob("*.bin"):
            if file.stat().st_size != length:
                file.unlink()
                failure = failure or KahnError(f"`{file.stem}` has less than it had")
        Path(scratch, "manifest.bin").write_bytes(observation.manifest_text)
        observation.job.binary.call("frame-dump", scratch, block=block)
        made = {path / file.name: file for file in Path(scratch).glob("*.vdif")}
        for kept, file in made.items():
            if kept.exists() and not filecmp.cmp(kept, file, shallow=False):
                raise BadInput(f"{kept} has other samples than this job's; give it a directory of its own")
        for kept, file in made.items():
            if not kept.exists():
                file.replace(kept)
    for folder in path, path.parent, path.parent.parent:
        sync(folder)
    if failure:
        raise failure


def _runs(observation: Observation) -> Iterator[tuple[range, range]]:
    """The runs of dumped blocks that have ended, each with its blocks' places in the dumps."""
    dumped, verdicts = observation.dumped_blocks(), observation.status.sinks["verdicts"]
    row = 0
    for run in np.split(dumped, np.flatnonzero(np.diff(dumped) > 1) + 1):
        if len(run) and (verdicts.ended or run[-1] + 1 < verdicts.saved_bytes):
            yield range(run[0], run[-1] + 1), range(row, row + len(run))
        row += len(run)
