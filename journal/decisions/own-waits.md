# Taking out the runtime's own waits

## The problem

On 400 workers a live beam was saved 3.4 s after its sample. By the code, about 2 s of that were timers. A throwaway build on 110 local workers,
without idle waits and with an output gap of 0.1 s, took the median from 1.52 s to 0.49, in one run each. Capping the waits at 0.3 s gave 0.86 for as many writes.

## The rules

| rule | what else was considered, on paper |
| --- | --- |
| An idle shard holds nothing. Paced sources are woken in rounds of half their shard's longest wait. This replaces [learnt waits](flush.md) (a54e58c) | Rounds of four blocks in the generator would delay small jobs, and help no other kind |
| A further line of a gathered object counts as a fifth of an object, and a worker's rare output as nothing | Counting only objects would let 400 workers write 5,000 lines a second to the log |
| Output keeps its order for each sink, and small output goes apart from large objects | A window for each sink would let many sinks flood a slow store |

Rounds follow the source's own shard. A paced source that reaches its corner turn through another shard gets short ones, and so more writes.

## Figures

`bench/beam_lag.py --seconds 26`, with 110 workers on four cores, gave a median of 0.83 s and a slowest 1% of 1.37 before these rules, in one run.
Later runs there shared their cores with builds and lagged by over 10 s with either program, so they show only that the bytes are the same.
No rule's own gain has been measured yet, and the bytes were compared only with the first.
