"""Solved gains as a calfits file, which pyuvdata's `UVCal` and an array file's `gains` read."""

import erfa
import numpy as np
from astropy.io import fits
from numpy.typing import NDArray

from ..binary import PathLike
from ..errors import BadInput
from . import astrometry, freed
from .files import replacing
from .manifest import FEED_ANGLES, GAIN_QUALITY, Manifest, is_solved
from .observation import Observation
from .uvh5_header import PRODUCTS

MOST_BYTES = 2 << 30
"""The file is made in memory, and pyuvdata reads all of it."""

PARTS = 4
"""Real, imaginary, flag and quality."""

WGS84 = 1

SINKS = "gains", "gain_quality"


def write_calfits(
    observation: Observation,
    path: PathLike,
    start: int | None = None,
    stop: int | None = None,
    *,
    telescope: str = "kahn",
) -> tuple[range, float]:
    """Writes the gains as known after integrations `start:stop`, by default all that are not freed.

    The file's times are evenly spaced, so a short last integration is left out, unless it is the only one.
    Returns those integrations, and the share of the last one's gains that are solved.
    """
    manifest, sinks = observation.manifest, [observation.status.sinks[it] for it in SINKS]
    if not manifest.calibrates:
        raise BadInput("there is no sky model, so no gains are solved")
    if not (telescope.isascii() and telescope.isprintable()):
        raise BadInput("a FITS file has only ASCII in a telescope's name")
    cells = manifest.inputs * manifest.channels
    row_bytes = cells * GAIN_QUALITY.itemsize
    saved = saved_gains(observation)
    kept = -(-max(sink.freed_bytes for sink in sinks) // row_bytes)
    if is_checked := manifest.holds_gains and len(manifest.sources) > 0:
        kept = max(kept, freed.first_integration(observation.status, manifest))
    if not (integrations := saved[kept if start is None else start : stop]):
        raise BadInput(
            f"there are no gains in that range: {len(saved)} integrations are saved, and {kept} of them freed"
        )
    if _length(observation, integrations[-1]) < manifest.integration_blocks:
        integrations = integrations[:-1] or integrations
    if len(integrations) > (most := max(1, MOST_BYTES // (cells * PARTS * 4))):
        seconds = most * manifest.integration_seconds
        raise BadInput(
            f"that is too large for one file; choose up to {seconds:.0f} s with --start and --stop"
        )

    # UVCal has the first antenna's gain times the conjugate of the second's, where the visibilities have the reverse.
    gains = observation.solved_gains(integrations.start, integrations.stop).conj()
    qualities = observation.gain_qualities(integrations.start, integrations.stop)
    if is_checked:
        qualities["error"] = np.maximum(qualities["error"], _held_errors(observation, integrations))
    solved = is_solved(qualities)
    image = np.empty(
        (manifest.antennas, 1, manifest.channels, len(integrations), manifest.polarisations, PARTS), ">f4"
    )
    for part, values in enumerate([gains.real, gains.imag, ~solved, qualities["error"]]):
        by_antenna = values.reshape(len(integrations), manifest.antennas, manifest.polarisations, -1)
        image[:, 0, ..., part] = by_antenna.transpose(1, 3, 0, 2)
    units = fits.HDUList(
        [fits.PrimaryHDU(image, _header(observation, integrations, telescope)), _antennas(manifest)]
    )
    with replacing(path) as partial:
        units.writeto(partial)
    return integrations, float(np.delete(solved[-1], manifest.masked, axis=1).mean())


def saved_gains(observation: Observation) -> range:
    """The integrations that have gains, and a known length. A follower's archive has no weights to tell that, but verdicts."""
    manifest, sinks = observation.manifest, observation.status.sinks
    verdicts, length = sinks["verdicts"], manifest.integration_blocks
    dated = max(observation.integrations, (verdicts.saved_bytes + verdicts.ended * (length - 1)) // length)
    row_bytes = manifest.inputs * manifest.channels * GAIN_QUALITY.itemsize
    return range(min(dated, *(sinks[name].saved_bytes // row_bytes for name in SINKS)))


def _length(observation: Observation, integration: int) -> int:
    """In blocks."""
    if integration < observation.integrations:
        return len(observation.blocks_of(integration))
    length = observation.manifest.integration_blocks
    return min(length, observation.status.sinks["verdicts"].saved_bytes - integration * length)


def _held_errors(observation: Observation, integrations: range) -> NDArray[np.float32]:
    """Nothing that the checks find goes into a held gain. Its weight tells of them, or without that its bound."""
    if integrations.stop <= observation.integrations:
        return np.where(observation.calibrated(integrations.start, integrations.stop), 0, np.float32(np.inf))
    bounds = np.empty((len(integrations), observation.manifest.inputs, observation.manifest.channels), "<f4")
    return observation.job.read_into("gain_bounds", bounds, integrations.start * bounds[0].nbytes)


def _header(observation: Observation, integrations: range, telescope: str) -> fits.Header:
    manifest, site = observation.manifest, observation.manifest.site
    seconds = _length(observation, integrations.start) * manifest.block_seconds
    middle = integrations.start * manifest.integration_seconds + seconds / 2 - manifest.filter_delay
    place = erfa.gd2gc(WGS84, *np.radians([site.longitude, site.latitude]), site.height)
    header = fits.Header(
        {
            "TELESCOP": telescope,
            "INSTRUME": "kahn",
            **dict(zip(("ARRAYX", "ARRAYY", "ARRAYZ"), place, strict=True)),
            "GNCONVEN": "divide",
            "CALTYPE": "gain",
            "CALSTYLE": "sky",
            "CATALOG": "the array file's sources",
            "REFANT": "none",
            "INTTIME": seconds,
            "CHWIDTH": manifest.channel_width,
            "HASQLTY": True,
        }
    )
    axes = {
        "Narrays": (1, 1),
        "JONES": (PRODUCTS[0], -1),
        "TIME": (astrometry.julian_date(site, middle), manifest.integration_seconds / erfa.DAYSEC),
        "FREQS": (manifest.frequencies[0], manifest.channel_width),
        "IF": (1, 1),
        "ANTAXIS": (1, -1),
    }
    for axis, (name, (first, step)) in enumerate(axes.items(), 1):
        header.update({f"CTYPE{axis}": name, f"CRPIX{axis}": 1, f"CRVAL{axis}": first, f"CDELT{axis}": step})
    header.add_history(
        f"Gains as known after integrations {integrations[0]} to {integrations[-1]} of the kahn job {observation.job.name!a}."
        " The quality is a gain's relative error. X is taken to point east."
    )
    return header


def _antennas(manifest: Manifest) -> fits.BinTableHDU:
    names, delays = manifest.ascii_names, np.zeros((manifest.antennas, 2))
    if manifest.delays:
        delays[:, : manifest.polarisations] = np.reshape(manifest.delays, (manifest.antennas, -1)) * 1e9
    feeds, count = "XY"[: manifest.polarisations], manifest.antennas
    columns = {
        "ANTNAME": (f"{max(map(len, names))}A", names),
        "ANTINDEX": ("D", manifest.numbers),
        "ANTARR": ("D", manifest.numbers),
        "ANTXYZ": ("3D", manifest.positions @ astrometry.earth_axes(manifest.site)),
        "POLTYA": ("1A", [feeds[0]] * count),
        "POLAA": ("1E", [FEED_ANGLES["x"]] * count),
        "POLTYB": ("1A", [feeds[1:]] * count),
        "POLAB": ("1E", [FEED_ANGLES["y"]] * count),
        "DELAYNS": ("2D", delays),
    }
    described = [fits.Column(name, form, array=np.array(values)) for name, (form, values) in columns.items()]
    return fits.BinTableHDU.from_columns(described, name="ANTENNAS")
