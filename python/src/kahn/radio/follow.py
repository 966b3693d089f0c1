"""Products of a night while it runs, a span of integrations at a time.

A span is freed only after its folder has been synced and named. The design is explained in
`journal/decisions/products-as-they-come.md`.
"""

import fcntl
import json
import os
import re
import sys
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

import h5py
import numpy as np
from numpy.typing import NDArray

from ..archive import Archive
from ..binary import PathLike
from ..errors import BadInput, KahnError
from ..job import Job
from . import freed
from .candidates import write_candidates
from .dumps import fits_vdif, is_part, write_dumps
from .files import clear_partial, new_folder, replacing, sync
from .filterbank import write_filterbanks
from .marks import Checks, Mark, beam_weights, mark_of, marks_of
from .observation import Observation, first_observation
from .processes import Processes, done
from .uvh5 import write_uvh5

SPAN = re.compile(r"(\d{6,})-(\d{6,})")
VISIBILITIES = "visibilities.uvh5"

SIZES = ".sizes.json"
"""In each span: its files' lengths, by which a later follower knows that it may free the span."""

CALIBRATED = ".calibrated.json"
"""Each integration's number and `Mark`. A candidate may come after its span was freed and moved away."""


def follow(
    job: Job,
    folder: PathLike,
    seconds: float,
    *,
    free: bool = False,
    telescope: str = "kahn",
    writers: int = 1,
) -> Iterator[Path]:
    """Writes spans of about so many seconds until the job has stopped, and gives each one's folder when it is whole.

    Several `writers` are processes, as `multiprocessing` spawns them, that each write a span.
    """
    observation = first_observation(job)
    freed.check_even(observation.status, observation.manifest)
    with _claiming(folder := Path(folder).expanduser()), Processes(writers) as processes:
        follower = _Follower(job, observation, folder, seconds, free, telescope, processes)
        complaint = None
        while True:
            try:
                observation = observation.later()
                yield from follower.catch_up(observation)
                if observation.status.stopped_at is not None:
                    return
            except KahnError as error:
                if isinstance(error, BadInput) or observation.status.stopped_at is not None:
                    raise
                if complaint != (complaint := str(error)):
                    print(f"warning: {error}; trying again", file=sys.stderr)
            time.sleep(min(max(seconds / 20, 0.2), 5))


@contextmanager
def _claiming(folder: Path) -> Iterator[None]:
    if folder.exists() and not folder.is_dir():
        raise BadInput(f"{folder} is not a folder")
    folder.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"another follower is writing to {folder}") from None
        # Only the archive's label tells whose spans these are.
        others = [path.name for path in folder.iterdir() if path.name not in ("raw", "lost+found")]
        if others and not (folder / "raw/kahn-export.json").exists():
            raise BadInput(f"{folder} has other files, such as {min(others)}; use a new or empty folder")
        yield
    finally:
        os.close(descriptor)


class _Follower:
    def __init__(
        self,
        job: Job,
        observation: Observation,
        folder: Path,
        seconds: float,
        free: bool,
        telescope: str,
        processes: Processes,
    ) -> None:
        self._job, self._folder, self._free, self._telescope = job, folder, free, telescope
        self._length = max(1, round(seconds / observation.manifest.integration_seconds))
        self._next = freed.first_integration(observation.status, observation.manifest)
        job.export_beside_products(folder / "raw", 0, free=False)
        clear_partial(folder)
        clear_partial(folder / "dumps")
        self._undumped = 0
        # The last follower may have been killed between naming a span and syncing that name.
        sync(folder)
        self._processes, self._earlier = processes, _spans_in(folder)
        self._begun: deque[tuple[range, Future[None]]] = deque()
        marks = folder / CALIBRATED
        rows = json.loads(marks.read_text()) if marks.exists() else ()
        self._marks: dict[int, Mark] = {number: Mark(*mark) for number, *mark in rows}

    def catch_up(self, observation: Observation) -> Iterator[Path]:
        is_over, saved = observation.status.stopped_at is not None, _saved_integrations(observation)
        try:
            while True:
                has_room = len(self._begun) < self._processes.count
                if has_room and (span := self._next_span(saved, is_over)):
                    self._begin(observation, span)
                elif self._begun and (is_over or not has_room or self._begun[0][1].done()):
                    yield self._conclude(observation)
                else:
                    break
        except KahnError:
            wait(writing for _, writing in self._begun)
            self._begun.clear()
            sync(self._folder)
            self._earlier = _spans_in(self._folder)
            raise
        if is_over:
            self._settle(observation, self._next, is_last=True)

    def _next_span(self, saved: int, is_over: bool) -> range | None:
        """Spans end at multiples of their length, but give way to those that are there already."""
        first = self._begun[-1][0].stop if self._begun else self._next
        if written := [span for span in self._earlier if first in span]:
            return written[0]
        ends = [span.start for span in self._earlier if span.start > first]
        end = min([(first // self._length + 1) * self._length, *ends])
        return range(first, min(end, saved)) if end <= saved or is_over else None

    def _path(self, span: range) -> Path:
        return self._folder / f"{span[0]:06}-{span[-1]:06}"

    def _begin(self, observation: Observation, span: range) -> None:
        if span in self._earlier:
            self._begun.append((span, done()))
            return
        # With the raw sinks ahead of every span, other output after a restore cannot pass for the span's.
        self._job.export_beside_products(self._folder / "raw", 0, free=False)
        self._begun.append(
            (span, self._processes.run(_write_span, observation, span, self._path(span), self._telescope))
        )

    def _conclude(self, observation: Observation) -> Path:
        """Frees the oldest span. Only then may anybody be told of it, and move it away."""
        span, writing = self._begun.popleft()
        self._processes.finish(writing)
        _check_sizes(path := self._path(span))
        self._note_calibration(observation, span, path)
        self._settle(observation, span.stop)
        self._next = span.stop
        return path

    def _note_calibration(self, observation: Observation, span: range, path: Path) -> None:
        with h5py.File(path / VISIBILITIES) as file:
            own, length = file["Kahn"], observation.manifest.integration_blocks

            def gains(number: int) -> NDArray[np.complex64] | None:
                return own["applied_gains"][number - span.start] if number in span else None

            for row, weights in enumerate(beam_weights(observation, span)):
                summed = own["weights"][row * length : (row + 1) * length].any(axis=0)
                checks = Checks(own["calibrated"][row], summed, own["gain_bounds"][row], weights)
                self._marks[span[row]] = mark_of(observation, span[row], checks, gains)
        with replacing(self._folder / CALIBRATED) as partial:
            partial.write_text(json.dumps([[number, *mark] for number, mark in sorted(self._marks.items())]))

    def _settle(self, observation: Observation, integrations: int, *, is_last: bool = False) -> None:
        """Does what is left to do once so many are in synced spans."""
        candidates, manifest, later = observation.candidates(), observation.manifest, marks_of(observation)
        if not is_last:
            candidates = candidates[candidates["peak_block"] < integrations * manifest.integration_blocks]

        def mark(number: int) -> Mark | None:
            return self._marks.get(number) if number < integrations else later(number)

        write_candidates(self._folder / "candidates.csv", manifest, candidates, mark)
        self._job.export_beside_products(self._folder / "raw", integrations, free=self._free)
        if fits_vdif(observation.manifest):
            archived = Observation(Archive(self._folder / "raw", binary=self._job.binary.path))
            folder, parts = self._folder / "dumps", self._free or is_last
            for blocks, path in write_dumps(archived, folder, self._undumped, is_own=True, parts=parts):
                self._undumped = self._undumped if is_part(path) else blocks.stop


def _spans_in(folder: Path) -> list[range]:
    found = filter(None, (SPAN.fullmatch(path.name) for path in folder.iterdir()))
    return [range(int(name[1]), int(name[2]) + 1) for name in found]


def _write_span(observation: Observation, span: range, path: Path, telescope: str) -> None:
    first, end = (number * observation.manifest.integration_values for number in (span.start, span.stop))
    with new_folder(path) as partial:
        with ThreadPoolExecutor(1) as beside:
            beams = beside.submit(write_filterbanks, observation, partial, first, end)
            write_uvh5(observation, partial / VISIBILITIES, span.start, span.stop, telescope=telescope)
            beams.result()
        sizes = {file.name: file.stat().st_size for file in partial.iterdir()}
        with replacing(partial / SIZES) as file:
            file.write_text(json.dumps(sizes))


def _saved_integrations(observation: Observation) -> int:
    """Those whose beams are saved too."""
    sinks, manifest = observation.status.sinks, observation.manifest
    running = [beam for beam in range(len(manifest.beams)) if not sinks[f"beam_{beam}"].ended]
    wholes = (len(observation.beam_values(beam)) // manifest.integration_values for beam in running)
    return min([observation.integrations, *wholes])


def _check_sizes(span: Path) -> None:
    try:
        sizes = json.loads((span / SIZES).read_text())
        is_whole = all((span / name).stat().st_size == size for name, size in sizes.items())
    except (FileNotFoundError, ValueError):
        is_whole = False
    if not is_whole:
        raise BadInput(f"{span} is no longer as it was written; move it away, and it is written again")
