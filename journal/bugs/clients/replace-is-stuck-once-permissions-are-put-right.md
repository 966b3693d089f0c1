# A job with `replace = true` was stuck once a file's permissions were put right

**Found by** an independent tester (a model). The fix for a resumed job's second deletion caused it, and no release has it.

**How it showed.** The job failed on a folder that it could not write. After `chmod -R` it only compared the old file, got past an equal heading, and failed for good with advice to `kahn rm`.

**Cause.** A new mode changes the inode's time, so the file passed for one that the job might have made.

**Fix.** A file whose bytes are older than the job's first start, and whose inode has changed since, is refused before anything is compared. Moving it away lets the job go on.

**Test.** `clients/replace_is_lost_once_permissions_are_put_right`. The tester's script demanded the deletion; this one accepts the refusal if its remedy works.

**What lost.** Deleting by the time of the last write. A file that was moved to that place has the same times as one whose mode was changed, and it would be deleted.

**Cost.** One more step after such a `chmod`.
