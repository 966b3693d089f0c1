# A bucket that moved to a directory hid some objects

Found by an independent tester (a model).

**How it showed.** After one failed put, a mirror of the bucket was adopted, and `cat` said "not found".

**Cause.** The repeat had gone to a spare key, and a directory never looked for those.

**Fix.** It looks for them whenever the plain name is missing.

**Test.** `a_directory_reads_the_spare_keys_of_the_bucket_that_it_is_a_copy_of`.
