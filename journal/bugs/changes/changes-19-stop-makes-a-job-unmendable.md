# `stop` on a failed job made it unmendable

Found by an independent tester (a model).

- **How it showed:** The mend was refused for ever, so acknowledged input could never be processed.
- **Cause:** Every mend was refused once a stop had been asked for.
- **Fix:** It is refused only if the sources' ends are settled and it adds or removes a source.
- **Test:** `tests/bugs/changes/stop_makes_a_failed_job_unmendable.py`.
