# The parts of a shard, and where a kind's code runs

## The problem

`Shard` had 153 methods in 23 files, all reaching into two tables by bare `usize`. Two bugs came from nobody owning "when a kind's code
runs". Any thread that opened a shard's mail could reach `sync`, so a sink that used `block_on` panicked on a tokio thread. And a quick stage
that blocked held its lane's lock, which froze every other job there, even after `cancel`.

## The parts (ecd3823)

Each part owns its fields, and the others can index it but not change it. The shard routes between them.

- The checkpoint's part reads nearly everything. It gets a borrowed `Context`, and returns effects that the shard applies. Returning effects
  from the channels too would have put a queue on every token's path, so there the shard calls the next part itself.
- Restoring, saving, syncing and dropping a process became lists that only `Shard::run` works off. So a snapshot now waits for a long firing
  of its shard, where another thread used to take it meanwhile.
- A source's lag called its `due` from the housekeeping alarm, on any thread. The read phase now notes the time that it was given.

That changed the order of events, so the simulator's digests changed. 15,000 seeds passed at the first try.

## The lanes (a54e58c)

| option | verdict |
| --- | --- |
| a thread for each shard | not built. It needs no takeover at all, but `--threads` would bound nothing, and 200 jobs would have 200 heaps |
| **a thread takes a shard out of its lane's schedule** | chosen. That is the shard's lock, and the schedule's own is never held in a kind's code |

A job paced at 100 MB/s for 8 s shared two workers with a job of 64 MiB tokens. Each row adds to the one before. They are single runs, on a
machine that was busy with other work, and much busier for the third.

| change | its time |
| --- | --- |
| none | about a third of its pace |
| long firings go to a side thread, the least served job goes first, and runs take turns on a connection in slices of 512 KiB | 34.6 s |
| a lane reads or writes at most 512 KiB before its shards have a turn | 18.9 s |
| a release build, with windows that widen by themselves | **8.1 s** |

I expected the first change to do it. But lanes had just begun to read their own sockets, and read until the socket was empty, which a 64 MiB
token never lets it be. The parts of the first change were not timed apart.

The side thread lets a shared lane use two cores. Handing the whole lane to a new thread for each long firing would have had no bound.

## Checking what is replayed

A reader that is ahead drops what its restored writer writes again. If that writer walks a `HashMap`, the reader gets half of one order and half
of another, and the totals are wrong with no fault at all.

| option | verdict |
| --- | --- |
| a running checksum at both ends of every channel | not built. At 0.04 ns a byte, for each of four hops, it is well over the 1% allowed, and far more for light stages |
| **sum only what is read between a marker and the reader's snapshot** | chosen. A marker is always ahead of the tokens after it, so the reader knows in time |

The sum is of hashes seeded with each token's index, so it can be split and subtracted. That is what lets a checkpoint be taken in the middle
of a replay: each end saves its part, and the parts always add up to the range between them. A reader that has ended is not checked.

A sink that writes outside the store leaves nothing to compare with. So the checksum of its input goes to the log about every 50 ms (2ba0a69), and is
checked just before the restored sink fires. What it read after the last such record is not covered. Closing that gap would make the sink wait for
the log before every firing. Only users' kinds pay for this.
