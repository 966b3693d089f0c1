# A late branch was `healthy` beside a quick one of its stage

- **Found by:** An independent tester (a model).
- **How it showed:** With output 55 s late, most verdicts were `healthy`.
- **Cause:** A link's backlog counted only if none of its stage's readers waited, and was averaged over them.
- **Fix:** Workers also report each link's longest backlog before a reader that has not blocked for 5 s.
- **Test:** `tests/bugs/guards/late_branch_is_hidden_by_its_stage.py`.
- **Cost:** Four more bytes for each link in the counters, and so a new protocol.
