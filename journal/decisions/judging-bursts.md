# Judging the frames after a break together

## The problem

[The clock rule](clocks-and-routes.md) believed a run at its first frame that came on time. A burst's first frame has waited, so after a step forward it is on time,
and the rest follow it. With three workers, bursts of 0.2 s and a step of 0.1 s, e6578c90 saved 3 s at a wrong time (`holders/step_within_a_burst_is_saved`).

## The rule

One frame on time proves that a clock is not behind. No one frame proves that it is not ahead. So frames after a break wait, and each tick judges them a stretch at a time,
by the quickest. A stretch has shown its delay once it lasts four times as long as its delays differ, or the lateness. That has no time scale of its own: a burst
that is sent at over 4/3 of the sky's pace cannot pass before its end, and an even route that goes on as before passes at its first frame.
Frames that fall due are judged by what has come. It is in `assembler/run.rs` and `route.rs`, and is some 300 lines longer than the rule before it.

## Options

`assembler/tests/bursts.rs` draws bursts of up to 0.44 s at three paces, jitter, reordering, losses, pauses, and steps of 70 to 590 ms either way.

| option | result |
| --- | --- |
| hold every run for 0.5 s, or until it is due (argued) | simplest, but it slows even senders |
| a second stage that takes kept frames back (the commit "Put frames on trial after a break…") | catches the first case, but 1,023 failures in 9,000 nights. Most were steps with reordered packets, which the first stage judged one by one |
| **one stage, judged at ticks** | 280 failures at first. After the changes below, none in the 27,000 nights that they were made on |
| the same, with at least 30 ms of evidence for every sender | a listener that loses 90% never has that much. A simulated job's median lag was 1.3 s, where under 1 s is wanted |

## What the random nights found

- **A rival with the same time was believed,** just as a lone antenna was set right. Its doubted frames were then heard again as a sound run, and kept. A rival must now differ by over 30 ms,
  and a station does not vote for it until its frames have shown their delay.
- **A delay was first taken from a burst's first frame,** which put the time ahead by a burst, and a step back nearer to the date.
- **A clock that steps back can land in the hole of a lost or late packet.** A late frame for a hole now waits until its sender has gone on for 30 ms.
- **Frames of the wrong clock can come after it is set right.** Holes from before that are not filled, and an uneven sender loses the stretch that both clocks have stamped.
- **The time wandered** by 36 ms between two stations with bursts of 0.42 s, until a third's step of 80 ms passed. A wrong guess: choosing the middle nearest to the last time,
  in place of the date, made three such nights out of one. A delay now ignores changes of under a quarter of its route's unevenness.

## What later trials found

- **18,000 new nights had five kinds of failure,** so the first 27,000 had been fitted. Three were wrong frames, and are fixed. The other two are in the next section.
- **A capture that restarted on starved cores,** while its sender caught up at 1.5 times the sky's pace, believed a new time every 0.5 s and lost frames. The time stood while the first frames waited.
  It now follows them. The others' lag could also excuse a step back there, so it now excuses only frames that keep up with theirs.

## The tail

60,000 further nights had eight failures, and some were hundreds of wrong frames. Each later batch was of fresh seeds. `KAHN_SEEDS=N` runs N more for each of the three tests.

| what happened | seeds | the rule now |
| --- | --- | --- |
| A run that fell due took the benefit of the doubt from two or three frames at its end, after a long stretch had shown a wrong time | 10248, 100012, 103491, 105798, 111717 | once a stretch has shown a wrong time, the others need proof. A burst is as long as the longest in the run |
| Half a second did not show the delay of bursts of 0.44 s, so sound frames were early, or a step fitted between two measurements | 14079, 206446 | a delay is measured for as long as any stretch needs to show one, and only its last value counts |
| A step back contradicted a frame that was not yet kept, or only just | 104247, 109161, 401025 | that is a step too |
| A straggler of the old clock vouched for the new one, or was kept in its place | 117376, 203192, 318244, 404242 | it joins no run, and a run that is contradicted keeps nothing |

The batches had 8, 3, 1 and 3 failing seeds in 60,000, 60,000, 60,000 and 24,000 nights. The last, of 36,000, had no wrong frame and no gap too many.
So this bounds a rate, of about one in 30,000 such nights, and proves nothing. A wrong guess: 111717 was blamed on the others' lag, and measuring that by their quickest frames changed nothing.

Two seeds miss the test's margins, with no wrong frame. In 401872 a lone antenna's gap begins 1.51 s before its step, where 1.5 s are allowed. In 501416 the night ends while
over a second of frames waits, within a lateness of 2 s.

## What still looks alike

- If the last packet before a silence is 50 ms late, and the clock steps back by 70 ms within that silence, the route seems to have stayed slow (seed 109031).
- A frame that steps back, and overtakes every packet that could show it, comes in its turn and is kept. That was 1 to 4 frames in about 18 of 18,000 nights with steps, all with
  shuffled bursts. It was thought that only holding every frame would catch it, and the test excused them. [Holding late frames](holding-late-frames.md) has since fixed it.
- A route that drops 100 ms and returns 60 ms slower gives the same timestamps at the same moments as a loss of 160 ms with a step back of 60 ms. Samples are noise, so they don't tell either.
  d23b0ef kept both; now both are doubted (`a_route_that_returns_with_another_delay_looks_like_a_step_and_is_doubted`).
- A lone antenna that steps towards its listener's date is followed, as before, though its route's delay may be all that separated them.
