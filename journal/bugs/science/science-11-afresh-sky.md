# `--afresh` turned the sky back to the start of the night

**Found by** an independent tester (a model).

**How it showed.** After a mend with `--afresh 'solver_*'` or `'beamformer_*'`, the rest of the night was calibrated or pointed for the sky of 40 s earlier, unflagged.

**Cause.** These stages know the time only by counting their tokens.

**Fix.** A kind can say `KEEPS_TIME`. Once a job has a checkpoint, a mend refuses to start such a process, or a source of one, from its first state. Giving it the stream's position would not be enough:
a solver must also know the gains that are being applied, and a correlator its sums.

**Test.** `no_stage_that_keeps_the_time_starts_afresh_in_mid_night`, `tests/bugs/science/afresh_turns_the_sky_back.py`.

**Cost.** A night cannot be carried across a new version of those kinds, and none can be added to it.
