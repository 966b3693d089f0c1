# A later job reads given-up samples with no `lost` event

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** An antenna's three disks were destroyed, and `kahn give-up` gave their 2 s up. A second job with the same start was accepted, and finished with zeros.
  It had no `lost` event, but a `gap`: "no holder had packets for that time". `kahn dump` called them "gaps, which no listener heard". The zeros are marked, but lost samples pass for an antenna's silence.
- **Promise:** "What `give-up` loses is in a `lost` event before any job reads its zeros", and a job "whose start is gone is refused" (docs/promises.md). It is "no longer in `gap` events or `gap_bytes`" (CHANGELOG.md).
- **Cause:** `give_up_lost` (crates/journal/src/give_up.rs) records the stretch as an epoch that passes over it, just as a silence is. Only `report_lost` (crates/ingest/src/array/giving_up.rs) knows better, and it tells the jobs that are bound at that moment.
- **Fix:** The array's log lists what was given up, before any job is told. A job is bound only once its events have all of that list, and `dump` calls such a stretch missing.
  A mark on the epoch would have missed a stretch in doubt that is lost. Refusing the job would have kept a night with a small hole from being read again.
- **Cost:** The array's log has format 4. What an earlier release gave up is not in the list.
- **Tests:** `tools/later_job_reads_given_up_samples_with_no_lost_event`, `the_third_format_is_read`.
