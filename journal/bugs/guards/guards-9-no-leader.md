# `status` said `healthy` when it could not reach the leader

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A job that was 20 s behind was `healthy` from another network.
- **Cause:** No answer became an empty overview, and an unknown lag 0.
- **Fix:** Missing counters make the verdict `unchecked`.
- **Test:** `tests/bugs/guards/status_says_healthy_without_the_leader.py`.
