# The holders' simulation seldom catches a read of the wrong epoch

- **Found by:** An independent checker (a model), who saw that the search for the planted bug `EpochFromLog` had moved from seed 945 to seed 1, out of its window of 400.
- **How it showed:** No seed from 945 to 1,344 caught it any more. Seeds 1 and 1,360 did.
- **Cause:** It takes a read of a block that two epochs have sealed differently, which few seeds reach, and any change shifts them. The search had left its window before, from 206 to 945.
- **Fix:** The search stays at seed 1. The rule now also has a test that needs no seed, and that fails with the bug planted.
- **Test:** `a_block_is_read_as_the_given_epoch_sealed_it`. It does not show that callers ask for the right epoch; only the simulation does.
