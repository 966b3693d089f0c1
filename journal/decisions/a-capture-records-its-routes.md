# A capture records its routes in the job's catalog

**Problem.** A capture doubted a stepped clock, but measured afresh at each start. With a step of 0.2 s back and then a restart, all 74 later frames of that station were saved at a wrong time.

| option | why not |
| --- | --- |
| Ask the peer | There may be none, and its routes are others |
| One delay for each station | Two captures on different routes would doubt sound antennas |
| A local file | A capture has no disk of its own |

**Chosen.** The catalog holds each delay, by the capture's host and peer, and a capture reads it before it listens. The judging is the workers'. A restart was the only way to accept a new delay,
so `--remeasure` now does that. Only this option was built.
