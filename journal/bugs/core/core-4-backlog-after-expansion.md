# A backlog grew after a stage that nearly doubles it

**Found by:** an independent tester (a model).

**How it showed:** A job that needs 250 MiB was out of memory on 512 MiB.

**Cause:** Prices were rounded to powers of 4.

**Fix:** They are rounded to an eighth of a doubling.

**Test:** The drill `a_backlog_lies_before_a_stage_that_expands_it_by_half`, and
`tests/bugs/core/backlog_grows_after_an_expanding_stage.py`.
