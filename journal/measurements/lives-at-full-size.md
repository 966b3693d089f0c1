# Lives at full size

**The questions,** which one machine cannot answer, since it cannot carry 6 GB/s: is a beam saved within 1.8 s, and which hop takes the time? Does each fault cost one seat?
Do floors keep rising? [Performance](../../docs/performance.md#the-full-array) has the machines. Every figure is of one run.

## On 24 workers first

72 antennas for 130 s, before the shorter waits, with `--lateness 2`. The usual lag was 0.8 s, the bytes were right, and eleven lives needed no restart.

| fault | worst lag |
| --- | --- |
| a kill, twice | 1.9 and 2.1 s |
| a freeze | 3.7 s |
| a drain | 2.6 s |
| the leader is killed | 3.6 s |
| a machine keeps a quarter of its cores, its network's tunnel included | 8.9 s, for 22 s |

Three machines that I had not slowed lost their seats for slowness in the first 35 s. That was the warning for what follows, and I ran the large cluster before it was mended.

## On 400 workers

All are of fe235ffb. Cores are the means of 40 s or so, early in each night. The hosts withheld 59 more in each, and up to one core from a single machine.

| packets | balancing | cores: kahn, machines | incomplete floors | outcome |
| --- | --- | --- | --- | --- |
| 9 | on | 113, 402 | 258 | fourteen slow seats moved in a minute. Four moves found kept tokens gone and restarted the job. Given up 41 s behind |
| 9 | off | 91, 369 | 260 | one owner of nine antennas was 2.8 s behind the others, and beams 10 s. Given up after 68 s |
| 3 | off | 100, 415 | 0 | lag rose from 4 s to 9 s in a minute, and to 20 s through four faults. Three lives, no restart, and the right bytes |

d23b0ef had used 79 and 315, with 70 withheld, and kept up. A further run had packets of three on the map for nine and full disks, by my mistake, and is left out.

The lag by hop in the third, before any fault, in seconds since the sample:

| written by | mean process | slowest |
| --- | --- | --- |
| antenna | 1.19 | 2.11 |
| channelizer | 1.60 | 2.53 |
| filter | 1.81 | 2.31 |
| calibrator | 2.01 | 2.47 |
| packer | 2.26 | 2.64 |
| beamformer | 3.16 | 3.98 |
| subband | 3.36 | 4.01 |
| assembler | 4.42 | 4.45 |

A beam was then held for 0.22 s, stored in 0.27 and committed in 0.03. The worker that the others waited for changed from look to look.
On one machine that was sampled, the lanes took 0.13 of a core, the rest of kahn 0.26, and the tunnel and its helpers about 0.75.

## What follows

- **Replacing one worker works at this size,** and the leader's death restarted nothing. But a night with no speed to spare never makes good what a replay costs.
- **Packets of three are the default again** ([why](../decisions/packet-size.md)).
- **The hundred extra cores** fit the 307,000 writes a second that 400 packers make when each round is sent at once. That is an inference: floors and kept tokens came in the same build.
- **A move must not be made unless its neighbours still keep the tokens,** or it is a restart. Moves have since become dearer, and check that.
- **My wrong guess** was that 24 machines would show what 400 do. The next run should set d23b0ef beside the new build on the same machines, and change one thing at a time.
