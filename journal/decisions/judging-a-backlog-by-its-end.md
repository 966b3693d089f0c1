# Judging a backlog by its end

## The problem

A sender that stalled for seconds while 40% of its packets were lost [lost frames that came in time](../bugs/live/live-backlog-leaves-a-right-clock-doubted.md).
The frames after a break fell due before any could be on time. They were given up, and that counted against all the rest.

The new test, `assembler/tests/stalls.rs`, also stepped a clock within the backlog. That showed **a wrong answer** of the same cause. Frames that fell due got the benefit of the doubt
for being no later than those before the break, which every frame of a backlog is. The fault model's hidden step could be read to cover it, but a program can tell.

## The rule

**While a sender is catching up, the frames after a break are not judged, and the gap waits for those that came in time.** It is catching up while it gains 30 ms in every 120 ms of samples.
Those are the jitter and the four spreads that [bursts](judging-bursts.md) are judged by. It is in `assembler/gain.rs`.

Four other places learnt from a backlog, and no longer do:

- the believed time seemed to have left the date, so a stepped clock could take its place;
- the quickest lead faded by a 64th of the backlog, so right frames after 2 s of it were early;
- a first delay counted the time that a backlog took to come;
- a new time kept a delay that was only half measured, as a measured one.

## What was tried

Each row adds to the one above. The counts are nights. Half of those without a step begin with the stall.

| change | a right clock loses frames | a lasting step is saved | a passing step is saved |
| --- | --- | --- | --- |
| before | 95 of 1,500 | 159 of 746 | 82 of 746 |
| wait while a run gains | 16 of 600 | 26 of 297 | 10 of 297 |
| a backlog leaves the time dated | 53 of 1,500 | 7 of 746 | 0 |
| a gain ends for good; the quickest lead does not fade; first frames don't wait | 10 of 1,500 | 2 of 746 | 0 |
| *before, with a worker's memory* | 201 of 3,000 | 306 of 1,500 | 177 of 1,500 |
| the end speaks for the whole backlog; what came too late makes room | 103 of 3,000 | 0 | 0 |
| only in a sound run; no measuring in a backlog | 25 of 3,000 | not run | not run |
| **first frames wait again; a half-measured delay is forgotten** | 0 of 3,000 | 0 | 0 |

The two steps of the fourth row were steps back of 70 and 80 ms, which losses had hidden. From the fifth row on, the test lets one pair of frames show a step back.

Then 5,000 fresh seeds were run for each of these three tests and the four of bursts. No frame was wrong. One night lost frames, seed 500468: delays taken from a backlog's first frames
had put the time 1 s ahead. Denying such delays a say in the time failed four tests, since one antenna with a stated delay then set it alone.
Such a delay now falls with each frame that gains. 2,500 of those seeds were run again after the last change, with no failure.

- **Wrong guess:** that any gain is a backlog's. A clock that is set right gains too, and 305 wrong frames were saved in one night of bursts. So a gain counts only from a run's first frame until it first ends.
- **Making first frames wait** gave lasting doubts, until a backlog stopped counting as a measurement.
- **Holding every gap of a backlog back** (argued) would stop a night for two minutes for one sender that is a minute behind.
- A review found that a sender which repeats one frame would have been waited for without end.

## What it costs

A frame that came in time, after a break, waits in memory until its sender has caught up: at most three times the lateness, at the slowest pace that counts.
If the sender then falls silent, it waits for the lateness and 0.5 s more. Its job waits too. A sender that catches up at under 4/3 of the sky's pace is judged as before.

A backlog with a break that does not fit in memory loses its oldest frames, if they came beyond the lateness. They were sometimes saved before, unchecked.

## A route that has lately got slower

A trial from outside found a second loss, which d23b0ef did not have. A route got 0.25 s slower, with no break. A silence or a listener's restart within 16 s then left it doubted for good,
since a delay follows a slower route by a 64th of the time. The silence needed uneven frames after it, which the first simulation lacked.

The pace by which [late frames](holding-late-frames.md) are told follows within the lateness. It now excuses a sound run, and gives the delay that is written to the disk.
That is taken against the time that all those paces give. Otherwise, after most routes had slowed, the next life would doubt the others (argued).
A restart within the lateness of the change still looks like a step.

The trial then found two more:

- **A clock that was set right on such a route stayed doubted.** A run now also passes at a lead at which the kept frames had settled.
- **A step back was saved while its sender recovered from a lag** that had outlasted the lateness. Each frame was the quickest yet, so none was late. All are now late until the lateness after the last gain.
  Of 12 simulated cases, 8 saved wrong frames before and 5 do now, 1 to 31 each. In four the right frames came beyond the lateness, and in one the sender had gained just as much as the step.
  They were first left out of the test, as if the fault model covered them. But that promises a gap, so they are an expected failure. A wrong guess: that a faded quickest lead let them through. Both ends of the range now go by the one that does not fade, which changed none of the five.

**Left open.** Any delay between a route's least and its latest is accepted after a break, so a step forward by less than it has slowed is saved. A route that partly recovers during an outage gives the same packets.
Accepting only the two ends would doubt that one for good, and an overloaded sender's lag wanders just so. Both this and the step back were [taken up later](steps-show-against-a-steady-delay.md).

Whether either loss is what the full-size night met, when it took seven senders for stepped clocks, is not known.
