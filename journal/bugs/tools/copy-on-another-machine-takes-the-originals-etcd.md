# A copy at the original's path on another machine took the original's etcd

- **Found by:** It was a known issue, with no test.
- **How it showed:** `init --restored`, with no `--take-over`, exited 0 on the copy. The idle original was then refused as a copy of it.
- **Cause:** Other objects at the recorded path were taken for a backup that had been put back in place, unless marks were being made elsewhere.
- **Fix:** etcd records a fingerprint of the machine with the place. On any other, such objects need `--take-over`. An earlier release's store gets that record from its next writer.
- **Test:** `tools/copy_on_another_machine_takes_the_originals_etcd`.
- **Cost:** A restore in place that is run on another of the cluster's machines needs `--take-over`, which the manual's command has.
