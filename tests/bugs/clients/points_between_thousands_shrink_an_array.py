"""A German spreadsheet saves a table of antennas in whole metres, with semicolons and a point between thousands. `1.090` is taken
for 1.09 m beside neighbours at 980 m, with no word. So is `1,090` in an American table with tabs. Right: 1,090 m, or a refusal
of the ambiguous number. The control has no marks."""

import json

from _clients import Site, conclude
from _stages import control

ARRAY = """
latitude = 50.5
longitude = 6.9
start = 2027-01-05T14:00:00Z
beams = [{ ra = 83.63, dec = 22.01 }]
antennas = "antennas.csv"
"""
TABLE = "name;east;north;up\na;0;0;0\nb;980;4;0\nc;1.090;-70;1\n"


def east_of_the_last(table):
    with Site() as site:
        site.write("antennas.csv", table)
        done = site.kahn("observe", "--array", site.write("array.toml", ARRAY), "--seconds", 1, "--truth")
        east = None if done.returncode else json.loads(done.stdout)["positions"][2][0]
        print(f"{table.splitlines()[-1]!r}: exit {done.returncode}, {east} m east", done.stderr.decode())
        return east


control(east_of_the_last(TABLE.replace(".", "")) == 1090)
found = [east_of_the_last(it) for it in (TABLE, TABLE.replace(".", ",").replace(";", "\t"))]
conclude(set(found) - {None, 1090} and f"the antenna at 1090 m was put at {found}", "it was not misplaced")
