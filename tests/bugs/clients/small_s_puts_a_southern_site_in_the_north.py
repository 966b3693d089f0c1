"""An array file's latitude is typed as `26° 42′ 11.9″ s`, with a small letter for south. It is taken for 26.7° north, with no word,
since `s` passes for a second mark of seconds. Right: south, or a refusal, as for `n`, `e` and `w`. The control has a capital."""

import json

from _clients import Site, conclude
from _stages import control

ARRAY = """
latitude = "26° 42′ 11.9″ SIDE"
longitude = 116.67
start = 2027-01-05T14:00:00Z
beams = [{ ra = 83.63, dec = 22.01 }]
antennas = [{ position = [0, 0, 0] }, { position = [90, 4, 0] }]
"""


def is_north(side):
    with Site() as site:
        array = site.write("array.toml", ARRAY.replace("SIDE", side))
        done = site.kahn("observe", "--array", array, "--seconds", 1, "--truth")
        latitude = None if done.returncode else json.loads(done.stdout)["site"]["latitude"]
        print(f"{side}: exit {done.returncode}, latitude {latitude}")
        return latitude and latitude > 0


control(is_north("S") is False)
conclude(is_north("s") and "the site is in the northern hemisphere", "it is not put in the north")
