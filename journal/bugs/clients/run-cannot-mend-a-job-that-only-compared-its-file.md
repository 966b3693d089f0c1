# A job that had only compared its file could not be mended

**Found by** a tester (a model) who was asked to break the mend of a job that is behind its file, which had caused it. No release has it.

**How it showed.** A stage failed while `write_file` was still comparing its tokens with an existing file. `run --mend` was refused: the sink had "saved more since".

**Cause.** With no label, the sink could not say whether it had gone beyond its state, and that counted as yes.

**Fix.** Nothing is written before the label is there. So a state that has only compared, with no label, has not gone beyond.

**Test.** `clients/run_cannot_mend_a_job_that_writes_a_file`.
