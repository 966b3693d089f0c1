# `follow` deleted a user's files that end in `.partial`

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** Run again, it removed a folder `reduction.partial` that the user had put beside its spans, and said nothing.

**Cause:** It cleared whatever had that suffix.

**Fix:** In its own labelled directory, it clears only names with the twelve random hex digits that it gives them. The dumps' scratch folders now have those too.

**Test:** `tests/bugs/leads/follow_deletes_a_users_partial_files.py`.

**Cost:** A dump's scratch folder that a killed follower of 36bdd967 left is no longer cleared.
