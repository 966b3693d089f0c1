# Drained, slow and silent workers

**The problem.** On the live array a frozen worker put beams 8.7 s behind. A [move](balancing.md) for balance 30 s later restarted all 15,000 processes, and the
night never caught up. Among 400 machines one is always slow. With [lives](lives.md), one seat can go to a spare instead: `core/src/leader/job/{relieving,stragglers}.rs`.

## The rule

A paced or live job that has a spare is never restarted for balance. It takes in newcomers only after 20 s of lateness, since a job that keeps up needs a spare more than a worker.
A drained or slow worker raises its own floors, and its seat then gets an ordinary new life. A silent one gets that at once.

## Options

The first column is the design on paper. Only the second was built, so these choices are reasoned.

| on paper | built | why |
| --- | --- | --- |
| heartbeats four times a second, with progress and idle time | the readings that balancing already took, up to four a second | no new message. They have each process, so a slow machine can be told from a hot key |
| speed is declared work for each busy second | time for a firing, against like processes or else the process's own past | users' kinds declare nothing, and a pipeline has no like seats |
| full and under 0.7 for 1 s, and 0.5 s behind like seats | full, and 0.4 s lost against a machine of 0.7 | sealing and gaps spread live seats by 0.4 to 2 s, so being behind says little. A seat that never idles is falling behind |
| the old life sends its fresh floor to the spare | to its keeper, as always | a life that began from a floor which its keeper lacked lost tokens in 38 of 1,000 modelled histories. There is now no second path |
| all 400 workers raise their floors, as drains did | only the one that leaves | the others' floors are not restored, and raising them sends 1.6 GB |
| no moves after 45 s or 90 s without a durable checkpoint | after 20 s without one, no drain, slow machine or brief silence abandons a second | one limit for every life that could wait. Disks had as little as 114 s left, and freeing takes two checkpoints |
| a seat goes after 1 s of silence | after 1.2 s, as of the last review | heartbeats stay 0.5 s apart, so this is 1 s after the fault on average. A leader that was held up has not read its sockets at its first review |
