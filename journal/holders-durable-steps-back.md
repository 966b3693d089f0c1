# `status` gave `durable` as 0.4 s less than before

- **Found by:** An independent tester (a model).
- **How it showed:** All three holders were restarted, and `durable` fell for a moment, and was not `null`. No sample was lost.
- **Cause:** To spare the stations' logs, `status` believed any listeners that all answered. A disk that has restarted shows its last round as not yet released.
- **Fix:** They are believed only while one of them is at work as the owner. Otherwise the station's log is read, and the figure is unknown until its last epoch's owner answers.
- **Test:** `tests/bugs/holders/durable_steps_back_after_a_restart.py`. It is a race, which showed in 6 of 9 runs.
- **Cost:** `status` and the page read the log of each station that waits or is changing holders.
- **Left:** Read from the code, not run: while a stretch is in doubt and nothing after it is released, the figure can still lack that round.
