# A copy of hard links spoilt the original's log

Found by an independent tester (a model).

**How it showed.** After a run in a `cp -al` copy, the original said that a record was missing.

**Cause.** The log's mark was rewritten in place.

**Fix.** A mark that has other links is replaced.

**Test.** `a_copy_of_hard_links_leaves_the_original_as_it_was`.
