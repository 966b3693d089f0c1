# A scatterer in a loop

This rule has since been replaced by the [flush rule](flush.md).

A process with 32 or more outputs of short tokens lets others go first, for up to 10 ms, while it has under 24 KiB of input.
That was made for the `switch` of `bench/skew.py`. But input may depend on the process's own output. A loop of one token
through a `fork` of 33 outputs, on a thread with other work, made about 100 laps a second. Under a virtual clock it made 99 laps where
one with 31 outputs made 63,232. The simulator cannot see this, since the output is right and nothing stalls.

| option | result |
| --- | --- |
| put a process off only if its input is on no cycle | not built: the `switch` has both inputs from one `fork`, so it would lose its batching |
| after one wait that ends with too little, schedule it normally for 100 ms | it set in 3 and 13 times in two short runs of `skew.py`, with 11 to 23 KiB queued |
| the same, after eight such waits in a row | it never set in, in three runs of `skew.py` on 4 or 5 threads. Chosen |

The loop still waits 10 ms in every 110.
