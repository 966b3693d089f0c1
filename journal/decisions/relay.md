# Short chains of long tokens

The relay was deleted, and then [brought back](light-stages.md#leases-and-the-return-of-the-relay).

## The problem

Sixteen chains of ten `add` stages made 0.71 of Flink's hops at 4 KiB, where the aim is to be level. Flink fuses such stages into function
calls. kahn paid for a queue, a wake-up and a reading of the clock at every stage, for a burst of only eight tokens. A longer burst
would leave the first-level cache.

## The choice

- **Relay** (5d572d8). A long token passes a whole line of waiting stages that edit in place, with no queue or clock between them. Each is left as
  if it had woken, fired and blocked again, so probes and cuts needed no change, and the simulator draws such lines. Fusing stages for good
  would have hidden them from checkpoints, detection and placement, and was not built.
- A line is timed as a whole, but moves need each stage's cost. So for one period in 64 its stages run apart.
- **No clearing** (9fa45ed). A source writes a fresh token once, instead of zeroing it first.

## Figures

Three runs each by turns, on 16 idle Zen 3 cores, in M hops/s, with the worst in brackets. The two commits were not timed apart.

| chains, and size | `baseline` | before, 4b69e7d | after, 5e600a4 | best peer |
| --- | --- | --- | --- | --- |
| 16, 4 KiB | 73 (71) | 102 (88) | 138 (127) | Flink, 118 (116) |
| 1,500, 4 KiB | 70 (70) | 107 (107) | 128 (126) | timely, 43 (43) |
| 1,500, 64 B | 1,134 (1,117) | 1,164 (1,110) | 1,063 (1,033) | tokio, 197 (170) |

With a chain for each of six Zen 5 cores, the additions are now about 40% of the workers' samples at 4 KiB.

## Short tokens are a little slower

At 64 B the last row is 6% under the baseline, and the cause was not found. Short tokens are never relayed. An earlier sitting had 26957d9 at
12% under the baseline, but 4b69e7d comes later and is level with it, so that gap did not last or was noise: the baseline's own runs differ by 15%.

On six cores of a busy Zen 5 the order is reversed, with 361 to 458 after and 331 to 345 before. The profiles there have the same shape:
a third in the stages' loop, 17% in the source and 13% in the sum. The layout of the compiled code is a guess that was not tested.
