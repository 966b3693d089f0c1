# `init --moved` kept the other addresses

- **Found by:** A tester (a model).
- **How it showed:** A copy later answered at one of them, and `rm` there removed the original's job.
- **Cause:** They were forgotten only if the command's own address was new, against the manual.
- **Fix:** They are always forgotten.
- **Test:** `leads/moved_keeps_an_address_that_now_has_a_copy`.
- **Cost:** Each other address must give its proof again.
