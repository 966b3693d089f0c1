"""The end of a night: stopping the observation, and leaving all of its products in one folder."""

import importlib
import itertools
import json
import math
import shutil
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, cast

from ..errors import BadInput, KahnError
from ..job import Job
from ..status import Status
from .candidates import write_candidates
from .dumps import fits_vdif, write_dumps
from .files import replacing
from .filterbank import write_filterbanks
from .freed import first_integration, first_value, stranded_sinks
from .manifest import SAMPLE_BYTES, Manifest
from .marks import marks_of
from .observation import VISIBILITY, Observation
from .uvh5 import integration_bytes, room_for_uvh5, write_uvh5

# pyuvdata reads a whole file into memory.
UVH5_BYTES = 8 << 30

SINKS_AT_ONCE = 1000
"""A large array has too many for one command line."""

UNSAVED_INTEGRATIONS = 2
"""The one that is being summed, and the one before, which may be on its way to the store."""

BEAM_VALUE_BYTES = 4

GAIN_BYTES = 16
"""With its quality."""

SMALL_FILES_BYTES = 2 << 20
"""For the picture, and files' headers."""

LABEL = ".kahn-night"
"""Says whose products a folder holds, and how much of the night. They may be the only copy, so nothing less replaces them."""


def end_night(job: Job, folder: Path) -> Observation:
    """Stops the job. One that cannot finish still gives what it has saved."""
    # A stop cannot be taken back, so whatever would keep the products from being written must be found first.
    status = job.status()
    manifest = _saved_manifest(job, status)
    _check_sinks(status, manifest)
    _check_folder(folder, status, manifest)
    importlib.import_module(".plots", __package__)
    try:
        job.stop()
    except KahnError as error:
        print(f"warning: {error}", file=sys.stderr)
    return Observation(job)


def _saved_manifest(job: Job, status: Status) -> Manifest | None:
    if "manifest" not in status.sinks:
        raise BadInput(f"job `{job.name}` is not an observation: it has no sink `manifest`")
    if status.sinks["manifest"].saved_bytes and not status.sinks["manifest"].freed_bytes:
        return Manifest.from_json(json.loads(job.read("manifest").tobytes()))
    return None


def _check_sinks(status: Status, manifest: Manifest | None) -> None:
    if status.sinks["manifest"].freed_bytes or (manifest and stranded_sinks(status, manifest)):
        raise BadInput(
            "only some sinks have been freed, and the others cannot be made into products without them, so the job is left "
            "as it is. To keep the rest, run `kahn stop`, and then `kahn export --free` again"
        )


def _check_folder(folder: Path, status: Status, manifest: Manifest | None) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for part in filter(Path.exists, (folder, folder / "raw", folder / "beams", folder / "dumps")):
        with tempfile.TemporaryFile(dir=part):
            pass
    if (folder / "raw/kahn-export.json").exists():
        raise BadInput(f"{folder / 'raw'} holds freed output, which nothing else may write over")
    _check_label(folder, status)
    needed = _room(status, manifest) if manifest else 0
    if status.stopped_at is None and needed > (free := shutil.disk_usage(folder).free):
        raise KahnError(
            f"the products may need {needed} bytes, and {folder} has room for {free}, so the job is left running. "
            "To try all the same, run `kahn stop` first"
        )


def _check_label(folder: Path, status: Status) -> None:
    if not (folder / LABEL).exists() and not (folder / "raw/manifest.bin").exists():
        return
    try:
        held = dict(json.loads((folder / LABEL).read_text()))
    except (FileNotFoundError, TypeError, ValueError):
        held = {}
    night = _night(status)
    if any(held.get(key) != night[key] for key in ("job", "origin")):
        raise BadInput(f"{folder} may hold the products of another night; use another folder")
    for sink, before in held.get("saved", {}).items():
        now = night["saved"].get(sink, before)
        # A copy that has gone on past the night's end may have only gaps where the night had samples.
        if now < before or (now > before and held["is_finished"]):
            raise BadInput(
                f"the products in {folder} were made from {before} bytes of `{sink}`, and this store has {now}, so it "
                "is another copy of that night; use another folder"
            )


def _room(status: Status, manifest: Manifest) -> int:
    """The bytes that the products take, with the integrations that a stop may yet finish, a backlog's too."""
    left = {name: sink.saved_bytes - sink.freed_bytes for name, sink in status.sinks.items()}
    visibilities = max(left.pop(f"visibilities_{channel}", 0) for channel in range(manifest.channels))
    integrations = visibilities // (manifest.input_pairs * VISIBILITY.itemsize)
    heard = max(
        (source["durable"] or 0 for source in status.json.get("live_sources", {}).values()), default=0
    )
    seconds = heard / SAMPLE_BYTES / manifest.stream_rate
    due = math.ceil(seconds / manifest.integration_seconds)
    unsaved = max(UNSAVED_INTEGRATIONS, due - integrations - first_integration(status, manifest))
    # With two polarisations, Q, U and V go to `raw/`.
    beam_values = manifest.integration_values * manifest.polarisations**2
    beams = unsaved * beam_values * len(manifest.beams) * manifest.channels * BEAM_VALUE_BYTES
    # Weights and gains, for each input and channel.
    rest = unsaved * (2 * manifest.integration_blocks + GAIN_BYTES) * manifest.inputs * manifest.channels
    uvh5 = room_for_uvh5(manifest, integrations + unsaved)
    # As VDIF too, with its headers. Each takes the place of its scratch file.
    dumps = sum(left.get(f"dump_{number}", 0) for number in range(manifest.inputs))
    rest += dumps + dumps // 100 + dumps // manifest.inputs
    return sum(left.values()) + beams + rest + uvh5 + SMALL_FILES_BYTES


def _night(status: Status) -> dict[str, Any]:
    """A name may be used again, but not with the same start."""
    return {
        "job": status.name,
        "origin": status.json["origin"],
        "is_finished": status.state == "finished",
        "saved": {name: sink.saved_bytes for name, sink in status.sinks.items()},
    }


def _held_by_products(manifest: Manifest) -> set[str]:
    counts = {
        "visibilities": manifest.channels,
        **dict.fromkeys(("weights", "summed"), -(-manifest.inputs // manifest.station_antennas)),
        "beam": len(manifest.beams),
    }
    return {f"{stage}_{number}" for stage, count in counts.items() for number in range(count)}


def write_all(observation: Observation, folder: Path) -> Iterator[Path]:
    """Writes the products, the smallest first, and gives each one's path when it is whole.

    One that cannot be made, as when an object is damaged, holds up no other. The error comes last.
    """
    # Matplotlib takes longer to import than a small export takes to run.
    from . import plots

    with replacing(folder / LABEL) as partial:
        partial.write_text(json.dumps(_night(observation.status)))
    failures = _Failures()
    # What an earlier run made from output that has since been freed is not replaced.
    first = first_integration(observation.status, observation.manifest)
    suffix = f"_from_{first}" if first else ""
    with failures.noting(path := folder / f"candidates{suffix}.csv"):
        yield write_candidates(path, observation.manifest, observation.candidates(), marks_of(observation))
    if observation.integrations > first:
        with failures.noting(path := folder / f"sky{suffix}.png"):
            plots.save(plots.draw(observation), path)
            yield path
    with failures.noting(path := folder / "raw"):
        yield _write_other_sinks(observation, path)
    if fits_vdif(observation.manifest):
        with failures.noting(folder / "dumps"):
            yield from (path for _, path in write_dumps(observation, folder / "dumps", replaces_parts=True))
    if beams := _beams_left(observation):
        with failures.noting(path := folder / "beams"):
            yield _write_beams(observation, path, beams)
    step = max(1, UVH5_BYTES // integration_bytes(observation.manifest))
    for start in range(first, observation.integrations, step):
        with failures.noting(path := folder / f"visibilities_{start:06}.uvh5"):
            write_uvh5(observation, path, start, start + step)
            yield path
    failures.check()


class _Failures:
    """The errors of steps that do not depend on each other."""

    def __init__(self) -> None:
        self._causes: list[str] = []

    @contextmanager
    def noting(self, product: Path | None = None) -> Iterator[None]:
        try:
            yield
        except KahnError as error:
            self._causes.append(f"{product} is not whole: {error}" if product else str(error))

    def check(self) -> None:
        if self._causes:
            raise KahnError("\n".join(self._causes))


def _beams_left(observation: Observation) -> list[int]:
    status, manifest = observation.status, observation.manifest
    beams = range(len(manifest.beams))
    return [b for b in beams if observation.beam_values(b)[first_value(status, manifest, [f"beam_{b}"]) :]]


def _write_beams(observation: Observation, folder: Path, beams: list[int]) -> Path:
    failures = _Failures()
    try:
        write_filterbanks(observation, folder, beams=beams)
    except KahnError:
        # The first failure has abandoned the other files.
        for beam in beams:
            with failures.noting():
                write_filterbanks(observation, folder, beams=[beam])
    failures.check()
    return folder


def _write_other_sinks(observation: Observation, folder: Path) -> Path:
    """What is left of a sink whose start was freed goes to a file that is named for its offset."""
    job, sinks = cast(Job, observation.job), observation.status.sinks
    names = sorted(
        sinks.keys() - _held_by_products(observation.manifest), key=lambda it: sinks[it].freed_bytes
    )
    folder.mkdir(exist_ok=True)
    failures = _Failures()
    for offset, group in itertools.groupby(names, key=lambda name: sinks[name].freed_bytes):
        left = [name for name in group if not offset or sinks[name].saved_bytes > offset]
        for batch in (left[first : first + SINKS_AT_ONCE] for first in range(0, len(left), SINKS_AT_ONCE)):
            # With a length, an export fails if more has been freed meanwhile.
            length = max(sinks[name].saved_bytes for name in batch) - offset
            if not offset:
                # It spares the files that the job itself reads or writes there.
                with failures.noting():
                    job.export(folder, batch, length=length)
                continue
            with tempfile.TemporaryDirectory(prefix="kahn-", dir=folder) as scratch:
                with failures.noting():
                    job.export(scratch, batch, offset=offset, length=length, sync=False)
                for file in Path(scratch).glob("*.bin"):
                    with replacing(folder / f"{file.stem}.from_{offset}{file.suffix}") as partial:
                        file.replace(partial)
    if freed := [name for name in names if sinks[name].freed_bytes]:
        print(
            f"note: output of {len(freed)} sinks, such as `{freed[0]}`, has been freed. Whatever the store still has of "
            f"them is in {folder / 'NAME.from_OFFSET.bin'}",
            file=sys.stderr,
        )
    failures.check()
    return folder
