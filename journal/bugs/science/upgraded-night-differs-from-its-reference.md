# A night that was upgraded from 665b144 differed from its reference

**Found by** an independent tester (a model).

**How it showed.** Stated errors in `gain_quality` were up to 0.4% off those of `--reference --changes`, and a replay from the beginning failed the job.

**Cause.** The stand-in for version 4 of the solver gathered a figure that only version 5 uses, and that a converted state lacks.

**Fix.** The stand-in keeps it at 0.

**Test.** `the_fourth_version_keeps_nothing_that_its_stored_states_lack`. The tester's script needs a build of 665b144, which CI does not make; it says RIGHT with one.
