"""K23. An array of 2 km has no `ut1_offset`, on a night when UT1 is 0.4 s behind UTC.
Right: `observe` and the UVH5 file say how far the sky may be turned, which they don't if the offset is given."""

from _science import *


def statements(here, name):
    said = kahn("observe", "--array", "array.toml", "--name", name, "--workers", 1, cwd=here).stderr
    products("uvh5", name, "out.uvh5", cwd=here)
    return "ut1_offset" in said, "13.5 arcseconds" in read_uvh5(here / "out.uvh5").history


with folder() as here:
    sky = Sky(scattered(3, 2000), [], start="2016-12-01T14:00:00")
    sky.sources = [(*sky.zenith(), 0.3)]
    for antenna, stream in enumerate(sky.samples(2 * 262_144)):
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    sky.array_file(array := here / "array.toml", [f"{antenna}.dada" for antenna in range(3)])
    assert not any(statements(here, "control")), "the control is off"
    array.write_text(array.read_text().replace("ut1_offset", "# ut1_offset"))
    verdict(not all(statements(here, "unknown")) and "the uncertainty is not stated", "it is stated")
