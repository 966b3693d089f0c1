"""A table of six antennas, typed by hand, has ditto marks (") in its `notes`, or a note that lacks its closing quote.
Right: all six are observed, or the table is refused."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

ARRAY = """
latitude = -26.7
longitude = 116.67
start = 2027-01-05T14:00:00Z
beams = [{ ra = 1, dec = 1 }]
antennas = "antennas.csv"
"""


def observed(notes):
    with tempfile.TemporaryDirectory() as folder:
        rows = "".join(f"A{n},{9 * n},0,0,{note}\n" for n, note in enumerate(notes))
        Path(folder, "antennas.csv").write_text(f"name,east,north,up,notes\n{rows}")
        Path(folder, "array.toml").write_text(ARRAY)
        line = [os.environ["KAHN"], "observe", "--array", "array.toml", "--seconds", "0.2", "--truth"]
        done = subprocess.run(line, cwd=folder, capture_output=True, text=True)
        names = None if done.returncode == 2 else json.loads(done.stdout)["names"]
        print(f"{notes}: exit {done.returncode}, {names} {done.stderr.strip()}")
        return names


assert len(observed(["new cable", "same", "same", "", "", ""])) == 6, "the control failed"
found = [observed(["new cable", '"', '"', "", "", ""]), observed(["", "", '"old mast', "", "", ""])]
short = [len(names) for names in found if names is not None and len(names) < 6]
print(
    f"WRONG: only {short} of six antennas are observed, with no word" if short else "RIGHT: none was dropped"
)
sys.exit(1 if short else 0)
