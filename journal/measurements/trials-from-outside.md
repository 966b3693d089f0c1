# The last rules, tried from outside

A model that wrote none of the code tried the release build of c41b78b0 by its commands. The scripts are not kept, since they go by the clock.

Its sender stamped frames of 10 ms whose samples tell their true time, and recorded when each was sent. Three to five workers listened, on a crowded machine.
"With faults" means that one listener at a time was killed, paused or cut off. Every saved frame was compared with the record, and the `gap` events with the zeros.
Each trial also ran on b5013e1e, from before the rules, to show that it can fail.

| rule | trial | b5013e1e | c41b78b0 |
| --- | --- | --- | --- |
| [A stretch waits for the only listener that was running](../bugs/holders/holders-start-slips-back.md) | one of two restarts while the other is cut off. That one dies, and the antennas fall silent | lost 158 frames | none |
| [A late frame waits](../decisions/holding-late-frames.md) | 21 steps back, whose frames overtake the right ones | 22 of the first antenna's frames at a wrong time | none, with faults or without. 7 to 9 sound frames a step are gaps |
| [A backlog leaves no doubt](../bugs/live/live-backlog-leaves-a-right-clock-doubted.md) | the sender begins 2.5 to 5 s late with 40% loss, and has a break later; with faults | lost an antenna in one night of two | no timely frame in three |
| A mended job frees its input | a mend and a kill, with a reader that had ended and one that had not | kept it | frees just what was read |
| `why` answers for a job that is not running | four sorts of end | exits 1 | names each |

**Trials that showed nothing.** With three listeners, two of which restart, the old build waits too, by the rule for a stretch in doubt. It also passed a backlog that came all at once, with no later break.
One pair of runs was held up for seconds, so that both listeners were dead while late frames waited. The new build lost six of each antenna, which the fault model allows.

## What mixing found

Each rule had been tested with one thing at a time. Nights in which an antenna meets one after another, a few seconds apart, broke two promises.
All of these begin with one route of five getting 0.25 s slower, and dropping nothing:

| then | d23b0ef | c41b78b0 |
| --- | --- | --- |
| 4 s later the antenna is silent for 1.5 s | loses only the silence | a gap to the night's end |
| 3 s later its listeners restart in turn | loses nothing | a gap to the end |
| 25 s later its clock is 0.12 s ahead for 2 s | saves 200 frames at a wrong time | that too, and then a gap to the end |

By reading, the known delay followed a slower route at a 64th of real time, so for 16 s it was one that the route never had. And every delay between the least and the latest counted as one that it had had.

Stalls of up to 5 s amid 40% loss, whose cost only the simulator had shown, lost 16 timely frames in one real night of four.

One more was met by chance, when the crowded machine held the sender up. If it has lagged for longer than the lateness, and a clock steps back while it catches up, frames that overtake were saved at a wrong time.
The first guess, that any backlog would do, was wrong. Sending the record again showed the bug, and its earlier part the lag.

### After the fixes

The build of 686d2563 was not optimized.

| trial | c41b78b0 | a84a380d | 686d2563 |
| --- | --- | --- | --- |
| a slower route, then a silence, restarts or a power cut | a gap to the end | right | right |
| overtaking after a lag | 10 wrong frames a step | the same | right |
| a sender that repeats one late frame | a gap | holds the job up | a gap |
| stalls amid 40% loss: nights that lost timely frames | 1 of 4 | 0 of 2 | 0 of 5 |
| random routes, stalls, silences and loss: nights that failed | 1 of 2 | 0 of 2 | 0 of 5 |
| the same with steps | 2 of 2 | 2 of 2 | 4 of 8 |
| a step forward after a slower route | 200 wrong frames | the same | the same |

In each of the four random nights that still failed, that antenna had stepped forward by no more than its route had slowed. That is a [known issue](../../docs/known-issues.md).

## The earlier rules

One run each.

| what | seen |
| --- | --- |
| the twelve scripts of the review of d23b0ef, and one trial of each of the sixteen rules | all right |
| `observe --live`, 8 antennas for 60 s, to `dawn` and pyuvdata | 99.9% of the sound data has weight, with no gap. While some fifty other workers shared its four cores it had 833 blocks with gaps, and weight for 100.0% of the rest |
| the same from VDIF files, one with a hole and reversed frames | 99.9% |
| [the frozen sky](../decisions/the-seeded-sky-is-frozen.md), on three workers | all 69 sums are those of 6f42679e |
| pyuvdata's `write_miriad` | writes, and reads back |
| a mend from four parts with states to six, or three | refused. Afresh, all 120 totals are right |
| a mend before a fork, one of whose branches is stuck | both have the same tokens |
| a capacity of four tokens before a fast sink in Python, which then blocks | a second branch gets six tokens ahead: those four, the sink's own, and the one that the fork is writing |
| disks of 30, 34 and 60 MB, filled by a cancelled job | they held at most 28.9, 29.0 and 45.3 MB. The gap ended 1.2 s after the job was resumed |
| samples that a healthy night keeps, at the default integration | 34 to 59 s. Short of CPU, over 110 s, as with d23b0ef |
| a night on `kahn cluster` with two stages in Python, by the manual | ran at the first try |
