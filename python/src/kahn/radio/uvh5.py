"""Visibilities as a UVH5 file, a slab of baselines at a time."""

import os
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import h5py
import numpy as np

from ..binary import PathLike
from ..errors import BadInput
from . import uvh5_header
from .files import replacing
from .manifest import Manifest
from .observation import VISIBILITY, Observation
from .weighting import Coverage

BATCH_BYTES = 256 << 20
"""Integrations are fetched together up to this size, to share the cost of starting a command."""

SLAB_BASELINES = 2048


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
    weight_bytes = manifest.integration_blocks * manifest.antennas
    integration_bytes = (manifest.baselines * VISIBILITY.itemsize + weight_bytes) * manifest.channels
    step = max(1, BATCH_BYTES // integration_bytes)
    with replacing(path) as partial, h5py.File(partial, "w") as file:
        uvh5_header.write(file.create_group("Header"), observation, integrations, telescope)
        writer = _Writer(file, observation, integrations)
        for first in range(0, len(integrations), step):
            writer.write(integrations[first : first + step], partial.parent)
    return len(integrations)


class _Writer:
    def __init__(self, file: h5py.File, observation: Observation, integrations: range) -> None:
        self._observation, self._manifest = observation, observation.manifest
        self._first_integration = integrations.start
        blocks = _blocks_of(observation, integrations)
        self._first_block = blocks.start
        antennas, channels = self._manifest.antennas, self._manifest.channels
        shape = (len(integrations) * self._manifest.baselines, channels, 1)
        self._means = file.create_dataset("Data/visdata", shape, VISIBILITY)
        self._flags = file.create_dataset("Data/flags", shape, bool)
        self._fractions = file.create_dataset("Data/nsamples", shape, "<f4")
        self._weights = file.create_dataset("Kahn/weights", (len(blocks), antennas, channels), "u1")
        self._gains = file.create_dataset(
            "Kahn/applied_gains", (len(integrations), antennas, channels), "<c8"
        )
        file["Kahn"].attrs["version"] = 1

    def write(self, batch: range, scratch: Path) -> None:
        observation = self._observation
        blocks = _blocks_of(observation, batch)
        weights = observation.weights(blocks.start, blocks.stop)
        self._weights[_within(blocks, self._first_block)] = weights
        self._gains[_within(batch, self._first_integration)] = observation.applied_gains(
            batch.start, batch.stop
        )
        with ExitStack() as stack:
            channels = range(self._manifest.channels)
            paths = stack.enter_context(observation.visibility_files(batch, channels, scratch))
            files = [stack.enter_context(path.open("rb", buffering=0)).fileno() for path in paths]
            for integration in batch:
                coverage = Coverage(weights[_within(observation.blocks_of(integration), blocks.start)])
                for antennas in _slabs(self._manifest):
                    self._write_slab(files, batch, integration, antennas, coverage)

    def _write_slab(
        self, files: list[int], batch: range, integration: int, antennas: range, coverage: Coverage
    ) -> None:
        manifest, counts = self._manifest, coverage.counts(antennas)
        first = integration * manifest.baselines + antennas.start * (antennas.start + 1) // 2
        sums = np.empty((manifest.channels, len(counts)), VISIBILITY)
        for file, row in zip(files, sums, strict=True):
            os.preadv(file, [row.data], (first - batch.start * manifest.baselines) * VISIBILITY.itemsize)
        # A sum of no blocks is 0, and stays so.
        divisors = np.maximum(counts, 1) * np.float32(manifest.block_flux)
        rows = _within(range(first, first + len(counts)), self._first_integration * manifest.baselines)
        self._means[rows] = (sums.T / divisors)[..., None]
        self._flags[rows] = (counts == 0)[..., None]
        self._fractions[rows] = (counts / np.float32(coverage.blocks))[..., None]


def _slabs(manifest: Manifest) -> Iterator[range]:
    """Runs of antennas `i`, each with about `SLAB_BASELINES` baselines to antennas `j <= i`."""
    first, baselines = 0, 0
    for stop in range(1, manifest.antennas + 1):
        baselines += stop
        if baselines >= SLAB_BASELINES or stop == manifest.antennas:
            yield range(first, stop)
            first, baselines = stop, 0


def _blocks_of(observation: Observation, integrations: range) -> range:
    return range(observation.blocks_of(integrations[0]).start, observation.blocks_of(integrations[-1]).stop)


def _within(part: range, origin: int) -> slice:
    return slice(part.start - origin, part.stop - origin)
