# A `write_file` on the path of a removed one failed its job

**Found by** an independent tester (a model).

**How it showed.** A tap was mended away, and later in again with `replace = true`. The mend was accepted, and the job failed.

**Cause.** A label names the job and not the sink, so the new sink took the old one's file for its own.

**Fix.** The mend asks a new sink whether this job has written its file, and is refused if so.

**Test.** `clients/tap_that_is_added_again_fails_its_job`.

**Limit.** A client that cannot see the file does not notice. The job then fails by name, unless the old tap differs only in zeros, which are overwritten.

Expected to fail, for what is left: `clients/mend_that_cannot_see_a_removed_taps_file_gives_it_away`.
