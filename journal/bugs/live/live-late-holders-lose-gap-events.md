# Gap events were lost if the holders came back over two minutes late

- **Found by:** An independent tester (a model).
- **How it showed:** After a power cut a spare returned 130 s before the holders. Zeros had no event, and `gap_bytes` was too low.
- **Cause:** After two minutes, holders that did not answer were taken to have lost their blocks.
- **Fix:** Blocks are passed over only once every machine that may have them has answered, been given up or left the map.
- **Test:** `tests/bugs/live/late_holders_lose_gap_events.py`.
- **Cost, and what is left:** Until then the other disks keep that job's later blocks.
