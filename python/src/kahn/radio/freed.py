"""Which products can still be made of an observation whose earlier output has been freed."""

from collections.abc import Iterable

from ..errors import BadInput
from ..status import Status
from .manifest import SOLUTION_DELAY, Manifest

COMPLEX_BYTES, POWER_BYTES, BOUND_BYTES = 8, 4, 4


def first_integration(status: Status, manifest: Manifest) -> int:
    """The first of which nothing that UVH5 needs has been freed."""
    solved = _rows(status, ["gains", "gain_quality"], manifest.inputs * manifest.channels * COMPLEX_BYTES)
    firsts = (_rows(status, [sink], size) for sink, size in _integration_bytes(status, manifest).items())
    bounded = _rows(status, ["gain_bounds"], manifest.inputs * manifest.channels * BOUND_BYTES)
    return max([solved and solved + SOLUTION_DELAY, bounded, *firsts])


def first_value(status: Status, manifest: Manifest, beam_sinks: Iterable[str]) -> int:
    """The first that all these sinks still have."""
    return _rows(status, beam_sinks, manifest.channels * POWER_BYTES)


def stranded_sinks(status: Status, manifest: Manifest) -> list[str]:
    """Those that have output for UVH5, of integrations of which other sinks have been freed."""
    first, sinks = first_integration(status, manifest), status.sinks
    sizes = _integration_bytes(status, manifest).items()
    return [
        sink for sink, size in sizes if sinks[sink].freed_bytes < min(first * size, sinks[sink].saved_bytes)
    ]


def check_even(status: Status, manifest: Manifest) -> None:
    """Refuses a night in which products from `first_integration` on would leave some output out."""
    first = (
        first_integration(status, manifest) * manifest.integration_values * manifest.channels * POWER_BYTES
    )
    beams = {f"beam_{beam}": status.sinks[f"beam_{beam}"] for beam in range(len(manifest.beams))}
    odd = [name for name, sink in beams.items() if sink.freed_bytes != min(first, sink.saved_bytes)]
    if odd := stranded_sinks(status, manifest) + odd:
        raise BadInput(
            f"`{odd[0]}` has not been freed as far as the other sinks, or further; run `kahn export --free` on all of them first"
        )


def _rows(status: Status, sinks: Iterable[str], size: int) -> int:
    return max(
        (-(-status.sinks[sink].freed_bytes // size) for sink in sinks if sink in status.sinks), default=0
    )


def _integration_bytes(status: Status, manifest: Manifest) -> dict[str, int]:
    sizes = {f"visibilities_{c}": manifest.input_pairs * COMPLEX_BYTES for c in range(manifest.channels)}
    for station, first in enumerate(range(0, manifest.inputs, manifest.station_antennas)):
        inputs = min(manifest.station_antennas, manifest.inputs - first)
        for stage in "weights", "summed":
            sizes[f"{stage}_{station}"] = inputs * manifest.channels * manifest.integration_blocks
    return {sink: size for sink, size in sizes.items() if sink in status.sinks}
