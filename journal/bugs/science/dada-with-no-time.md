# A DADA file with no time was put at the start of dated ones

**Found by** an independent tester (a model), by reading the code.

**How it showed.** It was observed with no word, as if it began with the first of them.

**Cause.** Lining up left out the files that tell no time.

**Fix.** An observation refuses it, unless it has `ignore_start = true`.

**Test.** A case of `what_disagrees_is_refused_by_name`.
