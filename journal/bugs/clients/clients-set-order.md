# A restored `set` had another order

- **Found by:** An independent tester (a model).
- **How it showed:** A stage that went through a set in its state, or took from it with `pop`, wrote other tokens after a restore.
- **Cause:** A set's order follows from its table's size and history, and a pickle has only its items.
- **Fix:** `stages/sets.py` saves what each slot holds, and moves the restored set's own entries into such a table. Python has no call for that, so it uses
  `ctypes`, after checking on a probe that sets are laid out as it expects. Small sets that a pickle would rebuild as they are pay nothing.
- **Test:** `test_a_set_keeps_its_order`, and `test_a_restored_set_goes_on_as_the_saved_one_does`, which compares 2,400 random steps with a plain set.
- **Cost:** A call in Python for each object at a save, and up to about 40 bytes and a byte an item for a set that needs its layout.
- **What failed, and what is left:** Saving every layout made a state of 10,000 small sets five times as large. Rebuilding the live set at each save would
  make the output depend on when checkpoints come. Items that are hashed by their address have no order even with no fault, and subclasses of `set` and free-threaded
  builds are restored as before.
