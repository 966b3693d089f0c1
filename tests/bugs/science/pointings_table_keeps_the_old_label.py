"""A beam is moved onto a source with `kahn set JOB 'beamformer_*' pointings={"0": [...]}`, as `job.set(..., pointings={...})` does.
Right: that is refused, or the later stretch gets a filterbank file with the new position, as with `pointings.0=[...]`."""

import your
from _science import *


def label(setting):
    """By how many degrees the position in the last filterbank file misses the source."""
    with folder() as here:
        sky = Sky(scattered(6, 200), [])
        ra, dec = sky.zenith()
        sky.sources = [(ra + 20, dec + 15, 1.0)]
        sky.array_file(here / "array.toml", None, top="start = 2024-03-05T14:00:00Z")
        with started(
            "observe", "--array", "array.toml", "--seconds", 6, "--pace", 1, "--workers", 2, cwd=here
        ) as night:
            until(lambda: saved("observation", "beam_0", here))
            direction = json.loads(sink("observation", "manifest", "u1", here).tobytes())["sources"][0][
                "direction"
            ]
            done = kahn(
                "set", "observation", "beamformer_*", setting % json.dumps(direction), cwd=here, check=False
            )
            night.wait(120)
        if done.returncode == 2:
            return 0
        power = sink("observation", "beam_0", "<f4", here).reshape(-1, 64 * 256).mean(axis=1)
        assert done.returncode == 0 and power[-1] > 2 * power[0], "the beam did not move"
        products("filterbank", "observation", "beams", cwd=here)
        files = sorted((here / "beams").iterdir())
        header = your.Your(str(files[-1])).your_header
        degrees = (
            SkyCoord(header.ra_deg, header.dec_deg, unit="deg")
            .separation(SkyCoord(ra + 20, dec + 15, unit="deg"))
            .deg
        )
        print(
            f"{setting % '[...]'}: {[file.name for file in files]}; the last one's position is {degrees:.1f} degrees from the beam"
        )
        return degrees


assert label("pointings.0=%s") < 0.01, "the control is off"
degrees = label('pointings={"0": %s}')
verdict(
    degrees > 0.01
    and f"the beam moved, and its filterbank file has the old position, {degrees:.0f} degrees away",
    "the position is right",
)
