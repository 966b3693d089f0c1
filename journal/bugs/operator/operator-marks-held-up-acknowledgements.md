# Tidying old marks held up acknowledgements

- **Found by:** An independent tester (a model). It came when `feed --acks` began to wait for a mark, and was in no release.
- **How it showed:** Nothing was acknowledged while S3 failed only deletes. On a healthy directory, several feeders warned that the store was not mounted.
- **Cause:** A mark counted as failed if the old ones could not be deleted. And one process deleted a mark that another was just putting, so that put failed.
- **Fix:** A mark waits at most 1 s for the deletion, whose result it ignores. A put that fails counts as made if the store has a whole mark that is higher.
- **Tests:** `tests/bugs/operator/failing_deletes_stop_acknowledgements.py` and `feeders_take_each_others_marks_for_a_lost_mount.py`.
- **Cost:** Empty marks pile up while deletes fail, and the first step afterwards deletes them. Acknowledgements still need listings.
