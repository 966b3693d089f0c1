"""In a typed table, one line lacks its `up`, so it has five cells where the heading and all other lines have six.
Right: the table is refused or there is a warning, or else the antenna is where it was meant to be."""

from _files import CONTROL, finish, read_table

line = "North 2,12,90,4,0,498" if CONTROL else "North 2,12,90,4,498"
manifest, said = read_table(
    f"name,number,east,north,up,delay_ns\nNorth 1,11,0,0,0,512.5\n{line}\nSouth 1,13,-70,50,0.3,505\n"
)
if manifest is None or said:
    finish(not CONTROL and "3" in said, f"it says: {said}")
place, delay = manifest["positions"][1], manifest["delays"][1] * 1e9
finish(place == [90, 4, 0], f"with no warning, North 2 is at {place} m, and has a delay of {delay:.0f} ns")
