# The test of a spare for a Python stage can kill a bystander (open)

**Found by:** a run of the Python tests at a load of over 100, on 32 cores.

**How it showed:** `test_a_spare_takes_over_a_python_stage_while_its_neighbours_run_on` saw one `recovery` for its two kills. The output was right. It failed so once more in 60 loaded runs.

**Cause:** It kills the first worker that has a Python. In the traced run two had one, and the job lost nothing by the kill, so that worker had no seat. Probably the job was moving for slowness, which it did in a third of the loaded runs, on 36bdd967 too.
One of 60 such runs on 36bdd967 failed in another way: a thread ended while the test listed a worker's children.

**Fix:** None. The test is unchanged.
