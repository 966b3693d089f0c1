"""The search's dumps as dated VDIF, a folder for each run of dumped blocks."""

import filecmp
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from ..archive import Archive
from ..binary import PathLike
from ..errors import BadInput, KahnError
from .files import partial_suffix, sync
from .manifest import SAMPLE_BYTES, Manifest
from .observation import Observation

PART = "_part_"
"""In the name of a folder whose dump had not ended, before the number of its blocks."""


def fits_vdif(manifest: Manifest) -> bool:
    """Its headers state the rate in kilohertz, and only samples are written in it."""
    return manifest.sample_rate % 1000 == 0 and not manifest.spectra


def is_part(path: Path) -> bool:
    return PART in path.name


def write_dumps(
    observation: Observation,
    folder: PathLike,
    start: int = 0,
    *,
    is_own: bool = False,
    replaces_parts: bool = False,
    parts: bool | None = None,
) -> Iterator[tuple[range, Path]]:
    """Gives the blocks and the folder of what is not freed of each dump from block `start` on.

    One that is not wholly saved is written in `parts`, by default unless the job runs: a folder for what is new each time.
    Those go once it is whole, if the folder `is_own` or it `replaces_parts`.

    A file that is there already is left as it is, and must have this job's samples. That needs no proof if the folder
    `is_own`, by a label. One that cannot be made holds up no other: the error comes last.
    """
    manifest, folder = observation.manifest, Path(folder).expanduser()
    if manifest.spectra:
        raise BadInput(
            "the antennas sent spectra, which are not written as VDIF; `Observation.dump` reads them"
        )
    if not fits_vdif(manifest):
        raise BadInput(f"VDIF cannot state a rate of {manifest.sample_rate} samples a second")
    sinks = [observation.status.sinks[f"dump_{number}"] for number in range(manifest.inputs)]
    block_bytes = manifest.block_spectra * manifest.channels * SAMPLE_BYTES
    first_kept = -(-max(sink.freed_bytes for sink in sinks) // block_bytes)
    saved = min(sink.saved_bytes for sink in sinks) // block_bytes
    if parts is None:
        parts = isinstance(observation.job, Archive) or observation.status.stopped_at is not None
    failure: KahnError | None = None

    def write(blocks: range, path: Path, shift: int) -> bool:
        nonlocal failure
        offset, length = (blocks.start + shift) * block_bytes, len(blocks) * block_bytes
        try:
            _write_missing(observation, path, blocks.start, offset, length, is_own)
        except KahnError as error:
            failure = failure or error
        return not failure

    for run, row, has_ended in _runs(observation):
        kept, is_whole = (
            run[max(first_kept - row, 0) : max(saved - row, 0)],
            has_ended and row + len(run) <= saved,
        )
        if run.start < start or not kept or not (is_whole or parts):
            continue
        for blocks, path in (
            [(kept, folder / _time(manifest, kept))] if is_whole else _parts(manifest, folder, kept)
        ):
            if write(blocks, path, row - run.start):
                yield blocks, path
        if is_whole and (is_own or replaces_parts) and not failure:
            for blocks, path in reversed(list(_parts(manifest, folder, kept))):
                # It may be another job's.
                if path.exists() and (is_own or write(blocks, path, row - run.start)):
                    _remove(path, manifest)
    if failure:
        raise failure


def _remove(part: Path, manifest: Manifest) -> None:
    """Any file of a user's stays."""
    for number in range(manifest.inputs):
        (part / f"antenna_{number}.vdif").unlink(missing_ok=True)
    with suppress(OSError):
        part.rmdir()


def _time(manifest: Manifest, blocks: range) -> str:
    time = datetime.fromtimestamp(manifest.site.start + blocks.start * manifest.block_seconds, UTC)
    return f"{time:%Y%m%dT%H%M%S.%fZ}"


def _parts(manifest: Manifest, folder: Path, blocks: range) -> Iterator[tuple[range, Path]]:
    """Divides these blocks among the parts that have a folder, and one more."""
    while blocks:
        stem = _time(manifest, blocks) + PART
        counts = [
            int(it.name.removeprefix(stem))
            for it in folder.glob(f"{stem}*")
            if it.name[len(stem) :].isdecimal()
        ]
        count = max((count for count in counts if 0 < count <= len(blocks)), default=len(blocks))
        yield blocks[:count], folder / f"{stem}{count}"
        blocks = blocks[count:]


def _write_missing(
    observation: Observation, path: Path, block: int, offset: int, length: int, is_own: bool
) -> None:
    inputs = range(observation.manifest.inputs)
    if not (sinks := [f"dump_{n}" for n in inputs if not (is_own and (path / f"antenna_{n}.vdif").exists())]):
        return
    path.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(partial_suffix(), ".", path.parent) as scratch:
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


def _runs(observation: Observation) -> Iterator[tuple[range, int, bool]]:
    """The runs of dumped blocks, each with its first block's place in the dumps, and whether it has ended."""
    dumped, verdicts = observation.dumped_blocks(), observation.status.sinks["verdicts"]
    row = 0
    for run in np.split(dumped, np.flatnonzero(np.diff(dumped) > 1) + 1):
        if len(run):
            yield range(run[0], run[-1] + 1), row, verdicts.ended or run[-1] + 1 < verdicts.saved_bytes
        row += len(run)
