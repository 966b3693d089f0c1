# A slow delay line kept every old checkpoint in the store

**Found by:** an independent tester (a model).

**How it showed:** A backlog of 1.4 MiB that flowed slowly, behind a state of 1 MiB, took 55 MiB of the store after 70 s, and
0.8 MiB more each second. df82f81 does the same.

**Cause:** Each checkpoint saved the few new tokens in one object with its states and its manifest. That object stayed until those
tokens were read.

**Fix:** When a checkpoint has been committed, each worker works out how much of each object is still needed (`worker/kept.rs`). A
queue saves its newest pieces again if they hold on to over twice as many dead bytes as they weigh. That also covers a slow backlog that shares
objects with a fast one, which separate objects for tokens would not. The stored format is unchanged.

**Test:** `tests/bugs/core/delay_line_keeps_every_old_checkpoint.py`, the tests in `worker/kept.rs`, and the drills in
`sim/src/drills/delays.rs`.

**Notes:** The first rule wrote a byte to free one. A fast backlog was then written twice for ever, since each copy left enough dead
bytes to pay for the next.

**Cost:** A checkpoint may write old tokens again, of about half its other bytes. That holds for a standing backlog too, if it is
under half the size of the states beside it. A worker takes what others have in a gathered object for dead, so
it may write up to 1 MiB again in each checkpoint.
