# `--accept-new-build` ran new code on the old build's declarations

Found by an independent tester (a model).

- **How it showed:** With ports in another order, 750 tokens went to the wrong sink.
- **Cause:** The job went on with its stored graph, which nothing compared with the new build.
- **Fix:** `submit` compares them, and asks for `--mend` if ports differ or tokens are larger. More declared memory is still taken up only by a mend.
- **Test:** The test in `crates/client/src/jobs.rs`; `tests/bugs/operator/accepted_build_runs_on_the_old_declarations.py`.
