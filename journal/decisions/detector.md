# The deadlock detector

## The problem

A deadlock across 40 workers should end within 50 ms, and looking for it should cost under 1% of CPU and bytes. The
two pull apart, because under backpressure nearly all of 15,000 processes are blocked, and each wait looks like the
start of a deadlock. Whether a cycle is real is a separate matter, settled by positions at the far end of each channel.
Every option below ends in that same proof; they differ in who looks, and when.

## The choice

- **Only roots start a search.** Somewhere round an artificial cycle the waits turn from reading to writing. That
  process has a second output, or else the cycle follows a loop of the graph and so has a feedback channel. A
  write-blocked process of either sort is a root. No cycle crosses a bridge, so a search stops at one. A plain chain
  under backpressure sends nothing.
- **The first lap carries no path.** Nearly every search ends at a running process, so a *scout* has a fixed size:
  a sum of hashed wait numbers, and an anchor that moves at doubling intervals (Brent), which also catches a cycle that
  it only runs into. The *proof*, which must find the same sum, is the only lap to gather sizes and free memory.
- **Marks, not resting probes.** The wait that closes a cycle is often a read, long after the root blocked. A scout
  marks those that it meets, and they scout when they next block. That needs no stored probe and no back-off.
- **An allowance that work earns**: a step for every 200 µs of firings, a byte for every 400 sent, and a trickle.
- **Sinks ask, readers don't.** One inquiry from a waiting sink finds a true deadlock, shows which cycles are worth
  memory, finds starved queues and explains a stall. Probes from read waits would give only the first.
- **Long firings leave the shard's lock**, so a probe doesn't wait for one at each of 80 hops.

Two options were dropped on paper. A probe for every wait older than 10 ms is about 15,000 probes for each block of the
observation. Pruning probes by label priority can livelock when a lap outlasts the period, as each new label kills the last.

## Rivals

Both are in 9d0e23f, chosen by `KAHN_RIVAL`. The **collector** has every shard tell the leader, each 10 ms, which waits
older than 2 ms have changed; the leader finds cycles and has them proven. **Periodic** is scouts from roots twice a
second, with no prompt ones and no marks.

`bench/deadlocks.py idle beside-mesh small-slow large-slow`, all three at once on 32 cores of an AMD EPYC, at a load of
50 to 190. Detector time is by the clock, so that load inflates it, and all three predate the shared alarms below.

| | scouts | collector | periodic |
| --- | --- | --- | --- |
| 306 deadlocks across 40 workers: p50, p99, max (ms) | 16, 24, 29 | 13, 22, 54 | 390, 508, 510 |
| the longest beside 15,000 held-back processes (ms) | 458 | 51 | 509 |
| 8-byte tokens, 5 a second: CPU, bytes | 1.7%, 0.5% | 7.8%, 52% | 2.9%, 0.2% |
| 16 KiB tokens, 2 a second: CPU, bytes | 1.8%, 0.00% | 3.9%, 0.11% | 2.2%, 0.01% |

The collector's CPU leaves out the leader's part. It is a little quicker, having one lap to make and not two, and much
quicker once the scouts' allowance is spent. But it pays for every wait, and all of that lands on one worker. Scouts stay.

## What the benchmark changed

The mesh has 7,500 forks, each feeding two joins on other workers, with room for one token in every queue. Its slow sink is
the hard case: little work to set the cost against, and every wait 200 ms long. Loads were 40 to 115.

| `small-slow` | CPU | bytes |
| --- | --- | --- |
| a fixed allowance for prompt scouts; roots twice a second regardless | 5.3% | 3.1% |
| an earned allowance; without it, roots every 1.5 to 3 s | 0.9% to 1.7% | 0.5% |
| roots' alarms rounded to shared times (c731f1e) | 0.3% | 0.5% |

Wrong guesses:

- That probes were the cost. In one run the periodic rival sent no bytes at all and still took 1.8%: each root's
  jittered alarm woke an idle thread, with cold caches.
- That roots could fall silent without an allowance (5862622), since a sink finds any deadlock that holds it up. But one
  that no sink waits on *yet* is also promised an end within 5 s.
- The first mesh had one local output for each fork, where most scouts ended without a message. And its last queues had
  room for 2,048 tokens, so that with large tokens nothing was held back.

## Figures

`bench/deadlocks.py` at c731f1e, on an otherwise idle machine with 32 cores of an AMD EPYC (family 25, model 1).

| a deadlock across 40 workers | samples | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| nothing else running | 306 | 14 ms | 19 ms | 23 ms |
| every thread saturated by short firings | 306 | 96 ms | 140 ms | 155 ms |
| every thread saturated by firings that write 32 MiB | 144 | 107 ms | 436 ms | 472 ms |
| across 16, beside the slow mesh, which spends the allowance | 6 | | | 424 ms |

From outside, a job ends 15.6 ms sooner for each deadlock that it is spared by starting large enough. Its events say 14.8.

| 15,000 processes on 16 workers | cores in use | detector's CPU | MB/s sent | detector's bytes |
| --- | --- | --- | --- | --- |
| 8 bytes, slow sink | 1.6 | 0.26% | 0.62 | 0.24% |
| 8 bytes, fast sink | 25.5 | 0.05% | 32 | 0.02% |
| 16 KiB, slow sink | 1.5 | 0.26% | 481 | under 0.01% |
| 16 KiB, fast sink | 21.2 | 0.15% | 11,000 | under 0.01% |

Nothing grew. Bytes are set against payload alone, without credit or framing.

## Limits

- The CPU counter has the detector's own code, but not the wake-ups and socket calls that it causes, nor setting alarms.
  In four pairs of `small-slow` runs the workers used 18%, 12%, 8% and 1% more CPU than with `--no-detection`, which
  always ran second; runs of one setting differed by up to 13%. Side by side on a swamped machine, two runs used
  1.00 cores each with detection, and two 1.02 and 1.07 without. So the whole cost there is not resolved to 1%.
- A sink slower than a token in 1.5 s brings back the roots' scouts, with almost no traffic to set them against.
- Each hop needs a thread to be scheduled. When other programs swamped the machine, stalls reached 1.4 s.

## Linear cost

The sections above describe the first detector, which was part of the shard. 2832b9c replaced it with a crate of its own. Roots, scouts,
marks, the two laps and the allowance stayed. [docs/deadlocks.md](../../docs/deadlocks.md) describes the result.

### The problem

Three networks broke it, each because some cost was a product of two sizes.

| network | what happened | why |
| --- | --- | --- |
| 14,000 stages, 1,000 sinks, a quiet source | it hung, in 1.5 GiB | Each inquiry carried every wait that it had passed. Near a stall all of them went to the end, unmerged. |
| a loop of 50,000 with no token | not reported in 30 s | An inquiry looked back along its own path at every step, and carried it for up to three laps. |
| 100 deadlocks in series, on 4 workers | far slower than on one | The allowance was spent, so each waited up to 3 s for its root. |

### Options

None of the rivals was built, so these are reasons and not measurements.

| option | verdict |
| --- | --- |
| Send old waits to the leader, which walks the whole graph | The simplest code, and linear. But starvation's quick steps and the marks of demand need probes anyway, and breaking a deadlock would depend on the leader. |
| Keep one inquiry for each sink, and cut it at 256 waits | Linear, with a factor of 256 for every sink in every round. It cannot find a long cycle, or the end of a long chain. |
| Let the newest probe win at each process (Mitchell and Merritt's labels, sent forwards) | A row of writers that block one after another costs the square of its length. A lap that outlasts the period never ends. |
| **An echo through junctions, with answers of a fixed size** | Chosen. A round passes each wait about once. |

An echo waits for ever on a cycle. Random labels settle that, as in Chang and Roberts's election: a junction asks again for a higher label, which
costs a logarithm of the number of askers. The sinks' own numbers would have cost a square when sinks lie along the chain in order.

Sinks on other workers ask at other times, so waiting together is not enough, and junctions also keep answers. A fixed life would have made
short chains stale, and the quick steps of starvation wrong. So an answer lives 200 µs for each wait in it, up to 250 ms.

Three smaller changes were needed too:

- **The least member proves.** Before, every scout that came round ran its own proof, and the decider remembered eight signatures to drop
  duplicates. Now there is one proof at a time for a cycle, and every proof and growth answers. That removed the list and all timeouts.
- **The queue is chosen on the way.** A proof that lists 100,000 full queues would be tens of MB on one worker. Choosing from the first 256 was tempting,
  but smallest-first keeps memory bounded only if it sees every branch.
- **Free scouts.** A root has three that need no allowance, and a proof through it gives them back. Refilling them by time would cost the slow
  mesh, by arithmetic, some tens of percent of its few bytes.

### Figures

Dev profile, one run each, on 32 cores at a load of 25 to 45. Times are by the clock, from submission to the end.

| network | workers | time | CPU | largest worker |
| --- | --- | --- | --- | --- |
| 14,000 stages, 1,000 sinks; the source needs 21 s | 2 | 21.3 s | 3 s | 106 MiB |
| 50,000 stages, 5,000 sinks; the source needs 7 s | 8 | 8.2 s | 5 s | 133 MiB |
| a true deadlock of 100,003 | 8 | 0.9 s | 2 s | 216 MiB |
| an artificial one of 100,003, which takes three growths of 83 to 94 ms each | 8 | 2.4 s | 4 s | 182 MiB |
| 3,000 true deadlocks at once | 8 | 0.9 s | 1.5 s | 87 MiB |
| 100 deadlocks in series | 1, and 4 | 0.8 s, 1.9 s | | |
| 2,000 in series | 4 | 33.8 s | 55 s | 55 MiB |
| the same with the needed capacities given | 4 | 20.2 s | 39 s | 50 MiB |

Most of the last two is tokens crossing workers one at a time. The detector's own clock read 1.1 s and 0.7 s.

### Ten thousand like queues

They must hold 1,600 bytes each, on two workers of 64 MiB. The new detector alone did not help: 166,000 growths in 45 s, and no output.

| cause | change |
| --- | --- |
| Each predicted growth took its share of what the one before had left. So the memory went in ever smaller rounds, each of 10,000 events. | Shares are equal within a round, and a step under a quarter is refused. |
| Predictions grew only the writer's end. Once that worker was full, each queue needed a detection. | The reader's end is asked. |
| A small queue reserved five times its weight, for two part-filled pages. | A page is at most half of the capacity, so it reserves twice. |

With all three it finished in 10 s, after 52,000 growths. They were not measured apart.

The leader's worker still reached 74 to 98 MiB. I blamed the events, and kept them compact until the log takes them: 81 MiB. A heap profile then showed
the lists of checkpoints. Each checkpoint added a piece for every queue and kept the earlier ones, and the lists are copied five times or more. Saving a
backlog under 16 KiB afresh gave 70 to 72 MiB. Reserving 1,536 bytes for a queue's end, and not 768, gave 62 to 66. A sorted list
in place of a map of small lists, for the pieces that may be kept, gave 61 to 63 in four runs.

### What failed

- Credit for a growth was at first sent when the detector returned. A second growth in the same call could reclaim the room before that, so a growth was
  reported and the deadlock stood. Five of 60,000 seeds failed with a growth that had no deadlock of its own; two were traced to this.
- A chain that ended at a cycle was left alone, as that cycle would soon be broken. In one seed it formed again and again, and a queue on the way
  starved. Such a cycle now counts as a busy reader.
- A scout kept its origin as its anchor for 128 waits, so one that ran into a cycle of three went round it 40 times. The simulator's bound on probes
  caught that. A scout now has two anchors, and the second moves after 4 waits.
- Predictions were at first applied only at roots. In the series, the best queue is written by a plain stage, so none applied: 3,678 detections
  in 40 s, against 270 in all.

### Bugs put back

Each was put back alone, at 00a1e65 or just after, and seeds were run from 0.

| rule removed | caught by |
| --- | --- |
| junctions share an inquiry | seed 1,897: too many probes |
| a higher label asks again | seed 436: a deadlock lasts |
| the proof compares its waits with the scout's | seed 147: a growth with no deadlock |
| free scouts | none of 15,000 seeds, whose shards seldom spend their allowance. The crate's test of a series runs without one |
| a blocked root's inquiry | none of 12,000, for the same reason. The crate has a test of a long cycle that no sink waits on |
| a trace starts at a far full queue | none of 12,000. The crate has a test of a queue 1,000 stages from its sink |

Seeds are too small to spend an allowance, so `sim/src/drills/detection.rs` has networks that do. With them, these were put back one at a time, just after 4c46b21:

| bug | caught by |
| --- | --- |
| junctions share no inquiry | a drill: a sink is left to starve |
| no free scouts | a drill: 80 of 80 deadlocks were slow. A series alone did not do, since predictions broke 294 of its 306 |
| a trace starts at the sink | a drill: a sink is left to starve |
| no blocked root's inquiry | a drill, once its workers had so much memory that the cycle was promised some: the deadlock lasts |
| a higher label doesn't ask again | seed 590 |
| the proof doesn't compare its waits | seed 20 |
| a kind's code runs on a thread that stands in | seed 1 |
| a worker doesn't say that the store holds it up | seed 323 |
| restored tokens are not reserved | seed 126 |
| growth stops at a quarter of the budget | seed 7 |
| a suspect is banned | a drill |
| a new leader ends every run; an outage is timed from its start; unread input is freed | seeds 423, 458 and 70 |

A light restore that must leave an eighth free was not caught in 300 s of seeds. It had shown in about 20 of a million.
