# An audit finds wrong clocks that no break shows

A clock that was wrong when first heard, or whose step was under 30 ms or hidden by a loss, was saved at a wrong time all night (K28, K29). Nothing made a listener look at its samples.

**Decision.** Twice a second, a listener compares its antennas with one of them (`assembler/sky/audit.rs`). If most have a fringe and one has none, it searches for that one's fringe within the lateness (`search.rs`). A fringe at another time refutes the clock.

- **A missing fringe alone lost.** An antenna whose amplifier dies, or whose baseline is too long, would be a gap.
- **Holding every frame for a verdict lost.** Every block would wait for the sky, and a faint one takes seconds. So a few seconds are still saved wrong.
- **Trying only whole frames' offsets lost.** A clock can be off by any time, and a long transform tries all offsets for less.
- **Most must agree,** or two wrong clocks would shut the right ones out. So it takes three antennas. One that is at odds with most is no partner, or two with the same error would vouch for each other.
- **An antenna that never had a fringe must be off by over 30 ms,** which no baseline on Earth explains. One that had it within a minute must be off by over 512 samples.
- **The operator's word holds** against the first kind, and not against a later step.
- **Two stretches must fit at one place,** each with a height that noise has once in 10^11.

**Cost** (reckoned). At most 8,000 spectra a second, which is a hundredth of a core. A search takes up to 13 MB and some 0.1 s of a core, and an antenna gets one in 5 s at most.

**Left.** The seconds before it is found. Clocks that are under 30 ms off from the first, most antennas at once, a sender that keeps breaking off, and sources fainter than about 6% of an antenna's power.
