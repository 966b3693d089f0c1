# Letting `feed` run its producer

**The problem.** `feed` must end a stream at the end of its input, and an ended stream cannot be reopened, since processes
may have seen its end. But a pipe ends in the same way whether its writer finished or died. So a crash of
`producer | kahn feed` finishes the job, with exit code 0.

Here a producer writes 1,000 bytes and is killed, on a build just before 40f638b:

| how it is fed | `feed` exits | the stream | feeding the rest |
| --- | --- | --- | --- |
| a pipe | 0 | ended | refused |
| a pipe, with `--keep-open` | 0 | open | works, but somebody must end even a good stream |
| `kahn feed JOB SOURCE -- COMMAND` | 1 | open | works |

**The choice** (16ecdb2). Only the producer's parent can tell how it ended, so `feed` can be that parent. It feeds the output with
the stream kept open, and ends the stream in a second commit if the producer exits 0. A crash between the two leaves the stream
open, which can be mended. The pipe's behaviour stays, because scripts rely on it. The Python package takes the same two steps
with `--keep-open`. Nothing else was built.

It costs nothing that could be measured. 1 GiB into a directory store took 1.1 to 1.7 s through a pipe and 1.1 to 1.5 s from a
command, in three runs each on a busy 32-core EPYC.

Linux has since learnt to tell others how a process ended, so a pipe now gets [some of this too](../bugs/known/producer-that-dies-in-a-pipe.md).

**What went wrong.** The command was at first whatever followed `--`. The Python package puts every operand after `--`, so that a job's
name may start with a dash, and those were then taken for the command. It is now the operands after the source (285a80d).

**What it doesn't do.** It doesn't restart the producer, and doesn't tell it where to resume. A producer that starts again with
new bytes needs `--offset`, or they are skipped as repeats; `feed` says so (99df0df).
