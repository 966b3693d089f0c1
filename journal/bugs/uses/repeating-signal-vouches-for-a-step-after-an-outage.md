# After an outage, a signal that repeats vouches for a stepped clock

**Found by** a tester (a model). 36bdd967 does not have it.

**How it showed.** Three antennas heard a signal that repeats ten times a second. All lost their packets for 1.2 s, and then one stepped back by 0.2 s.
Its samples were saved at the wrong time for the rest of the night. Without the outage they were a gap.

**Promise.** "A signal that repeats every second proves nothing" (`docs/clocks.md`).

**Cause.** Read. `Sky::compare` adds to the echo only if the partner has the piece of a second earlier. An empty sum has a height of 0, which passes for "no fringe a second earlier".

**Fix.** The echo must be as much fainter as it has fewer spectra, so an empty one allows no proof. A listener therefore proves nothing in its first second.

**Test.** `uses/repeating_signal_vouches_for_a_step_after_an_outage`.
