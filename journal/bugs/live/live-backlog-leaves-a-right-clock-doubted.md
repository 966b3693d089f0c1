# A sender's backlog left a right clock doubted for good

The trial `released_samples_survive_random_faults` failed twice on a starved machine. One antenna had 42 and 65 s of gaps, of 120.

**Wrong guess.** By the trial's name, holders had lost released samples. But both failures began at the same frames, 119 and 120, five seconds before any fault.
The listeners' logs said for a minute that "station 1 comes 37 ms later than it is due", though one socket sent both stations.

**Trigger.** The trial fixed its start 4 s ahead, and submitted a second job before it began to send. If that was slow, the sender began seconds late, and sent its backlog in a burst, with the two seconds in which it drops 40% of packets.
With a sender made 4.2 s late, station 1's gaps began at the same frames: 120, 121 and 123.

**Causes.** In a backlog, each frame seems much quicker than the one before.

1. After a break, a station's frames wait, but it still told the time by its last kept one. A station with no break then seemed to have found a quicker route, by up to 0.8 s. Once the time had followed the backlog, those delays were wrong, and the next break left the minority doubted.
2. A first delay was measured over 0.5 s of samples, which a backlog brings in a few milliseconds. It was fixed before a review could correct it.

**Fix.** No delay is learnt while a station that tells the time has broken off. And a measurement counts a backlog by the time that it takes to come.

| simulated nights with a lasting doubt, of 300 | losses from the second second | losses from the first frame |
| --- | --- | --- |
| before | 104 | 95 |
| learn nothing while a route's own lead rises (rejected) | 27 | 55 |
| the first rule | 1 | 20 |
| both of those (rejected) | 0 | 24 |

On the shorter nights of the test, the first rule alone left 1 and 14 of 500. With the second rule there were none in 5,000 of each kind. The second was not tried alone.

On real workers, four antennas began 2.5 to 5 s late, with the two builds by turns. Before the fix all 18 nights lost frames, and 4 lost an antenna to the end. After it none of 18 lost a frame.

**Test.** `crates/journal/src/assembler/tests/backlogs.rs`. The trial now starts its sender before the second job, since a frame that is sent beyond the lateness may rightly be a gap.

**Left.** Frames within a backlog that has breaks of over 30 ms can still be doubted until the sender has caught up, as on [a route that drops packets as it changes](../../decisions/clocks-and-routes.md).
With stalls of up to 5 s amid 11 s of 40% loss, 46 of 300 nights lost frames that came in time, and 47 with the first rule. None of those doubts lasted. [A later rule](../../decisions/judging-a-backlog-by-its-end.md) fixed that.
The full-size night in which listeners took seven senders for stepped clocks may have met this bug. That was not checked.
