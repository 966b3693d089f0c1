# Tails were deleted under their readers

Found by an independent tester (a model).

**How it showed.** A follower that was a second behind lost the end of a job, and a plain export of a running job reported a tail as damaged.

**Cause.** The 2 s of grace counted from an object's saving and not from its freeing, and were dropped at the job's end and by `export --free`. An export read tails among everything else.

**Fix.** The grace counts from the freeing, for all who delete. An export reads tails first, and begins one again if it has moved on.

**Test.** `a_tail_stays_for_its_readers_and_an_export_that_it_overtakes_begins_again`, and `tests/bugs/changes/tail_is_deleted_under_its_readers.py` for the job's end.

**Cost and limits.** A job whose tail has freed something ends 2 s later. On S3, an overtaken export still doubts the "not found" for two minutes before it begins again.
