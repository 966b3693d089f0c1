# What is undecided is on a disk

Frames waited in memory for up to four times the lateness, and died with their listeners. Doubted ones were overwritten with the night, and no job could read them.

**Late frames are written as a version that no owner is told of.** A restart forgets that, so it becomes a draft. If its frames are taken back, a small entry withdraws it.
Mostly the final draft is the same version, so nothing is written twice.

- Setting them aside as doubted lost: a stalled sender's frames would be a gap after every crash.
- The risk is a step back whose right frames come only after the crash. That is the same as their being lost, and other listeners outvote it.

**Frames that wait after a break are set aside** after 0.1 s, and stay doubted at a crash. If they are kept after all they are written twice, and an export leaves them out.

**Each listener copies its doubted frames to their job's folder,** by the second. The name has the checksum, so listeners that heard the same store one object.
Keeping them on the disks lost: a segment has all antennas, so one doubted antenna would pin the whole night. Copying stays within 30 s of what the job has used, so a stopped job's ends.

**A new job reads accepted frames from its own folder.** They are copied there as it is bound, and the log names their index.

- Sealing those blocks again lost: a released block never changes, and the first job's replay must see its gap.
- Reading them from the listeners lost: each has other frames and may be away, so a replay could differ.

**`--remeasure` vouches only for the present clock** (`assembler/spell.rs`). An earlier step can have the very same delay. So a listener accepts frames back to the last step or changed delay, and only once the antenna goes on from them.

## Not done

- Captures keep no doubted frames, and frames over 6 s from the right time are dropped.
- Doubted frames in the store never give way to right ones. A disk that is short can free them before they are copied, some 8 s after they came, with no event.
- A restart of all listeners ends what a later `--remeasure` covers. A listener that is away at `submit` gives the new job nothing.
- Frames that wait for other listeners to check the date are only in memory.
