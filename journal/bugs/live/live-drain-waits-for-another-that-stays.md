# A drain waited for a worker that never left

- **Found by:** A tester (a model) (K74).
- **How it showed:** One holder's drain was refused. That of a second holder then waited 20 s for copies that nobody made, and exited 1.
- **Cause:** A drain asked once who else was going, and the leader counts a worker as going for 10 s after it has allowed that.
- **Fix:** It asks every second while it waits, and starts over, after a random pause, once one of those stays after all.
- **Test:** `live/drain_waits_for_another_that_never_leaves`.
- **Cost:** Such a drain takes up to 13 s longer than one alone.
