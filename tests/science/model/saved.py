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
from .units import BLOCK_SAMPLES, CHANNELS, STATION_ANTENNAS


def load(directory: Path) -> tuple[dict[str, Any], Results]:
    """The manifest and the results. A sink that the documentation does not list is an error."""
    unread = {path.stem: path for path in directory.iterdir()}

    def sink(name: str, dtype: DTypeLike, *shape: int) -> NDArray[Any]:
        return np.frombuffer(unread.pop(name).read_bytes(), dtype).reshape(-1, *shape)

    manifest = json.loads(unread.pop("manifest").read_text())
    count = len(manifest["positions"])
    stations = [min(STATION_ANTENNAS, count - first) for first in range(0, count, STATION_ANTENNAS)]
    baselines = count * (count + 1) // 2
    results = Results(
        weights=np.hstack(
            [sink(f"weights_{index}", "u1", size, CHANNELS) for index, size in enumerate(stations)]
        ),
        rfi_log=sink("rfi_log", EVENT),
        visibilities=np.stack(
            [sink(f"visibilities_{index}", "<c8", baselines) for index in range(CHANNELS)], 1
        ),
        gains=sink("gains", "<c8", count, CHANNELS),
        qualities=sink("gain_quality", QUALITY, count, CHANNELS),
        beams=np.array([sink(f"beam_{index}", "<f4", CHANNELS) for index in range(len(manifest["beams"]))]),
        candidates=sink("candidates", CANDIDATE),
        verdicts=sink("verdicts", "u1"),
        dumps=np.array([sink(f"dump_{index}", "i1", BLOCK_SAMPLES, 2) for index in range(count)]),
    )
    if unread:
        raise ValueError(f"{directory} has sinks of no known format: {sorted(unread)}")
    return manifest, results
