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

## What it cannot tell

- A slow machine that the slowest one starves is not late, and is not named until it matters.
- Unpaced pipelines that share only threads drift apart by themselves. In the drill, healthy machines were up to 2.1 s late, and the slow ones 2.2 to 3.4.
  A move should also compare speeds there.
- A stage needs two processes for lateness, and a process is only as late as its own end of a queue shows. The walks need neither.
- Ticks count from the leader's order to start. A worker that gets that over a tick late, or whose clock drifts so far, can have its CPU taken for its link.
- A stage that sleeps counts as `cpu`, since it holds its thread. The share of `running` shows the difference.
