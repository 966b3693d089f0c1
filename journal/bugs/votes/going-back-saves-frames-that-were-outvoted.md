# After a store has gone back, frames that were outvoted are saved

- **Found by:** A model, reading 5ca8c3d0.
- **How it showed:** A clock stepped by 0.2 s, and one of three listeners got a new disk. It drafted a second of those frames, was outvoted, and the night saved a gap. After the store had gone back, a job for the same seconds saved that second at a wrong time, with no event for it.
- **Since when:** 36bdd967 has it if the antenna keeps its listeners. 5ca8c3d0 extends it to a forgotten map's listeners, whose time was `lost` before.
- **The promise:** An antenna whose clock steps gives a gap, and a later job reads the same bytes.
- **Cause:** By the code, outvoted drafts stay on their disk, and the refusals that outvoted them are only in memory. The restored log has forgotten the epochs that sealed a gap there, so the blocks are decided again, from the drafts alone.
- **Suggested fix:** Withdraw a listener's draft once a gap has been released in its place. Or, for blocks before a restore, let any disk's seal outweigh drafts.
- **Test:** `votes/going_back_saves_frames_that_were_outvoted`, also with `--same`.
