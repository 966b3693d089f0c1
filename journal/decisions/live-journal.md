# The journal of live input

Figures are from one 32-core virtual machine with one ext4 disk, while other work kept its load at 60 to 120.
Nothing was measured between machines. Options that are marked as argued were not built.

Spools have since given way to [holders on the workers](holders.md), and the clock described here to [another](antennas-clock.md).

## Who commits

Input must go on with no worker up, so a feeder commits for itself, by appending to a linearizable log.

| log | verdict (argued) |
| --- | --- |
| the cluster's | every feeder would race the leader, and every client would parse the samples' index |
| one for each job | an append is a compare-and-swap of about 1 ms, and 100 captures want 2,000 a second. Every worker would read them all |
| one for each source | 1,200 antennas make 24,000 appends a second; etcd managed 2,500 creates when it was tried |
| **one for each writer's sources** (a lane) | no contention but between twins, and a worker follows only what it reads |

The price is a small log for each job that says which lane has which source. At 20 commits a second, 100 lanes are still
near what one etcd did. A slow log makes a capture's batches larger, not its queue longer, but that scale is untested.

A part is committed only from its source's current end, so overlapping writers need no lease: the loser's bytes are never
named. The test has four feeders that disagree on purpose and are cancelled at random, and three readers that must agree.

## Collecting orphans without losing a sleeper's bytes

A writer stores an object and then commits it. One that crashes in between leaves an orphan, and one that is only paused
looks the same. Deleting by age would let it wake and commit a name with nothing behind it. So an object is named after
the log index at which it was born, a trim seals the indexes that it passes, and a sealed object must be stored again
before it can be committed. Whatever was born before both the seal and the oldest kept object is then garbage, and the
collector needs no list of references. Spools use the same number.

## A backlog

With the pipeline stopped for 12 hours, a lane makes 864,000 commits. Beyond 256, the oldest 128 are folded into a page in
the store, so a snapshot grows by one entry for each 6 s of backlog, and not at all while the pipeline keeps up.

## Gaps that both captures agree on

| option | verdict (argued) |
| --- | --- |
| both commit what they have, in order, and take turns at holes | twice the traffic to the store, and a commit for each lost packet |
| commit around holes, and let the other fill them | the index would have to hold parts out of order |
| **ask the other capture for overdue frames** | one round trip, and only when something is missing |

Safety doesn't rest on the conversation: the log gives each offset to one of them. The one that committed last goes on, and
the other steps in when a stream has stood still for a second.

"Overdue" needs a clock. The machine's date would turn one bad step into hours of committed zeros, and so would the newest
timestamp, given one corrupt packet. The clock is the lower quartile of recent timestamps, and jumps only when three
readings agree.

Two runs of 12 antennas (60 MB/s) for 20 s through two captures and seven spools, with 2% of packets repeated and 2%
reordered. In both, all 12 sinks equalled the sender's record.

| faults | gap bytes |
| --- | --- |
| each capture killed and restarted, one paused for 4 s, the two fullest spools destroyed at once | 0 |
| 5% loss to each address, independently | 2,984,000, of 1.2 GB (5% of 5% is 3,000,000) |

In the second, the captures had used 1.6 and 2.8 s of CPU after 18 s.

A six-antenna observation on MinIO and etcd, captured with 3% loss while two of its three workers and one of four spools
were killed, saved the same bytes in all 269 sinks as the reference executor did from the sender's record.

## Spools against the store

`journal_speed`, one feeder, two runs each. The delay includes up to 50 ms of batching.

| bytes in | log | delay at 60 MB/s: median, p99 | flat out, MB/s | read back, MB/s |
| --- | --- | --- | --- | --- |
| a directory | directory | 42–43, 74–334 ms | 608–791 | 2,207–2,961 |
| three spools | directory | 51–53, 88–102 ms | 290–349 | 836–930 |
| one MinIO | etcd | 46–49, 81–95 ms | 645–703 | 536–560 |
| three spools | etcd | 46–52, 81–172 ms | 315–450 | 735–763 |

On one machine the spools lose: they write three copies to the disk on which the others write one, and this MinIO has no
redundancy and doesn't sync its renames. The figures show only that a spool takes five times the 60 MB/s that it must,
without TLS. That spools add up across machines is still an argument. So the store stays the default.

A lost copy is made again without a commit. Writers, menders and readers all rank the spools by one hash, so a reader whose
named holders are gone finds the new copy next in line, and pages stay immutable.

## Checkpoints on spools

A checkpoint's holders are not recorded. A restore asks the store and then the spools in order of rank, and calls an object
missing only if every spool says so. The leader collects by asking them all, which is two calls to each for a checkpoint.
Same program, two runs each:

| parts go to | 100 kB, one at a time | 16 MB, four at a time, MB/s |
| --- | --- | --- |
| a directory | 1.2–3.9 ms | 944–2,287 |
| one MinIO | 2.8–3.2 ms | 1,136–1,386 |
| three spools (four runs) | 3.3–9.0 ms | 323–362 |

The store won here, and needs no other process to be up for a restore, so spools take checkpoints only when told to. A job
whose checkpoints were only on three spools went through seven power cuts of all four disks, and saved the right bytes.

## What went wrong

- One spool reached 730 MB resident in the run with loss, against under 150 MB for the rest. Nothing bounded the writes that
  queue behind a slow disk, or the threads that serve them. Now it refuses beyond 128 MB, on eight threads.
- After a power cut, the first spool to start took the others for lost and copied its backlog to the store (109 of
  120 MB). Objects from before a start are now left alone for a minute.

## Power cuts and a full disk

The store and the spools each had an ext4 loop device, shut down without flushing while a feeder ran. No acknowledged byte
was lost in 8 cuts with the store alone and 36 with four spools, and the sink equalled the input. Only the last 12
rested on the spools alone, since before them the backlog had been copied to the store. In one more series,
`kahn status` failed after the fourth cut, and its message was not kept. That didn't recur once the mounts had a namespace
of their own, so a stale mount is the suspect, but the cause is not known.

On a full store, acknowledgements stopped with "No space left on device", resumed when space was freed, and the sink
equalled the input.

## A start that is long ago

A capture now starts at its array's `start` unless told otherwise, since any other second gives wrong phases. That made a slow
path matter: a gap advanced by a quarter of a stream's memory for each commit, so catching up on hours outlasted the memory
for new packets, and a year had not been caught up after 30 s. Now the hole before the first packets is one question to the peer,
whose answer is capped, and one gap. Doing so for every hole was simpler, but then antennas whose clocks jumped ahead for half a
second would have turned the rest of the night into a gap for good.
