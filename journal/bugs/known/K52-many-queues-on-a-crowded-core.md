# Very many queues on a crowded core pass the cap (open)

**Found by:** developers (models).

**How it shows:** A fork feeds a join through 10,000 channels with a capacity of 1, each of which must hold 200 tokens, on two workers of 64 MiB. Alone, the job finishes in 5 s, within 61 MiB.
With four such clusters on one core of a busy machine, a worker reached between 62 and 67 MiB within 45 s, and passed 64 clearly in five clusters of eight.

**Cause:** Not traced. The job makes 50,000 `grow` events, so the guess is those that wait for the log, or for their chapter to be closed.

**Fix:** None was tried.

**Test:** None, since it does not fail every time.
