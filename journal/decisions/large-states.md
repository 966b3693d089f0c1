# Large states, and errors that pass

## Problem

A stage with a state of 520 MiB, of which 400 bytes changed, wrote all of it every 28 s, and output stalled for up to 4.7 s, in other jobs too. There were three
stalls in one. The lane serialized the state. The piece then overdrew the worker's staging room tenfold, so no output was staged until the store had it.
And output is reported in order, behind that put.

## Choices

**Another thread serializes.** The process leaves its shard, as in a long firing, but the shard goes on. It cannot fire meanwhile, so its positions are recorded
when it is back. `fork` would pause it less, but is not safe in a program with threads and users' libraries. Asking for `State: Clone` would break every kind.

**The copy is not staged.** Each shard already reserves one copy of its largest state. So a worker has one such copy at a time, and its objects go beside the others.

**Chunks end where their contents say.** Postcard's integers vary in length, and a map grows in the middle, so fixed blocks would all shift. FastCDC and BLAKE3 run on a
thread after the process has its state back. A quicker hash was not used, since keys may come from outside, and a collision is a wrong answer.

**No new format.** A manifest simply has several lines for the snapshot, which may name objects of the last committed checkpoint, as lines of tokens already could. An object
that is under half alive is not used again, so the store holds at most about twice the state. A new run writes everything once.

**A declaration is a reservation, and no longer a limit.** So the only limit is `--memory`, and raising that never needed a new job.

**A temporary error restarts the run.** Repeating only the firing would keep other branches going. But the firing has used its input and may have half changed the
state, and a sink that reconnects has lost the transaction that it had open. Only a replay from the last `sync` is right in every case.

**Unmarked errors, after a silent loss.** "Database is locked" came from kahn's own doing: it had started a second instance beside a paused one. A stage's author
cannot be expected to foresee that, so for two minutes after such a loss any error of a sink is retried.

## What went wrong

The first keyed job failed with 1.2 GB resident on a worker of 4 GiB. Each process that was far past its declaration kept three times its size, to double in. They
take turns at that, so now only the worker's largest does.

## Measurements

Single runs in the dev profile, on 32 cores that other work kept at a load of 60 to 100, so the pauses are upper bounds.

| job | result |
| --- | --- |
| the stage of 520 MiB, for 40 s, on a worker of 1,200 MiB | peak 1,075 MiB. Its own output paused five times: 0.5 to 1.5 s, and once 3.5 s, probably for the first checkpoint, which also reads the state back |
| 8 MiB of floats, of which 100 change | 8.4 MB for the first checkpoint, and 50 kB for the seventeenth |
| `examples/medians` with `tokens = 80000`: 2.6 GB in eight states that declare 16 MiB. Four workers of 4 GiB, and the fullest killed with no spare | the reference's bytes. The others peaked at 2,883, 2,605 and 601 MiB |
| a SQLite sink with an open transaction, its worker paused for 12 s | one `stall`, and the right sum |

In a profile of the keyed job, finding the chunks' ends took 18% of the CPU, hashing 7% and serializing 6%.

## Not done

- A process pauses for as long as serde takes, which for maps and integers is several times a plain copy. Those that wait for its tokens wait too.
- A worker that has no room fails the job, even if another has some.
- A light checkpoint copies a large state whole.
