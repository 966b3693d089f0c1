# When messages leave

Doing without waits in idle shards [was tried, and lost at full size](own-waits.md#at-full-size-as-measured).

## The problem

On 400 machines a write costs about 150 µs whatever its size, and a bare program was 1.5 times as fast with five blocks in a write as with one.
kahn had four ways to delay a message. The one that mattered gathered only from 48 workers up, only in a busy lane, and outside the simulator. So a
paced night paid for every small write.

The hard part is that an idle shard cannot see why it is idle. If it waits for a clock, more tokens will come, and holding them is free. If it is part
of a loop, none will come until these have gone.

## Options

Only the last was built. The others failed on paper, on the loop that is named.

| rule | what defeats it |
| --- | --- |
| an allowance of writes a second | a loop of one token is held to that allowance |
| hold while a source of the shard waits for its clock | a paced loop runs a whole queue behind, and a packer without a source never gathers |
| hold while other messages join those for the same worker | a hundred loops of one token join each other, and all slow down |
| **each channel learns whether more of its own tokens come while it waits** | chosen (a54e58c) |

The longest wait is 4 ms for each destination in use, and at most a second, so no size of cluster is special. Messages are held after they have used their credit, so to the
detector and to checkpoints the rule is only a slow network.

My first version forgave one vain wait for each good one. A loop of 20 tokens has several good short waits before each vain one, so it never backed off
further, and lost 9% of its time in the unit test.

## Figures

One run each, on 32 virtual cores that were busy with other work. So these are CPU times and counts, and only large differences mean anything.

| test | 82c55b8 | after |
| --- | --- | --- |
| 4 workers each send 20 KiB to 250 others, 9.5 times a second: tokens in a write | 1 | 5.3 |
| the same: cores in lanes and I/O threads, with the polling below | 1.86 | 0.87 |
| one token goes 30,000 times round two workers: writes | 60,035 | 60,018 |
| 8-byte tokens dealt to another worker over 4 ports: M hops a CPU-second | 9.3 | 22.4 |
| over 1,000 ports | 3.7 | 5.9 |

In the first test the readers still sent one credit for each write, because a write was half a window. Windows now widen until they hold eight (1d754a4).

1,000 ports are still nearly four times as dear as 4, where the aim is two. A burst has about two tokens for each port, and each pair pays for a page
and a copy into its message. Leaving tokens in their queue until the message goes should mend that, but the queue would then hold more than its share.

## On 400 machines

The rule passed its unit tests, and failed three ways on the full observation. Each row is one unpaced run. The machines were the same, but their speed
drifts, so only the sizes of the writes are firm.

| rule | writes of a packer's machine | times real time |
| --- | --- | --- |
| as first built | 2,000 a second of 12 kB: one block in each | 0.85 when steady |
| good waits are remembered, and each excuses a harmful one (3a751d6) | | 0.48 |
| every channel always waits; a throwaway experiment | | 0.38 |
| 3a751d6, with [slack for a fork's branches](slack.md#who-gets-it) | 67 kB | 0.85 |
| the longest wait counts only the destinations of like channels (a9f41e0) | | 1.05 to 1.3 when steady |

First, a corner turn runs in fits and starts. A token that comes just after a wait has ended looks like a loop's, so a few hiccups put every channel into back-off.

Second, gathering made the job *slower*, and I first blamed the gathering. But a wait lengthens the lap of every cycle that crosses it, and the dump queues had
too little room for the longer lap.

Third, the verdict's light channels share machines with the corner turn. They took its half second at each of five hops. So destinations are now counted for
the channels between the same two stages.

The wait was then raised from 2 ms a destination to 4 (9067687), since a write still held only about five blocks.

## A machine that fell behind stayed behind

On later clusters of 400 the job ran at 0.4 to 0.8 of real time with no machine full on average. A trace of each shard's waits, once a second, showed all 256 beamformers
waiting for one station for 30 s at a time. Its machine was full, with three times the usual work in its tunnel for the same bytes.

Reading the rule with that in mind found two traps:

- After a second with nothing to send, no destination counted as in use, and every wait was cut to 4 ms. A wait doubled only if a second token came during it, and at a token each
  100 ms none did. A trusted channel never started afresh either.
- That learnt wait also bound a *busy* shard, so a short one was worse than none.

So any stall of a second, such as a restart or a long verdict, could leave a station sending each block by itself for good. That is probably also why jobs "stayed slow after a move". Now a busy
shard always holds for the longest wait, a harmless vain wait is lengthened to three gaps, and a second of silence changes nothing.

| 60 s of sky, unpaced, no balancing, on the same 400 machines | times real time | by tenths, after the first |
| --- | --- | --- |
| before | 0.54 | 0.36 to 1.05 |
| before, with windows and slack for 70% of the budget | 0.88 | 0.72 to 1.56 |
| after | 1.02 | 0.74 to 1.66 |

One run each. The last build also kept slack from one queue of each antenna, and had huge pages up to a larger size; neither came into play at that size. I had first blamed the windows,
which the second row half confirms: they hid the trap's machines for longer.

How much a write costs, on 100 paced workers that each send to all the others:

| longest wait | the median machine's load |
| --- | --- |
| 0.1 s | 0.51 |
| 0.4 s | 0.35 |
| 1 s | 0.32 |
| 0.4 s, with lanes at the tunnel's priority | 0.34 |

## Who reads the sockets

Lanes now poll the sockets themselves, through one `epoll` for the worker, and the last lane to fall idle waits in it. Before, an I/O thread was woken and
then woke the lane. The loop of one token shows this alone, since its writes are the same: **4.76 CPU-seconds before, and 2.15 after.** For a stream of
16 KiB tokens between six workers, two pairs of runs gave 0.67 and 0.65 GB a CPU-second before, and 0.62 and 0.77 after, which shows nothing.

rustls cut each write into system calls of 64 KiB, so its limit is raised for these connections.

## Packing

A kind lists its codecs as constants. The reader's worker may never have made the writer's kind, so a codec that `declare` returned could not be found there.
The shard packs, and not the connection, so that the simulator covers it and a panic fails only the job.

The corner turn's code keeps six bits of each byte, and lists the exceptions. On noise with a deviation of 12, in cache, with AVX2:

| ratio | pack | unpack | checksum, at each end |
| --- | --- | --- | --- |
| 0.764 | 0.087 ns a byte | 0.035 | 0.038 |

Real packets have silent rows too, which take one byte. The checksum makes a lossy codec a failure instead of a wrong answer. A Rice code would give 0.71,
but needs AVX-512 to be as quick. An observation whose workers packed for each other saved the same bytes as 82c55b8.
