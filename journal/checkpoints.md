# Checkpoints

## Problem

The observation keeps up to 36 GB in its dump queues and 1.5 GB in its correlators, on workers whose memory is nearly
all promised. A checkpoint must not wait for a blocked process, must not hold an input back (that would be a wait that
the detector cannot see), and must not need memory that isn't there.

## Choices

**Patience is by backlog, and applies only to known markers.** One deadline for the whole job fails both ways: at 1 s
the dump queues are written, and at 60 s a small job with a standing backlog replays a minute. So each shard waits 1 s
plus 1 s for each 10 MiB that it holds. A deadline on *missing* markers would undo that, since a light shard downstream
would give up and hurry the heavy one. Without feedback channels the graph is acyclic, so missing markers always come.

That rule was tuned on 32 workers of 37 antennas each, and failed with fewer. Three antennas earn 4 s, counted from the
order, but antennas cut only when an integration ends, up to 10 s later. So 90 antennas on 30 workers, in real time, wrote
915 to 977 MB in every checkpoint, which at full size would be 12 GB every 10 s, five times the output. Now the clock starts
once the shard's sources have cut, and the rate is a share of 100 MiB/s for the whole job, because the store is shared.
The same run writes 1.5 to 1.8 MB, and saves the same bytes.

**A kind may ask to be cut at a cheap moment.** Being ahead of a marker is always valid, so antennas and correlators
wait for an integration boundary, where the accumulators are empty.

**Holding instead of abandoning.** The first design charged retained tokens to a budget and abandoned a checkpoint that
outgrew it. That can fail for ever on a job whose backlog fills the memory. Here nothing is retained: tokens are copied
out by reference a megabyte at a time while there is staging room, and their reader does not run until they are. That
pause only follows a backlog having stood still past its patience.

**Hurrying.** Tokens that a feedback channel's reader logs while it waits for the marker must all fit in memory at a
restore. After 16 KiB the reader stops and has the writer cut at once, which bounds them by the capacity plus that.

**The reader asks the writer to save the rest.** If writers always saved their unsent tokens at their cut, the corner
turn would write up to a block of every antenna (630 MB) that its readers were about to consume.

**A reader that ends after its cut spoils the checkpoint.** The alternative is to save its input up to the last token
read, with a stuck mark after it. That is more protocol for a case that each process can cause only once.

Immediate checkpoints (patience zero) have not been measured against these.
