# A stop never ended, if its leader was replaced while it held the sources

- **Found by:** The simulator, in one of about 560,000 seeds, as "the job never stops".
- **How it showed:** A job with a live source was stopped just before its log was cut off for 6 s. Its `stall` said that the stop lets the generators go on until the live input in a feedback
  channel is read. But the generator that fed the loop, which is not paced, stood still for 600 s.
- **Cause:** The first leader held the sources, and lost the log before their ends were in it. The next adopted the run and followed the live input afresh, which needs the generators to go on. Nothing lifted the hold.
- **Fix:** A survey that watches processes, and doesn't hold, lifts a hold. Only a leader that has yet to hold sends one, or one whose sources have their ends.
- **Test:** The drill `a_stop_ends_though_its_leader_is_replaced_while_the_sources_are_held`.
- **Wrong guess:** The counting of a loop's laps, which had just been added, has no part in it. Sending an empty list of ends would not do, since a worker takes only one such list in a run.
