# What a full disk does

**Problem.** A job frees a disk only by reading on, and reads only what three disks have. So a full disk took the two minutes after the oldest checkpoint, whatever its size, and then nothing.
That passed `--disk-size`, and stopped a job whose two checkpoints span more than that.

**Chosen.** A holder tells the owner what room it has, and the owner seals only what fits. The rest waits, which costs nothing while any listener keeps new samples.
Once none does, and a reader waits too, the blocks that don't fit become gaps. On a disk with no room a silence is recorded by an epoch, and not block by block.

One run each, side by side: three antennas, integrations of 80 s, disks of 40, 44 and 70 MB, at 0.34 MB/s.

| | d23b0ef | now |
| --- | --- | --- |
| the smallest disk's files, at most | 40.8 MB | 39.1 MB |
| nothing, or almost nothing, released for | about 250 s | about 40 s |
| gaps in 400 s | 204 s | 129 s |

The old stand was not for good, as had been thought: it ended after two checkpoints that had each waited their longest, 120 s.

| rejected | why |
| --- | --- |
| Size the reserve from the map, and refuse smaller disks | Disks of half a minute work today, and no reserve suits every job |
| Refuse at the size, and do no more | An earlier trial: stuck for good in 16 of 20 seeds |
| A gap as soon as one disk is full | It would lose what the other two keep through an outage of the store |
| Let the holder refuse a seal, and then seal a gap | Two disks may have sealed the samples in that epoch. One that came back old would change a released block |
| Replace the full holder by a spare | Not built. It would shorten the wait in a large cluster, but floods the log with epochs when all are full |

**What failed.** "No listener keeps new samples" first went by who knew the time. Seed 53 then made a gap beside an empty disk whose listener had just restarted. It goes by the map now.
The new timing also made seed 190 find an older bug: a holder that had just told its tail still counted as silent, and was not asked for its frames.

**Left.** Records of gaps are always written. They have the room of 16 blocks of each antenna, which in the simulation, where a record is larger than a block, they can pass.
A trace of disks of 20, 25 and 30 s shows which: the smallest records a gap for each of the 64 blocks that only the larger ones had drafted, and ends 4,000 bytes over. It writes nothing
after that, since epochs record the silence. At 5 MB/s an antenna, its room is by reckoning that of 125,000 records, so the other disks must hold 3.5 hours more.
Recording those gaps by an epoch too was not built. It would be a second way to give up drafted samples, in steps of 10 s or more, to save 64 bytes for each block of 500 kB.
