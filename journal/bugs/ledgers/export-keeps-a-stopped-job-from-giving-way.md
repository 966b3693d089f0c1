# An export keeps a stopped job's samples from giving way

**Found by** a tester (a model).

**How it showed.** A job was cancelled, and a night read one of its antennas. `kahn export --input` of the cancelled job took 36 s, on a slow destination. Nothing failed.
The workers' disks filled meanwhile, and the night was zeros from then until the export ended. With no export it was whole.

**Promise.** "A stopped job's later samples give way to a running job's" (`docs/promises.md`).

**Cause.** Read. `Array::read` ends the job's halt before every read, and an export reads as the job. `place_halt` needs 2.2 s with no read, and only a placed halt makes holes.
So no hole is made while an export goes at over 4 MB/s. Disks of any size have only 45 to 75 s of room left by then, and exporting their hours takes far longer.

**Fix.** An export reads without ending the halt (`Journal::for_export`).

**Cost.** What gives way before the export comes to it is zeros there too, as the job's `lost` events say.

**Test.** `ledgers/export_of_a_cancelled_job_costs_the_night_its_samples`.
