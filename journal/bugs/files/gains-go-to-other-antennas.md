# Gains went to other antennas once a line of the table was deleted

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** A table had names and no numbers. After one line was deleted, a night with the earlier scan's gains exited 0, and 27 of 30 baselines and integrations were over 20% off, with weight.

**Cause:** Antennas with no `number` are numbered by their place in the list, and the gain file was matched by number alone.

**Fix:** A number that nobody stated needs the row's name or place to bear it out. A stated one is refused if the name or place is another row's. Matching by name in place of refusing was not chosen: foreign files often have other names, and a refusal says which number to give.
A file whose times descend now gives its latest gains, and not its last row.
Still open: the file does not record `delay_ns`, so a changed delay is not noticed.

**Test:** `tests/bugs/files/gains_go_to_other_antennas_once_a_line_is_deleted.py`.

**Cost:** An array with no numbers, whose antennas have both other names and other places than in the gain file, must now state its numbers.
