# A stop never returns with a slow etcd and no worker

- **Found by:** A model, on the release build. It came with 27504b2a.
- **How it showed:** With etcd answering after 2.7 s, `stop` had not returned or said anything after 70 s. Before, it exited 0 after 39 s.
- **The promise:** If the job is not running, `stop` records the request and exits 0.
- **Cause:** With no leader, each look is a read and a `check_room`. If those take over 5 s together, `take_in` begins the absence again every time.
- **Fix:** It begins again only if [one read takes that long](../rounds/stop-returns-early-after-a-store-outage.md).
- **Test:** `tests/bugs/ends/stop_never_returns_with_a_slow_etcd_and_no_worker.py`.
