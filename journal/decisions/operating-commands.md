# Commands in awkward surroundings

Each of these was a failing example first. Alternatives were weighed, and not built.

## `rm`

It forgot the job and then deleted its objects, so an interrupted `rm` left objects that nothing named. Deleting first would let
somebody resume a job with half its objects. Now `Remove` moves the folder to a list in the log, and `Emptied` takes it off. The name
is free at once, and every `rm` works through the whole list.

On a full disk the log cannot take `Remove`. A reserve file would be used up by the first `rm`, or by another writer. So when a 16 KiB
probe finds no room, the objects go first; nobody can resume the job then either.

Straight after `cancel`, workers were still writing, which showed as "Directory not empty". `rm` now waits until a halted job has been
still for 2 s. A put that takes longer can still leave its object.

## The log

`tracing` reports a failed write with `eprintln!`, which panics if standard error is broken too. That killed a capture's receiving
thread, and the capture lived on. Turning that report off would leave a reader that has merely stopped, which blocks the writer. A logging
thread would lose the last lines of a crash. So a write polls for up to 50 ms, and then drops lines without waiting until one goes through.

A panic hook ends the process, except inside `guarded`, where a panic fails one job. `panic = "abort"` cannot make that exception.

## Relative paths

A worker played a file of the same name from its own directory. One worker has many jobs, so it cannot change directory, and paths are made
absolute at submission. Schemas show a `PathBuf` as a plain string, and a new path type would not help existing kinds. So each string
parameter is replaced by `true` once, and serde's refusal tells whether it expected a path. A test pins that wording.

## `export`

Two exports appended to one `NAME.bin.partial`. A lock on the directory would queue exports of different sinks behind each other. Each now has a
locked folder of its own, and an unlocked one is a dead export's.

## Checking a network

Token sizes were propagated first in, first out, so along a chain with rising sizes each flow was widened once for every source. Taking the
largest first widens each a fixed number of times, on rings too, where a topological order would not help. A chain of 20,000 gathers takes
0.27 s of CPU with rising sizes and 0.19 s with equal ones (dev profile, on a loaded machine).

`check` and `graph` were then timed on thirteen shapes at 8,000 and 32,000 items: rings, hubs, chains, combs, and many sinks, groups,
keys and ranges. Only a template with many ranges grew faster than its size, 0.12 s to 1.4 s, and its lookup is now a binary search.
