# A copy of a df82f81 store added to the original's file

**Found by** an independent tester (a model).

**How it showed.** A store was copied to rehearse the upgrade, and the copy was fed test data. That was added to the real `write_file`.

**Cause.** A copy was held back by the original's label, or by having no file. df82f81 wrote files with no label.

**Fix.** An inherited job whose state may be that old, and which finds no label of its own, waits for `kahn init --restored`.

**Test.** `operator/upgrade_rehearsed_on_a_copy_takes_the_originals_file`.
