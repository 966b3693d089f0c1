# What a job waits for

On 400 workers the job ran at a third of its limit with most cores idle, and nothing could say for whom. `hops.waits_for` named the process
that was furthest behind its stage, which may be any victim, and only for paced kinds that state a step. The verdict's limit came from seven rules
about how busy things looked, but a machine whose host withholds its cores looks idle. `why` followed the waits of one instant, and ended at
whatever shared a thread with the slow stage.

## Options

Only the last was built. The others were dropped on paper.

| option | verdict |
| --- | --- |
| Time each wait, and follow the edges at random | It takes waits to be independent. A stage that is half busy then absorbs half of the blame that passes through it |
| Charge a thread's idle time to the message that ends it | Among 400 workers most wakes are of no account, and a link cannot be told from its writer |
| Carry the critical path's profile on tokens and credit | Exact, but it costs every message, and a paused worker sends none |
| Ask with the detector's probes | A survey, and it stops at the worker that is slow to answer |
| **Every shard notes its waits at the same moments of the job's age, and the leader walks back through them** | It costs one store when a process blocks, and a few bytes for each process five times a second. The leader unpacks them only when asked |

A glance is taken on the lane, after its mail. So a thread that its host has held back finds its processes ready, and those ticks count as its work,
however idle its machine looked. What the kernel says of cores and steal is shown beside the verdict, and decides nothing.

## What the drills changed

Each of these was a wrong guess, found by `crates/sim/src/drills/holdups.rs` or on real processes.

| first | what happened | now |
| --- | --- | --- |
| A walk stays at a process that works | In a line of eight stages that were 40% busy, the slow one got as little as 25%: the ticks drifted slowly through the tokens' phase | One that has waited since the last glance hands the walk on |
| A token is on its way once it is sent | A narrow link shows nothing, since its window is small and the rest waits for credit at the writer | Once it is written |
| A walk goes on from a source's clock | A healthy job with half-busy sources waited 50% for their CPU | It ends there. Five walks begin a tick apart, so that one odd tick decides little |
| A link counts against the end that the walks meet most | With one sink, both ends tie | Against the end at which most processes wait for links |
| A late process counts in full against its root | A real worker that was paused for 2.4 s was 20 s late. Two guesses at the cause were wrong: sparse sinks, and a gate's backlog. It was `station_weights_0`, which waits by design behind a join, with less room than its like | No more counts than the process could do: nothing behind a join that waits, and otherwise the input that it has |
| Tokens turn into seconds at the stage's mean pace | Two tokens of the search, a second after they came, were 5 s | No more than the time since the process last had nothing to read |
| Lateness goes to the root of the moment | In 3 of 20 seeds a join that was fed by a slow machine had its own worker called up to 2 s late | It too is handed on by a process that has just waited |

## Cost

On 120 antennas and eight workers, `perf` put glances and the reading of cores at 0.05% of a core for each worker, the wakes apart. `workers --json` took 16 ms, and `status` 33.

## At full size

On 400 real workers at 6c56fcaa, these are the mean shares of the sinks' time. The slowest tenth is that with the most time withheld at each look, which no verdict uses.
Only the 32 greatest waits of a look were recorded, and a link's other end only where one had most of it, so the last column is a least value.

| run | `cpu` | `network` | laid on the slowest tenth | with links whose other end is there |
| --- | --- | --- | --- | --- |
| unpaced, 1 | 0.21 | 0.63 | 0.56 | 0.58 |
| unpaced, 3 | 0.24 | 0.55 | 0.59 | 0.61 |
| unpaced, 5 | 0.29 | 0.71 | 0.33 | 0.39 |
| unpaced with packets of nine, 7 | 0.41 | 0.46 | 0.26 | 0.30 |
| paced, 2 | 0.09 | 0.65 | 0.18 | 0.20 |
| paced, 4 | 0.45 | 0.46 | 0.63 | 0.85 |
| paced, 6 | 0.12 | 0.58 | 0.36 | 0.40 |

So the slowest machines hold far more than their tenth in most runs, but not all of it, and links are waited for more than threads. Two faults of the rule blur that, and are open:

- **A link can be laid on its healthy end.** In run 4, 0.22 went to workers such as those of `calibrator_156` and `calibrator_169`, whose `peer` was slow. Ends are compared by how many
  processes wait for their links, which favours a worker with many. The part of its links that is slow would be better, but a reader shows only the one channel that it waits for.
- **Rounds count as `network`,** and a join waits for its first input first. In run 2, 0.37 went to the workers of `packer_0` and `beamformer_0`, with under 5% withheld in the three looks that were read.
  A writer should not show the tokens that it still holds for a round. That was not tried.

A tester (a model) scored 18 looks at 50e6872e on the rig of 400 workers, where the truth is known. The latest worker was on one of the seven most saturated machines in 17, and the first of `waits` in 11.
On even machines nobody was over 0.4 s late, but `network` had 0.46 to 0.96. `workers --json` took up to 0.2 s, and `status` 0.2 to 0.8. **So moves should go by lateness.**

## What it cannot tell

- A slow machine that the slowest one starves is not late, and is not named until it matters.
- Unpaced pipelines that share only threads drift apart by themselves. In the drill, healthy machines were up to 2.1 s late, and the slow ones 2.2 to 3.4.
  A move should also compare speeds there.
- A stage needs two processes for lateness, and a process is only as late as its own end of a queue shows. The walks need neither.
- Ticks count from the leader's order to start. A worker that gets that over a tick late, or whose clock drifts so far, can have its CPU taken for its link.
- A stage that sleeps counts as `cpu`, since it holds its thread. The share of `running` shows the difference.
