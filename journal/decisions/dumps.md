# Dumps

**Problem.** The workers' disks are a ring buffer, but only a job could read a span of it. A job needs memory and a place, keeps its samples on the disks, and puts them in the store as bare bytes.

| option | outcome |
| --- | --- |
| An expendable job that the command submits, exports and removes | Not built. It would keep its samples from being overwritten while it reads. But it waits for memory beside the night, moves every byte twice, and leaves a job behind when the command is killed |
| **A client that reads blocks from the holders** | It changes nothing in any log, so a kill leaves nothing. It races the overwriting, so all antennas go on together, oldest second first |

**The ordinary reader was not harmless.** One that waits asks the owner why. An owner whose disk is full takes that for a job that has read all, and makes gaps for its sake.
A dump that waits for the present would have cost the night samples. It therefore never asks. This was found by reading the code.

**Exit codes.** A gap is what the journal has, so it exits 0. What is overwritten or out of reach exits 1, with the rest written.

## The search's dumps

They are taken after the aligner, so an input with a shorter cable is some samples late there. Its file's time takes that out again.

Python chooses the runs, since it reads stores and archives alike. The binary makes the frames, since it has a framer that `observe --input` understands. baseband's writer goes through floats a frame at a time, and was not tried:
a pulse of the full array is over a million frames.
