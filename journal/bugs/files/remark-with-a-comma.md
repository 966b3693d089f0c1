# A remark with a comma refused a table

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** `# moved in May, after the flood` between two antennas was refused. A remark at a line's end became part of the name in the last column.

**Cause:** A remark had to be the only cell of its line.

**Fix:** A line that starts with `#` is a remark unless three of its cells look like numbers, when it may be an antenna and is refused as before. In the last column, ` # ` starts a remark; `dish #3` is still a name.

**Test:** `tests/bugs/files/remark_with_a_comma_refuses_a_table.py`.

**Cost:** None.
