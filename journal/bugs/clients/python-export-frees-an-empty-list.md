# An empty list of sinks freed them all

**Found by** an independent tester (a model), by reading the code.

**How it showed.** `job.export(folder, [], free=True)` exported and freed every sink.

**Cause.** The default, which means all, was an empty tuple.

**Fix.** The default is `None`, and an empty selection is refused with `free`.

**Test.** `test_an_empty_list_of_sinks_frees_none`.
