"""Reads the sinks that `kahn export` wrote."""

import json
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from .calibration import QUALITY
from .observation import Results
from .rfi import EVENT
from .search import CANDIDATE
from .units import STATION_ANTENNAS, Band


def load(directory: Path) -> tuple[dict[str, Any], Results]:
    """The manifest and the results. A sink that the documentation does not list is an error."""
    unread = {path.stem: path for path in directory.iterdir()}

    def sink(name: str, dtype: DTypeLike, *shape: int) -> NDArray[Any]:
        return np.frombuffer(unread.pop(name).read_bytes(), dtype).reshape(-1, *shape)

    manifest = json.loads(unread.pop("manifest").read_text())
    band = Band.of(manifest)
    count, kinds = (
        len(manifest["positions"]) * band.polarisations,
        ["beam", "stokes_q", "stokes_u", "stokes_v"],
    )
    beams = [
        f"{kind}_{index}"
        for kind in kinds[: band.polarisations**2]
        for index in range(len(manifest["beams"]))
    ]
    stations = [min(STATION_ANTENNAS, count - first) for first in range(0, count, STATION_ANTENNAS)]
    baselines = count * (count + 1) // 2
    results = Results(
        **{
            stage: np.hstack(
                [sink(f"{stage}_{n}", "u1", size, band.channels) for n, size in enumerate(stations)]
            )
            for stage in ("weights", "summed")
        },
        rfi_log=sink("rfi_log", EVENT),
        visibilities=np.stack(
            [sink(f"visibilities_{index}", "<c8", baselines) for index in range(band.channels)], 1
        ),
        gains=sink("gains", "<c8", count, band.channels),
        qualities=sink("gain_quality", QUALITY, count, band.channels),
        bounds=sink("gain_bounds", "<f4", count, band.channels),
        beams=np.array([sink(name, "<f4", band.channels) for name in beams]),
        candidates=sink("candidates", CANDIDATE),
        verdicts=sink("verdicts", "u1"),
        dumps=np.array([sink(f"dump_{index}", "i1", band.block_samples, 2) for index in range(count)]),
    )
    if unread:
        raise ValueError(f"{directory} has sinks of no known format: {sorted(unread)}")
    return manifest, results
