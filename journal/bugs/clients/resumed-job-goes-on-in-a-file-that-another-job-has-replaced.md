# A resumed job with no label went on in a replaced file

**Found by** a tester (a model) who was asked to break the check for another job's label.

**How it showed.** The first job had only compared, or the second's label had been deleted. The first then added to the second's file, with exit 0.

**Cause.** Only the last token was compared.

**Fix.** The state has a checksum of all that was written, which is checked whenever the job finds no label of its own.

**Test.** `clients/resumed_job_goes_on_in_a_file_that_another_job_has_replaced`.

**Cost.** Such a restore reads the file up to there. A job that an earlier release began has no such checksum.
