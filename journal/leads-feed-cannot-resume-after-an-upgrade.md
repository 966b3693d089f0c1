# After an upgrade, `feed` refuses to resume within the last batch that was freed before it

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** It exited 2 on the same bytes, which df82f81 took. Nothing is lost.
- **Cause:** By reading: `check_end` takes the old build's coarse last checksum for one that could have been compared.
- **Fix:** None has been tried yet.
- **Test:** `tests/bugs/leads/feed_cannot_resume_after_an_upgrade.py`, which is expected to fail.
