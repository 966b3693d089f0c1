# Backlogs that don't fit

A backlog of 307 MiB on a branch of seven stages stopped its job as out of memory, beside seven idle workers of 256 MiB. And no
backlog could be larger than memory, whatever disks there were.

## Spreading

Placement keeps a light chain on one thread, and cannot know that a backlog will come. A parked cycle names its full queues, so the
leader moves that branch's spare processes to workers with room, all in one move. It waits 0.4 s first, since memory that was asked back
takes a moment, and acts before the 1 s after which a job is given up.

## Where the disk goes

| option | why not |
| --- | --- |
| a second queue for the writer, with the disk between | every user of a queue's positions (probes, credit, markers, stops) would need to know of two |
| a restart with the channel split in two | a replay inside the 5 s that a deadlock may last |
| **a hole in the one queue** | chosen. Positions keep their meaning, and a read costs one more comparison |

These were weighed on paper; only the last was built.

The queue's weight counts only what is in memory, so the disk looks like one more reader, and credit needs no change. Tokens leave only
when the share is nearly full. A first plan gave the memory back at once, but writing out a full 2 GiB holds the writer for seconds, and then
every token passes through the disk even if the backlog is only a tenth too large.

A chunk counts until the disk has confirmed it. So a refused write loses nothing, and buffers need no budget of their own.

Growth tries memory in every queue of the cycle, then disks, then the sixteenth of memory that it had left for spilling. A queue that already spills goes first, or
each queue of a branch would spill in turn, and each token be written several times.

## Checkpoints wait for it

Saving a spilled backlog would need a restore that spills too, and would hold the reader while gigabytes go to the store. A checkpoint already waits
for readers to reach their markers, so it now waits without limit for a spilled one. A backlog that flows delays it by the time that a token waits. One that stands
for good keeps live input from being freed, and a drain from ending. That is the price, and saving it is the next step if it is ever met.

## What the simulator found

One seed in 25 has such a backlog, with faults timed by the disk's traffic. Twice it caught a job that was out of memory while a queue could still have grown:

- A loan can be overdrawn by a chunk. The next growth in memory asked for that chunk again.
- The memory for returning tokens was added after the share had been fitted to the room, and rounding made it a byte too much.

Both needed a full disk and the last kilobytes of memory.

## Speed

A backlog of 2.5 GiB in 64 KiB tokens, on one worker of 256 MiB, against `dd` with direct I/O writing and then reading as much as passes through the disk. It was the dev profile on a
shared machine with a load of 90 to 240 on 32 cores, so the figures are rough.

| freeing | the job | `dd` |
| --- | --- | --- |
| each chunk as it is read | 15.4, 14.9 s | 9.8, 11.4 s |
| 64 MiB at a time | 11.1, 9.9, 8.8 s | 13.5, 6.4, 6.9 s |

Freeing part of a file waits for all of its reads and writes. The peak resident size was 224 MiB. That is 64% to 121% of the disk's speed, so the goal of 80% is not shown.
