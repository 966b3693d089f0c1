# The science on the page

**Problem.** With four of eight antennas sending zeros the page was green, and confirmed pulses showed as "candidates 320 B saved".
The runtime sees only bytes, so something that knows their meaning has to look.

**Where it runs.** Two places were possible.

- *Stages in the network* that write figures to a sink. They would cost the workers whether or not anybody looks, add a merge over all
  antennas to a network whose queues we have to grow, and change the network, so that a stored night could be neither resumed nor shown.
  The observation doesn't do this. It is offered to stages in other languages, as the `kahn_view` sink, since it needs no code in the server.
- *A hook in the server*, `View`, which reads the ends of the sinks. The workers do nothing, and old jobs get figures too. This was chosen.

A view blocks on its reads, so that it is plain code. It has a thread of its own and a lock, and goes on if the request gives up: the first
look at a sparse sink may walk a whole night's chapters. For the same reason the observation's view takes the manifest from its
parameters, and not from the sink that was saved at dusk.

**Which sinks.** `weights` would give flags block by block, but is 120 sinks on as many workers. `rfi_log` is one, and tells gaps from
flags. Its price is delay: an antenna reports every 10 s and the merge waits for the slowest, so a dead one is named after up to 20 s.

On 400 machines `status` never got its alarms within its 2 s. The full array logs about 86,000 events in 20 s, and the view looked for their
start by doubling from 256: ten reads, each of which walked back through the chapters. It now aims its second read by the pace of its first.
When `status` gave up, the view's thread could poll a timer of a runtime that had ended, and panic. Its reads are now tasks of that runtime.

**The verdict.** Alarms are a second, cheap method, so that `status` and a scrape don't draw a waterfall. `bad data` ranks just above
`healthy`: among 1,200 antennas one is always dead, and that must not hide a job that is falling behind.

**Cost.** The workers do nothing for it. With ten pages open the server takes 0.04 cores for 12 antennas, 0.05 for 120 and 0.07 for 240
(`bench/watching.py`, a development build on a crowded machine), against 0.005 before. I had guessed that the arithmetic would be the cost. A profile
put a third in system calls, mostly to wake threads, as each block of a beam is an object of its own, and no function of ours above 2%.
Not measured: the full array, and the store's side, which is about ten small reads a second.
