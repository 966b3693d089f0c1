"""Visibilities as a UVH5 file, a slab of baselines at a time."""

import os
import tempfile
from collections.abc import Iterator
from concurrent.futures import Executor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from numpy.typing import NDArray

from ..binary import PathLike
from ..errors import BadInput
from . import uvh5_header
from .files import replacing
from .manifest import Manifest, pair_index
from .observation import VISIBILITY, Observation
from .threads import copying_threads
from .weighting import Coverage

BATCH_BYTES = 256 << 20
"""Integrations are fetched together up to this size, to share the cost of starting a command."""

SLAB_BASELINES = 4096
"""With one polarisation and 256 channels. With more, a slab has as many values."""

VALUE_BYTES = 13
"""A visibility, its flag and its `nsamples`."""

GAIN_BYTES = 13
"""An applied gain, its bound, and whether it calibrates."""

ROW_BYTES = 96
"""More than the header has for a baseline at one time."""


def write_uvh5(
    observation: Observation,
    path: PathLike,
    start: int = 0,
    stop: int | None = None,
    *,
    telescope: str = "kahn",
) -> int:
    """Writes integrations `start:stop`, and returns how many."""
    manifest, integrations = observation.manifest, range(observation.integrations)[start:stop]
    if not integrations:
        raise BadInput(f"there is no integration in that range: {observation.integrations} are saved")
    step = _batch_integrations(manifest)
    batches = [integrations[first : first + step] for first in range(0, len(integrations), step)]
    with (
        replacing(path) as partial,
        _new_file(partial) as file,
        tempfile.TemporaryDirectory(prefix="kahn-", dir=partial.parent) as scratch,
        copying_threads() as pool,
    ):
        # Each batch is fetched while the one before it is written.
        fetching = pool.submit(_Batch, observation, batches[0], scratch)
        uvh5_header.write(file.create_group("Header"), observation, integrations, telescope)
        writer = _Writer(file, observation, integrations)
        for following in [*batches[1:], None]:
            batch = fetching.result()
            if following:
                fetching = pool.submit(_Batch, observation, following, scratch)
            writer.write(batch, pool)
            batch.close()
    return len(integrations)


@contextmanager
def _new_file(path: Path) -> Iterator[h5py.File]:
    """One whose failed writes raise `OSError`. HDF5 would put small ones off until a dataset is closed, and then crash."""
    access = h5py.h5p.create(h5py.h5p.FILE_ACCESS)
    access.set_sieve_buf_size(0)
    access.set_libver_bounds(h5py.h5f.LIBVER_EARLIEST, h5py.h5f.LIBVER_LATEST)
    file = h5py.File(h5py.h5f.create(os.fsencode(path), fapl=access))
    try:
        yield file
    except BaseException:
        with suppress(OSError, RuntimeError):
            file.close()
        raise
    try:
        file.close()
    except RuntimeError as error:
        raise OSError(str(error)) from None


def integration_bytes(manifest: Manifest) -> int:
    """The most that one takes in the file."""
    values = manifest.baselines * manifest.polarisations**2 * VALUE_BYTES
    antennas = manifest.inputs * (manifest.integration_blocks + GAIN_BYTES)
    return (values + antennas) * manifest.channels + manifest.baselines * ROW_BYTES


def room_for_uvh5(manifest: Manifest, integrations: int) -> int:
    """The most bytes that so many integrations take while they are written, with their scratch files."""
    fetched = min(integrations, 2 * _batch_integrations(manifest))
    return integrations * integration_bytes(manifest) + fetched * _fetched_bytes(manifest)


def _fetched_bytes(manifest: Manifest) -> int:
    weight_bytes = manifest.integration_blocks * manifest.inputs
    return (manifest.input_pairs * VISIBILITY.itemsize + weight_bytes) * manifest.channels


def _batch_integrations(manifest: Manifest) -> int:
    return max(1, BATCH_BYTES // _fetched_bytes(manifest))


class _Batch:
    """Some integrations' weights and gains, and their visibilities in temporary files."""

    def __init__(self, observation: Observation, integrations: range, scratch: PathLike) -> None:
        self.integrations, self.blocks = integrations, _blocks_of(observation, integrations)
        self.weights = observation.summed(self.blocks.start, self.blocks.stop)
        self.gains = observation.applied_gains(integrations.start, integrations.stop)
        self.calibrated = observation.calibrated(integrations.start, integrations.stop)
        self.bounds = observation.gain_bounds(integrations.start, integrations.stop)
        self._first_row = integrations.start * observation.manifest.input_pairs
        self._cleanup, channels = ExitStack(), range(observation.manifest.channels)
        self._paths = self._cleanup.enter_context(
            observation.visibility_files(integrations, channels, scratch)
        )

    def sums(self, rows: range) -> NDArray[np.complex64]:
        """`[channel][row]`, where rows count pairs of inputs from the observation's first integration."""
        sums = np.empty((len(self._paths), len(rows)), VISIBILITY)
        # One at a time, as there may be more channels than a program may have open files.
        for path, channel in zip(self._paths, sums, strict=True):
            with path.open("rb", buffering=0) as file:
                os.preadv(file.fileno(), [channel.data], (rows.start - self._first_row) * VISIBILITY.itemsize)
        return sums

    def close(self) -> None:
        self._cleanup.close()


class _Writer:
    def __init__(self, file: h5py.File, observation: Observation, integrations: range) -> None:
        self._observation, self._manifest = observation, observation.manifest
        self._first_integration = integrations.start
        blocks = _blocks_of(observation, integrations)
        self._first_block = blocks.start
        inputs, channels = self._manifest.inputs, self._manifest.channels
        shape = (len(integrations) * self._manifest.baselines, channels, self._manifest.polarisations**2)
        self._means = file.create_dataset("Data/visdata", shape, VISIBILITY)
        self._flags = file.create_dataset("Data/flags", shape, bool)
        self._fractions = file.create_dataset("Data/nsamples", shape, "<f4")
        self._weights = file.create_dataset("Kahn/weights", (len(blocks), inputs, channels), "u1")
        self._gains = file.create_dataset("Kahn/applied_gains", (len(integrations), inputs, channels), "<c8")
        self._calibrated = file.create_dataset("Kahn/calibrated", self._gains.shape, bool)
        self._bounds = file.create_dataset("Kahn/gain_bounds", self._gains.shape, "<f4")
        file["Kahn"].attrs["version"] = 1

    def write(self, batch: _Batch, pool: Executor) -> None:
        self._weights[_within(batch.blocks, self._first_block)] = batch.weights
        self._gains[_within(batch.integrations, self._first_integration)] = batch.gains
        self._calibrated[_within(batch.integrations, self._first_integration)] = batch.calibrated
        self._bounds[_within(batch.integrations, self._first_integration)] = batch.bounds
        for integration in batch.integrations:
            blocks = self._observation.blocks_of(integration)
            coverage = Coverage(batch.weights[_within(blocks, batch.blocks.start)])
            slabs = _slabs(self._manifest)
            for task in [pool.submit(self._write_slab, batch, integration, coverage, slab) for slab in slabs]:
                task.result()

    def _write_slab(self, batch: _Batch, integration: int, coverage: Coverage, antennas: range) -> None:
        manifest = self._manifest
        inputs = range(antennas.start * manifest.polarisations, antennas.stop * manifest.polarisations)
        counts, before = coverage.counts(inputs), inputs.start * (inputs.start + 1) // 2
        first = integration * manifest.input_pairs + before
        # A sum of no blocks is 0, and stays so. Multiplying complex numbers is quicker than dividing them.
        scales = np.float32(1 / manifest.block_flux) / np.maximum(counts, 1)
        means = np.multiply(batch.sums(range(first, first + len(counts))).T, scales, order="C")
        flags = counts == 0
        # Otherwise nothing is calibrated, and nothing is meant to be.
        if manifest.calibrates:
            is_wrong = ~batch.calibrated[integration - batch.integrations.start]
            flags |= np.concatenate([is_wrong[: i + 1] | is_wrong[i] for i in inputs])

        i, j = manifest.products(antennas)
        pairs = pair_index(i, j) - before

        def by_product(values: NDArray[Any]) -> NDArray[Any]:
            return values[..., None] if manifest.polarisations == 1 else values[pairs].mT

        row = (integration - self._first_integration) * manifest.baselines + antennas.start * (
            antennas.start + 1
        ) // 2
        place, means = slice(row, row + len(pairs)), by_product(means)
        # An antenna's own YX is saved only as its XY.
        means.mT[i < j] = means.mT[i < j].conj()
        self._means[place], self._flags[place] = means, by_product(flags)
        self._fractions[place] = by_product(counts / np.float32(coverage.blocks))


def _slabs(manifest: Manifest) -> Iterator[range]:
    """Runs of antennas `i`, each with about `SLAB_BASELINES` baselines to antennas `j <= i`."""
    first, baselines = 0, 0
    for stop in range(1, manifest.antennas + 1):
        baselines += stop
        if (
            baselines * manifest.polarisations**2 * manifest.channels >= SLAB_BASELINES * 256
            or stop == manifest.antennas
        ):
            yield range(first, stop)
            first, baselines = stop, 0


def _blocks_of(observation: Observation, integrations: range) -> range:
    return range(observation.blocks_of(integrations[0]).start, observation.blocks_of(integrations[-1]).stop)


def _within(part: range, origin: int) -> slice:
    return slice(part.start - origin, part.stop - origin)
