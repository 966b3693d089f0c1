"""One of eight antennas' phase jumps, under a calibrator so faint that a fit takes a dozen integrations: once in the
middle of the night, and once just before its end. Right: what has weight in the sinks, or no flag in the products, has the
sky's phase, and the antenna gets its weight back."""

from _science import *

ANTENNAS, BLOCKS, JUMPS = 8, 400, {0: 180, 1: 394}

with folder() as here:
    gains = np.exp(1j * np.random.default_rng(3).uniform(-3, 3, ANTENNAS))
    sky = Sky(scattered(ANTENNAS, 100), [], gains=gains, rate=512e3)
    sky.sources = [(*sky.zenith(), 0.018)]
    for antenna, stream in enumerate(sky.samples(BLOCKS * 65_536)):
        stream[JUMPS.get(antenna, BLOCKS) * 65_536 :] *= 1j
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    top = "channels = 64\nphase_centre = {{ ra = {}, dec = {} }}".format(*sky.zenith())
    sky.array_file(here / "array.toml", [f"{antenna}.dada" for antenna in range(ANTENNAS)], top=top)
    kahn("observe", "--array", "array.toml", "--integration", 2, "--workers", 2, cwd=here)
    products("uvh5", "observation", "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    weights = sink("observation", "weights_0", "u1", here).reshape(-1, 2, ANTENNAS, 64).any(axis=1)
    wrong = []
    for antenna in JUMPS:
        own = (data.ant_1_array == antenna) & (data.ant_2_array > 1)
        values, flags = (it[own].reshape(len(weights), -1, 64) for it in (data.data_array, data.flag_array))
        for name, kept in ("sinks", weights[:, 2:] & weights[:, [antenna]]), ("products", ~flags):
            # The source is at the phase centre, so every phase should be 0.
            shares, degrees = (
                kept.mean(axis=(1, 2)),
                abs(np.angle((values * kept).sum(axis=(1, 2)), deg=True)),
            )
            if count := np.count_nonzero((shares > 0.25) & (degrees > 45)):
                wrong.append(f"{count} integrations of antenna {antenna} pass in the {name}")
    print("each antenna's weight before the last jump:", weights[185:195].mean(axis=(0, 2)).round(2))
    assert weights[185:195, 1:].mean() > 0.8 and weights[185:195, 0].mean() > 0.6, (
        "solved gains have no weight"
    )
    verdict("; ".join(wrong), "both jumps have no weight, and are flagged")
