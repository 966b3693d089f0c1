# A freeing export just after a takeover deleted saved output

- **Found by:** Four testers (models), each on its own.
- **How it showed:** A spare took over, and `export --free` ran while a worker was held up for under a second. Bytes that the log then called saved could never be read.
- **Cause:** Workers share objects, and commit their parts apart. The client took an object for complete by its folder's name, and a spare begins in the run's first folder, which passed for closed.
- **Fix:** An object of the present run is deleted only if the log names every byte of it ([the decision](../../decisions/freeing.md)). What a spare leaves unsaved in that folder is now swept too.
- **Test:** `a_shared_object_stays_while_a_part_of_it_may_yet_be_committed`; the simulator's `check/freeing.rs`; the four scripts `*/freeing_*take*over*`.
- **Cost:** An object with a part that a lost worker never saved stays until its run ends. The others go two checkpoints sooner.
