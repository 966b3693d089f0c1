# Making every light stage quick

## The problem

`add` made 100 M hops a CPU-second on 8-byte tokens, and `map` 12. Only `add` had `EDITS_IN_PLACE`, and a [relay](relay.md) for long tokens.

## What it was

I expected the queue's bookkeeping. The profile had most samples on a few 16-byte loads. A token was 80 bytes, with room for 64 inline. It was written in
words and then moved in wider pieces, and the processor cannot forward such stores, so it stalled several times in each hop. Long tokens paid too, since their
pointer was moved in the same way.

## Changes

Ten stages in one shard, in M hops a CPU-second: the best of three, on a busy machine whose speed drifted twofold. The first row already lacks the relay. Each adds to the one before.

| change | `map` | `filter` | `slice` | `zip` | `merge` | `switch` | `map`, 64 B |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 12 to 17 | 9 to 10 | 10 to 12 | 9 to 14 | 7 to 12 | 8 to 13 | 11 to 18 |
| a token is a tag and one word, and longer ones have one allocation | 40 | 35 | 23 | 23 | 15 | 19 | 18 |
| reads within a run are only counted (1bd2fbc has both) | 60 | 50 | 50 | 48 | 27 | 31 | 21 |

`add` made 102 to 112 before. So four kinds are within a factor of three of it, and `merge` and `switch` are near four; `merge` spends its time in its own heap.
The `switch` column counts its `fork` and a `repeat` too.

Tokens of 9 to 64 bytes now need an allocation, which took back most of their gain. Keeping two spare blocks for each thread gave `map` 25, 27 and 16 at 64 B, by turns
with 19, 13 and 10 without them, and 15, 15 and 11 before. At 4 KiB every build swung between 3 and 12 from run to run, so nothing is established there.

## What is left of `EDITS_IN_PLACE`

| part | with it | without | verdict |
| --- | --- | --- | --- |
| editing a page of 8-byte tokens | 141 | about as `map`, 60 | kept |
| of 64-byte tokens | 104 | about as `map`, 21 | kept |
| passing a long token on without a firing, at 4 KiB | 9.9 | 10.5 | deleted |
| the relay | 1.2 to 1.35 times, by its own journal | | deleted (ecd3823): it was a third way to fire, for one kind. Its loss was [timed only later](#on-an-idle-machine) |

The rule that put off a [writer with many outputs](scatterers.md) went too, since the [flush rule](flush.md) now merges its crumbs.

## On an idle machine

`bench/chains.py chains --kind K --size S --tokens T` ran 15,000 stages on 16 cores of an idle Zen 3. The commits ran by turns, with the later one's script. Figures are M hops/s, in the runs' order.

| kind, size, tokens | 82c55b8 | 53d61c2 | ratio of the medians |
| --- | --- | --- | --- |
| `map`, 64 B, 50,000 | 246, 238, 251 | 301, 290, 242 | 1.18 |
| `map`, 4 KiB, 12,000 | 75.3, 71.7, 75.8 | 83.3, 78.0, 68.2 | 1.04 |
| `add`, 64 B, 300,000 | 1,506, 1,326, 1,449 | 687, 706, 718 | 0.49 |
| `add`, 4 KiB, 25,000 | 187, 189, 160 | 104, 109, 100 | 0.56 |

So at these sizes `add` lost half its speed, and `map` gained little: its ranges overlap. The single shard on a busy machine had shown no such loss. Tokens of 8 bytes were not run here.

The causes were not isolated. At 64 B the likely one is that a token is no longer stored inline. At 4 KiB it is the relay's removal: `add` had gone from 70 to 128 between 8dafb5f and
5e600a4, which is the same ratio. Running this benchmark on either side of 1bd2fbc and of ecd3823 would tell.

## Leases, and the return of the relay

Both guesses above were partly wrong. These are M hops a CPU-second for 15,000 stages on 16 threads of an idle Zen 3. The middle rows are single runs, the third under `perf`.

| build | `add`, 64 B | `add`, 4 KiB | `map`, 64 B | `map`, 4 KiB |
| --- | --- | --- | --- | --- |
| 82c55b8 | 86 | 9.9 | 15 | 4.6 |
| leases, spare buffers, a chain keeps its thread (0dadd17, ec6e168) | 49 | 8.0 | 42 | 6.8 |
| no false sharing (dc12300), segments and inputs built in place (25b4f9f) | 41 | 7.7 | | 5.9 |
| a page moves behind a full one; the relay (1c9cedc) | 141 | 11.3 | 38 | 6.9 |

- **Leases** are the one path for every kind: during a burst a port holds a pointer into its queue's page, and the queue's counts catch up once. With spare buffers they took
  8-byte `map` from 27 to 48 on a busy Zen 5. The three parts of 0dadd17 were not timed apart.
- **`add` at 64 B** had not lost by tokens' allocation. One thread with 94 chains made 149, but with 1,500 chains 58% of the samples were in `memmove`. The second page of a
  burst found the next queue not empty, and was copied twice. A page now moves behind a full one too.
- **False sharing** of the lanes' notes of the current process was my guess for the loss on many threads. Mending it showed no gain.
- **`add` at 4 KiB** did need the relay. Passing long tokens on without a firing was not enough, and the additions alone would have allowed only about 14.6.
- **Stalls again.** A segment and a firing's input were written in words and moved in 16-byte pieces: over a third of the samples in the firing loops of `add` and `switch`. Mending that took `switch`
  from 21 to 33 on a busy machine. The compiler had also joined three fixed-size copies into one call of `memcpy`, until they went through numbers.
- **1,000 ports** cost five times as much as four. Each port gets about two tokens in a burst, and pays for a page, a lease and a send. Putting the sends off was not tried.

## Small loops

A loop of one token through nine stages took five times the CPU on four threads as on one. Placement priced a crossing at 40 ns a token, which is true only in a burst. A
channel on a loop now also costs a wake-up, divided by the loop's initial tokens (1d754a4). The loop then took 0.47 CPU-seconds on one thread, and 0.52 on four.
Three later pairs gave 0.39 to 0.45 s of wall time on one thread, and 0.42 to 0.58 on four. What the small remainder goes on was not looked for.

## Many slow jobs

200 jobs of 100 tokens a second were not dear in their shards, which took 0.3 cores. Each put its output 50 times a second and took four checkpoints a second: 8,000 to 10,000
files a second in all. A worker's runs now share its rate of puts, and checkpoints come 20 ms apart for each job. That left 360 files a second, and 1.2 to 1.7 cores where the build before took
3.2. With the store in memory, 82c55b8 took 1.4 on the same machine. Half of what was left was the worker's main thread, which looks at every job for each batch of output. It now rests
while only output arrives, and one run then took 0.99 cores.
