# A slow `init --restored` had saved output deleted

Found by an independent tester (a model).

**How it showed.** Workers began a run between the new key and the `Restore` record. When that run ended, the leader deleted output that it had saved.

**Cause.** The record cleared the run's note of what it had saved, and the next save began a new one, so all earlier objects looked like strays.

**Fix.** A run that the record lands in keeps its note, marked so that nothing of that run is swept. Ending the run would have changed what old logs add up to.

**Test.** `a_restore_in_the_middle_of_a_run_makes_no_saved_object_a_stray`.
