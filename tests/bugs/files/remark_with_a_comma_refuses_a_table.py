"""A table has a remark in plain words, with a comma, on a line between antennas. Another has one at the end of a line.
Right: both give what the table gives without the remark. In the control, the remarks have lines of their own, and no comma."""

from _files import CONTROL, finish, read_table

HEAD, FIRST, SECOND = "east,north,up,name", "0,0,0,North 1", "90,4,0.3,North 2"
clean, _ = read_table(f"{HEAD}\n{FIRST}\n{SECOND}\n")
tables = {
    "a line with a comma": f"{HEAD}\n{FIRST}\n# moved in May{'' if CONTROL else ','} after the flood\n{SECOND}\n",
    "the end of a line": f"{HEAD}\n{FIRST}{chr(10) if CONTROL else ' '}# by the road\n{SECOND}\n",
}
faults = []
for name, text in tables.items():
    manifest, said = read_table(text)
    if manifest != clean:
        faults.append(f"{name}: " + (f"the names are {manifest['names']}" if manifest else said))
finish(not faults, "; ".join(faults) or "the remarks change nothing")
