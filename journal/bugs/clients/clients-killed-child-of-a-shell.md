# A kill from outside failed a command that ran under a shell

- **Found by:** An independent tester (a model).
- **How it showed:** The job failed, with the advice to add 137 to `success`.
- **Cause:** Only a program's own death by a signal counted as a kill.
- **Fix:** So does the exit code by which a shell reports it. The limit of three in a minute stays.
- **Test:** `tests/bugs/clients/command_whose_child_is_killed_fails_its_job.py`.
