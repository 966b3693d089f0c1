# An `Observation` read a later job of its name

**Found by** an independent tester (a model), by reading the code.

**How it showed.** After `rm` and another run, it gave the new job's data under the old manifest.

**Cause.** Sinks are read by name, and only their lengths were checked.

**Fix.** After each read, the job's `origin` must be the same. That costs one `status` a read.

**Test.** `test_an_observation_does_not_read_a_later_job_of_its_name`.
