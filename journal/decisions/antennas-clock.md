# The antennas' clock

A missing frame becomes a gap when it is overdue, and a gap is final. So whatever says "overdue" can destroy a night.

## What went wrong with the first clock

It took the lower quartile of recent timestamps, and jumped once three readings in a row agreed, which is 0.3 s.

| fault | cost |
| --- | --- |
| timestamps an hour ahead for 0.6 s | one to ten minutes of gap, and every good packet in that time dropped in silence |
| three packets from a board whose clock was unset, before the night | the job's start was set 26 years early |
| one frame stamped a little ahead | it was there first, so the right frame was dropped as a repeat |

## The rule now

Frames whose times agree with each other, and with the monotonic clock, form a timeline. One timeline is believed. The frames of
the others wait in memory.

**A jump is believed once it has lasted as long as it is wide.** A fault that is shorter is never believed, and costs its own
length. One that is longer costs the jump once more when it ends, so under twice its length. No constant is involved.

| other options (argued) | why not |
| --- | --- |
| more readings before a jump | any number is beaten by a longer fault, and the cost is then still the whole jump |
| never jump forward | a listener that was paused, and whose socket overflowed, would never find the time again |
| the machine's date as the clock | replays and machines with a wrong date would get nothing but gaps |
| the date as a witness | **adopted.** It only confirms what packets say, so a start needs 0.1 s of samples and not 2 s |

Proof is counted in samples heard, and not in time passed. That is why three strays count for nothing, however they are spaced.

When two frames claim one time, the one that came nearer to its station's usual delay wins. Within 20 ms delays say nothing, so
there the one that followed its predecessor wins. A frame that came before its turn is not journalled until its turn has come.

Binding a station to the first sender's address would lose a moment at every change of port, and refuse a second path. So
senders become rivals only when they give different samples for one time.

`journal/src/assembler/tests.rs` runs 11 faults, from one frame to 26 years, on 1 and 4 stations, with the date right and wrong. In all 44
the gap is exactly the fault, and no frame is misplaced.

## What cannot be told apart

If all clocks are wrong from the start for over 2 s, the date disagrees with them, and no start is given, the wrong time sets the start. It looks
exactly like a replay.

## Comparing a feed with bytes that are gone

A running job frees input within a second, so comparing only what is held would let a second file through on a healthy cluster. A lane
therefore keeps up to eight checksums of each source for good: its first 64 KiB, its latest, and some between. A checksum of the whole stream
would be complete, but racing feeders commit parts that begin within a checksummed piece, so those cannot be combined.
