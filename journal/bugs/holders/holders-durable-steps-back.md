# `status` gave `durable` as 0.4 s less than before

- **Found by:** An independent tester (a model).
- **How it showed:** All three holders were restarted, and `durable` fell for a moment, and was not `null`. No sample was lost.
- **Cause:** To spare the stations' logs, `status` believed any listeners that all answered. A disk that has restarted shows its last round as not yet released.
- **Fix:** They are believed only while one of them is at work as the owner. Otherwise the station's log is read, and the figure is unknown until its last epoch's owner answers.
- **Test:** `tests/bugs/holders/durable_steps_back_after_a_restart.py`. It is a race, which showed in 6 of 9 runs.
- **Cost:** `status` and the page read the log of each station that waits or is changing holders.

## It came back

- **Found by:** CI, in one run of the same script: from 700000 to 660000 bytes, which is one round.
- **Cause:** Two ways were left to miss the round that disks don't show. Both are in the report; the next epoch is given that round, so no sample was lost.
  1. A new owner is at work as soon as it finds nothing to release, as when no listener has drafted a block since the restart. `status` then believed the holders, but none counted an epoch that had sealed nothing, and only that epoch's start tells of the round. This fits CI's run, of which there is no log.
  2. While the last epoch's end was in doubt, the new owner's word counted as the whole truth. `export --input` used the same figure.
- **Fix:** A figure is given only if it covers the end of every earlier epoch. An owner that is at work counts its own epoch's start, and the figure is unknown while an end that is in doubt may lie beyond it.
- **Test:** `tests/bugs/holders/durable_steps_back_while_the_antennas_are_off.py` holds both states still. Without the fix, the first showed in 4 of 4 runs and the second in 3.
- **What failed:** Ten runs of the first script on a busy machine showed nothing. With a running job the new script showed nothing either, since its checkpoint covered the round; a log of the holders' answers showed them four blocks short.
- **Cost:** With the antennas off and an old holder's disk away, `durable` is `null` and `export --input` exits 1, until the disk is back or given up.
