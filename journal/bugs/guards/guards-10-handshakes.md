# Unfinished handshakes took a small worker past `--memory`

**Found by:** an independent tester (a model).

**How it showed:** 1,300 connections without the key took a worker of 64 MiB to 72.

**Cause:** Any worker ran 1,280 handshakes at once.

**Fix:** It runs one for each MiB of `--memory`, up to that. When there is no room, the oldest has 50 ms before it gives way, so
that members who dial together do not evict each other.

**Test:** `tests/bugs/guards/unfinished_handshakes_pass_the_memory_cap.py`.

**Notes:** Cost: under such a flood a small worker accepts about 1,300 connections a second.
