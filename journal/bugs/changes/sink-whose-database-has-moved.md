# A sink whose database had moved could not be mended

- **Found by:** A tester (a model).
- **How it showed:** The mend said to start workers with the old build, though they were up.
- **Cause:** The sink had read beyond its checkpoint, so the old code had to replay, and it could not connect.
- **Fix:** Once the job has failed for that sink, `--keep-state NAME` lets the new one write those tokens again. The refusal says so, and quotes the failure. It is not done unasked, since other code or parameters could change rows that are written.
- **Test:** `connectors/sink_whose_database_has_moved_cannot_be_mended`.
- **Cost:** It takes two tries, and the first leaves a cancelled job `failed`.
