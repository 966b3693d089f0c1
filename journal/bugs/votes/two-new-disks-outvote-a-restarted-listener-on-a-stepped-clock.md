# Two new disks outvote a restarted listener on a stepped clock

- **Found by:** A model, with random steps of clocks, restarts and new disks. 36bdd967 has it too.
- **How it showed:** A clock had stepped by 0.2 s, and was doubted. All workers were killed, and two listeners came back empty. Every later frame was saved at a wrong time. With two listeners, a restart of one and later a new disk for the other did the same.
- **The promise:** An antenna whose clock steps by over 30 ms gives a gap until it is right again.
- **Cause:** A disk notes the delay, but not the break. After a restart the objection has no `broke_at`, so it overrules no belief that was taken on trust. Heads decide, and a tie goes to the believer.
- **Suggested fix:** Note on the disk where the last kept frames ended, and object with that after a restart.
- **Test:** `votes/two_new_disks_outvote_a_restarted_listener_on_a_stepped_clock`.
