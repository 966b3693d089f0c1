# A line of sums with no name became an antenna

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** By a tester's lead: a spreadsheet's last line of totals was read as one more antenna.

**Cause:** Only totals with a label were refused.

**Fix:** A last line is refused if it alone has no name, and its place is the others' sum or mean. Where none has a name, such a line may well be the middle antenna.

**Test:** The table's refusals in `tests/observation/antennas.rs`.

**Cost:** None.
