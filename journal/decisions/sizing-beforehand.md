# Sizing beforehand

**Problem.** The figures for memory, disks and store were on four pages, nearly all for the default band. Nobody could size another array without running it.

| option | outcome |
| --- | --- |
| Formulas in antennas, channels and rate | Not built. They would be a second copy of every stage's declaration, and would miss stages of one's own |
| Run the night for some seconds, and scale | Not built. A laptop cannot run the array that one wants to size |
| **Sum the graph's declarations over the map and the placement that a cluster would choose** | 0.4 s for the full array on 400 workers |

## What declarations miss

Four small live nights, and the full array's earlier run, as planned over used. They had 3 to 6 workers, 6 to 160 inputs, 64 to 512 channels and 0.128 to 2.5 MS/s, and ran on a loaded machine.

| | from declarations alone | what was added |
| --- | --- | --- |
| stored bytes | 0.96 to 1.00 | nothing |
| network | 0.88 to 0.94 | nothing. The rest is headers, credit and the holders' own messages |
| seconds on a disk | 0.83 to 1.04 | nothing. A first guess was the whole disk less its reserve, but samples that no job keeps go at twice the reserve |
| memory | 0.75 to 1.25 | three quarters of the reservations, and one and a half times the samples that wait for a verdict |
| cores | 0.13 to 0.24, and 0.37 at full size | 2 ns for a byte that is heard, 1 ns for one from a worker, and 10 µs for a token |

So most of a live night's CPU is in no stage. A free fit gave the declared costs a weight of 0.3, which means nothing; it was held at 1.

Three other shapes were then run, and [their results](../measurements/comparisons.md#plans) were not fitted.
Cores are 30% short for 1,024 channels of six inputs. In an earlier run of that shape the beamformers and correlators took most of the stages' time, far more than they declare.
Their costs were left alone, since placement uses them too.
