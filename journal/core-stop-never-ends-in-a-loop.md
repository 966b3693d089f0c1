# A stop never ended, for live input that it took to wait in a loop (open)

- **Found by:** The simulator, in one of about 560,000 seeds, as "the job never stops".
- **How it showed:** A job with a live source was stopped just before its log was cut off for 6 s. Its `stall` said that the stop lets the generators go on until the live input in a feedback
  channel is read. But the generator that fed the loop, which is not paced, stood still for 600 s.
- **Cause:** Not traced. The generator seems to stay held while the leader waits for it to go on.
- **Fix:** None has been tried.
- **Test:** None yet.
