# What a life waited for on real workers

**The problem.** [Lives](lives.md) were built in the simulator, which has no holders and no gatherers. The first live nights on real
processes (`bench/fleet/rehearse.sh`: TLS, etcd, MinIO, 12 antennas, 16 workers and 8 spares) filled a seat in 20 to 70 ms. Yet two destroyed
machines put beams 7 s behind. All of the rest was spent waiting for the dead machine in other roles.

Figures are the extra lag of the saved beam, in seconds. Each is of one or two runs, on a machine that was overloaded by other work.

| change | kill | freeze | destroyed | two destroyed |
| --- | --- | --- | --- | --- |
| none | 0.4 | 4.1 | 3.3 | 6.9, 7.6 |
| readers wait only until the epoch ends; gathering follows the seat | 0.5 | 3.5 | 3.3 | 3.6 |
| holders greet one whose answer is overdue, with seats replaced after 1.3 s | 0.3 | 2.0, 2.6 | | 3.0, 3.8 |
| the same with 100 workers, and MinIO on a file system of its own | 0.1, 0.3 | 1.8 | | 2.4 |

## Readers

A source's new life has no holder of its own. It asked the second holder, and after "not yet" the owner, each for up to 3 s. Those waits
began after the fault, so they outlasted the change of holders, and could follow each other. Now any call that is overdue also ends with its epoch.

The first version still took 4.3 s in the journal's simulator. The reader saw that the epoch had ended, did not keep what it had read, and asked the dead holder again.

Asking a second holder at once was not built. A read is usually held until its block is released, so most blocks would cross the network twice.

## Holders

Every worker of a live array is a holder, so replacing its seat sooner gains nothing while its antennas wait 3 s. But a holder may keep a call for a second,
and a sync may take longer, so the timeout cannot just be shortened. A greeting waits for nothing.

| option | holders changed after | cost |
| --- | --- | --- |
| a timeout of 3 s | 2.4 to 3.0 s | |
| greet every 0.5 s of a call, and wait 1.2 s | 1.5 to 1.8 s | two more calls a second for each antenna, all night. Commit 48abef3a |
| **greet once a call is 1.1 s old, and wait 1 s** | 1.1 to 2.1 s, by its timers | none while all is well |

The second option failed the drill of disks that are too small, with 59 whole seconds where it wants over 60. That was chance: five seeds gave 38 to 77, and 18 to 97
without the change. The drill passes by its seed, so any change to the traffic may fail it.

The third showed that an owner could advise `give-up` for a dead listener just before it did without that. The advice now waits for the longest that this takes.

## Gatherers

Workers went on offering their output to a gatherer whose seat had a new life. A frozen one held puts up for 3 s, and a dead one cost a store call for each
of its fifty workers until the run ended. Gathering now goes with the seat.

## `status`

With a silent holder it made two surveys of a second each, and both again for a trend. Now there is one, which gives a quarter of a second to a worker that the leader has given up.
A shorter wait for all was not chosen, since a busy holder would then be shown as down. A job that is late, or has had any gap, still takes 2 s for its trend.

## What misled

- The first night never caught up, on one busy core. Linux shares cores among sessions first, and all the workers were in one. The rehearsal now gives each its own.
- A destroyed machine was played by dropping packets to it and killing its worker. Its last packets still told the leader, so seats were filled 3 s too early. It is now stopped instead.
- Freezing one MinIO server of four stopped all puts for the whole 15 s. Cutting it off stopped them for 8 s.
- With 100 workers the store twice stalled for seconds after a fault, with MinIO idle. It shared one loop device with the holders, who were copying blocks. A run with it apart had no stall,
  but the machine was quieter too, so that cause is not proved.

## Not explained

Two destroyed machines twice took a seat's floors with them, in eleven tries among 16 to 100 seats. A worker and its keeper are one pair in 15 at the least of those sizes.
