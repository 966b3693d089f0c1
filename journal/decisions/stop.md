# Stopping a job at a position

**The problem.** A night ends when somebody says so, and its last integration must be saved. So the sources must end, at
a place that every later replay agrees on, and that nothing already saved has passed. The second part is the hard one. After
a crash the sources are back at the checkpoint, while the sinks have saved what came seconds later.

**What a position is.** Tokens written to all of a source's outputs, or tokens read from the journal. Both are already in
every checkpoint, so its format stays, and users' sources need no new method. A count of firings would have needed a new
format.

**Options.** These were weighed by argument; only the last was built.

| option | why not |
| --- | --- |
| a lease: sources never pass a position that is in the log | every job would wait on the log, always, for a rare command |
| log the sources' positions with each saved object | each commit of output would wait for a round trip to every shard |
| end each source wherever the order finds it | a replay would end it somewhere else |
| replay until the sinks have caught up, then hold the sources and log where they are | not enough, see below |
| that, and log the sources' positions with checkpoints and ended sinks | chosen: one more round trip for each checkpoint, and none for output |

**My wrong guess** was that catching up is enough. A sink that has ended is not replayed, and a checkpoint may hold a reader
that is ahead of its writer, or over. Both depend on tokens that the restored source has yet to write again.

**The simulator confirms both halves.** It stops jobs beside other faults, and checks all that was and will be saved against
the reference, cut at the logged positions.

| build | result |
| --- | --- |
| as it ships | 300,000 seeds, 25,519 requests to stop, 12,025 that cut output short: no failure |
| without waiting for the replay | 20 failures in the first 3,202 seeds |
| without the positions logged with checkpoints and ended sinks | 20 failures in the first 10,877 seeds |

In 9 of those 300,000 the cut network did not end within the reference's limit on firings, and the seed was dropped.

**Which sources end together.** Names that differ only in a number would have needed no new key, but two sensors at
different rates would then be forced to one count, and a slow feed filled up with zeros. So the network says `lockstep`.

**Live input.** A paused job may have an hour of acknowledged samples in its journal, and a stop must not drop them. The
request therefore carries how much was durable. Outside lockstep the client just ends the stream, which the journal orders
against the feeder's commits. In lockstep a dead feeder would hold the job for ever, or leave one antenna short, so after 5 s
the client fills a gap, as a capture does for a dead antenna. That was first done for every network, but only an observation gives zeros
no weight, and any other saves them as data. Ending the stream short invents nothing, but can leave the other feeds' input unused.
Neither can be undone, so outside an observation `stop` now exits 1 and leaves the choice to a flag. The client does this and not the leader, which has no way to
write a journal; the price is that an interrupted `stop` may have to be run again.

**Not covered.** What a user's sink wrote outside the store before a crash is unknown to the log, so a stop during the
replay can fall before it. A checkpoint written before positions were logged has none, until the next replaces it.

A stop of 24 generated antennas on four workers took 0.22 s, from the command to the finished job, and saved the bytes of
`observe --seconds` for the same 553 blocks.
