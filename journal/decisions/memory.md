# Keeping a worker under its cap

All figures are from `bench/memory.py`, on a 32-core machine that other work kept at a load of 50 to 100, so times are
rough. "Before" is 817faf6, where a static budget was the only guard and the end-to-end cases all passed.

## What broke

| Scene | Before | After | Cause |
| --- | --- | --- | --- |
| `largest-65536`, 2 GiB | peak 2,468 MiB | 1,878 | padding for alignment |
| `holes-65536-1024` | peak 1,449 MiB | 993 | pinned pages |
| `threads-8-64` | peak 74 MiB | 60 | probably free memory kept until a timer ran out |
| `half-1000`, `-1032`, `-70000`, and any with 32 threads, on 64 MiB | out of memory | finish | a budget of 33 MiB, less 1 MiB a thread |
| `beside-stated-64`, `beside-a-loop-64` | out of memory | finish | the same, and unproved grants of up to 3/4 and 1/5 of it |
| `jobs-at-once`, `jobs-in-turn` | one job out of memory | both finish | no notion of taking turns |
| an idle worker of 2 GiB | 23 MB; 37 after a job | 11; 14 | huge pages, and start-up code |

## The allocator

**Alignment.** Tokens are aligned to 64. mimalloc 3 serves that by adding 63 bytes, so 64 KiB tokens took 80 KiB blocks,
six to a 512 KiB page. Without huge pages the padding is never touched, which is why workers under 1 GiB hid it. Plain
blocks of those sizes are aligned anyway, so the allocator asks for one and checks.

**When to give memory back.** mimalloc's timer purges after a second. That was too late for the cap, since a thread
fills gigabytes a second, and too early for speed: in the full-size observation, clearing pages again took 15 to 18% of
the CPU. Reading the resident size on a timer has the first fault too. So the allocator counts bytes, and reads the size
when half of the headroom could have gone. Far from the cap that is one read for hundreds of MB.

**Pinned pages.** If a filter keeps every sixth token of a backlog, the budget sees a sixth and the pages all stay.
Copying deep queues into pages of their own would rule that out, at two copies of every sample in the observation's
verdict queues; that was not built. Instead, a worker that is near its cap after purging stops its threads and
reallocates every queued token. The `holes` scenes, which include it, take 0.3 to 1 s with little else running. At first one thread
moved the tokens of all. With two threads that reached 135 MiB of 128 in 18 of 24 runs: mimalloc leaves a page that
another thread owns for its owner to free, and the owner was asleep. Now each moves its own.

**Huge pages.** Turning them off when the worker started was too late: the first allocations had already made 6 MB of
them. And the kernel's collapsing swelled an idle worker from 28 to 40 MB of data in ten seconds. They are now off from
the first allocation, and on only while a worker of 1 GiB or more has runs, and is between 32 MiB and half full.

**The program's own pages** are 15 to 17 MB, a quarter of the smallest worker. Dropping them near the cap leaves 10 to
13 MB; I had guessed 7. With 11 MiB set aside, a brim-full 64 MiB worker on S3 reached 65.8 during a checkpoint. It
reached 63.1 with 12 MiB, less staging, and short tokens charged for their second copy. That margin is thin.

## Who may have the budget

A fast writer fills any grant, and what it has written cannot be taken back. So the half that is promised holds only if
everything unproved, together, fits in the rest: starting capacities, stated ones, unclaimed cycles and the overshoot of
a fourfold step. They share one pool, and past it a step is a sixth. That costs detections: `turns` went from 53 growths
to about 100, of 2 ms each.

Cutting a stated capacity down would have made `grow` events below what the user stated, so those steps stop at the
stated capacity and are not reported.

**Crumbs.** When another pipeline ended, its few KB let a parked 220 MiB queue grow by a token, with a `stalled_ms` of
5,153, and the job ran out of memory all the same. A queue of 16 MiB or more that has waited 2 s now needs room for a
sixteenth of itself. With the rule applied to queues of any size, 1 of 80,000 simulated seeds broke a promise for it. The
simulator's tight budgets are too small to reach it as it stands, so only the `resume` scene covers it.

**Two jobs.** Both can fill half and park. The first to be confirmed rolls back and waits, and every release restarts
the others' confirmation, or the second would be declared out of memory just as room appeared.

## Wrong guesses

- A checkpoint of 64 MiB tokens seemed to hang after three pieces. It had finished: its marker was cut while the backlog
  was still filling, and the next one was being patient.
- `overshoot` first failed because its network really did need an endless backlog.
- Windows were sized within the discretionary part, so it seemed that they were counted in it. They were only reserved, and unclaimed
  growth could take the whole part again. That hardly mattered at 512 KiB each. Once a busy channel could have 16 MiB, 14 of them could hold
  232 MiB of a 2 GiB worker, and leave 1,076 MiB for a backlog of 1,024 with its rounding. A review found it; no run had met it.

## The cap in recovery

Four workers of 64 MiB held six backlogs while three of them were killed in rounds. The survivor reached 76 to 88 MiB, and stayed over its
cap for half a minute. Counting live bytes in the allocator showed that the budget was right (45 MiB live, 46 reserved), but that 23 MiB
more were resident, against 7 before the first restore.

| tried | highest resident size, MiB, in two runs |
| --- | --- |
| nothing | 76, 84 |
| giving back the unused tail of each of a thread's pages, with `madvise` (not kept) | 83.5, 87.8 |
| that, and threads for blocking calls end after 5 ms idle | 64.3, 64.2 |
| that, and they end at once | 63.4, 61.1 |
| they end after 1 ms; every thread purges near the cap; the program's constants are dropped with its code | 62.7, 60.9 |

I had guessed that new 4 MiB pages were being laid over dirty memory, and wrote the `unsafe` code for that first. The cause was tokio's
pool for blocking calls. Each of its threads owns the pages of what it has read, only the owner can free them, and a checkpoint four times
a second kept every thread from ever reaching its ten idle seconds. Four more shapes (8, 1,032 and 70,000-byte tokens; two and four
threads) then peaked at 60.9 to 62.1.

## Reserved and never touched

`kahn observe --workers 1` stopped as out of memory with 1,261 MiB resident of 2,048, though it finishes in about 1,700. Its 32 threads
each reserve 32 MiB of scratch that most never touch. A token that a fork shares is reserved in each queue, and every queue reserves for a
firing's reads and writes even if depth-first scheduling keeps it empty.

| option | verdict |
| --- | --- |
| Make each reservation exact | Not built. What is touched depends on the schedule, so there is always another case |
| Reserve nothing, and go by the resident size alone | Not built. No promise would be left: a job could only be stopped once it was at the cap, with no cycle to report |
| Keep the reservations, and let a *needed* growth overdraw them by what is measured unused | Chosen |

A worker that is over half reserved reads its resident size every 20 ms, and that sets an allowance. A job whose reservations don't fit at
all may start overdrawn too, if it has workers of some size to itself and its states fit. The price is that an untouched reservation may be
touched later. The allocator's gauge then stops the run that overdrew, before the cap, and it is out of memory without a cycle. A job that
never overdraws is never stopped that way. The same command now finishes, with a peak of 1,774 MiB.

With `--threads 4` it still stopped, even on 2,176 MiB. The 48 dump queues grew by a fifth at a time, the first to grow were filled, and the last found no room: 1,727 MiB had been
granted, up to 41 to one queue. A step is now also held to half of each like queue's part of what is free. That run then finished, with 1,287 MiB granted, at most 30 to one, and a peak
of 1.85 GiB. One run each. On 2 GiB it stops either way, since that peak is above the budget.

## A restore beside another job

Restores and saves share one allowance for bytes on their way from or to the store. In seed 90469816 on 5e600a4, one job's restore took 10 s,
and a sink of another saved nothing meanwhile and gave no reason; in 90982292 it probably held up a checkpoint, and so a channel. Room comes back on the
worker's own thread, where the restore took it before any shard had been told. That held for any size of allowance, not only the simulator's one byte.

Limiting a restore to half would slow every recovery, though most have the worker to themselves. So a restore may still have all of it, but
counts for at most half against saving. The two can then pass the allowance by an eightieth of `--memory`, which the allocator's slack covers.

## The program's own pages

With its budget full, a worker of 64 MiB holds 51 to 54 MiB of data. It dropped the program's pages, took them to come back to 9 MiB, and
reached 65.1 to 66.9 in most runs of a job that kept losing workers. Sampled every 20 ms, they came back to 13 MiB at once and 16 within two seconds,
because one fault maps a whole large piece of the file's cache.

Purging earlier and looking every 20 ms still gave 66.3 to 66.9. Splitting the mapping into stripes of 64 KiB gave 63.3, 63.3 and 64.3, and
also dropping pages from half of the former size gave 63.7, 64.0 and 64.8. So on a busy machine the smallest worker can still pass its cap by about 1%.
A smaller budget was not tried: it would break the promise of half of the memory for a backlog.
