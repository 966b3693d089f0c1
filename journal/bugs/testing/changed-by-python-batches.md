# Checks that changed when Python stages came to fire in batches

| check | change | why |
| --- | --- | --- |
| `python/tests/test_outside.py` | Its three helpers ask `Hosted.fire` for a batch of one firing. No case or assertion changed | That method takes a batch now |
| `python/tests/test_first_format.py`, the fixture `mended` | It also drops two new attributes of the instance, and gives the port the `send` that the first release gave it | It imitates that release's pickle with today's instance. The pickle names `Instance._write`, which this now shows to be still there |
| `feeders_of_a_job_that_reads_nothing_leave_it_room`, of the feeders' rule | 1, 2 and 8 feeders at once left a third, a fifth and a 24th. Now up to 100 must leave over a quarter, and over a 32nd if they come in turn | The rule counts all of a job's sources |

**Checked by** a tester (a model): the first two are as strict as before. The helpers fire the same tokens one at a time, and the fixture only comes nearer to the first release's pickle.
