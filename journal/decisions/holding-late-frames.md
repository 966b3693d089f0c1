# Holding a late frame until its clock is known to be right

## The problem

[Judging bursts](judging-bursts.md) kept every frame that came in its turn. A frame whose clock has stepped back comes in its turn if it overtakes the right frame for its time,
and was then saved: 1 to 4 frames in about 18 of 18,000 simulated nights with steps. The test excused them, and the fault model assumed them away.

## What can be known, and when

Take a frame that is late by more than the jitter. In one night it was held up. In another the clock stepped back by that much, and the right frames for the repeated time
are held up for the whole lateness. Both give the same timestamps at the same moments until then, and samples are noise. So:

- a program can tell them apart, since the right frame comes within the lateness. The assumption was not needed;
- any program that does must sometimes hold a late frame for the lateness;
- if all its listeners die meanwhile, nobody can ever tell. A copy on a disk would not help.

If the right frames are lost, and not just late, a silence hides the step. The fault model had that before.

## The rule

**A late frame is not journalled until its sender has gone on, with no hole, to a frame that is on time 30 ms later, or the lateness has passed.** If two frames
differ for one time meanwhile, all that wait are doubted, and set aside. The 30 ms and the lateness are those that were there. It is in `assembler/late.rs`, and replaces
the route's own wait for frames that fill holes.

A frame that is on time was stamped under 30 ms ago by a clock that was not behind. So the voucher was stamped after the late frame came. A clock that was behind in between left a hole as it was set right.
A route that stays slower for the lateness has a new pace, and its frames are on time again.

Late frames still go straight into their block, and still move the antennas' time on. Only the draft waits.

## Options

| option | result |
| --- | --- |
| hold every frame (argued) | a frame that is on time needs no voucher, so it slows even senders for nothing |
| hold late frames in the route (argued) | the time would stand while all senders lag, so nothing would fall due |
| only the last frame that was on time vouches | shuffled bursts have a hole just before it. The journal fell over 1 s behind even with bursts of 0.1 s |
| let frames go only at ticks | a paused listener took back sound frames from up to 2.4 s before a step |
| keep the wait for frames that fill holes beside it | one wrong frame in 18,000 nights (seed 503410): it sat in that list while the step showed |
| **the rule** | no wrong frame and no gap too many in 37,869 nights with steps |

Those are `KAHN_SEEDS=12000 cargo test -p kahn-journal tests::bursts`. A third of them are of a new test, with steps back of 70 to 140 ms and packets 150 ms late.
The old rule saved wrong frames in 4 of its first 623.

## What it costs

A simulated listener heard three antennas for 60 s, in frames of 10 ms and blocks of 0.1 s. The table has the samples that it had heard and not yet drafted, in ms, as mean / most.
The mean is also a frame's wait. They are what is lost if every listener that heard them is killed at once.

| sender | before | lateness 0.3 s | lateness 2 s |
| --- | --- | --- | --- |
| even | 45 / 90 | 45 / 90 | 45 / 90 |
| 20 ms of jitter, 1% lost | 49 / 110 | 49 / 110 | 49 / 110 |
| one frame in 31 is 50 ms late | 52 / 130 | 55 / 160 | 55 / 160 |
| stalls for 0.2 s every 5 s | 43 / 90 | 45 / 240 | 45 / 240 |
| its route gets 0.1 s slower, once | 45 / 90 | 46 / 320 | 79 / 2,020 |
| bursts of just one block | 0 / 0 | 100 / 100 | 100 / 100 |
| the same, 1% lost | 9 / 90 | 129 / 290 | 386 / 480 |

- **A sender that stops** loses nothing: each of these ended so, and every frame was drafted. If its last frames were late, they wait for the lateness.
- **A step back costs an uneven sender more.** Its sound frames that still waited are set aside with the others. In 1,000 random nights the gap before the step went from 9 to 65 ms a night.
- **CPU:** three alternate runs on a very busy machine, in µs for a frame of 8,000 bytes. An even sender took 2.4, 2.6 and 4.2 before, and 2.4, 4.3 and 4.0 now. Bursts took 2.4, 3.5 and 3.5, and now 3.0, 4.8 and 5.4.
  So a late frame costs about a third more, and noise hides the cost for one on time.
- **One test's bound is looser.** A burst waits for the next, so the random nights allow the journal to be 1 s and a burst behind, where it was 1 s.
- The holders' simulator has late frames, so its nights changed, and the searches for planted bugs start at new seeds.
- `holders/heard_frames_are_lost` once lost one frame in each of two cases, while the host kept half of the CPU. One was in a block that ended some 30 ms before all were killed;
  the other was sent 0.65 s after its only listener was started. Both fit a slow machine, but this rule was not ruled out. On a quiet machine it passed six of six, with the rule and without.
  The script asked for more than is promised: a block on a disk 30 ms after its end, though its sender might be 0.25 s late, and a frame saved that was sent whether or not its listener was up.
  On starved cores blocks took up to 2 s to a disk in memory, and in three of four runs a restart took over 1.1 s seven times running. A frame sent 0 to 0.55 s after its listener began was saved, eight times of eight.
  The script now waits for both events, and a drill in the simulator holds the 30 ms. The failed run's logs were gone, so its cause is inferred.
