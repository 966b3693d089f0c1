# A stray quote dropped antennas from a table

**Found by** an independent tester (a model).

**How it showed.** Ditto marks in `notes`, or a note with no closing quote, left four or five of six antennas.

**Cause.** The following lines became part of the note, as CSV has it.

**Fix.** A record is refused if a later line of it looks like an antenna's: three of its cells end in a digit. Other notes of several lines still pass.

**Test.** `a_bad_table_is_refused_by_line_and_cause`, `tests/bugs/science/stray_quote_drops_antennas.py`.
