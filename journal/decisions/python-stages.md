# Stages in Python

## Problem

A NumPy stage could be had only by saving every voltage and reading it back. It should recover as a Rust kind does, harm no other job,
and cost under 10% over a plain loop on tokens of 512 KiB. The runtime must build without Python.

## Where Python runs

| option | why not, or why |
| --- | --- |
| in the worker, through PyO3 | A segmentation fault or a leak takes every job down, threads share one lock, and the binary needs one version of Python |
| a child for each process | 128 flaggers on one machine would take 4 GB, and 0.3 s each to start |
| **a child for each job and thread** | Those processes take turns anyway, and fail together. It is exactly what `scratch_bytes` already reserves |

These were reasoned, not built. The kind is an ordinary `Kind`. Reads happen in Rust, so the detector and the checkpoints needed no change:
each reply says which inputs the next firing reads. Running a Python `read` again after every wait, as a Rust kind does, would have cost a round
trip for each token. The state stays in Python, and serializing the Rust state fetches it.

The runtime gained two things. A `Scope` says which processes are opened together, and ends with their run, which is how a hung child is killed.
An `Environment` lists what a job needs and a worker has, in the existing map of fingerprints, so no message or stored format changed.

- **Memory** is watched, not limited. `RLIMIT_DATA` counts pages that are never touched, such as OpenBLAS's buffers. Looking every 10 ms,
  a stage that filled 2 GiB at once was killed at 139 MiB, with 128 declared. Opening the files in `/proc` each time took 4% of a core, so they stay open.
- **A child must die with its worker.** The kernel's signal for that follows the starting thread, and lanes get new threads. It also needs
  `fork`, which copies the worker's page tables. A shell that waits on a pipe and then kills its group needs neither.
- **A job can run programs only where the operator allows it.** Otherwise an upgrade would have given every member of a store a shell on every worker.

## The cost of a firing

`bench/python_stages.py`. All machines were virtual and shared.

| µs a token, on one thread | loop | kahn | Bytewax 0.21 |
| --- | --- | --- | --- |
| *first version, on a machine of its own* | | | |
| `negate` | 22 | 342 | 82 |
| `spectrum` | 902 | 1,610 | 1,172 |
| `flag` | 2,912 | 3,813 | 3,162 |
| `flag`, on four threads | 3,496 | 3,903 | 3,906 |
| `spectrum`, on four threads | 1,212 | 2,366 | 2,371 |
| *held on one core, beside other work at a load of 60 to 265* | | | |
| `negate`, two runs | 16, 15 | 109, 130 | 64, 62 |
| `spectrum` | 1,146 | 2,206 | 1,981 |
| `flag`, two runs | 3,183, 2,463 | 3,033, 3,415 | 3,085, 3,213 |

**The 10% is not shown.** Today's version was 19% over the loop on `flag` at a load of 67, and has not run on a quiet machine. A profile of `flag` under load
had 74% of its samples in NumPy, against 96% in the loop and 83% in Bytewax, which has no recovery in this benchmark. Of the rest, the interpreter had 8%,
the copies 4%, the kernel 4%, the runtime 2%, and the command that shows progress 4%. The first version did 3.9 times as much of `flag` on four threads as on one,
and 2.7 times as much of `spectrum`.

The first version took 34 µs a firing in Python when timed alone, so I expected about 100 µs in all. It was 700 to 900 µs with a real function.
The function leaves nothing of the interpreter in the cache. And the kernel wakes each side on another, idle core, which must itself be woken, and
must then fetch the tokens. On one core the empty firing took 186 µs in place of 342.

The path in Python now remembers its last request, reply and views. I also held a thread and its Python on one core, but for one firing in each
100 ms (6a3a413). Side by side at a load of 67, that took the empty firing from 190 to 117 µs, left `spectrum` much the same (2,450 and 2,284), and
made `flag` slower, from 3,384 to 4,293 µs, since neither side can leave a busy core. In the history check a replay also took 9 s, which broke the promise of
15 s. So it is gone. It may still win on a quiet machine.

Three copies of a token remain: in, out of the stage's array, and back. Batching or running ahead would not help, since a reader runs as soon as
it has one token, and its queue is then empty.

Inputs are views of shared memory, which the next firing overwrites. A stage that kept one in its state would go wrong silently. A count of
references shows that after each firing; the state is then pickled and restored once, and the stage gets copies from there on.

## Unlike workers

Checking files on each worker would tell unlike code apart, but sending the code makes it alike, and works from a notebook. cloudpickle does that, with
three changes:

- It names each class at random, so a script could not resume its own job. The name is now a checksum of the whole pickle. The class's own name would not do:
  two classes from one factory would become one in a shared interpreter.
- It leaves out file names, which tracebacks need.
- It refers to the user's other modules by name. They now go by value.

A fingerprint of the whole environment would refuse a submitter that has Jupyter. So a job lists only the packages that its pickle refers to, with
their requirements. CPU features are a ceiling as well as a floor, so a newer processor can join. AVX-512 is off by default, since a job submitted from a machine
that has it would otherwise wait for ever on a cluster that has not.

The price is that code is part of the network. A mended stage is a new job, where a Rust kind can resume with `--accept-new-build`.

## Commands and files

A command that runs for the whole stream has a state that cannot be saved, so a recovery would replay the whole night through it. It is run once for each
token instead, and `read_lines` makes tokens of many lines.

The old example deleted its output file at a fresh start. That loses a file whose name was mistyped, and `tail -F` sees lines twice after an early crash.
`write_file` compares with what is there, and goes on from it.

## The first build

`cargo run --release` took seven minutes on two cores. The `quick` profile optimizes only the crates that touch every sample, and built in 190 s on two
cores of an EPYC. With the checksum of saved output unoptimized too, the small observation took 290 s of CPU; with it optimized, 211 s, against 70 s
for a release build. The rest is spread over the runtime, so the first command observes for 5 s and not 60. A tenth of that build is the C of the TLS library.
