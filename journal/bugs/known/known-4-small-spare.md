# A small spare turned a pause into `out_of_memory`

**Found by:** an independent tester (a model).

**How it showed:** A job on two large workers lost one for 8 s. With a small spare up, it stopped for good.

**Cause:** A job waited only if it had fewer workers than before, whatever their size. The choice of workers ignored memory too.

**Fix:** The log keeps the most memory that a job's workers have had together, and with less it waits. If it doesn't fit on the
usual choice, it tries the roomiest.

**Test:** `tests/bugs/known/small_spare_turns_a_pause_into_out_of_memory.py`.

**Notes:** Cost: a job that is truly too large, on workers smaller than it once had, is paused until it is submitted again.
