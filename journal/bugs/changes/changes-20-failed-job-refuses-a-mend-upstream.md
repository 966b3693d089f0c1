# A failed job refused a mend of a stage upstream

Found by an independent tester (a model).

- **How it showed:** "Its reader is ahead", after every resumption.
- **Cause:** Only the failing process was kept from giving an older snapshot.
- **Fix:** None gives one, unless that checkpoint is given up for a backlog; the run is then made again as before. Giving every such run 60 s was tried and undone: the simulator showed failures being reported late. It gets that long only while a mend waits.
- **Test:** `tests/bugs/changes/failed_job_refuses_a_mend_upstream.py`.
- **Cost:** The checkpoint before a failure stores the backlogs.
