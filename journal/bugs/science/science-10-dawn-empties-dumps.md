# dawn wrote freed sinks over whole files

**Found by** an independent tester (a model).

**How it showed.** After `export --free --sink 'dump_*'`, a second `dawn` replaced a dump of 1 MiB by an empty file, with exit 0. With the manifest freed, it stopped the night and then failed.

**Cause.** It exported whatever was left under the whole sink's name, and checked nothing but the folder before the stop.

**Fix.** Before the stop it checks the sinks that products need, the folders, the room and its imports. What is left of a freed sink goes to `NAME.from_OFFSET.bin`, so
nothing is replaced by less and `kahn rm` loses nothing. Each file is exported aside and renamed.

**Test.** `python/tests/test_dawn.py`, `tests/bugs/science/dawn_empties_freed_dumps.py`.

**Cost.** A tail's file is now named for its offset too. The check for room counts the sinks' bytes, which is a lower bound.
