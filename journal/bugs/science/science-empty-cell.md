# An empty cell made an antenna a generator

**Found by** an independent tester (a model).

**How it showed.** A table's line with no `recording` gave simulated samples beside real ones, and turned `wideband` off for all, with no note.

**Cause.** An antenna with no input is a generator, in a table as in a list.

**Fix.** If other lines have a recording or a sender, such a line is refused, unless the array file has an `input` for it.

**Test.** `a_bad_table_is_refused_by_line_and_cause`.
