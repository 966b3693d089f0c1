# Taking out the runtime's own waits

## The problem

On 400 workers a live beam was saved 3.4 s after its sample. By the code, about 2 s of that were timers. A throwaway build on 110 local workers,
without idle waits and with an output gap of 0.1 s, took the median from 1.52 s to 0.49, in one run each. Capping the waits at 0.3 s gave 0.86 for as many writes.

## The rules

| rule | what else was considered, on paper |
| --- | --- |
| **Taken back; the code is 5274b4b4.** An idle shard holds nothing. Paced sources that are quicker than a round, which is half their shard's longest wait, are woken in rounds. It replaced [learnt waits](flush.md) | Rounds of four blocks in the generator would delay small jobs, and help no other kind. Rounds for every source would delay a rare token and gather nothing |
| A hole is overdue once the antenna's own frames, and the time, are `--lateness` past it, and none of its frames there waits to be judged. `--silence` is the old wait | A longer silence by default would make one dead antenna delay every beam by as much. A measured lateness would turn the first unusual stall into lost samples |
| A further line of a gathered object counts as a fifth of an object, and a worker's rare output as nothing | Counting only objects would let 400 workers write 5,000 lines a second to the log |
| Output keeps its order for each sink, and small output goes apart from large objects | A window for each sink would let many sinks flood a slow store |

Rounds follow the source's own shard. A paced source that reaches its corner turn through another shard gets short ones, and so more writes.

## What each gains

`bench/beam_lag.py --workers 300 --antennas 18 --seconds 26 --loss`, on a quiet 32-core machine with a directory store. Release builds of dc4d748f had the other rules taken out,
and ran by turns, three times each. Half of the antennas lost a frame a second, so nearly every round had a hole, which is far more than the full array's senders lose.
`--silence` stands for `--lateness 0.1 --silence 2`, and the other rows have `--lateness 2`. All runs saved the same bytes.

| rules | median, s | slowest 1%, s | cores | thousands of packets with data a second | puts a second |
| --- | --- | --- | --- | --- | --- |
| none | 2.83, 2.72, 2.83 | 3.31, 3.35, 3.22 | 6.4 to 7.6 | 36 to 39 | 40 to 46 |
| `--silence` | 1.15, 1.16, 1.15 | 1.82, 1.84, 1.75 | 7.0 to 7.5 | 40 to 43 | 35 to 41 |
| that, and no idle waits | 0.58, 0.51, 0.60 | 1.21, 1.06, 1.22 | 7.5 to 8.2 | 47 to 53 | 34 to 39 |
| **`--silence` and the output gap, which are kept** | 1.00, 0.98, 1.00 | 1.10, 1.07, 1.06 | 7.3 to 8.0 | 40 to 41 | 87 to 97 |
| all but `--silence` | 2.19, 2.19, 2.18 | 2.28, 2.28, 2.29 | 7.5 to 8.6 | 49 | 90 to 93 |
| all | 0.45, 0.49, 0.45 | 0.52, 0.58, 0.58 | 7.7 to 8.4 | 53 | 76 to 95 |

So holes gain 1.7 s here, idle waits 0.55 s, and the gap 0.15 s of the median and 0.7 s of the slowest 1%. Together they cost about a tenth more CPU, which is within the runs' spread,
twice the puts, and 33 records a second in the log for 20.

The order by sink **gained nothing that could be measured**. Beside a sink of 16 MiB twice a second, a light sink's median was 10 to 13 ms with it and 9 to 12 without.
That store takes such an object in milliseconds. The rule is kept for a store that takes seconds over an integration's visibilities, where it is untried.

Unpaced, `bench/observation.py --blocks 96 --seed 41` made 50.3, 54.0 and 55.4 MB/s a core, against 44.7, 51.6 and 55.0 with the learnt waits and the old order of output.

## At full size, as reckoned

| | before | with all rules |
| --- | --- | --- |
| the corner turn's writes a second | 400 packers x 256 x 1 = 102,000 | 134 x 256 x 2.5 to 3 = 86,000 to 103,000. With 400 packers it would be three times that |
| the gap, for 32 beams and 8 gatherers | 0.35 s | 0.13 s, with about 60 puts and 250 lines a second |

The leader's appends are at least four of the log's round trips apart, however many lines they have.

## At full size, as measured

With all rules (fe235ffb), 1,200 live antennas on 400 two-core workers **fell behind**, where d23b0ef had kept up. Each figure is of one run, and much else had changed too.

Sending at once was paid for by packers of nine, and those failed: one slow owner set the pace, and floors stayed incomplete. With packers of three the machines used 415 cores for 315,
and the lag crept from 4 to 9 s before any fault. The 100 cores fit 200,000 more writes a second at 150 µs for each end, which is 61 cores; the writes were not counted.

So the learnt waits are back, whole. They grow with the destinations, and a live channel with fewer than about 50 does not wait at all, so small clusters keep their short lag without a second rule.
That costs the 0.55 s above, and about a second at full size. The program as it now stands has not run at full size.

The local benchmark could not have shown this: it has 18 antennas, and its cost grew by only 13,000 packets a second. A wait for one round, and not for a second, is the next thing to try.

The mean seconds after its sample at which each stage wrote, with packers of three:

| | antenna | channelizer | filter | calibrator | packer | beamformer (slowest) | subband (slowest) | assembler |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the first reading | 0.31 | 0.33 | 0.33 | 0.34 | 0.36 | 1.15 (1.69) | 1.33 (1.88) | 1.79 |
| two readings later | 1.17 | 1.57 | 1.77 | 1.98 | 2.23 | 3.14 (3.82) | 3.33 (3.85) | 4.37 |
| two more | 2.55 | 2.96 | 3.17 | 3.37 | 3.62 | 4.57 (5.13) | 4.75 (5.23) | 5.71 |

An antenna's own stages take 0.05 s together. Later they show 0.41, 0.21, 0.20 and 0.25 s, whatever the lag: four, two, two and about two blocks. Those look like full queues, so the limit lies beyond the packers,
and the growing backlog waits in the journal. Which later stage it is, the hops don't settle: the slowest beamformer changes from reading to reading, and beams took 0.2 to 0.6 s to be stored, against 0.1 at first.

## Not done

Visibilities are not spread over time, so 1.48 GB still reach the store at once and may slow a beam's put there. Spreading would be one more timer, would hold up the durable checkpoint,
and would count as lag of their own. The [`stored` hop](lag-by-hop.md) of the beams shows whether it is needed.

## What went wrong

A frame that came after its hole was sealed was at first dropped without a word: while it waited to be judged, it made its own position look open. It is now judged late before it is heard.
