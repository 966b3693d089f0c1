# A dump that was freed midway was in no VDIF file

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** None of 23 dumped blocks was in the archive's dumps or in those of `dawn`.

**Cause:** A run was written only whole. By reading, an export also freed each input as far as it had saved, and beyond the saved verdicts, which date the blocks.

**Fix:** What is left of a run is written under its own time. What an archive or a stopped job has of an unfinished one goes to a folder for each new part. An export keeps the blocks that some input or the verdicts lack.
Keeping the whole run in the store was rejected: a pulsar's lasts all night.

**Test:** `products/dump_that_is_freed_midway_is_in_no_vdif`, `test_a_dump_that_has_not_ended_is_written_in_parts_and_then_whole`, and `an_export_keeps_the_dumps_that_cannot_be_framed_yet`.

**Cost:** A follower writes such a run twice, and then deletes the parts. One that is killed between freeing and framing leaves the blocks in `raw/`, for its next run or `dumps`.
