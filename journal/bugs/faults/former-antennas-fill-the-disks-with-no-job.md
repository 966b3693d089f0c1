# Each antenna that a worker once held keeps a piece of its disk for good

Found by a tester (a model).

**How it showed.** New maps put other antennas in the place of some, with no job and no fault. After 17 such maps no segment has ever been freed, and each disk is "full of samples that jobs keep".
A night that begins then is all zeros. `status` shows `kept_bytes` 0, and nearly all of the disks as free. Its `seconds_left` is a fifth of the control's.

**Promise.** Samples that no job keeps "stay until their room is needed" (`docs/live.md`). "Memory and space stay flat" (`docs/promises.md`).

**Cause.** The segments that stay are on the disks. The rest was read. `State::next_to_free` spares the segments around the last release of each epoch that `Shelf::held_in` names.
That lasts until the epoch is fenced on this machine, and `resign` fences only an epoch that it *owns*. So a follower keeps one or two segments for each moment at which an antenna left the map, until it restarts.
A disk has 32 segments, or more from 8 GiB on. `stations_held` counts those antennas too, which shortens `seconds_left` and the wait for a listener.

By reading, each such antenna also keeps its 12 cached blocks in memory. A stand-in that was relieved freed its segments, in the one run that looked.

**Fix.** Only the stations of the map spare a segment or count in `stations_held`. A station that is no longer heard drops its cache.

**Test.** `faults/former_antennas_fill_the_disks_with_no_job`.
