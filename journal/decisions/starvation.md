# Starvation, when the reader is only slow

## Problem

The first rule was the textbook one: a full queue grows if a sink waits on its writer and its reader has taken nothing
for 2 s, and later steps follow at once. It passed both end-to-end cases of starvation. The first full-size observation, on a machine
that was busy with other work, then made 3,732 starvation growths in 90 s, 831 of them on queues that never deadlock,
used up the memory that starvation may have, and reported 186 stalls.

The `stall` events showed why. Each station has a `weights` sink that depends on nothing but its own ten antennas. A
station on a fast worker got ahead, filled its dump queues, and its sink then "starved" behind a verdict that was waiting
for the slow stations. Each growth let it run further ahead, on CPU that the slow ones needed.

## Options

| option | result |
| --- | --- |
| tell a reader that will come back from one that never will | undecidable: a sifter with an open candidate looks just like a filter that passes nothing |
| never grow when the chain ends at something that moves | breaks the promise of the unbounded output (`starved_by_a_busy_source`) |
| **make the writer wait the full time for every step**, unless the chain ends at something still | chosen |

With it, a branch that is ahead waits long enough for the others to catch up, and the wait becomes a real deadlock or
ends. On the same busy machine a 192-block run made 124 starvation growths and no stall. A queue that has
been still for 30 s goes back to quick steps, so a wide fork behind a reader that really is gone does not take 2 s for
each of its outputs.

## A reader that has not started

Seed 7200476, one in 300,000, grew a moving queue as starved. Its reader's worker had been paused from before the run's start. On waking it
answered the waiting inquiries before it heard "go", and so dated the queue's last move to the beginning of time. Until then a queue now has no age.

## A reader that peeks

Seeds 90165533, 90290809 and 90843781, of a million on 5e600a4, left a sink to starve past the 5 s. Each had a reader in another shard whose
firing takes several tokens, and asked for one more every 1.5 to 2 s without consuming any. Each token that was sent renews the writer's wait,
as it must for proofs, and so its wait never got old enough. The same queue within one shard would have grown.

One could call that a slow reader, and mend the checker. But growth should not depend on placement. Keeping the wait's old date was the
smallest change, and would have made a writer under backpressure scout at every send. So the writer's end remembers when the first of its renewed
waits began, and only starvation asks.
