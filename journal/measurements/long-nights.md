# Two long nights under faults

**Question.** Do memory, files, disks, etcd and lag stay flat through hours of faults, and are the bytes right?

Each night ran once, on a release build of about 1edd21fb. Every machine was a network namespace: workers of one thread and 512 MiB, three members of etcd and one MinIO, with all disks in memory.
The faults came from a shuffled deck: a kill of one worker, of two or of the leader; SIGTERM; a freeze of a worker or of the leader; a worker cut off; a killed member of etcd; etcd or S3 away; and 1% loss of TCP.
Each was set to last up to 15 s. One worker was never killed, so that a leak would show. The scripts were made for the occasion, and are not in `bench/`.

**The mistake** was to run both on the same four cores, with a reference run and for six minutes a third night, while builds took the machine's load to 670. That spoiled the live night's lag, and cut the other short.

## Ninety minutes, live

Six antennas at 320 kS/s and 64 channels went to five workers and two spares, with disks of 600 MB. There were 67 faults. No worker ended by itself, and the job finished within a second of the sky.

The simulated antennas cannot send frames that fit 1,500 bytes, so a relay cut each into eight of 1,032. Every other link had an MTU of 1,500. The relay sent each eight in one segmented call,
so this tries small frames, but not the kernel's cost for single packets.

| median of each quarter | 1 | 2 | 3 | 4 | peak |
| --- | --- | --- | --- | --- | --- |
| the worker that was never killed, MiB | 144 | 95 | 89 | 173 | 286 |
| all workers, MiB | 613 | 775 | 684 | 658 | 1,023 |
| their open files | 377 | 497 | 487 | 436 | 723 |
| the fullest disk, MiB | 284 | 286 | 285 | 287 | 566 |
| etcd's database, MB | 0.8 | 1.7 | 2.0 | 2.0 | 2.0 |
| its keys | 339 | 1,236 | 1,314 | 1,476 | 1,709 |
| one member's memory, MiB | 58 | 102 | 139 | 169 | 183 |
| from a sample to its saved beam, s | 0.89 | 1.13 | 0.98 | 0.82 | 216 |
| the worst of that quarter, s | 191 | 216 | 15.6 | 9.1 | |

**It lost 0.9% of its samples.** While the cores were overrun it fell 216 s behind, and its disks filled. All 184 MB of gaps lie between seconds 1,297 and 1,426, and events give the place of every byte.
It had caught up by itself at second 1,514. The worst lag of the second half came with 13 s without S3.

All 886 MB that it saved, and the beam that `cat --follow` gave, equal those of `kahn reference` with the same gaps.

It left about 30,000 objects. `rm` took 9.3 s, and `cat` of 26 kB of verdicts 0.75 s.

## Nearly twelve hours of sky, unpaced

Three generators at 625 kS/s and 64 channels ran on three workers and two spares, under 49 faults. Time ran out, and it was stopped after 55 minutes, at **11.97 hours** and 8.6 GB.

| median of each quarter | 1 | 2 | 3 | 4 | peak |
| --- | --- | --- | --- | --- | --- |
| the worker that was never killed, MiB | 118 | 111 | 132 | 105 | 177 |
| all workers, MiB | 362 | 390 | 410 | 406 | 516 |
| their open files | 165 | 162 | 169 | 165 | 187 |
| etcd's database, MB | 1.0 | 1.3 | 1.3 | 1.3 | 1.3 |
| one member's memory, MiB | 63 | 98 | 133 | 167 | 187 |

Its sinks equal those of `--reference` for the full twelve hours, up to the last of 1,071 integrations, which the stop cut short. The last verdict and the last 32 bytes of candidates differ too. A reference with the same stop was not run, so that end is unchecked.

| | d23b0ef, with one kill | now | goal |
| --- | --- | --- | --- |
| objects of output | 94,607 | about 26,000 | |
| `rm` | 54 s | 8.0 s | a fifth: met, though on four cores against two |
| `cat` of 411 kB of verdicts | 31 s | 3.3, 3.6 and 3.2 s, on shared cores | 2 s: **missed** |

## What is not settled

- **etcd's own memory rose steadily in both,** though its database did not. The guess is still its Raft log, which it trims only after 100,000 entries. Neither run showed it level off.
- **etcd's keys still rose in the live night.** Each station's and listener's log is trimmed every 256 records, which should bound them. That was not seen.
- **Single frames lost under 1% loss.** An earlier night had three gaps of one frame. Chance can explain that: while one of three listeners is down, an antenna of 160 frames a second loses a frame to both others every minute (reckoned).
  A third night recorded which listeners got each frame, to prove it. It starved and fell minutes behind, with many gaps of frames that had reached a listener's machine, so it proves nothing. Its disks were full.
  [Three later nights](gaps-under-packet-loss.md) account for every gap.
- **etcd's 620 reads a second at full size.** By the code, leases make 100. Each worker that puts objects also asks for the newest mark every 2 s, at two ranges, which is up to 400 more. That was not traced.
