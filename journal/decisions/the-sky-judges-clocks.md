# After a break, the sky judges a clock

**The aims:** lose no timely frame with a right timestamp, and save no mistimed one. Arrival times cannot give both: a route that returns slower and a clock that steps back send the same packets.
Five rules traded one loss for the other ([the last](steps-show-against-a-steady-delay.md)). Samples can give both, since two antennas correlate only if their clocks agree.

**Decision.** After a break, a listener correlates the waiting frames with two believed antennas' ([the rules](../../crates/journal/src/assembler/sky.rs)). Arrivals decide only what that leaves unknown.

| in one scripted night of five pairs of twins | right frames lost | frames saved wrong |
| --- | --- | --- |
| arrivals alone (36bdd967) | 3,640 | 855 |
| believing every timestamp | 0 | 4,495 |
| **a fringe** | **0** | **0** |

Leaving it to calibration lost too: beams, candidates and dumps use a mistimed antenna before or whatever it finds.

## Details, and why

- **2,048 spectra a second,** at the same places for every antenna. Keeping all samples would double a listener's memory. This takes 2.2 MB an antenna at the default lateness, and a source must be 2.2 times as bright for it at 2.5 MS/s.
- **That memory is not counted by `kahn map`.** Counting it was tried, and refused maps that 36bdd967 accepts: 22 antennas would fit a default worker, where 26 did.
  Unbounded, it took a worker of 64 MiB to 69. So it is at most an eighth of the room for frames, and fewer spectra are kept if need be.
- **Nothing is computed between breaks.** The fringe from before a break is found after it, from the kept pieces. So it is recent, and of the very pair.
- **At most 128,000 spectra a second,** shared among the antennas that have broken off. What gets no verdict in its time goes to the rule of arrivals.
- **A fringe in both halves, at one delay.** In a trial, one frame that correlated seems to have vouched for 64. The sum must reach 8 too: beside a loud tone, noise passed both halves with 6.8.
- **Each spectrum has the same power, and a Hann window.** Otherwise one pulse, or one strong tone, is a fringe at any shift.
- **None a second earlier.** A signal that repeats has a fringe at wrong times too. One whose period does not divide a second can still vouch for a step by that period. Where the partner's samples of then are missing, those of some whole seconds before stand in.
- **The partners must still have theirs,** before a missing fringe counts. Otherwise a source that sets at a lost packet would cost the night. With one partner that cannot be checked.
- **A missing fringe never counts against a steady delay that has stayed the same.** At first it did, and interference that came and went made lost packets cost more frames.
- **It shows that two clocks differ, not which is right.** At first it kept any new time out, so an array that was set right stayed shut out. Now most antennas may move towards the date, and all may move anywhere.
- **A partner whose own break was only guessed** does not count against an antenna until they have had a fringe since. A loss that leaves a steady delay as it was is no guess.
- **A refuted clock stays so** until it has a fringe, or is steady at its old delay.
- **`rustfft`'s scalar transform,** which gives the same bits on every processor. kahn-dsp has only a filter bank for whole blocks.

## What it cannot do

It needs a common signal, and an unbroken antenna at the same listener. It judges no clock when first heard, no step under 30 ms, and no step that leaves the timestamps unbroken or a steady delay as it was.
Judging frames that suddenly come later with no break was built, and caught a step back that a loss hid. It was taken out, since a stalled sender could then lose frames to a signal that comes and goes.
An antenna whose amplifier dies just at a break that changes its delay is a gap.
