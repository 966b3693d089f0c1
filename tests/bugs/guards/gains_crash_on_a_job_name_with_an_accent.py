"""An observation is named `märz`, which is a valid name. `kahn-products gains` is asked for its gains.
Right: it writes a file that kahn takes as `gains`. The control is named `march`."""

from _health import CONTROL, Site, conclude

ARRAY = """latitude = -26.7
longitude = 116.67
start = 2027-01-05T14:00:00Z
channels = 64
sample_rate = 640000
integration_seconds = 1
sources = [{ ra = 83.63, dec = -22.01, flux = 0.2 }]
beams = [{ ra = 69.32, dec = -47.25 }]
antennas = [{ position = [0, 0, 0] }, { position = [30, 7, 0] }, { position = [60, 28, 0] }, { position = [90, 63, 0] }]
"""

with Site() as site:
    name = "march" if CONTROL else "märz"
    (site.dir / "scan.toml").write_text(ARRAY)
    (site.dir / "night.toml").write_text(ARRAY + 'gains = { path = "scan.calfits" }\n')
    site.call(
        "observe", "--array", "scan.toml", "--name", name, "--seconds", 4, "--workers", 1, "--threads", 2
    )
    gains = site.execute("kahn-products", "gains", name, "scan.calfits", check=False, timeout=100)
    taken = site.call("observe", "--array", "night.toml", "--seconds", 1, "--print", check=False)
conclude(
    gains.returncode or taken.returncode,
    f"`kahn-products gains` exits {gains.returncode}: {''.join(gains.said.splitlines()[-1:])[:150]}",
    "the gains are written",
)
