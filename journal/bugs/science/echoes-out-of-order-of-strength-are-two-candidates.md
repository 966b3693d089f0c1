# Echoes were two candidates if the middle one was the weakest

**Found by** a tester (a model) who was asked to break the timing of echoes, which had caused it. No release has it.

**How it showed.** Three pulses 0.15 s apart, with a gap of 0.2 s, gave two candidates.

**Cause.** Events are taken strongest first, so the third opened a candidate before the second had linked it.

**Fix.** A candidate first spans all of the block's echoes.

**Test.** `science/echoes_out_of_order_of_strength_are_two_candidates`.
