# One new disk, as a lone antenna's clock steps back, has its frames saved

- **Found by:** A model, with random steps of clocks, restarts and new disks. 36bdd967 has it too.
- **How it showed:** One of three listeners restarted with an empty disk 0.05 to 0.3 s before a lone antenna's clock went back by 0.2 s. Every later frame was saved at a wrong time, with no event, though two listeners ran throughout. With five antennas it was a gap.
- **The promise:** An antenna whose clock steps by over 30 ms gives a gap until it is right again.
- **Cause:** Not traced. By the code, the newcomer's first frames claim a time before the others' break. So its belief passes for one that went on across that break (`answers` in `holder/vote.rs`), and the others adopt it.
- **Suggested fix:** Compare a belief's beginning with a break by when each was heard, and not by the time that the frames claim.
- **Test:** `votes/_new_disk_as_a_lone_clock_steps_back_has_it_saved`, which needs a race.
