# A prediction may overdraw

**The problem.** A proved deadlock may overdraw the budget, but a prediction had to leave an eighth of it unreserved. With little
spare memory it was refused, and each dump queue then took the same room by a detection of its own.

**The rule.** A prediction leaves an eighth of the budget out of what a proved deadlock could have, overdraft included.

These are the dump queues' detections, for 120 antennas and 2.5 s on four workers.

| `--memory` | e6578c90, release build | with the rule, debug build |
| --- | --- | --- |
| 950 MiB | 156, 179 | 9, 9 |
| 850 MiB | 303, 302, 299, 273, 313 | 98, 98, 12, 129, 102 |

So the cliff has moved, and is not gone: at 850 MiB the last round still grows one by one. No gain in time was shown, since the builds
differ and the machine was overloaded.

**Not chosen.** Claiming as `Needed` gave 2.4 to 2.6 times the speed at d23b0ef, for 1,200 antennas on eight workers of 5 GiB. But it
leaves nothing for a queue that proves its own need after a wrong prediction.
