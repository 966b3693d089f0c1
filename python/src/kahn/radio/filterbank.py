"""Beams as SIGPROC filterbank files, which have the highest channel first."""

import math
import operator
import struct
import threading
from collections.abc import Iterable
from concurrent.futures import CancelledError
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from ..binary import PathLike
from ..errors import BadInput
from . import astrometry, freed
from .files import replacing
from .observation import Observation
from .threads import copying_threads

CHUNK_VALUES = 1024
LONGEST_TEXT = 79


def write_filterbanks(
    observation: Observation,
    directory: PathLike,
    start: int | None = None,
    stop: int | None = None,
    *,
    beams: Iterable[int] | None = None,
    stokes: bool = False,
) -> dict[Path, int]:
    """Writes values `start:stop` of these beams, or of all, as `beam_N.fil`. Returns each file's length.

    With `stokes`, a file has four IFs: I, Q, U and V. A file has one direction, so where a beam is pointed
    elsewhere it goes on in `beam_N_from_VALUE.fil`. With no `start`, it does so too after what has been freed.
    """
    beams = range(len(observation.manifest.beams)) if beams is None else map(operator.index, beams)
    chosen = {}
    for beam in beams:
        kept = freed.first_value(
            observation.status, observation.manifest, observation.beam_sinks(beam, stokes=stokes)
        )
        chosen[beam] = observation.beam_values(beam, stokes=stokes)[kept if start is None else start : stop]
    for beam, values in chosen.items():
        if not values:
            seconds = len(observation.beam_values(beam)) * observation.manifest.value_seconds
            raise BadInput(f"beam {beam} has nothing in that range: {seconds:.2f} s of it are saved")
    files: dict[Path, tuple[int, range, NDArray[np.float64]]] = {}
    for beam, values in chosen.items():
        for stretch, direction in observation.pointings(beam):
            if part := range(max(stretch.start, values.start), min(stretch.stop, values.stop)):
                suffix = f"_from_{part.start}" if part.start > (0 if start is None else values.start) else ""
                files[Path(directory, f"beam_{beam}{suffix}.fil")] = beam, part, direction
    abandoned = threading.Event()

    def write(path: Path) -> None:
        beam, values, direction = files[path]
        sinks, row = observation.beam_sinks(beam, stokes=stokes), observation.beam_row
        streams = [
            observation.job.stream(sink, row, values.start, values.stop, rows=CHUNK_VALUES) for sink in sinks
        ]
        with replacing(path) as partial, partial.open("wb") as file:
            file.write(_header(observation, beam, values.start, len(sinks), direction))
            for chunks in zip(*streams, strict=True):
                if abandoned.is_set():
                    raise CancelledError
                file.write(np.stack([chunk[:, ::-1] for chunk in chunks], axis=1).data)
            observation.check_job()

    with copying_threads() as pool:
        try:
            list(pool.map(write, files))
        finally:
            abandoned.set()
    return {path: len(values) for path, (_, values, _) in files.items()}


def _header(
    observation: Observation, beam: int, first_value: int, ifs: int, direction: NDArray[np.float64]
) -> bytes:
    manifest = observation.manifest
    seconds = first_value * manifest.value_seconds - manifest.filter_delay
    right_ascension, declination = astrometry.equatorial(manifest.site, direction)
    azimuth, elevation = astrometry.horizontal(manifest, direction, seconds)
    name = f"_beam_{beam}"
    fields: dict[str, int | float | str] = {
        "source_name": observation.job.name[: LONGEST_TEXT - len(name)] + name,
        "telescope_id": 0,
        "machine_id": 0,
        "data_type": 1,
        "barycentric": 0,
        "pulsarcentric": 0,
        "src_raj": sexagesimal(right_ascension / 15) % 240_000,
        "src_dej": sexagesimal(declination),
        "az_start": azimuth,
        "za_start": 90 - elevation,
        "tstart": astrometry.modified_julian_date(manifest.site, seconds),
        "tsamp": manifest.value_seconds,
        "fch1": manifest.frequencies[-1] / 1e6,
        "foff": -manifest.channel_width / 1e6,
        "nchans": manifest.channels,
        "nifs": ifs,
        "nbits": 32,
        "nbeams": len(manifest.beams),
        "ibeam": beam,
    }
    items = ["HEADER_START", *(item for field in fields.items() for item in field), "HEADER_END"]
    return b"".join(map(_encode, items))


def sexagesimal(angle: float) -> float:
    """Hours or degrees as the one number `ddmmss.sss`."""
    # Rounding comes first, so that no 59.9999 is ever shown as 60 seconds.
    minutes, milliseconds = divmod(round(abs(angle) * 3_600_000), 60_000)
    whole, minutes = divmod(minutes, 60)
    return math.copysign(whole * 10_000 + minutes * 100 + milliseconds / 1000, angle)


def _encode(item: float | str) -> bytes:
    if isinstance(item, str):
        return _encode(len(item.encode())) + item.encode()
    return struct.pack("<i" if isinstance(item, int) else "<d", item)
