# Loans

## The problem

Two troubles had one cause: a queue got memory only by proving its need, or from what no other backlog is promised.

- On 400 machines all 1,200 dump queues grew again after each restart. Slack is in no snapshot, and decay took the rest between long verdicts.
- With little spare memory a prediction was refused, since it had to leave an eighth of the budget. Each queue then took the same room by a
  detection of its own, and the job ran at under half speed.

## The rule

A backlog whose writer can be rewound is in no checkpoint, so a restart gets its memory back. Such a queue may therefore have memory on
trust, if it is a fork's branch with two or more like it on its worker. Once it has grown, it gets 128 tokens while three eighths of the budget
stay free. Its predictions claim as deadlocks do. If the job then runs out of memory, the retry that already existed for rival branches lends nothing.

| option | verdict |
| --- | --- |
| every such branch starts with 128 tokens | not built. The branch to the channelizer is one too, and an unpaced source would fill it. One deadlock tells which branch needs room |
| withdraw a loan, and restart if it has not drained in 1 s | not built. A dump queue drains only on verdicts, which take up to 6 s. Waiting for the job to be out of memory needs no timer |
| a drill in the simulator | tried. Its job finished with no retry, and why was not found, so `core/loans_crowd_out_a_promised_backlog` shows the retry on a real worker |
| a loan leaves a quarter of the budget | floors need an eighth free besides their quarter, so they would have had half their room |
| a prediction overdraws, but leaves an eighth of that (eb350293) | it only moved the cliff: 98, 98, 12, 129 and 102 detections at 850 MiB |
| lend to a queue with none like it | not built. It grows by one detection a step, and a fast writer would fill what it was lent |

## Its own gain

These are the dump queues' detections, for 120 antennas and 2.5 s on four workers (`core/like_queues_grow_one_by_one`).

| `--memory` | before | with loans |
| --- | --- | --- |
| 950 MiB | 177 | 9 |
| 850 MiB | 325, 326 | 12, 13, 12 |
| 800 MiB | 437 | 13 |

Six paced antennas whose worker is replaced once had 14 growths of their dump queues, and now have six (`core/dump_queues_grow_again_after_a_restart`).

## A seat's memory

This is reckoned from the declarations, for 400 workers of 2 GiB, and no such seat has run here. Figures are MiB.

| | nine antennas, one polarisation | nine inputs and a channel, two polarisations |
| --- | --- | --- |
| set aside for antennas; budget | 256; 1,621 | 448; 1,446 |
| reservations | 190 | 440, of which the channel has 280 |
| the corner turn's queues and windows | 115 | 125, which is ten packets a port |
| dump queues, with loans | 580: 128 tokens each | 340: 75 tokens each, where 57 are needed |
| floors, a keeper's copies and kept tokens, at most | 405 | 360, which leaves 4 s of kept tokens |

So two polarisations fit, but a kill may find tokens dropped, and restart the whole run. With 3 GiB it should not.
