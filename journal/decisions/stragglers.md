# Drained, slow and silent workers

**The problem.** On the live array a frozen worker put beams 8.7 s behind. A [move](balancing.md) for balance 30 s later restarted all 15,000 processes, and the
night never caught up. Among 400 machines one is always slow. With [lives](lives.md), one seat can go to a spare instead: `core/src/leader/job/{relieving,stragglers}.rs`.

[Whom to relieve](whom-to-relieve.md) has since replaced the rule for slow machines, its prices, and the restart of unpaced jobs. The rest holds.

## The rule

A paced or live job that has a spare is never restarted for balance. It takes in newcomers only after 20 s of lateness, since a job that keeps up needs a spare more than a worker.
A drained or slow worker raises its own floors, and its seat then gets an ordinary new life. A silent one gets that at once.

## Options

The first column is the design on paper. Only the second was built, so these choices are reasoned.

| on paper | built | why |
| --- | --- | --- |
| heartbeats four times a second, with progress and idle time | the readings that balancing already took, up to four a second | no new message. They have each process, so a slow machine can be told from a hot key |
| speed is declared work for each busy second | time for a firing, against like processes or else the process's own past | users' kinds declare nothing, and a pipeline has no like seats |
| full and under 0.7 for 1 s, and 0.5 s behind like seats | full, and 0.6 s lost against a machine of 0.7 | sealing and gaps spread live seats by 0.4 to 2 s, so being behind says little. A seat that never idles is falling behind |
| the old life sends its fresh floor to the spare | to its keeper, as always | a life that began from a floor which its keeper lacked lost tokens in 38 of 1,000 modelled histories. There is now no second path |
| all 400 workers raise their floors, as drains did | only the one that leaves | the others' floors are not restored, and raising them sends 1.6 GB |
| no moves after 45 s or 90 s without a durable checkpoint | after 20 s without one, no drain, slow machine or brief silence of a live job abandons a second | one limit for every life that could wait. Disks had as little as 114 s left, and freeing takes two checkpoints |
| a holder is replaced after 1 s | not changed here | healthy ones hold a request for up to 1 s. A wait for a listener that alone may have a frame must stay |
| the spare reads the journal ahead, and the seat later goes back to its antennas' owner | neither | a drain of an owner cost 0.3 s locally, and going back would double the lives. On real machines it cost 1.8 s, so reading ahead is the next thing to build |
| a seat goes after 1 s of silence | after 1.2 s, as of the last review | heartbeats stay 0.5 s apart, so this is 1 s after the fault on average. A leader that was held up has not read its sockets at its first review |

## Measurements

Each is the most lag above the usual, in seconds. Real workers ran `bench/slow_worker.py` in the dev profile, on four cores of a machine at a load of 100 to 320, once for each figure.
A slowed one kept 15% of its time, or 25% under hot keys. These were taken with a price of 0.4 s, and no job was restarted.

| job | drain | slow | frozen |
| --- | --- | --- | --- |
| simulated, half busy, 12 seeds | 0.06 to 0.10 | 0.55 to 0.69; at 0.6 s, 0.82 to 0.94 | 1.3 to 1.5 |
| paced, 12 antennas on 3 workers | 0.17 to 0.23, and once 0.58 | 1.4 | 4.3, see below |
| live, 8 antennas on 4 workers | 0.11 to 0.30, and 2.1 as disks filled | 0.8, 0.8 | 1.9, 3.7 |
| hot keys beside four standing backlogs of 40 MB; every worker drained and started again, twice | 0.15 at most, and each took 0.1 s | 0.5 | 1.9 |
| live, 72 antennas on 24 real machines, release build | 1.8 | **8** | 2.9 |

A frozen worker's seat goes after 1.4 s, but antennas that it holds waited for the holders' own 3 s.

## What went wrong

- **The limit of 20 s first applied to paced jobs too.** They wait for cheap states after a life, so a freeze 13 s after a move waited the whole 3 s. That is the 4.3 above. They free no input, so they now have no limit.
- **One second under 0.7 was too eager.** On shared cores, seats at 64 to 70% moved four times in a minute. Hence the sum of what is lost.
- **So was a price of 0.4 s.** Of 24 healthy virtual machines, five were moved off in 130 s, at 16 to 50% of the usual speed. Three coincided with lags of 0.6 to 1.5 s that then ended, so the slowness was real. But at 400 machines
  that is a move every 2 s, and a real one costs over 1 s. The price is now 0.6 s, and each recent life raises it. That has not run on real machines.
- **A machine whose network is starved too is not seen as slow.** That is the 8 s above. A reading needs every shard's answer, and probably never got this one's. Its seat went as silent after 5.6 s, and its nine antennas got other holders after 4 to 7.5 s.
  Taking a late answer for silence would mend the first. It was not built, since the holders' wait would remain.

## Do moves pay on noisy hosts?

At full size, seats of machines that nobody had slowed moved 14 times a minute at the old price, and 4 times at the new. I took that for a wrong default. It is not, and the rule stays.

The simulator ran 40 workers and 12 spares for 90 s, with slow spells at random, and 1.7 s for a new life to start. These are the mean lags of the sink that is furthest behind, in seconds, over six seeds.

| spells | busy | with moves | without | moves |
| --- | --- | --- | --- | --- |
| every 20 s, for 30 s, at 50 to 85% | 50% | 0.1 to 0.3 | 0.1 to 0.2 | 0 to 2 |
| | 90% | 0.3 to 5.6 | 0.3 to 18 | 0 to 3 |
| every 4 s, for 2 s, at 15 to 55% | 50% | 0.4 to 0.7 | 0.3 to 0.5 | 2 to 5 |
| | 90% | 1.6 to 2.9 | 1.0 to 2.9 | 2 to 4 |
| every 0.5 s, for 3 s, at 15 to 60% | 50% | 2.2 to 3.6 | 2.2 to 3.3 | 10 to 13 |
| | 90% | 9.2 to 16 | 8.9 to 12 | 9 to 13 |
| any of those, and one machine stays at 25% | 50% | 0.2 to 4.0 | 14 to 16 | 1 to 13 |
| | 90% | 0.9 to 15 | 36 to 43 | 1 to 13 |

So a move for a short spell does cost more than it gains: up to 0.6 s of mean lag, and in the worst weather once 7.5 s. No rule can avoid that and still replace a slow machine within 3 s, since the two look alike until then.
No job restarted. With 200 workers only the first row was run, with three seeds, since the checker is too slow: both lags were 0.4 s.
On 400 real workers, one minute each, the median lag was 3.9 s with moves and 21 s without.

## Unpaced jobs

They have no floors, so a move restarts them from a durable checkpoint, where d23b0ef took a light one. **That is slower.** With `--pace 0 --antennas 24 --workers 3 --spares 1`, by turns:

| | a worker at a quarter of its speed is relieved after, s | a drain takes, s |
| --- | --- | --- |
| d23b0ef | 7.0, 8.9, 7.1 | 1.2, 1.1, 0.9 |
| now | 10, 18, and twice not within 16 | 4.3, 2.8, 3.2, 18 |
| with a checkpoint that waits for no cheap states (f08a158e, taken out again) | 13, and once not within 16 | 5.1, 3.0 |

I had blamed the wait for an integration's end. The wait is probably for full queues to drain, which a light checkpoint copied. Saving those at once has passed the memory cap [before](balancing.md#what-went-wrong-on-the-way).
