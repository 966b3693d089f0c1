# A leader without S3 kept the lead, and freed nothing

Found by a tester (a model), at 36bdd967.

- **How it showed:** The night stayed healthy until the disks filled, and then lost samples.
- **Cause:** Only a worker's overdue request made it try the store. A leader that ran no process was never found to be cut off.
- **Fix:** An overdue request to free input or checkpoints has the leader and its standby try the store too. The usual rule then passes the lead on.
- **Tests:** `nights/leader_without_s3_keeps_the_lead_and_the_night_loses_samples`.
- **Cost:** Two small puts a second, while freeing is overdue.
