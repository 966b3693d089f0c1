# A line that lacked a cell moved an antenna

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** Under `name,number,east,north,up,delay_ns`, a line with five cells put its antenna 498 m up, with no delay and no warning.

**Cause:** Missing cells were taken for empty ones at the line's end. Nothing tells which cell is missing.

**Fix:** A line needs a cell in every column but a last `notes`. A last line that starts with `Total:`, `Average` or `Mean` is refused as one with `Total` was.

**Test:** `tests/bugs/files/line_that_lacks_a_cell_moves_an_antenna.py`.

**Cost:** A typed table that leaves out empty cells at the ends of lines must gain their commas. Spreadsheets write them.
