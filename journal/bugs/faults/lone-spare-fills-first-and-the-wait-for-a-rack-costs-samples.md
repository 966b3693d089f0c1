# A lone spare fills first, and the wait for a paused rack costs every antenna samples

Found by a tester (a model).

**How it showed.** Three racks of three workers listen to nine antennas, and the only spare is in a fourth. All disks are alike. One rack is paused, and the others miss one packet, so the night waits.
The spare stands in for all nine antennas, and its disk is full after 15 s, when the listeners' are half full. The wait then goes on until theirs are full too.
From 16 s on, seconds of every antenna become zeros, though two listeners have them on disk. The night keeps losing samples while the rack is away. With the spare inside a rack, only that packet is lost.
A night of 30 s often stayed `paused` on that disk instead, for as long as was watched. It keeps no later samples, so its listeners never fill.

**Promise.** "The wait ends by itself, with a `gap` event, just before it would cost newer samples" (`docs/live.md`). Antennas "lose no frame that a listener heard, when [...] a listener is paused or cut off" (`docs/promises.md`).

**Cause.** The stalls name the spare's disk. The rest was read.

- `Holder::choose` sorts stand-ins by failure domain alone, so [all antennas pick the same one](one-spare-stands-in-for-a-whole-rack-and-passes-its-memory.md).
- `blocks_to_spare` looks only at listeners' disks, so the deadline comes after the stand-in is full. The awaited block can then not be sealed, and the job frees nothing.
- A full holder is not replaced, as `a_spare_replaces_a_holder_whose_disk_is_too_small` shows. Once no listener keeps new samples, `Owner::round` seals gaps over what that holder has no room for.

**Fix.** [A full holder is replaced](../holders/full-holder-is-not-replaced.md) by any worker that has room. Stand-ins are still first chosen by their domain alone.

**Test.** `faults/lone_spare_fills_first_and_the_wait_for_a_rack_costs_samples`.

**Still open** at times. With up to four runs on two cores, the script lost 20 to 570 frames in 3 of 17 runs of fbd7538b, and in 6 of 17 of 6b6d6858. In the one log that was read, the full spare's stations all moved at once,
three of them to one listener and three to another. Those two were full 3 s later, while the night still waited.

**Tried, and left out.** A stand-in copies the past at twice the pace of the sky, which uses up the margin that the deadline counts on. So a listener was made to copy no history once only that margin was left.
With four runs on two shared cores, the script then failed in 14 of 32 runs, against 15 of 32 without it, and mostly lost thousands of frames. That shows no clear gain, and probably has another cause.
With two cores for each run, both builds passed 16 of 16.

**Since [holders settle](../../decisions/holders-settle.md),** it is no better. With four runs on two shared cores it failed in 3 of 6, against 1 of 6 for 68b224c4 beside them. With two cores to itself it passed 3 of 3.
In one log, a listener took three of the spare's antennas, and was full 6 s later. Its disk then holds 25 s, and the margin is a third of that, in which the job must catch up and take two checkpoints. Stand-ins are now shuffled, where their list was only rotated.
