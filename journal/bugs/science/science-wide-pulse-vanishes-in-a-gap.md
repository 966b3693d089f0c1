# A wide pulse vanished while an antenna had a gap

**Found by** an independent tester (a model), in the unreleased fix for [false pulses from lost frames](science-lost-frames-pass-for-pulses.md).

**How it showed.** One of four antennas had a gap of five blocks over each of five pulses of 150 ms, at a signal-to-noise ratio of 23. None had a candidate or a dump. 665b144 finds all five.

**Cause.** 35debaad gave a block under the band's usual level its own level in every subband. A pulse that is a block wide fills its subbands, so it was subtracted.
That fix's cost had been measured only with single lost blocks.

**Fix.** 35debaad is undone, so `baseline` has version 1 again and the false pulses are a known issue.

**Test.** `science/wide_pulse_vanishes_while_an_antenna_is_away`, with gaps of three and five blocks.

**Tried first.** Giving a low block its own level only in a short run of low blocks. Each rule kept one of the bugs:

| a low block keeps its own level in a run of | false pulses in three nights | real pulses found |
| --- | --- | --- |
| one or two | 2 | not measured |
| up to three | 0 | 3 of 5 in a gap of three blocks, all in gaps of two and four |
| up to three, unless three are level within 2.5% | 1 | all in gaps of two to four |
| up to four, unless three are level within 4% | 1 | all in a gap of five |

Taking the level from the median of the other equally low blocks was not tried.
