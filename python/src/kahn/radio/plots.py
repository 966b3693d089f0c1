"""One picture of an observation: its sky, and a pulse."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure, SubFigure
from matplotlib.patches import Circle
from numpy.typing import NDArray

from ..binary import PathLike
from ..errors import BadInput
from . import astrometry
from .files import replacing
from .freed import first_value
from .imaging import sky_image, waterfall
from .manifest import DOUBTFUL, INTERFERENCE, PULSE
from .observation import Observation

MOST_DOTS = 256


def draw(observation: Observation, *, integration: int | None = None, candidate: int | None = None) -> Figure:
    """Draws an integration, by default the last whole one, and a candidate, by default the strongest pulse."""
    candidates = observation.candidates()
    for what, number, count in [
        ("integration", integration or 0, observation.integrations),
        ("candidate", candidate, len(candidates)),
    ]:
        if number is not None and not -count <= number < count:
            raise BadInput(f"there is no {what} {number}: {count} are saved")
    if integration is None:
        whole = observation.blocks // observation.manifest.integration_blocks
        integration = max(0, min(whole, observation.integrations) - 1)
    is_pulse = candidates["confirmed"] == PULSE
    if candidate is None and is_pulse.any():
        candidate = int(np.argmax(candidates["snr"] * is_pulse))

    figure = Figure(figsize=(14, 5.8), dpi=110, layout="constrained")
    figure.suptitle(f"{observation.job.name}: {observation.manifest.antennas} antennas")
    left, right = figure.subfigures(1, 2, squeeze=False)[0]
    _draw_sky(left, observation, integration % observation.integrations)
    if candidate is None:
        right.text(0.5, 0.5, "No confirmed pulse", ha="center", fontsize="large")
    else:
        _draw_pulse(right, observation, candidates[candidate])
    return figure


def save(figure: Figure, path: PathLike) -> None:
    """Writes a picture in the format that its extension names."""
    extension = Path(path).suffix[1:].lower()
    if extension not in figure.canvas.get_supported_filetypes():
        raise BadInput(f"{path} must end in a picture's extension, such as .png, .pdf or .svg")
    with replacing(path) as partial:
        figure.savefig(partial, format=extension)


def _draw_sky(figure: SubFigure, observation: Observation, integration: int) -> None:
    manifest, seconds = observation.manifest, observation.middle_of(integration)
    try:
        image = sky_image(observation, integration)
    except BadInput as refusal:
        # An array with only long baselines still has pulses to show.
        figure.text(0.5, 0.5, f"No image: {refusal}", ha="center")
        return
    axes = figure.subplots()
    # A large array's sources are smaller than the picture's dots, and averaging would lose them.
    flux = image.flux
    if len(flux) > MOST_DOTS:
        flux = flux.reshape(MOST_DOTS, len(flux) // MOST_DOTS, MOST_DOTS, -1).max(axis=(1, 3))
    half_pixel = (image.cosines[1] - image.cosines[0]) / 2
    low, high = image.cosines[0] - half_pixel, image.cosines[-1] + half_pixel
    shown = axes.imshow(flux, origin="lower", extent=(low, high, low, high), cmap="inferno", vmin=0)
    figure.colorbar(shown, ax=axes, label="flux, as a fraction of an antenna's noise", shrink=0.85)
    axes.add_patch(Circle((0, 0), 1, fill=False, color="grey"))
    for directions, marker, size, label in [
        (manifest.sources, "o", 20, "sky model"),
        (_beams_at(observation, integration), "+", 5, "beams"),
    ]:
        east, north, up = astrometry.direction_at(manifest, directions, seconds).T
        axes.plot(east[up > 0], north[up > 0], marker, ms=size, mfc="none", color="deepskyblue", label=label)
    axes.legend(loc="upper right", markerscale=0.6, fontsize="small")
    # East is to the left, as the sky is seen from below.
    axes.set(xlim=(1.02, -1.02), ylim=(-1.02, 1.02))
    axes.set(xlabel="direction cosine, east", ylabel="direction cosine, north")
    axes.set_title(f"Dirty image of integration {integration}, at {seconds:.1f} s")


def _beams_at(observation: Observation, integration: int) -> NDArray[np.float64]:
    """Where each beam was pointed in the middle of an integration."""
    manifest, blocks = observation.manifest, observation.blocks_of(integration)
    value = blocks[len(blocks) // 2] * manifest.block_spectra // manifest.beam_spectra
    return np.array([observation.pointing_at(beam, value) for beam in range(len(manifest.beams))])


def _draw_pulse(figure: SubFigure, observation: Observation, pulse: np.void) -> None:
    beam, time, measure = int(pulse["beam"]), float(pulse["time"]), float(pulse["measure"])
    manifest = observation.manifest
    if max(time, 0) < first_value(observation.status, manifest, [f"beam_{beam}"]) * manifest.value_seconds:
        figure.text(0.5, 0.5, f"Beam {beam} has been freed at the pulse of {time:.3f} s", ha="center")
        return
    top, bottom = figure.subplots(2, sharex=True, height_ratios=[1, 3])
    found, megahertz = waterfall(observation, beam, time, measure), observation.manifest.frequencies / 1e6
    extent = (found.times[0], found.times[-1], megahertz[0], megahertz[-1])
    shown = bottom.imshow(found.power.T, origin="lower", aspect="auto", extent=extent, vmin=-1, vmax=4)
    figure.colorbar(shown, ax=bottom, label="power, in deviations of the noise")
    bottom.set(xlabel="seconds from the start", ylabel="frequency (MHz)")
    top.plot(found.times, found.profile, linewidth=0.7)
    top.set(ylabel="dedispersed", xlim=extent[:2])
    what = {INTERFERENCE: "Rejected candidate", PULSE: "Pulse", DOUBTFUL: "Doubtful pulse"}[
        int(pulse["confirmed"])
    ]
    top.set_title(f"{what} at {time:.3f} s in beam {beam}: DM {measure:.0f}, S/N {pulse['snr']:.1f}")
