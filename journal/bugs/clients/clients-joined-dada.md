# Joined DADA parts played a header as samples

**Found by** an independent tester (a model).

**How it showed.** After `cat` of parts of which one was short, or which had no `FILE_SIZE`, a header was played as samples, and all after it at the wrong time.

**Cause.** The next header was looked for only at `FILE_SIZE`.

**Fix.** If none is there, one is searched for up to `FILE_SIZE` or 64 MiB. A header that turns up among the samples later fails the job by name. Searching a whole file whenever it opens would take minutes.

**Test.** `joined_parts_are_found_whatever_their_sizes`, `tests/bugs/clients/joined_dada_plays_a_header_as_samples.py`.

**Cost.** Opening a file with no true `FILE_SIZE` reads up to 64 MiB, and every read searches its bytes. Neither was timed.
