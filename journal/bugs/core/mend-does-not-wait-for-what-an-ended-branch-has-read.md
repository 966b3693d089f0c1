# A mend did not wait for what an ended branch had read

- **Found by:** A tester (a model).
- **How it showed:** A mend of a cancelled job was refused, and said to let the job run first.
- **Cause:** A stand waited only for readers that still run.
- **Fix:** Shards tell the leader how far their ended readers had read, and the writers that the mend affects must get that far before the job stands.
- **Test:** `core/mend_does_not_wait_for_what_an_ended_branch_has_read`.
- **Cost:** Such a mend takes one more round of questions, and that replay. If it takes over 60 s, the mend is refused only then.
