"""K23. Live antennas sample 2.5 MS/s at 1.4 GHz, and the array file does not say so.
Right: as for a VDIF file, the observation is refused until something tells the frequency."""

from _science import *

ARRAY = """
latitude = -26.7
longitude = 116.67
start = 2024-03-05T14:00:00Z
input = { kind = "live" }
beams = [{ ra = 69.32, dec = -47.25 }]
antennas = [{ position = [0, 0, 0] }, { position = [19, 4, 0] }]
"""


def middle(here, name, top):
    """The middle of the products' band, or None if the observation is refused."""
    (here / "array.toml").write_text(top + ARRAY)
    if kahn("observe", "--array", "array.toml", "--print", cwd=here, check=False).returncode == 2:
        return None
    with started("observe", "--array", "array.toml", "--name", name, "--workers", 1, cwd=here) as night:
        until(lambda: status(name, here))
        samples = np.random.default_rng(1).normal(0, 16, (2, 4 * 262_144)).round().astype("i1")
        for antenna, stream in enumerate(samples):
            feed = [KAHN, "feed", name, f"antenna_{antenna}"]
            subprocess.run(feed, input=stream.tobytes(), cwd=here, check=True, timeout=100)
        assert night.wait(100) == 0
    products("uvh5", name, "out.uvh5", cwd=here)
    return float(read_uvh5(here / "out.uvh5").freq_array[128])


with folder() as here:
    assert middle(here, "control", "centre_frequency = 1.4e9") == 1.4e9, "the control is off"
    hertz = middle(here, "silent", "")
    verdict(hertz and f"nothing told the band, and the products say {hertz / 1e6:.0f} MHz", "it is refused")
