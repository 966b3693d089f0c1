# Many slow delay lines took a worker past its memory

**Found by:** an independent tester (a model).

**How it showed:** With 300 slow delay lines of 20 to 45 KiB each, a worker of 64 MiB had 79 MiB after 330 s, and was still growing.
df82f81 does the same.

**Cause:** Each checkpoint added a piece to each queue's list, and pieces were never joined. The worker and the leader hold several
copies of those lists, which no budget counts.

**Fix:** A queue saves pieces of different checkpoints again as one, while they are under 32 KiB and under four times what came after
them (`worker/kept.rs`). So the lists grow with a backlog's size, and no longer with its age. Pieces of one checkpoint are never
joined, since small staging room or small chunks on a disk would split them again for ever.

**Test:** `tests/bugs/core/many_delay_lines_pass_the_cap.py`, `a_slow_backlog_has_few_pieces_and_is_seldom_written_again`, and the
drill `a_slow_delay_line_keeps_few_objects_of_earlier_checkpoints`.

**Cost:** The tokens of a slow backlog are written several times. The lists are still not charged to the budget.
