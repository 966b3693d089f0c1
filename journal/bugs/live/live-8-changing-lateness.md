# Changing `--lateness` dropped frames

Found by an independent tester (a model). Up to 0.1 s of every antenna became a gap.

**Cause.** Every worker threw its listener away, with its unfinished blocks.

**Fix.** The lateness is changed in place. A listener that loses a station to a new map drafts what it has, and the next holders ask it.

**Test.** `tests/bugs/live/changing_lateness_drops_heard_frames.py`.
