# One rehearsal had a gap with no fault

Seen once, at 27e37cc, while [the cost of listening](../../measurements/live-cost.md) was measured on a machine at a load of about 100. Its events were not kept, so its cause is unknown.

**Since then** two faults were fixed that give such a gap on a crowded machine: a listener that was held up [dropped frames in its socket](../holders/holders-6-paused-listener.md), and one that had
yet to learn the time [was passed over](../holders/holders-9-heard-frames.md). That either was the cause is a guess.

**Tried.** 20 runs with no fault, each of three workers on four cores, two antennas of 5 MB/s from `antenna-sim`, and a job that saves 3 s of them, at loads of 60 to 130. None had a gap.
Nor had 25 runs of `observe --live --antennas 6 --seconds 4` on four cores, at loads of about 85.
