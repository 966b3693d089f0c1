"""K25. Antennas with any phases see a bright calibrator, and the sinks are read as docs/observation.md says.
Right: a visibility that has weight is the sky's, in the first two integrations as in the later ones."""

from _science import *

ANTENNAS, INTEGRATIONS, BLOCKS, FLUX = 5, 4, 2, 0.5

with folder() as here:
    gains = np.exp(1j * np.random.default_rng(2).uniform(-3, 3, ANTENNAS))
    sky = Sky(scattered(ANTENNAS, 50), [], gains=gains)
    sky.sources = [(*sky.zenith(), FLUX)]
    for antenna, stream in enumerate(sky.samples(INTEGRATIONS * BLOCKS * 262_144)):
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    centre = "phase_centre = {{ ra = {}, dec = {} }}".format(*sky.zenith())
    sky.array_file(here / "array.toml", [f"{antenna}.dada" for antenna in range(ANTENNAS)], top=centre)
    kahn("observe", "--array", "array.toml", "--integration", BLOCKS, "--workers", 2, cwd=here)
    weights = sink("observation", "weights_0", "u1", here).reshape(INTEGRATIONS, BLOCKS, ANTENNAS, 256)
    has_weight, (rows, columns) = weights[..., 100].all(axis=1), np.tril_indices(ANTENNAS)
    kept = has_weight[:, rows] & has_weight[:, columns] & (rows != columns)
    # The source is at the phase centre, so every phase should be 0.
    visibilities = sink("observation", "visibilities_100", "<c8", here).reshape(INTEGRATIONS, -1)
    worst = (abs(np.angle(visibilities, deg=True)) * kept).max(axis=1).round()
    print("the worst phase with weight 1, by integration:", worst)
    assert kept[2:].any() and worst[2:].max() < 20, "the control is off"
    verdict(
        worst[:2].max() > 20
        and f"in the sinks, visibilities with weight 1 are {worst.max():.0f} degrees off",
        "what has weight is calibrated",
    )
