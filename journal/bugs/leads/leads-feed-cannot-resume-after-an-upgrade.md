# After an upgrade, `feed` refuses to resume within the last batch that was freed before it

- **Found by:** A new tester (a model), who was given recent fixes to break.
- **How it showed:** It exited 2 on the same bytes, which df82f81 took. Nothing is lost.
- **Cause:** `check_end` took the old build's coarse last checksum for one that could have been compared.
- **Fix:** An input that reaches the stream's end is refused only if it is seen to differ, as the contract says. This build's checksums end in single bytes, so that changes nothing for what it wrote.
- **Test:** `tests/bugs/leads/feed_cannot_resume_after_an_upgrade.py`.
- **Cost:** Other bytes that begin within the last 64 KiB that an earlier build freed are skipped as repeats, as that build did.
